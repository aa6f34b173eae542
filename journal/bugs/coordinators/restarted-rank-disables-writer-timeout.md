# One restarted rank disabled `writer_timeout`

Status: fixed

- **Found by** the model tester of the writers.
- **Symptom:** an epoch waited 120 s for a dead rank whose new process had joined a later epoch, or for a paused rank after another rank's
  restart.
- **Cause:** the log kept one process per rank, and gave it no lease below its last epoch. A new process also erased the records of all
  ranks, in case the whole job had been launched again with the same `run_id`.
- **Fix:** each process stands for its rank from its first epoch until its successor's first, and no join erases a record; see the
  [design](../../design/timeouts.md#between-epochs).
- **Test:** `EpochThatARestartedRankHasMissedCostsWriterTimeout`, `RestartOfOneRankDoesNotHideTheSilenceOfAnother`,
  `RankThatDiesAfterJoiningOnlyALaterEpochCostsWriterTimeout`.
