# A live job was fenced without `force`, a replaced one was not, and a relaunch was refused or delayed

Status: fixed

Found by the model testers `history`, `tools` and `control`.

| Symptom | Cause | Fix |
|---|---|---|
| A live owner lost its container once the worker that had opened its last epoch exited. | Each new epoch replaced the one process that stood for the run. | The process that took over counts too. A report of an exit names the process, so a second report cannot end the other one. |
| `put-files`, `import` and `container rollback` fenced a job that started after their check. | The command checked for other runs, and then sent an unconditional takeover. | The takeover carries the condition: no live run and no foreign epoch, or exactly the obsolete launch. |
| A relaunch was refused by the probe epoch of a killed `import`. A successful one counted an abort. | That check opened an epoch and aborted it. | There is no probe epoch. Rank 0 also repeats its request if an earlier launch has advanced meanwhile. |
| A resumed rank of a replaced run took the new run's epoch. | Any new epoch of a run erased its lost epoch. | Only a later commit, which needs all ranks, or a takeover erases it. |
| `take_over` never returned while all servers were down. | Such a leader counts no silence, and the client had no deadline. | `timeout` after the active run's `writer_timeout` plus `unreachable_timeout`, also for joins and on a stale log. |
| Each election restarted the wait for a silent owner. | Silence was logged only for open epochs. | It is logged for active runs too. A new leader first gives the process time to find it. |

**Cost.** A few timer entries in the log after a run ends without releasing the container, and two more per election. A relaunch waits for both processes of an owner.

**Tests.** `TakeoverTest`; in `RunTableTest`: `OwnerOutlivesTheWorkerThatOpenedItsEpoch`, `YieldingTakeoverFencesNoLiveRun`,
`TakeoverThatNamesARunFencesNoOther` and `ReplacedRunStaysFencedAfterOneRankOpenedAnotherEpoch`.
The tester's script for the probe epoch waits for that epoch, and so cannot run any more. `test_rollback_after_another_run_aborts_no_epoch`
replaces it: the command uses no epoch but its own. The repetition by rank 0 has no test.
