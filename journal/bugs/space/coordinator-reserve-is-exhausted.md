# Coordinators still exited on full drives

Status: fixed

- **Status: fixed.** It follows [the first fix](coordinator-exits-on-full-drive.md).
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
     [refuses growth, and later pins](../../../docs/reference/space.md#freeing-space-on-a-full-server). A coordinator whose log does not
     fit pauses, and retries every second.
- **Rejected.** A refusal before the log, since an earlier copy of the request may have succeeded. A refusal for one full drive,
  since one fault must not stop commits.
- **Second fix.** In 0.6.0, a burst of requests or thousands of refused processes still paused a majority until space was freed.
  1. The leader marked a request when it arrived, so a whole queue passed. It now marks each entry when it submits it.
  2. The shortage shows about four entries late. An entry now holds at most 32 KiB of new pins, names, containers and credentials, which
     is about 250 pins. With 128 KiB, the burst of names still exhausted the reserve.
  3. The call table stored each refusal for 15 minutes. While pins are refused, it keeps only the last 4,096 callers (log format 7). An older
     call then fails with `timeout`, and does not run.
- **Limit.** The finish of an epoch that has all its ranks is never refused, so write sets above the remaining reserve
  [still pause a majority](write-sets-pause-full-coordinators.md).
- **Cost.** Two file syncs at each start. While its reserve is below half, a coordinator writes one block per second, and compacts up
  to once per second.
- **Tests.** `FullDriveTest`, `AddressTableTest.PeersStoreAReplacementAndRestartOnFullDrives` and
  `ReplicatedLogTest.VotersResumeAfterAnEntryHasExceededTheReserve`.
- **Changed test.** The callers of `RefusedCallersDoNotPauseTheCoordinators` send a recent log position in a second case, as clients do. That also requires that the last
  caller gets `no_space`.
