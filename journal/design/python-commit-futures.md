# One thread for Python's commit futures

`commit_async()` started a thread per future, so that done-callbacks could block. With thousands of ranks in one process,
the commit took tens of seconds, nearly all of it system time. All threads woke at the decision, and each waiter for the
GIL repeats a timed wait every 5 ms, so the cost was quadratic in their number.

One process on 8 cores of a loaded machine; seconds from the first `commit_async()` to the last result, one run each:

| Ranks | A thread per future (0.3.0) | Its CPU time | One thread | Its CPU time |
|---|---|---|---|---|
| 1,600 | 2.7 | 8.4 | 0.06 | 0.05 |
| 3,200 | 12.9 | 28.7 | 0.14 | 0.11 |
| 4,800 | not run | | 0.27 | 0.21 |
| 4,800, with the main thread computing | not run | | 0.23 | 0.29 |
| 4,800, with a done-callback on each | not run | | 1.74 | 1.19 |
| 20,000 | not run | | 0.77 | 1.05 |

Now the library's thread appends to a native queue, and one Python thread completes the futures. Rejected without building:

| Option | Why not |
|---|---|
| complete them on the library's thread | it would wait for the GIL, and send no heartbeats meanwhile |
| one thread that waits for the futures in order | an undecided epoch would delay those of other containers |
| run done-callbacks on the shared thread | a callback that waits for another commit would deadlock; a future with callbacks gets a short-lived thread |
| a short-lived thread for every future, or releasing the GIL to read each result | while another thread computes, each future costs a switch interval of 5 ms |
