# Checking launches and recovery commands

The history checker passed thousands of faults, yet 0.3.0 committed mixed checkpoints. Its workload had one job that never
relaunched, and no rollback, import, `put-files`, `rebuild-log` or `loss accept`.

## Options

| Option | Why not, or why |
|---|---|
| add the commands to `epochstore-workload` | Its model replays operations on one line of epochs, and its job must keep committing. A rollback, a lost log and lost data each break one of those. It also links the client, so it cannot test a released one. |
| add them to the simulator | The commands, the checkpointer and the copy run on threads and files. |
| **a second workload beside it, on the Python API and the command line** | chosen; it shares the deployment, and runs against any build |

The oracle is not a replay. A launch records the whole state that it has in memory, and the epoch must equal it. A replay of
the launch's writes would have accepted the abandoned arrays after a restart from an older epoch, as the store did.

Both container timeouts are an hour. A relaunch that waits for one is then a hang, and no test compares durations.

## What it finds in 0.3.0

The fixed episodes, with `--timeout-seconds 15` and the binaries and Python package of 57d6a79:

| Episode | Violation |
|---|---|
| model suspended in its restart | it keeps two pins after the takeover |
| model suspended in a checkpoint; log rebuilt | two launches get epoch 6, and both are told that it committed |
| requeued `put-files` | one epoch has the files of two launches; the new rank 0 hangs |
| requeued `import` and `rollback` | the relaunch fails and hangs; its input differs, so nothing is mixed |
| lost array, then a relaunch | the next checkpoint has the abandoned arrays, keys and attributes |
| lost value that was overwritten | the restart goes back from the intact epoch 31 to 26 |
| lost attribute, then a rollback | the rollback fails |

## What it found after the first fixes

After the loss of a whole epoch, a name that no later epoch had declared stayed lost, even after a restart had replaced
the container's contents. Declaring one either aborted every checkpoint, because the catalog's listing called it absent,
or made the new object's unwritten parts read as lost, so that the next restart failed.

Three more faults came from reading the fixes, and the workload does not reach them; each has a test of its own. The fix
for lost names let the later of two overlapping epochs erase an object that both created. A second loss, in the restart's
copy, hid the intact epoch below the first. `put-files` committed a tree that had only an empty `lost+found`.

## After all fixes

At commit `1592a66`, on a shared VM with 32 cores, seeds 9501 to 9503 with `--episodes 60` had no violation in 719 epochs of
304 model launches and 143 tool launches, with 55 rebuilt logs and 71 accepted losses. Seed 9503 had `EPOCHSTORE_AGENT=on`.

## Wrong guesses

- **Restoring old disks on all three servers loses only the later epochs.** It also lost earlier ones in groups that those
  had not written. All members had installed the commits, so the log had dropped the digests that tell which epochs wrote
  a group. The episode now stops one server and erases the other two, which keeps the digests.
- **Any cluster would do.** With 48 groups a lost epoch covers few of them, and the new names missed those. The run has 3.
- **Arrays may be written whole.** Lost unwritten parts show only in an array that has some.
