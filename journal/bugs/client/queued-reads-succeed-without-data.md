# `run_queued_reads` succeeds without filling the destinations

Status: fixed

Found by the model tester of the users' programs.

**Symptom.** A Fortran model queued its restart reads in an OpenMP loop, and ran them after it. Every call succeeded, and six of eight fields kept their zeros.
A `run_queued_reads` that was repeated after a `timeout` also succeeded without data.

**Cause.** The snapshot had one queue per thread, and a run removed its own thread's queue before it read.

**Fix.** A run makes the reads of all threads, and after a failure it fails until the reads are queued again. `release` fails if a read was never run. See the [design](../../design/queued-reads.md).
The only other state per thread in the C API is the error message, and no other call holds work that a failure could drop.

**Tests.** `test_no_queued_read_is_dropped` and `test_queued_reads_after_a_timeout` in `bindings/tests/test_batched_reads.py`.
