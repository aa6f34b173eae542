# A late copy of a request ran after its caller had the answer

Status: fixed

- **Found by** the model testers `history`, `control` and `replay`.
- **Symptom:** after a 2 s partition of a follower, a refused deletion deleted a named snapshot or a container, and a refused takeover
  fenced a later job. A copy of `set-placement` undid a later one. After 4,096 other calls, copies of successful calls ran again.
  Separately, a dead server's late registration made its live successor exit.
- **Cause:** TCP delivers the frames of a closed connection when a partition heals. Only some requests had a token, only successes
  were stored, and a forgotten token counted as new. The leader judged a registration when it proposed it, not when it applied.
- **Fix:** every logged request carries a `CallIdentity` ([wire format](../../../docs/internals/wire-format.md#copies-of-a-request)), which
  `CallSequencer` adds for clients and operators and `CallTable` checks. That covers joins, `EndRun` and `node add` too. A registration
  names the incarnation that the leader judged.
- **Rejected:** storing failures by token, which covers neither requests without a token nor forgotten ones; a logged registration
  of each caller, which would add 20,000 log commands to a launch.
- **Cost:** wire version 4 and log format 5. About 35 bytes per logged request and 15 per response. One more round trip, without a log
  entry, for a call whose client has had no response for 1 s (a join: 60 s). A Raft snapshot has an entry per recent caller.
- **Why the simulator missed it:** its network does deliver a closed connection's frames late, as `LateFrameTest` shows on the old
  code. No workload made a call that was refused and would later succeed.
- **Tests:** `tests/client_faults/late_request_test.cc`, `src/coordinator/state/call_table_test.cc`, `src/coordinator/registration_test.cc`.
