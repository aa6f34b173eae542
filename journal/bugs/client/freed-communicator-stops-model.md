# A model that freed its MPI communicator died at its next checkpoint

Status: fixed

**Cause.** The checkpointer kept the caller's handle. Only the C header said that it had to stay valid.

**Fix.** The MPI helpers of C, Fortran and Python duplicate the communicator, which also separates the checkpointer's reductions from the
model's. Closing the checkpointer frees the duplicate, unless MPI is finalized. The library links no MPI, so the C and Fortran helpers register a finalizer.

**Rejected.** Never freeing it would exhaust MPI's context ids in a program with many checkpointers. Python's garbage collector can run on a thread that must not call MPI.

**Tests.** `test_checkpointer_owns_a_duplicate_of_its_communicator` and `test_c_and_fortran` in `bindings/tests/test_runs.py`.
