# With a rack down, a coded restart of small records takes six times as long

Status: open

Found by the developers [at full size](../../measurements/faults-and-restart.md#full-size). Release 0.9.0 has it too.

**Symptom.** With one of 20 racks silent, the 8+2 restart with 100 fields took 162 s instead of 28 s; 0.9.0 took 151 s. All bytes were right. 90% of them had arrived within 50 s.

**Cause,** from the counters. A decoder requests each fragment of about 4 kB in its own message. The servers fetched 18 million fragments and handled 91 million messages, and over 330 of the 380 were short of CPU for 16 s.
163,000 calls between servers timed out, and they fetched 77 GB, where the missing 5 GB need 40.

**What a fix needs.** One request per peer for all fragments of a window, and a chunk that is decoded once for all hosts. Nothing was tried, since this was the last measurement. Larger records were not measured with a rack down.

**Test.** `test_degraded_read_fetches_small_fragments_together` in `tests/system/test_known_issues.py`.
