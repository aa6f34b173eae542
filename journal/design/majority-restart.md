# Resuming with a bare majority of the coordinators

**Problem.** A restarted voter needed more than a majority to recover. With two of three coordinators after a power cut, or one restart while a rack was down, there was no service
until `coordinator replace`, which added no evidence. Voters A and B cannot tell intact disks from "A and C committed an entry, and A was rolled back". The witnesses can.

## How the absent voters are kept out

These options were compared on paper; only the last was built.

| Option | Verdict |
|---|---|
| increment the absent voters' generations | Two interrupted attempts by different majorities fence all three voters, on intact disks. |
| an era number in each message, and a voter discards its log when it joins a later era | Needs a second consensus on the era. Discarding is then routine, and reduces the copies of committed entries. |
| install a snapshot with a far higher index, as a rebuild does | A voter that does so alone has a "committed" snapshot that the others' later entries cannot replace. |
| the era as the high bits of the term | libraft's `sprintf` leaves 8 digits for the term of a rebuilt log. |
| **plain Raft with provisional votes, and a follower that discards its log only if it has really diverged** | Intact disks run no unusual code. |

The 1,000 skipped terms serve availability only. Each entry has its leader's random id, so a term with two leaders is detected. If an absent voter has a higher term and wins, the witnesses refuse its log.
The comparison with the servers' revisions before the election also serves availability: without it, a stale majority would overwrite the only current log.

## The quorum

| Rule | Result |
|---|---|
| the ordinary majority of the witnesses | With three witnesses, a host that is restored from a snapshot hides a commit on its coordinator and its server. |
| two servers in common with every record quorum | Built first, and it passed Spin and 400 seeds. **Wrong guess:** the fault model permits old disks on a whole failure domain, and both checks rolled back one server. |
| **servers of two failure domains in common** | Three racks can then lack two witnesses, but no rack. That history is indistinguishable from one in which the absent rack and a rolled-back one confirmed a commit. |

`spec/majority_restart.pml` has no violation, and each of its six switches has one.

## Aborts

At first an abort [waited for no witness](results-without-witnesses.md), so the restart aborts all undecided epochs. But B may hold an earlier leader's uncommitted proposal to commit an epoch that C has aborted.

| Option | Verdict |
|---|---|
| every leader waits for a record of its election | Readers would stop after an election while the drives are read-only, and each election would invalidate a backup. |
| refuse a log whose last commit no server has seen | With back-to-back commits, many power cuts would need an operator. |
| **report the abort of an epoch that was sealed under another leader only after a record quorum** | Costs one record, in a rare case. |

## Changing the number

The table of generations already keeps voters with different tables apart, so it also holds the count. Raft's joint consensus is not needed, since recovery asks for more than a majority.
That argument fails from three voters to one, where the two others could continue. **Wrong guess:** it also fails for a majority restart; see [the roster in the log](roster-in-the-log.md).

## Cost

Real processes serve again about 10 s after the power cycle. In one simulated run with 3,200 scripted servers, 1,100 groups and 200 containers with an open epoch each, the longest step took 25 ms of CPU time,
at the approval's replay of the log. The step that aborted the 200 epochs took 7 ms.

## Limits

- A restart [aborts a running checkpoint](../bugs/log-recovery/majority-restart-aborts-checkpoint.md), also if only one coordinator restarted.
- Until it reaches a leader and [rejoins](rejoin-after-lost-revisions.md), a server with a lost revision still answers reads, but [only of published commits](../bugs/log-recovery/cut-off-server-serves-lost-commit.md).
