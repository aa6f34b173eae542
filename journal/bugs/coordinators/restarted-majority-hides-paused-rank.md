# If most ranks are restarted, a paused one costs `stall_timeout`

Status: open

Found while fixing [restarted ranks](restarted-rank-disables-writer-timeout.md).

**Symptom.** Between two epochs of a run with two ranks, one is restarted and the other is paused. The epoch aborts after `stall_timeout`
instead of `writer_timeout`. The same holds whenever most of the ranks that have joined come from new clients.

**Cause.** The log sees the same requests from a job whose ranks all connect anew for each epoch, and of which one is merely late.

**Tried.** Blaming the absent rank in every case [aborted such jobs](new-clients-abort-epochs.md). A client could withdraw its ranks when it ends,
but a worker process that exits does not always end its client, and jobs that are linked with 0.9.0 never would. Blaming a rank that had kept its client
for several epochs would abort a relaunch with the same `run_id`. Only a connection that is still open tells a paused process from one that has exited. The agent
and the gateway would have to report that, and a killed rank or a dead host would still cost `stall_timeout`.

**Test.** `test_restart_of_one_of_two_ranks_does_not_hide_the_other` in `tests/system/test_known_issues.py`.
