# `loss accept` failed beside frequent commits

Status: fixed

- **Found by** a model tester of the operator's tools.
- **Symptom:** the command failed with `snapshot_released`, and a repetition succeeded.
- **Cause:** it named the epoch before the loss after its survey, and a commit had released that epoch meanwhile.
- **Fix:** it repeats the survey with the current retained epochs. Nothing is accepted before that step.
- **Not reproduced:** the same tester's "the loss differs". Twelve acceptances right after the first report succeeded, with three copies and 4+2. That refusal is intended if a further group reports a loss.
- **Test:** `test_acceptance_outlasts_the_release_of_the_epoch_before_the_loss`.
