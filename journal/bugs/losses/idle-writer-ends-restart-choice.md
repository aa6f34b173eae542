# A job between two epochs ended a restart choice

Status: fixed

- **Found by** the model tester of the tools.
- **Symptom:** `container set --restart-from 1 --force` did not fence a job that was computing. Its next commit ended the choice, and the
  relaunch loaded the rejected state. A rollback and an import left such a job running too.
- **Cause:** a takeover fenced only the owner and the runs with open epochs, and any commit ended the choice.
- **Fix:** while a choice is pending, only the run of a later takeover opens an epoch. A takeover that replaces the contents also fences the
  last writer; see the [design](../../design/earlier-runs.md).
- **Test:** `OnlyARunThatBeganAfterARestartChoiceOpensAnEpoch`, `ReplacingTakeoverFencesARunBetweenTwoEpochs`,
  `test_job_between_two_epochs_is_fenced`.
