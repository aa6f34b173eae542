# After a rack's loss, commits waited for everything that a slow server had ever missed

Status: fixed

- **Found by** the model tester of the stalls.
- **Symptom:** one server had 40% of the link rate. After 2, 6 and 12 checkpoints without a pause, a rack's loss delayed an epoch of 10 MB by 15, 43 and 130 s.
- **Cause:** writers skipped a slow server however much it lacked, and a group's second copy must be complete.
- **Fix:** a server that still lacks a checkpoint when it misses the next is [no longer skipped](../../design/skipped-members.md#the-backlog), and the status shows
  `server_too_slow`. The epoch after six checkpoints then took 1.4 s.
- **Cost:** such checkpoints run at that server's rate. A rack's loss right after the second one still waits for both.
- **Test:** `SlowBacklogTest`.
