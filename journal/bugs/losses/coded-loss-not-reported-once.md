# A coded group with three missing fragments once reported no loss

Status: fixed

- **Symptom:** in one of three full test runs, `test_two_erasures_after_a_commit_without_one_slot_spare_the_earlier_epoch` saw no `data_lost` problem for 120 s.
  The test kept no logs, and 100 repetitions passed.
- **Cause:** the test, not the product. It took a killed server for gone once `/proc/PID/fd` was empty, which shows only the main thread. The other threads still held the
  listening socket, so the new server exited with `Address already in use`. A silent member is rightly no loss, and the test did not watch its processes.
- **Reproduction:** with the killed servers' other threads at idle priority on a busy core, 2 of 5 runs failed that way, and none of 5 with the fix. 17 runs under disk load alone passed.
  The original run left no evidence, so this is the only cause found that gives its symptom.
- **Wrong guess:** that the writer delivered the skipped batch after the restart. It drops a batch at the release, and a server accepts none before its first directive.
- **Fix:** the test waits for all threads (`has_exited`), and fails at once with the message of a server that exits.
