# A job learned the wrong outcome of its checkpoint, or none

Status: fixed

**Found by** the model tester `clients`.

**Symptom.** A repeated `finish_run()` succeeded although the last checkpoint had aborted. An exit after an interrupted
wait dropped the checkpoint silently. One rank's `commit()` kept raising `unavailable` for an epoch that committed.

**Cause.** `finish_run()` marked the run finished before it had released the container and reported the abort.
`interrupted` counted as a delivered outcome. Every error of the request for a decision, except two, was stored as the
outcome.

**Fix.** `finish_run()` tracks the release and the report separately. An interruption observes nothing. Only a decision,
or the absence of the container or epoch, ends the request. `unavailable` is retried, and becomes a repeatable `timeout`
after `unreachable_timeout`. A `timeout` that the program has received still counts as reported, so its exit does not
wait that long again.

**Cost.** A commit waits for refusing coordinators instead of failing at once.

**Test.** The last two tests of `bindings/tests/test_call_atomicity.py`, and
`CommitWaitTest.RefusalByAStaleLogIsNoOutcome`.
