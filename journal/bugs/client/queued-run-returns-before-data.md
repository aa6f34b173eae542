# `run_queued_reads` succeeded while another thread was still making the read

Status: fixed

Found by the model tester of the clients and connectors.

**Symptom.** One thread of an OpenMP team queued a read, and all then ran the queue. In 100 of 150 calls, the others returned at once and saw zeros.

**Cause.** A call did not wait for a thread that ran only its own reads, so that independent threads stay concurrent.

**Fix.** A call without reads of its own waits for every run that has begun, and returns its failure.

**Test.** `test_no_queued_read_is_dropped[shared_read]` in `bindings/tests/test_batched_reads.py`.
