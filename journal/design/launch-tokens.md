# Launch tokens, and files that are never replaced

Three wrong answers of `put-files` and `get-files` survived several patches, because each patch guessed what the caller could have stated.

## Which launch a process belongs to

**Problem.** Processes found each other by a `--run-id` that a relaunch repeats. Release 0.8.0 separated launches by `--restart-count`, the hosts'
clocks, a yielding delay, acknowledgement ranks, and the variables or ancestors of three launchers. A [survivor still joined a relaunch](../bugs/files/survivor-joins-relaunch.md).
A count inherited from the submitting job fenced a legitimate requeue, and after rank 0 was refused the other ranks waited for 150 s.

**Decision.** `epochstore launch` takes the container over, releases it at once, and prints the next epoch, the generation and a nonce.
Each process joins that epoch with the generation, and with a `run_id` that contains the nonce. The coordinator already fences old generations and
refuses unequal `run_id`s, so the state machine did not change. The `run_id` also holds the input's fingerprint and the process and thread counts.
A checksum binds the token to its container and log, since a rebuilt log repeats generations. A refusal now reaches the job script before any rank starts.

| Option | Result |
|---|---|
| `launch` stays the owner | Rejected. Only the owner's `run_id` may then join, which leaves no field for the fingerprint. A `put-files` epoch would also count as a full checkpoint after a loss, although it keeps the other objects. |
| A fingerprint in the join request | Rejected: a schema, log and public API change for what the `run_id` can carry. |
| A token only where no launcher is detected | Rejected: it keeps all the detection. |
| `launch` releases the ownership | Chosen. `import` and rollback must be owners, so their rank 0 takes over again and the others wait for that. |
| A token for single processes too | Rejected: it breaks the common command, and its takeover would fence a suspended model. With `--run-id`, a single process issues its own. |

**Costs.** A job script gains one line. A parallel `put-files` now fences a silent owner, which could resume before. Rank 0 of an import checks its token
and then takes over in a second request. If it is suspended between them, it can invalidate a newer token; it then fails itself, so no epoch mixes launches.

## Existing files

**Problem.** Several files [cannot be replaced atomically](../bugs/files/killed-get-files-mixes-checkpoints.md): one kill left 2,995 old files and 5 new ones.

**Decision.** `get-files` replaces nothing, which deleted the exchange, the backup links and the undo. It accepts files with the stored bytes, so that repeated and
concurrent downloads work. A new directory is filled under a temporary name. Files are published in the order of their paths by one thread,
so of two concurrent downloads of different epochs the loser stops at the first differing file.

**Rejected.** Comparing only the size and time of other ranks' files under `--shared`: equal metadata is a guess. The cost is that each process reads all files
that exist at its start, so a repeated download by N processes reads the tree N times. An option that unlinks first would [hide files](../bugs/files/concurrent-get-files-hides-files.md) again.

## Unfinished files

**Problem.** No reader can detect [an idle writer](../bugs/files/put-files-unseen-writer.md) on another host, or of another user.

**Decision.** A file needs a lease on a local file system, or the caller's `--assume-closed`. That replaced the guess from stopped processes. Users of shared file systems
will always pass the option, so the other checks stay active. A lease cannot reveal a killed writer, so the HDF5 flag is now read on every file system,
and a [classic NetCDF file](../bugs/files/truncated-netcdf-is-stored.md) must have the size that its header declares.
