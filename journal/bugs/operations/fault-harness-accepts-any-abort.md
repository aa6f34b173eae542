# The fault harness accepted any abort, and missed fixed fault sequences

Status: fixed

- **Status: fixed.** This was a gap in the tests.
- **Found by** a model's review of the harness: the 65 aborts of a run with 400 servers had never been examined.
- **Fix.** The driver records each fault, and the first commit after an episode. `check_aborts.py` attributes every abort, and an
  abort without a cause is a violation. An episode ends at an epoch number, not at a time, so a slow machine does not shorten it.
- **Limits.** A timeout without a fault passes if the epoch was open for half of it, since the harness cannot tell a loaded machine
  from a paused writer. During an episode with several faults, any reason but `no_space` passes.
- **Test.** `AbortTest` in `test_check_history.py`.

Random episodes had missed six kinds of fault. Each scenario of `run_scenarios.py` failed in three of three runs on 0.4.0.

| Fault | Real processes | Simulated runtime |
|---|---|---|
| late copies of requests | scenario `late_requests` | `LateFrameTest`, `LateRequestTest` |
| several servers in a rack during a move | scenario `move_within_rack` | `FailureDomainTest`, `MembershipFaultsTest` |
| damaged manifests and segment directories | scenario `damaged_manifests`, for manifests only | `DiskDamageTest`, `ReadServiceTest.VerifyReadsTheIndexFromTheDisk` |
| disks slower than links | none, since the result is a duration | `SlowDiskTest` |
| readers open across `loss accept` | `tests/system/test_lost_names.py` | |
| interrupted calls | `bindings/tests/test_call_atomicity.py` | `LateRequestTest` |
