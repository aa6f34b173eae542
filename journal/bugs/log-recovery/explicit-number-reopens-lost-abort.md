# A program can open an aborted number again while the only coordinator with that abort is absent

Status: open

- **Found by** the model tester of the coordinators' fixes.
- **Symptom:** epoch 2 aborts while the servers and one coordinator are down. The other one of the followers gets an old disk, and the two restart without the leader.
  `open_epoch(2)` then succeeds, and can commit. It is a new epoch: no aborted data becomes visible, and `get_next_epoch` never returns that number.
- **Cause:** until the absent coordinator returns, no running node knows of the abort. [After that](majority-restart-reuses-aborted-epoch.md), the number is closed again.
- **Tried on paper:** reporting an abort only after a record quorum would turn it into a timeout whenever the servers are down, which causes many aborts. Refusing all skipped
  numbers would stop every program that numbers its own epochs, after any power cut from which one coordinator does not return.
- **Test:** `LostAbortTest.KnownIssueNumberIsClosedWhileACoordinatorIsAbsent`.
- **Also tried on paper:** reporting an abort once a record quorum or all coordinators have it. That closes the gap, but a power cut of the servers and one coordinator would then turn
  the abort, which a model survives, into an unknown outcome, which stops it. Any fix has that cost or the refusal's, since the surviving nodes cannot tell this history from one without the abort.
