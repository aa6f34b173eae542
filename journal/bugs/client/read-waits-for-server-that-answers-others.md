# A stuck read waited for a server that answered other requests

Status: fixed

- **Found by:** a review of the read scheduler.
- **Symptom:** a read took 36 s instead of 5 s.
- **Cause:** any response of the server postponed abandoning the request, and busy replicas decline hedges.
- **Fix:** a request is also abandoned once its server has answered one that was sent `lag_timeout` later.
- **Cost:** a large read that small ones overtake for `lag_timeout` is also sent to another replica; the slower request is cancelled.
- **Test:** `ReadLoadTest.StuckReadIsAbandonedWhileItsServerAnswersOthers`. Earlier attempts lacked a second client that keeps
  the other replicas busy.
