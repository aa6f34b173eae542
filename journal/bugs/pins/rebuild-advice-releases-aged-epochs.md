# The clean-up after `rebuild-log` released the history of the age rules

Status: fixed

- **Found by** the model tester `backups`.
- **Symptom:** the command and the runbook said to delete each `recovered-EPOCH` once no reader needs it. That released every earlier
  epoch that an age rule had retained.
- **Cause:** servers did not record the commit times of retained epochs, so only those snapshots retained them in a rebuilt log.
- **First fix:** both texts said to keep those snapshots for the duration of the age rules, which left the work to the operator.
- **Fix:** the [witnesses](../../design/witnesses.md) record each retained epoch's commit time. The rebuild applies the rules to them, and continues their clock from the newest.
- **Cost:** about 18 bytes per retained epoch in a witness's directives and record.
- **Tests:** `RebuildTest.AgeRuleRetainsAnEpochFromBeforeTheRebuild`. `RebuiltFieldsTest` compares every field of a state with its rebuild, so that the next omission fails a test.
