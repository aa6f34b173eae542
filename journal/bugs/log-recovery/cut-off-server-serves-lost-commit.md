# A cut-off server served a lost commit under a reused epoch number

Status: fixed

- **Found by** reasoning about the [majority restart](../../design/majority-restart.md), and then reproduced in simulated time.
- **Symptom:** one rack installed the unpublished commit of epoch 2, and then reached no coordinator. A restore, or a majority restart with an old disk, lost that commit.
  A job committed epoch 2 again, and a reader of it got the lost commit's data. A writer's catalog lookup could see that commit even without the reuse.
- **Cause:** a server answered for every commit that it had applied, although an epoch number identifies a commit only after its publication.
- **Fix:** each directive lists the container's unpublished commits, and a server serves none of them: not to readers, and not in a transfer, a salvage stream or a peer's plain read.
  A read with `is_lower_bound` gets the newest published epoch. The list is in `ContainerInfo.open_epochs`, where clients see those commits too.
- **Cost:** a publication sends a directive to the witnesses, and the next pin one to all servers; both already happened if it released an epoch. A catalog lookup or a transfer
  just after a commit can wait for one round trip to the leader. While too few witnesses can record a commit, its container's transfers wait. The latency was not measured.
- **Wrong guess:** the first test overwrote the same array in the reused epoch. That aborts, since the other racks still hold the lost commit's batches and the digests differ.
  The reused epoch must avoid those groups.

| Rejected | Reason |
|---|---|
| skip the epoch numbers that lost entries may have used | applications choose their numbers, and a restore is not detected |
| send servers only published commits | the witnesses' records are what publishes a commit, and the installation would start later |
| a read carries its pin's revision | a server cannot order two leaderships, and a borrowed snapshot or a catalog lookup has no pin |

- **Tests:** `LostCommitTest`.
