# A coordinator exits on a full drive and cannot start

- **Status: open.** No fix was tried, and no test shows it yet.
- **Found by** the model tester `control`.
- **Symptom.** If a majority is affected, nothing can be read or deleted until space is freed outside the product.
- **Cause**, from reading. The log has no reserve, and each start and compaction writes a new file.
