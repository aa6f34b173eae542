# Writers skipped a second member of a group, and the commit waited for repairs

Status: fixed

- **Found by** the model testers of the stalls and of the limits, after a run on 400 machines had a commit of 29.7 s.
- **Symptom:** with 8+2, one slow server and one failed rack, commits waited 20 to 50 s. It took a rebuild that started during the epoch, the rack's return,
  another container's commit or a leader change.
- **Cause:** writers inferred whom to skip from a global order of servers. They counted learners as copies, a very slow server passed members that lacked most of the
  epoch, and any commit or new leader erased the order. A new leader also suspected the slow server briefly, and writers then dropped its whole queue.
- **Fix:** the leader [states the member that each group gives up](../../design/skipped-members.md).
- **Test:** `SkippedMemberTest`.
