# A run that had not written last could undo a rollback

Status: fixed

- **Found by** a model that read the [fences for earlier runs](../../design/earlier-runs.md).
- **Symptom:** run A wrote, then run B, and then the container was rolled back. A's next epoch passed `overwrite` or `independent`, and replaced the restored data without an error.
- **Cause:** the rollback fenced only the last writer, and those two arguments skip the conflict check that stops the others.
- **Fix:** the log keeps a container's last 1,024 runs. A rollback, import, `launch` or restart choice marks all but the caller's, and a marked run gets `fenced` for either argument.
- **Second fix:** the model tester of that fix found a gap and a regression. A former owner was not among the runs, since its epochs carried a generation. And `write_dataset` got `fenced`
  even with `read_epoch`, because it passed both arguments itself. It now states the epoch that it has read, and any rank may join an epoch that already has a `read_epoch`.
- **Cost:** up to 22 KB of the log's snapshot per container. It starts with protocol version 9.
- **Limit:** the log knows a run from its first epoch or takeover. A program that has only read is a new run to it.
- **Tests:** `RunTableTest.NoEarlierRunEvadesTheConflictCheckAfterARollback` and `.FormerOwnerNeedsOneRankWithAReadEpochAfterARollback`; `test_run_that_did_not_write_last_cannot_undo_a_rollback` in `tests/system/test_rollback.py`.
