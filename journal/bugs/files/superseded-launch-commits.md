# An earlier launch committed its files over those of its relaunch

Status: fixed

Found by the model tester `tools`: a `put-files` with `--restart-count 0` was paused in its scan, and committed after the launch
with count 1 had ended. `import` and `container rollback` share the code.

**Cause.** Counts were compared only with the active run, which ends with its launch.

**Fix.** Each process looks for a later launch in the run ids of the container's last 256 epochs. Rank 0 does so again once its own
epoch is open, so a launch that it misses gets a higher epoch. With equal counts, the start times decide, but only against epochs
that opened after this process started: a wrong clock cannot refuse a launch that overlaps no other. If the list does not reach back
to the process's start, rank 0 refuses without `--force`.

**Cost.** Three more queries per process. A job that reuses another job's `--run-id` with a lower count is refused. A launch that
only starts 256 epochs after its successor, or after a log rebuild, is not recognized.

**Tests.** `test_suspended_launch_does_not_commit_over_its_relaunch` and the two after it, in `tests/system/test_relaunch.py`.
