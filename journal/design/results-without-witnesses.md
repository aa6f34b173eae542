# Confirming a result without the witnesses

**Problem.** Aborts, deletions, changes of servers and pins must work while the servers are down, so they succeeded on a bare majority of the coordinators. A
[majority restart](majority-restart.md) with an old disk can lose such an entry. Each kind had its own repair or its own exception in the guarantees.

**Decision.** A result needs a record quorum, or so many coordinators that every majority has two of them: 3 of 3, 4 of 5, or 5 of 7. One of those two has an intact disk, and the restart takes the
best log. The leader already knows each follower's stored index, so the rule needs no message and no format. `spec/majority_restart.pml` finds a revived epoch without it.

The other options were compared on paper.

| Option | Verdict |
|---|---|
| always a record quorum | A full or stopped cluster could report no abort and no deletion. |
| salvage each kind from the returning coordinator | It was built for aborts, and left the number open until that return. A late deletion would destroy what was written since. |
| refuse the skipped epoch numbers while a coordinator is absent | It stops a program with its own numbers after an ordinary power cut. |
| record in the log that a coordinator is down, and refuse numbers only then | Nothing can be recorded if the servers and the coordinator fail together. |

No rule is free. After a power cut, two intact coordinators have the same state as after a reported abort and an old disk. So either that abort is not reported, or the number is refused in both histories.

## Cost

- While a record quorum and one of three coordinators are both missing, these requests take effect, but time out. Five coordinators tolerate one.
- That would stop a model whose checkpoint aborts in such an outage. A checkpointer never reuses a number, so a rank that has aborted before its finish reports the abort itself, after `unreachable_timeout`. If all ranks
  had finished, the outcome stays unknown.
- An abort of an epoch above the last commit, and a drain, now wait for one record of the witnesses. If their drives hang, that takes `suspect_timeout`. Commits, writes and reads are unchanged.

## Open epochs

No reported abort can be lost, so the restart seemed free to keep an open epoch. It is not: it can lose a join. A second process could then hold the rank, and commit. The first identifies its epoch
by number and opening time, so it would report that commit as its own.

**Wrong guess:** an epoch that all ranks have joined has lost no join. That was built, and passed its tests and 600 seeds. The restart also revives uncommitted entries, which
[lost a confirmed write](../bugs/log-recovery/revived-join-confirms-missing-write.md). It aborts all open epochs again.

## Pins and removals

A pin keeps succeeding on a bare majority, since the hold and the salvage protect it. A removal of coordinators discards two logs without either. A pin without a record quorum therefore also needs a majority of
the first N - 2 coordinators, which is Raft's joint rule for the only removal that can follow.

| Option | Verdict |
|---|---|
| apply that rule only after a logged announcement of the removal | It needs a new request, and a way to withdraw it after an interrupted command. It gains only the case of three faults. |
| stop the removed coordinators first | Those that do not answer would need the operator's statement that they are off. |
