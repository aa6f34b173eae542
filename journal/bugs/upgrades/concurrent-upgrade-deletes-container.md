# A second `upgrade` deleted the container that the first had rewritten

Status: fixed

- **Found by** the model tester of the tools.
- **Symptom:** `epochstore upgrade` listed the containers, and `epochstore upgrade ocean` rewrote one meanwhile. The first command then
  deleted it, with its new commits.
- **Cause:** the command force-deleted every container whose `original_id` matched its outdated listing, and a finished copy keeps that
  field and its id. Every deletion went by an id that was looked up earlier.
- **Fix:** a deletion carries the name under which the container was found, and the log refuses it if the name has changed. A copy loses its
  temporary name in the entry that finishes it. `container delete`, the library, imports and clones send the same condition. Before the
  finalization the log cannot check it, so `upgrade` first gives the copy a named snapshot, with which it can no longer finish, and then
  checks its name. The command still replaces the unfinished copy of one that is alive, which then fails without a loss.
- **Test:** `DeletionOfTheCopyIsRefusedOnceItHasReplacedTheOriginal`, `test_upgrade_skips_a_container_that_another_command_has_rewritten`,
  `test_interrupted_upgrade`.
