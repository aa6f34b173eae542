# A run that started before a restart choice ended it

Status: fixed

- **Found by** a model tester, before the feature's release.
- **Symptom:** a launch read `restart_from 1`, the operator corrected it to 2, and the launch committed its copy of epoch 1, which ended choice 2.
  A live job's next checkpoint ended a choice too. The command warned only while an epoch was open.
- **Cause:** nothing ordered the choice against the runs that could still commit.

| Option | Verdict |
|---|---|
| warn if the container has an owner | the restart is still wrong |
| keep the choice across commits of earlier runs | a job that runs on for weeks would then be set back |
| **the command takes the container over while it sets the choice** | built; it reuses the refusal while a job is alive, and the fence |

- **Test:** `test_job_that_started_before_the_choice_cannot_end_it`.
