# The backlog ignored memory peaks that the job had already reached

Status: fixed

Found by the model tester of the clients. Checkpoints aborted at the repeated peak of a rank without a backlog, and at a peak that first occurred after a larger
backlog.

**Cause.** A process published its distance from its peak only when its own buffer overflowed. That peak is the kernel's `VmHWM`, which an earlier backlog had
raised.

**Fix.** Every process publishes the distance at `open_checkpoint` and `commit_async`. After a backlog that has raised `VmHWM`, the library keeps the part that
the backlog cannot explain, and resets the counter. Sampling the resident size was rejected, since it misses short peaks.

**Cost.** One read of `/proc/self/status` per call. Tools that report `VmHWM` or `ru_maxrss` see the peak since the last such backlog, instead of one that
includes it.

**Test.** `PeakOfAProcessWithoutABacklogCounts` and `EarlierBacklogHidesNoLowerPeak` in `BacklogBudgetTest`.
