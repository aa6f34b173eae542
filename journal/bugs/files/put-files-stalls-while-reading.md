# `put-files` aborted with `stall_timeout` while it was checking its files

Status: fixed

Found by the model tester `tools`: with several processes, the epoch aborted whenever the second read of the files took longer than
`stall_timeout`, which 150 GB per host do.

**Cause.** Only writes counted as progress, and rank 0's acknowledgements start that timeout at the launch.

**Fix.** Each block of the second read and each entry of the second scan reports progress, as does each block of an import or
rollback, which can be wholly unwritten. A process that hangs still reports none. The first scan precedes the join, so a host with
many more files than the others had the same problem: a scan of a host's own tree that takes a quarter of `stall_timeout` now
starts again after the join.

**Cost.** At most that quarter is repeated.

**Test.** `test_long_reads_and_scans_count_as_progress` in `tests/system/test_restart_files.py`.
