# A job of 0.9.0 read an outdated object's write epoch as 2^64 - 1

Status: fixed

- **Found by** the model tester of the upgrade, before the release.
- **Symptom:** after a clone or import by this release, a comparison by order took an outdated object for current.
- **Cause:** the copy stored negative values in the unsigned `CatalogValue.write_epoch`. A gate would not suffice, since old jobs outlive the finalization.
- **Fix:** negative values have their own field, and old jobs read 0, as after their own clones.
- **Test:** `WriteEpochTest.NegativeValueIsZeroInTheUnsignedField`.
