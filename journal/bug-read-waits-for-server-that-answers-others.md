# A stuck read waits for a server that answers other requests

Status: open.

**Found by** a review of the read scheduler. It repeats as a delay of 36 s instead of 5 s.

**Cause.** Any response of the server postpones abandoning the request, and busy replicas decline hedges.

**Tried.** Two simulated tests with slow disk reads did not reproduce it, so there is no test. A likely fix abandons a
request once its server has answered one that was sent `lag_timeout` later.
