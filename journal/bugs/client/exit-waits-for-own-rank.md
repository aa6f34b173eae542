# An exit waited for a commit that only its own unfinished rank delayed

Status: fixed

**Found by** the model tester `clients`.

**Symptom.** A process with one finished and one unfinished rank did not exit until `stall_timeout`.

**Cause.** The exit waited for asynchronous commits before it aborted unfinished epochs.

**Fix.** It first aborts the unfinished epochs of that container up to the pending one: in Python those of the process,
once no other non-daemon thread is left; in C, C++ and Fortran those of the same client.

**Rejected.** A daemon thread that an exit handler joins: children of `multiprocessing` run no exit handlers, and would
drop their commits.

**Cost.** None.

**Test.** `test_exit_aborts_the_unfinished_epoch_that_delays_a_commit` and `test_exit_aborts_its_own_unfinished_rank` in
`bindings/tests`.
