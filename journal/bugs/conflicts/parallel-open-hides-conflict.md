# `open_mfdataset(parallel=True)` hid a conflict

Status: fixed

Fixed in 0.9.0, where [`read_epoch`](../../design/read-epoch.md) replaces the base rule; see `bindings/tests/test_conflicts.py`. The rest describes 0.8.0.

Found by the model tester `encodings`.

**Symptom.** With a `distributed.Client`, an increment of the dataset overwrote another run's later commit. If the caller had an
older base, each retry aborted instead.

**Cause.** The worker moved the base of its unpickled copy of the container.

**First fix.** A container that `open_mfdataset` sent to a worker first took the requested epoch as its base. That missed the user's own
tasks and [wrapped sources](scattered-source-sets-no-base.md).

**Fix.** What a copy of a client opens carries a `TaskEpoch`, whose unpickling lowers the original's base. It raises the base only if an
`open_mfdataset(parallel=True)` that was running returns, or if the caller has seen an abort and read nothing since. Computed values
carry nothing, so pickling a container without a base gives it the highest committed epoch as one.

**Rejected.** Bounding the base by the snapshots in the written graph: a computed result has none. Raising the base whenever the
caller unpickles a task's dataset: an unrelated task would hide a conflict.

**Cost.** One request at the first pickling of a container without a base. Its first epoch then conflicts with what other runs, including
its copies, have written to the same items since. An increment of the result of the user's task aborts once if another run has updated
the item since the caller's last read or commit.

**Open.** Plain values that a task reads from an explicitly chosen earlier epoch, or through a client of its own, need `base_epoch`.
The caller's library sees the same calls and receives the same bytes whether the task read an earlier epoch, read the newest one, or computed
the values from nothing. The write must commit in the last two cases, so no rule in the caller can abort only the first. The coordinator could
link a copy's pins to its original, but a client that connected by itself is, to the cluster, any other reader.
`test_plain_values_of_an_earlier_epoch_hide_no_conflict` is expected to fail.

**Failed attempt.** Each open by a copy lowered the original's base directly. The prototype covered copies in the caller's process; others would need that link.
The stale increment aborted. So did a write that relaxes the newest values toward a reference state from a task, which has always committed, and
a retry reads that state again. Both programs read and write the same array, so a base per item would not separate them either.
`test_plain_values_of_a_reference_state_cause_no_conflict` fails with the attempt.

**Tests.** `bindings/tests/test_base_rule_matrix.py`, over five schedulers and three forms of the source.
