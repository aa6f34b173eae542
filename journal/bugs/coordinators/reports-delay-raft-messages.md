# Thousands of ready connections delayed Raft's messages by several steps

Status: fixed

- **Found by** the [ensemble benchmark](../../measurements/scale-targets.md#further-runs) on 3,200 servers.
- **Symptom:** in one of three runs, the leader stepped down without a fault, which paused commits for about 2 s.
- **Cause:** a poll returned at most 1,024 descriptors, and the kernel reports the ready ones in turns. With 3,200 servers' reports waiting, a follower's answer was read in only every
  third or fourth step, of up to 180 ms each. The test shows that delay. That it caused those elections is inferred, and the benchmark was not repeated.
- **Fix:** a poll has room for all bulk connections besides those 1,024. A second epoll set would need two system calls whenever a gateway's client changes its class.
- **Cost:** a saturated step sorts all ready bulk connections instead of 1,024.
- **Test:** `EventLoopTest.ThousandsOfReadyBulkHandlersDelayNoOtherHandler`.
