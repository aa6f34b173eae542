# Ordinary pins

## Problem

Promise 5 had three exceptions in 0.8.0, each reproduced on real processes:

| Pin | How it ended without a release |
|---|---|
| the restart pin of a fenced run | The leader guessed that a silent holder was killed, and ended the pin once space was short. That took [five fixes](../bugs/pins/takeover-and-rollback-end-pins.md), and hooks in three monitors. |
| a borrowed snapshot | It had no pin, and ended with the process of another. |
| a Dask dataset | [`persist()`](../bugs/pins/persisted-dataset-loses-pin.md) dropped the original. For datasets that tasks opened, 390 lines inspected stack frames, the scheduler's tasks and its pickles. |

**Rule:** a pin ends only by its holder's or an operator's release, its own time to live, or its process's proven exit.

## Restart pins

Nothing tells a paused process from a killed one on another host, so with finite space either its pin ends or checkpoints abort. The promises
allow an abort, and not the end of a pin. The job now states its choice with `restart_time_to_live`, and the abort names the pin and the command that ends it.

- The takeover no longer releases the pin of an owner that is known to have exited. The relaunch has already pruned it when it opened the container.
- Rollback and the file commands never read their takeover's snapshot, so its pin gets a time to live of one second.
- C gets two functions instead of a field in `epochstore_checkpointer_options`: a program that was compiled earlier would pass garbage as the time to live.

**Cost:** without the option, each launch that is killed during its restart and relaunched elsewhere holds one epoch. With it, twelve such kills, two minutes and one commit apart,
hold two pins at a time to live of five minutes (`RestartTimeToLiveBoundsThePinsOfRepeatedKills`).

## Borrowers

`borrow_snapshot` pins. An earlier attempt failed because it also changed pickled snapshots and `open_restart`, which now use `open_unpinned_snapshot`.
A borrower costs a log entry, and prevents the deletion of its container.

## Dask

| Option | Verdict |
|---|---|
| A pickled dataset keeps its pin until it is closed or its process exits. | A loop that closes nothing leaks one pin per iteration, without bound. |
| Keep only the newest few of those. | That ends the pin of a dataset that is still persisted. |
| Each process with a copy takes an ordinary pin. | Batch systems kill workers routinely, which leaks those pins. `close()` would not reach them. |
| Reads renew a time to live. | Nothing reads while tasks wait for a worker, or between `persist` and the loss of a worker. |
| Keep the pin while the client has futures. | Unrelated futures then keep every pin; following the related ones needs the scheduler's graph. |
| **One shared pin with a time to live, which every process with a copy renews.** | Chosen. It needs no message through Dask, survives the exit of any process, and one release ends it for all. |

The original keeps its ordinary pin, so a suspended analyst loses nothing. The lease needs no change in the coordinators: it is a pin whose holder has no boot id, and whose
client id is the pin's. It is acquired on a thread, since Dask pickles in event loops; that thread is no daemon, so the process of a pool cannot exit before it.

**A wrong guess** was that the scheduler drops a task's arguments with the task. In distributed 2026.8, a loop of 300 small graphs on one worker left the sources of the last 296 on the scheduler, and none on the worker.
`BatchedSend.recent_message_log` keeps 1,000 messages. Letting only workers renew would avoid that, but needs a test for "this is the scheduler", and loses the epoch while a job waits for workers.
The design therefore errs towards keeping the pin.

**A lease alone [broke the rule](../bugs/pins/lease-ends-for-live-reader.md)** for a paused client and for a published dataset. Two additions repair that:

- A copy in the user's process also takes an ordinary pin. Doing so only for the results of tasks would leave a persisted dataset unprotected while a `LocalCluster` is suspended.
  The copies in that scheduler's log therefore have pins too, but of the same epochs as their leases. A copy that is pickled after its lease may have expired takes a new lease.
  The first version also pinned for the graphs that tasks submit, which outlasted the task's `close()`; the pickle now states that origin.
- Each client asks its scheduler once to renew for published datasets. The scheduler unpickles each one once, and keeps the leases that this creates.
  Keeping every lease while anything is published would leak without bound, and workers that fetch all published datasets would multiply the traffic.

**Costs.**

- A loop that uses a distributed scheduler and closes nothing keeps up to about 330 leases. In 0.8.0 it kept none. The store refuses further pins before they take the next checkpoint's room, but a writer's count toward the quota.
- A pickle file is not renewed.
- A lease expires if only a separate scheduler and its workers have copies, and all are suspended for ten minutes.
- xarray also pickles to compute the token of `chunk()`, so an unclosed dataset can leave a lease for ten minutes without any copy.
- Each process logs one renewal per lease every two minutes.

One special case remains: a task that closes a copy does not end the lease, since other tasks may need it. It uses only `distributed.get_worker()` and `multiprocessing.parent_process()`.
A model tester found that the first version, without the latter, let a task of a process pool end its caller's lease.
