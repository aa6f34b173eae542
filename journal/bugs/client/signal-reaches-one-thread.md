# A rollback ignored a signal while its servers were unreachable

Status: fixed

- **Found by** the model tester `budgets`.
- **Symptom:** with paused servers, `Container.rollback()` ignored Ctrl-C during its last tasks. A parallel `container rollback` that was
  still listing its source could ignore SIGTERM.
- **Causes:** `run_tasks` joined its workers without polling for an interrupt, and only the calling thread sees Python's signals. In the
  commands, a signal cancelled one call of one thread, and was lost if that call completed anyway.
- **Fix:** `run_tasks` polls until its workers end, and an interrupt that any of them sees applies to all. In the commands, a signal
  cancels every call outside the final abort, commit or release.
- **Cost:** none.
- **Tests:** the last three of `tests/system/test_rollback.py`.
