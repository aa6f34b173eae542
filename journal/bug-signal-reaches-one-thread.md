# A rollback can ignore a signal while its servers are unreachable

- **Status: open.** No fix was tried.
- **Found by** the model tester `budgets`.
- **Symptom:** with paused servers, `Container.rollback()` ignores Ctrl-C during its last tasks. A parallel `container rollback` that is
  still listing its source can ignore SIGTERM.
- **Causes, from reading:** `run_tasks` joins its workers without polling for an interrupt, and only the calling thread sees Python's
  signals. In the command, the main thread consumes the signal, and then waits for the listing thread.
- **Tests:** the two expected failures at the end of `bindings/tests/test_rollback.py`.
