# `get-files` ignored the operator's restart choice

Status: fixed

- **Found by** a model tester, before the release of 0.9.0.
- **Symptom.** After `container set --restart-from 1`, a job with restart files restored epoch 3.
- **Cause.** Only a takeover [applied the choice](../../design/restart-choice.md), and such a job restarts without one.
- **Fix.** `get-files` and the Slurm guide's script default to the chosen epoch. `put-files` replaces the whole tree, so no copy is needed.
  `get-files` refuses the highest committed epoch meanwhile, which an older job script passes as `--epoch`.
- **Test:** `test_restart_files_come_from_the_chosen_epoch` in `tests/system/test_restart_choice.py`.
