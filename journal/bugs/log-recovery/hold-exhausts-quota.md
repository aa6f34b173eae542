# The hold after a restart aborted every checkpoint of a container with a quota

Status: fixed

- **Found by** a model tester of the [witnesses](../../design/witnesses.md), before the release.
- **Symptom:** the coordinators restarted while one witness was down. With a quota for `retain_count` + 1 checkpoints, one more committed, and all later ones aborted.
- **Cause:** the held epochs counted toward the quota, although the job's user cannot release them.
- **Fix:** they are uncharged, like those of read-only pins.
- **Cost:** the drives still need room for them. Without it, epochs abort with `no_space` until the witness returns or is removed; `cluster status` names that remedy.
- **Test:** `HoldTest.DoesNotCountTowardTheQuota`.
