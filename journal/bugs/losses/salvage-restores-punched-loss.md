# After a salvage, punched elements read as lost again

Status: fixed

- **Found by** the model tester `connectors`.
- **Symptom:** an epoch declared a lost array again, and punched or shrank it. It read correctly until a salvage repaired unrelated
  damage, and then failed with `data_lost`.
- **Cause:** the declaration's loss marker yielded only to the later records of its epoch, and a salvage does not keep that order.
- **Fix:** such a marker stands for data of earlier epochs, so every punch and shrink of its epoch applies to it, as a deletion
  already did. This also covers another rank's shrink, and replicas that were salvaged before the fix.
- **Cost:** none.
- **Test:** `SalvageTest.KeepsAPunchOrShrinkInTheEpochThatDeclaredALostArrayAgain`.
