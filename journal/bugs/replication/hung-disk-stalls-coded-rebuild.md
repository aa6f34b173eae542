# The slot of a coded group was never rebuilt while its server's disk hung

Status: fixed

- **Found by** the simulator: `--profile coded --seed 5200203` at 4ab146de reports "no progress while writing with a failed disk".
- **Symptom:** every transfer to the learner timed out, from each source in turn, for as long as the disk hung.
- **Cause:** if the responsive members have fewer than k fragments of a record, as after they have freed or expanded it, a source also asks the others.
  The server with the hung disk answers pings, so that call lasted `peer_call`, which is also how long the learner waits for the source.
- **Fix:** a server refuses `ReadFragments` while a disk operation has run for longer than `disk_operation`. The source then omits the record, or sends its live bytes.
- **Test:** `FragmentServiceTest.RefusesRequestsWhileTheDiskHangs`.
