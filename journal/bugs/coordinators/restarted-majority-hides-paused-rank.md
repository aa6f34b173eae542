# If most ranks were restarted, a paused one cost `stall_timeout`

Status: fixed

- **Found** while fixing [restarted ranks](restarted-rank-disables-writer-timeout.md).
- **Symptom.** Between two epochs of a run with two ranks, one was restarted and the other paused. The epoch aborted after `stall_timeout`
  instead of `writer_timeout`.
- **Cause.** The log sees the same requests from a job whose ranks all connect anew for each epoch, and of which one is merely late.
- **Fix.** The leader records the connection on which it last heard each client, and an agent reports each rank that disconnects from it. A client that is
  silent but connected has not ended, so its rank has a lease. That covers a paused process and a dead host.
- **Tried before.** Blaming the absent rank in every case [aborted such jobs](new-clients-abort-epochs.md).
- **Cost.** One heartbeat per exiting client of an agent, merged with the others. A job that reuses its `run_id` without a takeover, after a host
  has lost power, loses an epoch if the successor of a rank on that host is more than `writer_timeout` late.
- **Limit.** It does not cover a [killed rank](restarted-majority-hides-killed-rank.md), a job that is linked with 0.9.0, or a rank that this leader has never heard.
- **Tests.** `TimeoutTest.RestartOfOneRankDoesNotHideTheSilenceOfAnother`, which has two ranks again, `RestartedRankTest.*` and
  `test_only_a_paused_rank_costs_writer_timeout`.
- **Changed test.** In `RelaunchedRunIsNotBlamedForItsEarlierProcesses`, the first launch now closes its connection. Its requests equal those of the two-rank case.
