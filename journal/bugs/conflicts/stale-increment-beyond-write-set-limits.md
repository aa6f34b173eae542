# A stale increment committed beyond the write-set limits

Status: fixed

- **Found by** the developers, who documented it; a model tester repeated it.
- **Symptom:** a client reads a key, and another run updates it. The client then commits an `independent` epoch with more keys
  of that object than a write set lists. Its next increment of the first key committed, and overwrote the other run's update.
- **Cause:** the write set widens such keys to their whole object, which the history could not tell from a deletion. It took the
  epoch for the client's own update of every key, and moved their base. The same held for a set of all objects.
- **Sibling:** the history keeps two runs per item. Two widened dependencies with different `run_id`s hid the third run's update.
- **Fix:** a write set marks its widened objects. From log format 5 on, they move the base only if the base rule has checked the
  epoch, which proves that the client missed no update of them. Behind two widened dependencies, any other commit above the base conflicts.
- **Cost:** such an increment also aborts if the `independent` epoch did overwrite that key. It commits after a new snapshot.
- **Tests:** `RunsTest.IndependentEpochBeyondTheKeyLimitIsNotTheBaseOfOtherKeys`, `RunsTest.DependenciesBeyondTheKeyLimitHideNoUpdateOfAnotherRun`,
  `WriteHistoryTest.UncheckedEpochBeyondTheObjectLimitHidesNoUnreadUpdate`.
