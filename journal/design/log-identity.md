# Log identity, and rebuilding the log from the servers

## Problem

Servers kept nothing of the coordinators' state across a restart, and believed any leader.

- With their drives unmounted, the coordinators formatted a new log and reported a healthy cluster. A new container got
  id 1 again, and deleting it erased the old container 1 on every server.
- Restored from a backup at epoch 3, they retained an epoch that the servers had aggregated away at epoch 8. Reads
  returned only the objects that later epochs had not overwritten.

## Detecting a stale log

| Option | Verdict |
|---|---|
| compare log indexes | a restored log's index catches up by itself, since even reads and refused registrations add entries |
| compare each container's newest commit by epoch and sum | the first plan. It misses backups that lack only a map change (servers drop the replicas that moved to them), a release (an aggregated epoch is read) or a named snapshot |
| a hash chain over the entries | exact, but the log must keep a hash for every position that a lagging server may have |
| **a random id per leadership, and the last revision of each** | exact, with one entry per leadership: a restored log must elect a leader before it can change anything |

The commit comparison stays as the server's own check, because servers have no revision at the first start after the
upgrade. At that start, a backup that lacks no commit is not detected.

Revisions count only entries that servers record. With log indexes in their place, any pin would have invalidated a
backup that is otherwise current.

## When may a leader answer?

The first version refused clients only once two servers had refused the log. Until then, and again after those servers
stopped, a restored leader reported its old highest committed epoch and granted pins.

| Confirmation that a new leader waits for | Verdict |
|---|---|
| any server | it may have been down since the backup |
| two members of every group | two dead servers would stop readers of all containers after an election |
| a majority of the servers | one failure domain can have that many |
| **servers with a majority of the replicas** | every server records every commit, and two failure domains suffice |

Requests are held, since a refusal would stop a job whose servers boot later than its coordinators. Every leader waits,
because a follower cannot tell either whether the log that it received was restored.

## Creating a log

A marker that `cluster init` writes would be copied to every host, and a second copy would arm it again. The servers know
better: they already send their registration to each coordinator in turn while there is no leader. An empty coordinator
does not even campaign without their consent. If it only withheld the format command, its empty entries could outvote
the one intact log that returns later.

## Where the record lives

A separate file needs its own sync per commit, space on a full disk, and a rule that delays every deletion until it is
durable. In the manifest it needs none of these. A server keeps only its own groups, since the whole map has about 100 kB
at 400 servers. A record that changes alone waits 1 s, or a one-key commit would cost a sync on every server.

The price is a larger manifest, which is still rewritten whole. Bytes written per one-key commit, summed over 3 servers
with 256 groups each (`storage_written_bytes_total`, 30 commits, one run):

| Idle containers that span all groups | Before | After |
|---|---|---|
| 0 | 36 kB | 60 kB |
| 100 | 1.9 MB | 6.2 MB |

The record has one key per container, so that a manifest of edits would write only the one that changed.

## Verifying a rebuild

A commit returns before servers install it, so after a power loss the records differ in age. The first design kept the
sums and group digests of the last few commits. No count was right: an idle group's record can lag by any number of small
commits. Running totals per group and per container replace the lists with one equation of constant size.

An epoch without any recorded decision is not published by default. Its batches may be complete, but the lost log may as
well have aborted it for a conflict.

**Wrong guess:** that a commit which returned, and which no server recorded, was too rare to handle. With back-to-back
commits on 8 real servers, one of six SIGKILLs of all nodes hit that window, and the only choice was to abort the epoch.
Recording the seal in the manifest would add a sync to each commit. The ranks' sum now goes into the trailer of the
segment that the seal flushes anyway, and `--commit` publishes the epoch if its batches add up to it.

## Keeping earlier logs out of Raft

A log id in each Raft message cannot be known before the first election, nor by an empty voter. Instead the rebuilt log
starts above every earlier index and term, which makes an earlier log an ordinary old disk.

**Failed:** index and term 2^40. All simulated tests passed, but real coordinators aborted at their first restart:
libraft 0.22.1 formats two indexes and two terms into 64 bytes with `sprintf`. No test had restarted a coordinator on the
rebuilt log. The steps are now 10^11 and 10^6, and a test restarts after each of the 99 possible rebuilds.

**Failed:** incarnation 0 for all servers in the rebuilt state. Servers that had kept running concluded that another
process had replaced them, and exited.

## Unmounted drives

| Option | Verdict |
|---|---|
| refuse a new directory on the root file system | misses mount points on any other file system, and refuses `/var/lib` |
| remember the mount point outside the drive | diskless hosts forget it at each boot, and `/etc` is read-only for the units |
| **an explicit `node format`** | one command per new drive |

`data/NODE` beside the config is exempt, so that a local cluster needs no step. A drive mounted at exactly that path
needs [a marker](../bugs/operations/default-directory-on-unmounted-drive.md).
