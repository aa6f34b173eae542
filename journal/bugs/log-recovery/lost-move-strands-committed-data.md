# A majority restart that lost a replica move stranded committed data

Status: fixed

- **Found by** the model tester of the core.
- **Symptom:** nine witnesses were cut off while the leader drained a server, or added learners by itself. After a majority restart with one old disk, the 15 of 24 servers that had
  received a replica exited at every start. Over 50 of 256 groups had no replica left, and a committed epoch was unreadable on intact disks.
- **Cause:** a removal counted copies on members whose addition the log could still lose. A server with a lost addition could thus hold the only copy, so it refused to rejoin.
- **Fix:** a removal [counts only recorded members](../../design/removals-count-recorded-members.md), and the server rejoins.
- **Tests:** `LostMapTest`; `spec/lost_moves.pml`.
