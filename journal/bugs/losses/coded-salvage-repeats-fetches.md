# Every source of a coded salvage fetched every record

Status: fixed

- **Found by** the simulator, in about 1 of 1,000 coded seeds: 910564 at fcbb97f5 and 7300245 at 1bd6a451 report "no progress while writing after disjoint corruption".
- **Symptom:** all replicas of an 8+2 container were damaged, on servers with 64 KiB of memory and slow disks. The next commit waited for the salvages, beyond the phase's limit.
- **First cause:** each of the k+2 sources of a salvage fetched k fragments of every record, and the merge kept one copy.
- **Fix:** the peers only name the keys that can stay coded, and the member takes those from its own stream. If that stream has a gap, or lacks data of such a key,
  the salvage starts again with full streams, as before. So only an empty member or a real loss still costs k+2 times the fetches.
- **Second cause:** that fix alone left 7300245 failing. With 64 KiB, a sixteenth of what a config allows, the budget for fragment requests was below the cost of one.
  A server answered 16 per second, one at a time, and even the final comparison of a healthy replica timed out.
- **Fix:** that budget is at least the 64 KiB of the smallest valid config, and the one for loads at least 16 KiB. **This changes nothing outside the simulator.**
- **Tried twice, without a gain:** a salvage after two or three failed sources, instead of all nine.
- **Tests:** `ConversionTest.SalvageFetchesEachRecordOnce`, and the two after it.

A temporary build gave every seed 8+2, at least 7 groups, 64 KiB, the slowest disks and this corruption:

| | Failed seeds | Healthy again at second: median; worst |
|---|---|---|
| with the first fix | 2 of 24 | 160; 373 |
| with both | 0 of 40 | 68; 172 |
