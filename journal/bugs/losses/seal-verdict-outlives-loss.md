# An epoch that waited during `loss accept` made lost elements read as zeros

Status: fixed

- **Found by** reading, as a model tester's lead. It repeated on real processes.
- **Symptom:** a sealed epoch wrote one element of an array, and waited for a damaged group. The array's definition and data were then
  lost too. After `loss accept` the epoch committed, and the lost elements read as the fill value.
- **Cause:** a replica caches its check of an epoch's declarations by digest and base epoch, and a repair changes neither. The
  declaration thus restored a name that had no loss markers, because nobody knew it when the loss was accepted.
- **Fix:** a replica forgets that result while it is damaged or being replaced. The epoch aborts, as the manual says.
- **Cost:** one more catalog check per repair during a seal.
- **Test:** `SealerTest.ChecksTheCatalogAgainAfterAnAcceptedLoss`.
