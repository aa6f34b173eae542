# If most ranks are restarted, a killed one costs `stall_timeout`

Status: open

- **Found** while fixing the same case for a [paused rank](restarted-majority-hides-paused-rank.md).
- **Symptom.** Between two epochs, most of a run's ranks get new processes. Another one's process ends and has no successor. The epoch aborts after
  `stall_timeout` instead of `writer_timeout`.
- **Cause.** Until the successor joins, a job that starts new workers for each epoch looks the same, down to the closed connection.
- **Tried.** Blaming the absent rank [aborted such jobs](new-clients-abort-epochs.md). A client could announce an orderly end, but a worker that exits
  with `os._exit`, as those of `multiprocessing` do, would then count as killed. The job would have to state whether it replaces its processes.
- **Test.** `test_restart_of_one_of_two_ranks_does_not_hide_the_exit_of_the_other` in `tests/system/test_known_issues.py`.
