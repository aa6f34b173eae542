# A slow listing aborted a parallel rollback

Status: fixed

- **Found by** the model tester `takeovers`.
- **Symptom:** `container rollback` as several processes aborted with `stall_timeout`, although every process was working.
- **Cause:** each process listed the source's keys before it joined, so the slower ones reported no progress.
- **Fix:** after a quarter of `stall_timeout`, a process joins, and the rest of its listing counts as progress.
- **Cost:** if such a long listing fails, the takeover has already happened, as after a failed read of the copy.
- **Test:** `test_rollback_process_joins_while_it_still_lists_its_source` in `tests/system/test_relaunch.py`.
