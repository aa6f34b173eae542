# Restoring an array from a `before-loss` snapshot aborted at every attempt

Status: fixed

- **Found by** the model tester `custodians`.
- **Symptom:** a process read an array of the snapshot and wrote it in a new epoch. Each commit failed with
  `conflict: the definition of object "sst" was lost after a rank had looked it up`.
- **Cause:** the read cached the definition at the snapshot's epoch. The leader reported the catalog as unchanged since then, because a
  loss changes it without a commit. The abort cleared the cache, and the next read filled it again.
- **Fix:** `loss accept` starts a new unchanged range at the highest committed epoch. In a container with an accepted loss, a client does
  not join that range with earlier ones.
- **Rejected:** ignoring the range in such a container, since every later checkpoint would look its objects up, and block in a server
  outage. A limit in the client alone was built, and let one epoch abort after a second loss.
- **Cost:** one more lookup per object after `loss accept`, and in such a container after an election.
- **Test:** `test_array_is_restored_from_the_snapshot_before_a_loss` in `tests/system/test_losses.py`.
