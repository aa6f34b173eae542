# One process's large read delayed the other processes of its agent

Status: fixed

- **Found by** a review; a model tester saw a small read wait for 75 s on a link of 10 Mbit/s.
- **Cause:** each server's queue was first in, first out, and one process can queue 96 MiB. Only reads of up to 16 KiB passed it.
- **Fix:** the processes take turns, one request each.
- **Cost:** in a restart, the processes of a host finish together instead of one after another.
- **Not changed:** the threads of one process still share a queue.
- **Test:** `AgentSessionTest.AReadDoesNotWaitForTheQueuedReadsOfAnotherProcess`.
