# Keeping a pin that only the coordinators know

**Problem.** A pin must succeed while the servers are down, and a bare majority must restart without the third coordinator. With an old disk, the only copy of such a pin is then
on the absent coordinator, [which overwrote it](../bugs/pins/majority-restart-loses-unrecorded-pin.md).

These options were compared on paper; only the last was built.

| Option | Verdict |
|---|---|
| confirm a pin only with a record quorum, or on all coordinators | No new reader while servers and one coordinator are down. |
| readers acquire their pins again | A paused reader does not. |
| hold the epochs, and keep the hold if a returning coordinator discards its log | A restarted coordinator does not know its commit index, so it truncates silently. Counting every truncation would need an operator after ordinary power cuts. |
| keep the returning coordinator out of Raft until it has reported | If another one fails meanwhile, nothing can log the report. |
| keep its pins in memory until the leader has them | A crash in between loses them; `spec/lost_entries.pml` shows it. |
| **write them into its log file, with the record that replaces the entries** | No further file, and no case without evidence. |

A majority restart skips to the second next multiple of 1,000 terms. A voter salvages when it first adopts a term beyond its last entry's thousand, so ordinary elections cost nothing.
Each pin has the revision of its last change, and is restored only if the log lacks that revision and has not released the pin.

## Cost

- After a majority restart, the epochs that were retained stay retained until the absent coordinators return or are replaced. That is usually `retain_count` further epochs.
- Each coordinator replays its log once per restart. A pin takes up to 22 more bytes in the log's snapshot.

## Limits

- An absent coordinator that is more than 1,000 elections ahead of the old disk, without a revision that the witnesses recorded, may salvage nothing.
- A pin whose acquisition never committed can be restored. It ends like that of a killed reader.
- While the pin is missing, a deletion with `force` ignores it, and a renewal fails with `unavailable`.
