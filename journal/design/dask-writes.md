# Writing one epoch from Dask workers

## Problem

`write_dataset(epoch, ...)` fetches every block into the calling process, so one core and one network
link bound the write. Dask may retry, duplicate or lose any task, whereas an epoch has a fixed
`writer_count`, and each rank is bound to one session.

## Options

| Option | Verdict |
|---|---|
| A rank per task | Not built. A retry on another worker is refused as a conflict, every block costs a join and a finish, and the first finished rank starts `stall_timeout` while other tasks still compute. |
| A staging container, then a copy | Not built. It writes everything twice, and the copy has the same problem. |
| A rank per worker | Chosen. Tasks are idempotent writes of whole blocks, and ranks finish only after all tasks. |

Dask considers a task done although its block may still be in the write buffer of a worker that then
dies. The task results therefore never decide the commit: the lost worker's rank is unfinished, so
the epoch cannot commit. The cost is that one lost worker, even an idle one, repeats the whole write.

Workers join as `independent`. Their clients have their own history, which says nothing about the
data that the caller read; rank 0 alone supplies the base, and it replaces every variable, so its
write set is complete.

A worker that starts later has no rank and returns its blocks. Spare ranks would avoid that, at the
cost of a join and a finish for each unused one in every write.

## Measurements

Random `float64` blocks of 16 MiB, four worker processes, three local servers, all values read back.
One run each on a shared, heavily loaded machine, so wall times are only indicative.

| Input | Writer | Caller's CPU | Caller's peak memory growth | Workers' CPU | Wall |
|---|---|---|---|---|---|
| 16 MiB | caller | 0.07 s | 30 MiB | 0.04 s | 0.09 s |
| 16 MiB | workers | 0.03 s | 0 | 0.09 s | 0.12 s |
| 2 GiB | caller | 8.1 s | 754 MiB | 7.7 s | 9.1 s |
| 2 GiB | workers | 0.9 s | 3 MiB | 5.1 s | 3.3 s |
