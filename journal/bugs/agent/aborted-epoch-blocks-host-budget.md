# An aborted epoch blocked the other writers of a host budget

Status: fixed

- **Found by** the model tester `publication`. No release had it.
- **Symptom:** a process staged small records, aborted its epoch and stayed idle. Three others blocked forever in their first large write.
- **Cause:** discarded staged records were never reported to the budget table. Since
  [an earlier fix](host-budget-exceeded-by-one-record.md), the process sent heartbeats for those bytes, and others waited for them
  without a timeout.
- **Fix:** the heartbeat timer, which runs whenever records are staged, reports the empty buffer before it stops. In addition, a
  process with no batches of its own waits at most 20 s for others. It then logs a warning and writes one record at a time.
- **Cost:** if a full budget does not drain for 20 s, as in an outage, each process that joined late can exceed it by one record.
- **Tests:** `test_aborted_staged_records_leave_the_budget` and `test_rank_whose_buffer_never_drains_blocks_others_until_a_timeout`
  in `tests/system/test_agent_jobs.py`.
