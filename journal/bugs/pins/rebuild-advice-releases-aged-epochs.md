# The clean-up after `rebuild-log` released the history of the age rules

Status: open

- **Status: fixed in part.**
- **Found by** the model tester `backups`.
- **Symptom:** the command and the runbook said to delete each `recovered-EPOCH` once no reader needs it. That released every earlier
  epoch that an age rule had retained.
- **Cause:** servers do not record the commit times of retained epochs, so only those snapshots retain them in a rebuilt log.
- **Fix:** both texts now say to keep those snapshots for the duration of the age rules.
- **Still open:** the rules do not apply to those epochs, so the operator has to retain and release them. A fix needs the commit times
  in the servers' record, which is a format change; it was not built.
- **Cost:** none.
- **Tests:** `test_log_of_an_only_coordinator_is_rebuilt` in `tests/cli/test_log_loss.py` checks the advice.
  `RebuildTest.KnownIssueAgeRuleRetainsAnEpochFromBeforeTheRebuild` shows the remainder.
