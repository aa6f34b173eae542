# A member with a hung disk stalled a coded read for 30 s

Status: fixed

Found by a model tester of the core. Both cases were regressions of the [restart's balancing](../../design/restart-balancing.md); 0.9.0 waited about 5 s.

| Symptom | Cause | Fix |
|---|---|---|
| On an idle cluster, reads of varying size waited 22 to 29 s for an owner whose disk hung. | A server states its peak rate, which on an idle cluster measures the demand. Healthy members thus counted as slow, so fewer than k could decode. | Once the owner has delayed for `lag_timeout`, any idle member counts. |
| With the owner dead, a read waited 30 s for a decoder whose disk hung. | A degraded request was never hedged. Abandoning it needed recent responses of k members, to which this reader sent nothing. | After `lag_timeout` it is hedged to another decoder, whose success abandons it. |

Both use hedges, which busy members decline, so they add nothing to an overload.

**A sibling,** found by a model tester of that fix, and also in 0.9.0: with two hung disks, a listing waited 32 s. Only its first attempt could leave a straggler. The second now can too, after `lag_timeout`.
That tester also saw reads of single keys and boxes take 30 s with two hung disks. The fix was not checked against those runs.

**Tests.** `HungMemberTest` in `tests/client_faults/hung_member_test.cc`. Without the fixes its reads took 23 to 30 s.
