# `read_epoch` replaces the base rule

## Problem

Up to 0.8.0 the client inferred the epoch from which an increment was computed, its *base*, from the snapshots that it had opened and the epochs that it had committed ([runs](runs.md)).
A stale and a fresh write can follow identical library calls, so each inference either lost updates or aborted forever. Four releases added cases: per-item bases, per-rank sets of unread epochs, a record of
all reads, and in Python the inspection of frames, bytecode and Dask's pickles. `bugs/conflicts/` has 28 files, of which five stayed open.

## Options

A model-written generator ran 300 random schedules with threads, pickled copies, separate clients, a two-rank job and changes of `run_id`. The rates describe that generator, not real use.

| Rule | Run on | Stale commits | Aborts of fresh writes |
|---|---|---|---|
| 0.8.0, defaults | cluster | 128 of 488 | 69 of 759 |
| 0.8.0, `base_epoch` | cluster | 34 of 405 | 248 of 840 |
| The program passes `read_epoch`; every epoch without a `run_id` is a run | cluster (emulated) and model | 0 of 489 | 0 of 754 |
| The same, with a program that passes nothing | the same | 0 of 288 | 711 of 955 |
| One default run per client, even with `read_epoch` | model | 42 of 486 | 0 of 757 |
| One version for the whole container | model | 0 of 367 | 369 of 877 |

## Decision

The program states `read_epoch` ([the rule](../../docs/reference/conflicts.md)). The verdict then depends only on arguments and the commit order.

- **Runs without a `run_id`.** A run per epoch would have broken 55 of 209 committing tests, and every loop that rewrites its own array; a run per client, 8. No rule has both properties, since `write(1); write(2)` sends
  the same requests as two increments of one read. So a client is one run, unless an epoch states its read. Threads that state nothing overwrite each other, as ranks do.
- **A run never owns an item.** A first design let a run's own update end the conflict with earlier ones. An exhaustive search of five-step schedules found 396 that then lost an update, so `other_run_epoch` is never cleared.
- **Early reporting.** A later join can only lower `read_epoch`, and history only grows, so a conflict is final whenever it is found. The join checks `base_epoch`; rank 0's finish checks the writes so far; and rank 0 sends
  them ahead whenever its bytes have doubled from 1 MiB, if the join found any later update of another run. A job alone in its container sends nothing more. Checking every finish would cost ranks times items.
- **Shared coordinates.** With a default of 0, a second run's `write_dataset` would conflict over the coordinate `x`. Skipping equal coordinates was the first plan, but a concurrent change of `x` would then relabel the new
  variable unnoticed. Passing the newest epoch as `read_epoch` if all existing items are equal fails when a program rewrites its own variable beside another run's coordinate.
  The call therefore joins with `overwrite`, writes everything, and has only the items that differ checked against the default. Data variables never count as equal: two increments of one value are.
- **Takeovers still end dependencies** on earlier epochs. `save_base` undid that if the result did not reach the program; abandoning the ownership now does.
- **Dask's cached tasks.** A container's pickle and token include the client's observed epoch, so a retry is a new task. Futures and `Delayed` wrappers are no longer patched.

## Result

`test_random_schedules_commit_no_stale_increment` repeats the experiment on a real cluster, and requires no stale commit, and no needless conflict for programs that pass `read_epoch`.
It fails on all four seeds if an epoch with `read_epoch` stays in its client's run. The simulator's relaunch workload checks the rule in both directions: 600 seeds had 571 commits, 122 conflicts and no violation.
The product's code shrank by 1,208 lines. Pickling no longer contacts the cluster, and reads no longer take a lock to record themselves.
