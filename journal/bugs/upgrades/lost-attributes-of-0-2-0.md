# In a container from 0.2.0, the loss of a container attribute did not end

Status: fixed

Found by the model tester `upgrades`.

| Symptom | Cause | Fix |
|---|---|---|
| After `loss discard`, the attributes still failed with `data_lost`. | The migration stores a placeholder for a lost value, and the discard wrote it again. | The discard deletes it. If the discard itself migrates, a second one does. |
| After a rollback, the attributes and `export` still failed. | The salvage marks the migrated key, which setting the attribute does not reach. | A replacement in such a container first deletes the lost keys, as the discard does. |
| If the first epoch after the upgrade is lost, `verify` fails for good, although everything is readable. | The salvage marks the keys of the old attribute object, which no client reads or erases again. | The servers do not count those markers as lost extents. `verify` then reads as a client, which fails only at an epoch that uses the old object. |

**Tests.** `check_discard_deletes_a_lost_migrated_attribute` and `check_verify_succeeds_after_the_migration_is_lost` in
`tests/system/test_upgrade.py`. The second symptom has no test in the project; the tester's script for the rollback passes.
