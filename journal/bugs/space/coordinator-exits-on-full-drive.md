# A coordinator exits on a full drive and cannot start

Status: fixed

- **Status: fixed.**
- **Found by** the model tester `control`.
- **Symptom.** If a majority was affected, nothing could be read or deleted until space was freed outside the product.
- **Cause.** The log had no reserve, and each start and compaction wrote a new file.
- **Fix.** The log alternates between two preallocated files, and an append without space starts a compaction. A reserve file that
  is deleted on demand was rejected, since the program that filled the drive would take its blocks. The files are preallocated
  2 MiB, or one snapshot, beyond the log's content. [Three gaps](coordinator-reserve-is-exhausted.md) were closed later.
- **Cost.** 4 MiB or more per coordinator. A compaction has two more renames and one more directory sync, and writes zeros over up
  to one reserve.
- **Test.** `ReplicatedLogTest.VotersCommitAndRestartOnFullDrives`. `VotersAgreeAndRecoverUnderRandomFaults` covers crashes during
  the exchange.
