# Ctrl-C deadlocks an mpi4py job whose ranks are not all in the collective call

Status: open

Found by the model tester of the clients and connectors. The [fix that keeps ranks in step](interrupt-breaks-collective.md) caused it.

**Symptom.** Rank 0 was interrupted in `open_checkpoint()`, and rank 1 in its own code. Rank 1 entered `MPI_Finalize`, and rank 0 stayed in `MPI_Allreduce` as the container's live owner.

**Cause.** An interrupted rank joined a blocking reduction, which the others need never enter.

**Tried, or rejected.**

- An alarm of 25 s at the exit of a rank with an uncaught `KeyboardInterrupt` ended the job. It missed a checkpointer without a `with` block, as a model tester showed, and killed another rank's longer cleanup, such as a copy of its output. It was undone.
- With `MPI_Iallreduce`, an interrupted rank left the reduction after 3 s. A model tester showed that it never matches the blocking call of C and Fortran ranks, and that an exit with a pending request strands other ranks. It was undone.
- With a final reduction in `__exit__`, a rank with an exception would block while the others are in the program's own MPI calls.
- `MPI_Abort` at once would cut off the other ranks' cleanup.

**Workaround.** `python -m mpi4py` aborts the job at an uncaught exception. Otherwise the job must be killed.

**Test.** `test_job_exits_if_only_some_ranks_are_interrupted_in_the_call` in `bindings/tests/test_collective_interrupts.py`.
