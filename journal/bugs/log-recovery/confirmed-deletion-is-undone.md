# A majority restart brought back a container whose deletion had succeeded

Status: fixed

- **Found by** a model tester of the core, who saw it once.
- **Symptom:** `container delete` succeeded while a coordinator and most witnesses were down. After a majority restart with an old disk, the container existed again, without its data.
- **Cause:** a deletion succeeded without a record quorum, however few coordinators had it.
- **Fix:** it [succeeds only if no restart can lose it](../../design/results-without-witnesses.md). It still frees the space at once, so a deletion that has timed out must be repeated.
- **Second fix:** another model tester found that this repetition answered "does not exist", since it first looks up the name. That answer now waits too. A listing shows the unconfirmed state.
- **Tests:** `UnrecordedResultTest`, and `MajorityRestartTest.LookupRevealsNoDeletionThatARestartCanLose`.
