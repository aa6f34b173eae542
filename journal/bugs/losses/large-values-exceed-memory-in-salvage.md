# `verify` and salvages of large values exceeded the memory budget

Status: fixed

- **Found by** a model tester, as a lead. It repeated on real processes.
- **Symptom:** twelve values of 64 MiB each had a flipped byte on every replica. Under a budget of 512 MiB, a server took 797 MiB by the
  end of `verify`, and 1,709 MiB in the salvages.
- **Cause:** eight verifications and four salvages ran at once, each with whole values. A salvage held the current and the next
  value of all three sources, and each source held three copies.
- **Fix:** a source sends a value above 1 MiB in windows, as it did the pieces of a damaged one. The merger compresses what it
  assembles. One salvage at a time collects over 16 MiB, and one verification at a time holds a value or chunk above 8 MiB.
  The peak was then 543 MiB (one run).
- **Cost:** `verify` reads such records one at a time on each server, and a salvage sends large values uncompressed.
- **Tests:** `SalvageTest.DividesALargeValue`, `ChunkHistoryTest.ConcurrentSummariesHoldOneLargeRecordAtATime`. Only the run above
  checked the limit on concurrent salvages.

## Transfers and the merger

- **Cause:** the merger still held five copies of one value. Transfers did not divide records, and four ran at once.
- **Fix:** a transfer sends a large record as a header with its checksums, and fragments that the target appends to its segment. The merger
  copies each window into one buffer as it arrives.
- **Check on real processes,** with the same values and budget, one run each: the rebuild of an empty server peaked at 66 MiB. `verify` and the
  salvages peaked at 480 MiB with 16 groups, and 237 MiB with one.
- **Cost:** the target does not decode the compressed blocks of a divided record; a read still checks them. A salvage holds two copies of one value.
- **Tests:** `SalvageTest.TransferDividesLargeRecords`, `SalvageTest.MergerHoldsAtMostTwoCopiesOfALargeValue`, `RecordMergerTest.CopiesTheFragmentsOfLargeValues`.
