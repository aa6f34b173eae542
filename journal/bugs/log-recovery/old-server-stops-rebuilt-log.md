# A server that had missed 64 leaderships stopped the service of a rebuilt log

Status: fixed

- **Found by** the author of [the refusal of such servers](rebuild-forgets-old-fork.md), as its cost.
- **Symptom:** the server returned after `rebuild-log`, and all clients got `unavailable` until it was emptied.
- **Cause:** every refused revision of the same log counted as a later state. This one precedes the rebuild's newest record by 64 leaderships.
- **Fix:** the server is refused and keeps its data, but the log stays current. A server whose groups the rebuild may have lost still makes it stale. That needs cluster version 9.
- **Rejected:** admitting it like a server of a forced rebuild, which drops its unconfirmed replicas. No operator has agreed to that for this server.
- **Test:** `LostCommitRebuildTest.ServersThatMissed65LeadershipsStopNoCommit`.
