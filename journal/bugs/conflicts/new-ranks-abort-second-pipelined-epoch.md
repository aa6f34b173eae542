# New ranks could follow an undecided setup epoch only with their first join

Status: fixed

- **Found by** the model tester `schedules`. A regression of [the fix for a rank's dependency](peer-dependency-hides-conflict.md); in no release.
- **Symptom:** while rank 0's setup epoch in another run was undecided, the job's second pipelined epoch aborted.
- **Cause:** the first join gives a client a base, above which it listed all epochs as unread.
- **Fix:** a client without a snapshot lists none below its first epoch.
- **Limit:** once it has seen a commit, the setup epoch counts as missed. That matters only if rank 0 joined the next epoch before the setup was decided.
- **Cost:** none.
- **Test:** `test_new_client_pipelines_epochs_after_an_undecided_setup` in `bindings/tests/test_epoch_order.py`.
