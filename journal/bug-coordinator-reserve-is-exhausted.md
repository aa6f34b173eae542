# Coordinators still exited on full drives

- **Status: fixed.** It follows [the first fix](bug-coordinator-exits-on-full-drive.md).
- **Found by** the model tester `takeovers`.
- **Symptom.** On full ext4 drives, a majority of the coordinators exited with `no_space` after 505 pins and releases, after
  `coordinator replace`, or once named snapshots had enlarged the state.
- **Causes.**
  1. An append that failed for lack of space counted as having extended the log file. Two compactions later the coordinator
     erased that file up to the supposed size, which needed a new block.
  2. Each change of the address table, and each start after one, created a new file.
  3. Nothing kept the state within the reserve, and a compaction without space was fatal.
- **Fix.**
  1. After a failed write, the sizes are read from the directory. Both log files keep the reserve, since they exchange roles.
  2. The table has two copies from the first start on, which are overwritten in place.
  3. Each Raft message carries its sender's shortage. The leader marks requests with that of the majority, and the state machine
     [refuses growth, and later pins](../docs/reference/space.md#freeing-space-on-a-full-server). A coordinator whose log does not
     fit pauses, and retries every second.
- **Rejected.** A refusal before the log, since an earlier copy of the request may have succeeded. A refusal for one full drive,
  since one fault must not stop commits.
- **Limit.** The call table stores each refusal for its caller, and epochs that have all their ranks still commit. So many thousands
  of refused processes, or one burst of requests larger than the reserve, can still pause a majority until space is freed.
- **Cost.** Two file syncs at each start. While its reserve is below half, a coordinator writes one block per second, and compacts up
  to once per second.
- **Tests.** `FullDriveTest`, `AddressTableTest.PeersStoreAReplacementAndRestartOnFullDrives` and
  `ReplicatedLogTest.VotersResumeAfterAnEntryHasExceededTheReserve`.
- **Expected to fail:** `FullDriveTest.KnownIssueRefusedCallersDoNotPauseTheCoordinators` and
  `FullDriveTest.KnownIssueBurstAboveTheReserveDoesNotPauseTheCoordinators`.
