# After one failure, `run_queued_reads` kept failing in a thread that did not queue again itself

Status: fixed

Found by the model tester of the clients and connectors. The [fix of dropped reads](queued-reads-succeed-without-data.md) caused it.

**Symptom.** After a timeout, a worker thread queued the read again. Each later run of the main thread filled the destination, but failed.

**Cause.** Only a thread's own `queue_read` ended its failure.

**Fix.** The queue remembers the destinations that it dropped, and the failure ends once any thread has queued them all again. Ending it at any thread's read would let an unrelated read hide it.

**Test.** `test_queued_reads_after_a_timeout[timeout_and_other_thread]` in `bindings/tests/test_batched_reads.py`.
