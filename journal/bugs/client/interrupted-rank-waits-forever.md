# Ctrl-C deadlocked an mpi4py job whose ranks were not all in the collective call

Status: fixed

Found by the model tester of the clients and connectors. The [fix that keeps ranks in step](interrupt-breaks-collective.md) caused it.

**Symptom.** Rank 0 was interrupted in `open_checkpoint()`, and rank 1 in its own code. Rank 1 entered `MPI_Finalize`, and rank 0 stayed in `MPI_Allreduce` as the container's live owner.

**Cause.** An interrupted rank joined a blocking reduction, which the others need never enter.

**Fix.** If an uncaught `KeyboardInterrupt` has left the checkpointer of several ranks, the exit sets an alarm of 25 s. It ends a rank that is still in `MPI_Finalize`, and the launcher then ends the job.

**Rejected.**

- With `MPI_Iallreduce`, an interrupted rank left the reduction after 3 s. A model tester showed that it never matches the blocking call of C and Fortran ranks, and that an exit with a pending request strands other ranks. It was undone.
- With a final reduction in `__exit__`, a rank with an exception would block while the others are in the program's own MPI calls.
- `MPI_Abort` at once would cut off the other ranks' cleanup.

**Limit.** A rank that catches the interrupt, or raises `SystemExit`, and then skips the collective call still blocks the others, as in any mpi4py program.

**Tests.** `test_job_exits_if_only_some_ranks_are_interrupted_in_the_call` and the next in `bindings/tests/test_collective_interrupts.py`.
