# A test's `mpiexec` sometimes failed after its ranks had succeeded

Status: fixed

Found by a model developer, in one run of the Python tests.

**Symptom.** `test_mpich_separates_launches_with_equal_restart_counts` got the status -13 (`SIGPIPE`) from `mpiexec.hydra`, although all ranks had committed.

**Cause.** `communicate()` closed the launcher's standard input just as the ranks exited, and MPICH forwards that to a proxy that may have ended.
With shell commands as ranks and no EpochStore, 66 of 600 such launches failed.

**Fix.** The two tests that call `communicate()` long after the launch give `mpiexec` `/dev/null` as its input. Then 0 of 600 launches failed.
The tests' steps and assertions are unchanged.
