# Rejoining after lost revisions

**Problem.** A majority restart with an old disk can lose revisions that fewer than a record quorum of the witnesses had. Any number of other servers can have applied them,
[even all members of a group](../bugs/log-recovery/lost-revision-strands-server.md).

The leader sends such a server the last 64 leaderships before the restart, and the server finds the last common revision among its own. Each directive lists the unpublished
commits with their revisions, so the record states which commits are lost. These alternatives were compared on paper.

| Alternative | Verdict |
|---|---|
| rewind every commit that the record shows as unpublished | Most servers learn of a publication late, so all members could drop a confirmed commit. |
| compare the ranges of committed epochs | A reused number looks like the lost commit. |
| repeat the lost deletion in the log | The log may have granted a pin on that epoch since. |
| mark the replicas as damaged in the store | A recheck finds no damage and clears the mark, and a damaged replica certifies no commit. |
| drop the replicas that may have freed an epoch | They can be the only copies of the newer epochs. |

## Cost

A directive has a few more bytes per unpublished commit. A replica that may have freed an epoch is copied whole, and is no source of a transfer or salvage until then. If all members
have freed it, they stay degraded until the operator deletes the snapshot or pin again; the other epochs stay readable, and commits continue.

## Limits

A server still exits, and is told to keep its data directory, if its record is from before protocol version 9 or the last rebuild of the log, or has none of those leaderships.

At first, a server that had joined a group in the lost revisions exited too. That [lost committed data](removals-count-recorded-members.md).
