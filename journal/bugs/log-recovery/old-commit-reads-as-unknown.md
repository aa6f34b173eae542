# A client never learned of a commit that was 1,024 decisions old

Status: fixed

- **Found by** the model tester `histories`. The [fix for restored logs](restored-log-is-served.md) had introduced it.
- **Symptom:** after a partition, `commit()` failed with `timeout` for good, and all later increments of that client aborted.
- **Cause:** only the opening time told the client's epoch from another with its number, and that is kept for 1,024 decisions.
- **Fix:** a join returns a position in the container's sequence of opened epochs. A log that has that position has the epoch.
- **Cost:** up to 64 counters per container.
- **Second fix:** a client that also missed 64 leaderships with new epochs got no outcome. The position now includes the next revision of the join's leader, which is the commit at the latest. A log that has
  that revision has the join, and it remembers 4,096 leaderships.
- **Limit:** beyond those, or if the leader changed before any further revision, such a client needs an `independent` epoch or a takeover to continue. A bounded state cannot answer after every absence.
- **Tests:** those with `OldCommit` in `StaleLaunchTest`.
