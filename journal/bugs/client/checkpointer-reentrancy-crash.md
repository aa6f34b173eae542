# A signal handler or a second thread crashed a checkpointer

Status: fixed

**Found by** the model tester `clients`.

**Symptom.** A segmentation fault when a handler wrote a checkpoint during `open_checkpoint()`, or two threads waited
for a checkpoint.

**Cause.** The inner call freed the epoch that the outer one was waiting for.

**Fix.** Threads take a lock. A wait owns its epoch, and starts again if a handler's call has replaced it, so the
handler's call counts as the earlier one. During a collective step a nested call is refused, since the ranks' operations
would no longer match.

**Cost.** None.

**Test.** `test_signal_handler_writes_a_checkpoint_during_a_wait` and `test_threads_share_a_checkpointer` in
`bindings/tests/test_call_atomicity.py`.
