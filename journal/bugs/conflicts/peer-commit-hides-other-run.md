# A commit of another client of the same run hid a conflict

Status: fixed

- **Found by** the model tester `dependencies`. Also in 0.6.0.
- **Symptom.** A and B shared a run. A read an array, another run updated it, and B alone updated it again. A committed an unrelated key,
  and then its stale increment, which overwrote the other run's update.
- **Cause.** The last update of an item became the base of every client of that run, also of one that had not joined it.
- **Fix (log format 7, wire version 6).** A join reports the last update that its client has neither read nor joined. An update by another
  set of clients is a base only if it is above that epoch for every rank, and not above the epoch's base.
- **Cost.** The history has only an item's last update. Suppose that a client replaces another run's unread update in an independent epoch,
  and then misses an epoch or has not yet observed a commit. If the item's last update has another set of clients, its increments of that
  item abort until it opens a snapshot. A rank with a stale base that writes nothing can cause the same abort, without an independent epoch.
- **Tests.** `SharedRunTest.*`.
