# A majority restart aborts the running checkpoint

Status: open

- **Found by** the design of the [majority restart](../../design/majority-restart.md). A model tester then refuted the argument that it had no fix.
- **Symptom:** with one of three coordinators down, the restart of another aborts all open epochs, also on intact disks.
- **Cause:** an old disk can have lost a join, and a client cannot tell its own commit from that of another process with its rank. [Lost aborts](../../design/results-without-witnesses.md) are no longer a reason.
- **Tried:** keeping each epoch that all ranks have joined. That [lost a confirmed write](revived-join-confirms-missing-write.md), and was undone.
- **Not tried:** keeping an epoch only if a later entry shows that its last join had been committed, or sending the rank's session with each query of an outcome. Either needs a model with uncommitted joins first.
- **Test:** `RunningEpochTest.KnownIssueCommitsAfterARestartOnIntactDisks`.
