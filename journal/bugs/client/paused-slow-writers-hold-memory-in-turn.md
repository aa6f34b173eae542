# Paused slow writers held a server's memory for pieces in turn

Status: fixed

- **Found by:** the model that designed the [memory for pieces](../../design/piece-memory.md).
- **Symptom:** a slow writer of large records waited 45 s behind nine that had paused.
- **Cause:** each waiter got the budget of the slow writes in order, and lost it only after `lag_timeout`. Only fast waiters were probed.
- **Fix:** after a slow holder has stalled, the slow waiters are probed too, which removes the paused ones from the queue at once.
- **Cost:** each live waiter then sends one piece in vain.
- **Test:** `WriteServiceTest.PausedSlowSendersDoNotHoldTheirBudgetInTurn`.
