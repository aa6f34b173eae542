# Reads of a strided coded record blocked the servers

Status: fixed

- **Found by:** the model tester of the codes.
- **Symptom:** after `array[:, ::2]` had written a 4+2 chunk of 64 MiB, reading 40 rows took 30 s, and stopped the commits of other
  containers for as long.
- **Cause:** for each read, and for each slice of one, a new `FragmentCursor` counted every run of the record before the requested
  offset, without yielding. `verify` and large reads also started it again after every 131,072 runs.
- **Fix:** the cursor computes a dense box's bytes per cell instead of per run, and moves in steps of about 1 ms, between which a read
  yields. The position after each step is cached for all users of the cursor, and concurrent reads continue from each other's positions.
- **Cost:** the first read behind a long list of runs still counts them all, in such steps. An expansion does not yield within that count.
- **Test:** `StridedReadTest`, which limits the processor time of each step.
