# Servers take up to 2.7 times their memory budget

Status: open

Found by the model testers of the storage and of the network. The causes come from reading the code. No fix has been tried.

| Symptom | Cause |
|---|---|
| 80 concurrent epochs of small keys take each server to 1.4 GiB of 512 MiB. | Each open segment may hold 1/32 of the budget in index entries, and nothing bounds the sum. |
| A coded rebuild of partly overwritten chunks takes its sources as far. | `keep_live_bytes` loads all versions of a chunk per record, concurrently and without a permit. |
| Records of 64 MiB take servers to 769 MiB. | Each of several queues admits one record of any size. |

**Test.** `test_concurrent_epochs_stay_within_the_memory_budget` in `tests/system/test_known_issues.py` shows the first case.
