# With a rack down, a coded restart of small records takes six times as long

Status: open

Found by the developers [at full size](../../measurements/faults-and-restart.md#full-size). Release 0.9.0 has it too.

**Symptom.** With one of 20 racks silent, the 8+2 restart with 100 fields took 162 s instead of 28 s; 0.9.0 took 151 s. All bytes were right. 90% of them had arrived within 50 s.

**Cause,** from the counters. A decoder requests each fragment of about 4 kB in its own message. The servers fetched 18 million fragments and handled 91 million messages, and over 330 of the 380 were short of CPU for 16 s.
163,000 calls between servers timed out, and they fetched 77 GB, where the missing 5 GB need 40. That run had a `rebuild_delay_ms` of 30,000, so the rack's rebuild ran beside the restart, which explains those bytes.

**Tried.** Small fragments now wait for the unanswered call to their member, and then share one. On 100 one-core machines with a quarter of the data, one run each:

| A silent rack | Restart, s | Messages of the servers | Fetched GB |
|---|---|---|---|
| before | 31.0 | 6.7 million | 11.7 |
| with shared calls | 28.4 | 5.5 million | 11.3 |
| with shared calls, beside the rack's rebuild | 35.8 | 8.0 million | 23.6 |

The links need about 15 s. The change stays, but is no fix: a call still covers only one group, and few fragments of a group are needed at a time. This size has no tail of 110 s, so that one probably comes from the few starved machines among 400.

**What a fix needs.** One request per peer for the fragments of all groups, and a read-ahead over a group's missing fragments. Larger records were not measured with a rack down.

**Test.** `test_degraded_read_fetches_small_fragments_together` in `tests/system/test_known_issues.py`.
