# After a forced `rebuild-log`, a group's true members dropped their replicas

Status: fixed

- **Found by** the model tester of the recovery, in [the fix for unrecorded groups](rebuild-refuses-unrecorded-groups.md), before its release.
- **Symptom:** a coded group had moved while one former member was down, and the rebuild lacked the new members. It restored the former ones. A second rebuild kept them, and the true members
  deleted their fragments. Original disks did the same if all members of a group had answered the rebuild on empty ones.
- **Cause:** totals that add up prove that a history is complete, but not that the listed members have the data. The choice between two sets of members also took one slot for a whole coded group.
- **Fix:** while a server does not answer, the rebuild fails for every written group that has no record, or that has moved and is listed by fewer members than a commit needs. If all answer, it proceeds, and a server that returns
  with a later record than the one it gave refuses the log. A set of members has a coded commit only if k of them have installed it.
- **Tests:** `MovedCodedGroupTest` and `EmptyMembersRebuildTest`.
