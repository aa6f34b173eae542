# `cluster status --check` succeeded while copies were outstanding, and a routine catch-up was unhealthy

Status: fixed

- **Found by** the model tester of the leads.
- **Symptom:** the check succeeded 2 s after a deferred commit, and two lost disks then lost the epoch. Conversely, a run on 400 servers was
  "not healthy" after nearly every checkpoint, while the skipped servers caught up.
- **Cause:** one flag answered two questions: whether an operator must act, and whether all copies exist.
- **Fix:** `--check` requires all copies, and a copy that is on time is no problem in either mode; see the
  [design](../../design/copy-counts.md).
- **Test:** `OutstandingCopyFailsTheCheckButIsNoProblem`, `CatchUpOfASkippedServerIsRoutineUntilItIsOverdue`,
  `CatchUpOfARestartedServerIsNotRoutine`.
