# Preallocation for concurrent epochs aborted checkpoints that fit

Status: fixed

- **Found by** the model tester of the storage.
- **Symptom:** 40 concurrent jobs aborted with `no_space` at 62% of the drives. Files also exceeded `server_capacity_bytes`, by 30% in the test below.
- **Cause:** each open segment preallocated up to seven times its size, and nothing bounded the sum. `SpaceAccount` took those blocks, and the rest of a reused spare file, for another program's.
- **Fix:** the account knows each file's preallocation, and counts it as free. New preallocations total at most a sixteenth of the available bytes. Once all exceed half of them, the files are truncated to their data.
- **Rejected:** only bounding the sum. An idle epoch would keep its blocks while others fill the drive, and their admitted writes would fail.
- **Cost:** many concurrent segments on a small drive allocate in smaller steps.
- **Tests:** `PreallocationTest`.
