# An earlier loss kept a nearly full group from reporting a second one

Status: fixed

- **Found by** the model tester `acceptance`, in an unreleased [fix](aggregated-epochs-declared-lost.md).
- **Symptom:** with 36 MB of small values and 11 MB of free space, every repair failed with `no_space`, and `loss accept` found no loss.
- **Cause:** a proof keeps the indexes of an object with a loss marker until that object ends. It noticed the end only after the next
  object's first record, which was a marker too.
- **Fix:** it ends an object before it decides whether to release the indexes. No cost.
- **Test:** `RecordMergerTest.ProofReleasesIndexesBetweenObjectsWithALoss`.

## Within one object

In 0.7.0, one object with an earlier loss still needed space for all of its indexes, where 0.6.0 had accepted a loss without a proof.

- **Cause:** such an object's digest also covers the erasing records that any of its keys needs, so each step would have added them again.
- **Fix:** the steps share the set of those that are already kept, and a proof divides every object. It costs the memory of that set.
- **Test:** `RecordMergerTest.ProofReleasesIndexesWithinAnObjectWithALoss`.
