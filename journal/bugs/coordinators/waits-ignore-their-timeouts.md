# commit() and wait_for_epoch() ignored their timeouts

Status: fixed

**Found by** the model testers `history` and `clients`.

**Symptom.** `commit()` blocked without end while the leader's log was unconfirmed. `wait_for_epoch(epoch, 1)` took
`unreachable_timeout` without a leader.

**Cause.** The request for a decision relied on the timeouts of heartbeats, which such a leader answers. After its
timer, `wait_for_epoch` made one more query with the whole `unreachable_timeout`.

**Fix.** The request has its own timeout, after which waiters get `timeout` and it is repeated. The last query has 2 s.

**Cost.** None.

**Test.** `tests/log_loss/commit_wait_test.cc`.
