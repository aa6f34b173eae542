# Intact attributes read as lost after their migration

Status: fixed

- **Found by** the model tester `upgrades`.
- **Symptom:** 0.2.0 re-created an object after an epoch that was later lost. After the upgrade, `loss accept` and any commit, its
  attributes failed with `data_lost`.
- **Cause:** the salvage marks both attribute ids in the lost epoch. The deletion by 0.2.0 ends only the marker of the legacy id.
- **Fix:** readers ignore the markers of a SHA-256 attribute id up to `last_legacy_epoch`, where that id had no records. For that,
  servers apply `min_lost_name_epoch` to every object. This also covers losses that were accepted before the fix.
- **Cost:** none.
- **Test:** `check_attributes_report_the_loss_of_an_old_epoch` in `tests/system/test_upgrade.py`.
