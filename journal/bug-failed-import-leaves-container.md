# A failed `import` or clone left an empty container

Known from the archive guide, which stated it.

**Cause.** The command creates the container before it reads the data files, and nothing undid that.

**Fix.** The process that created the container deletes it after a failure. The request has a new field, `failed_run_id`, with
which the log refuses the deletion after any commit, or if the container has a credential or another active run. Pins, named
snapshots and open epochs refuse it as before.

**Rejected.** A check by the command before an ordinary deletion: another job, or its own epoch with an unknown outcome, could
commit in between. Verifying the archive first: that reads it twice, and covers no other failure.

**Cost.** One field in the log. A process that is killed, or cannot reach the leader, still leaves the container. The launch's other
processes can report `not_found` instead of the abort.

**Tests.** `test_failed_import_deletes_only_a_container_that_it_created` in `bindings/tests/test_archives.py`, and
`StateMachineTest.FailedRun*`.
