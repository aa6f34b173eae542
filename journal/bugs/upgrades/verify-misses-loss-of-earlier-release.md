# `verify` succeeded on data whose loss an earlier release had accepted

Status: fixed

- **Found by** the model tester `upgrades`.
- **Symptom:** after the upgrade, `verify` exited with 0, while `get` and `export` of the same epoch failed with `data_lost`.
- **Cause:** it read the objects as a client only if a group had the marker that salvages write since 0.5.0.
- **Fix:** it does so if any object has a lost key range. An unknown name that 0.4.0 declared again still has empty attributes instead of lost ones, since no record tells it from a new object.
- **Cost:** none without a loss.
- **Test:** `StoreTest.SummaryReportsLostKeysOfAnEarlierEpoch`.
