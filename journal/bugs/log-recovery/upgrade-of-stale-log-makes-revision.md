# After a first start of 0.9.0 on a stale log, a server refuses the current log

Status: fixed

Found by a model tester.

**Symptom.** The coordinators first run 0.9.0 on a backup, while one server is no newer than that backup. The other servers refuse the log, as they should.
After a restart on the current data directories, that one server reports `log_stale`, and clients get `unavailable` until it starts on an empty disk.
The same steps within 0.8.0 end in a healthy cluster.

**Cause.** The upgrade entry made a revision, and aborted the undecided epochs, before the servers had confirmed the log. The server records that revision, which the current log lacks.

**Test.** `test_current_log_is_accepted_after_a_first_start_on_a_stale_one` in `tests/system/test_killed_clusters.py`.

**Fix.** The conversion makes no revision and decides nothing. It marks the undecided epochs as obsolete, and the leader aborts them once the log is confirmed.
