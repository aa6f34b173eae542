# A new layout was placed on dead servers, and on some that had never started

Status: fixed

- **Found by** the model tester of the erasure codes.
- **Symptom:** the first coded container got groups on servers that were added but not installed, or rebuilt but not removed. Its first
  checkpoint waited for `rebuild_delay`, or aborted. If those servers were the majority, all rebuilds stopped.
- **Cause:** the placement used every active server.
- **Fix:** it uses the servers that are up, and those with replicas that are not lost. The rebalance adds the others once they run.
- **Test:** `NewLayoutOmitsServersThatAreRebuiltOrNotStarted`.
