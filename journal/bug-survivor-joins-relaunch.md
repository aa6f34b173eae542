# A surviving rank can join a relaunch with the same run id and restart count

Status: open in part. Known from [complete-copies.md](complete-copies.md), and repeated by a model tester.

**Symptom.** A rank of an earlier `put-files` that had not joined yet takes its rank in the relaunch, whose epoch then mixes two
launches. `import`, `container rollback` and `--shared` abort instead if the inputs differ.

**Fixed** for a rank that started before its own rank 0 opened an epoch, such as one that was suspended in its scan. It notes the
container's next epoch at its start. If it later finds that an earlier launch, which started closer in time to it, has opened an
epoch since, it fails with `fenced`. A [lost signal](bug-put-files-ignores-signal.md) no longer creates survivors.

**What remains.** If the earlier rank 0 never opened an epoch, or was dead before the rank started, the survivor has the same
arguments and sees the same answers as a rank of the relaunch that starts before its rank 0. That order is documented and tested,
so no rule can refuse only the survivor. Requiring a new count for every launch would end the documented relaunch, and still not
cover a rank 0 that never ran. `--restart-count`, which Slurm sets, separates them.

**Tests.** `test_rank_that_was_suspended_in_its_scan_does_not_join_the_relaunch` in `bindings/tests/test_relaunch.py`, and
`test_rank_whose_rank_0_never_ran_does_not_join_the_relaunch`, which is expected to fail.
