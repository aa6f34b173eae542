# Ctrl-C deadlocked an mpi4py job whose ranks were not all in the collective call

Status: fixed

Found by the model tester of the clients and connectors. The [fix that keeps ranks in step](interrupt-breaks-collective.md) caused it.

**Symptom.** Rank 0 was interrupted in `open_checkpoint()`, and rank 1 in its own code. Rank 1 entered `MPI_Finalize`, and rank 0 stayed in `MPI_Allreduce` as the container's live owner.

**Cause.** An interrupted rank joined a blocking reduction, which the others need never enter.

**Fix.** Python reduces with `MPI_Iallreduce`. An interrupted rank knows the result, so it waits for at most 3 s, and leaves the request to MPI. A later rank still fails in step.
No message follows such a reduction. A final reduction in `__exit__` was rejected: a rank with an exception would block there while the others are in the program's own MPI calls.

**Limit.** A rank that the signal reaches inside a reduction still waits, as in any mpi4py program. So does one whose communicator has its own `Allreduce`.

**Test.** `test_job_exits_if_only_some_ranks_are_interrupted_in_the_call` and the next in `bindings/tests/test_collective_interrupts.py`.
