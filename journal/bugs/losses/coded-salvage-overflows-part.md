# A coded salvage overran the buffer of its part

Status: fixed

- **Found by** a model tester, before coded containers were released.
- **Symptom:** with fragments above 320 KiB, a salvage failed for ever with `invalid record`, so its group committed nothing. In another run two servers crashed in `malloc`.
- **Cause:** the encoder of transfer parts computes the checksums that a coded record lacks, but its size bound did not count them. Only inline entries had lacked them,
  until the salvage began to keep intact keys coded. The tests and the simulator had smaller fragments, whose checksums fit the bound's slack.
- **Fix:** the bound counts them.
- **Test:** `SalvageGivesAnEmptyMemberItsFragmentsOfLargeRecords`.
