# The tail of a coded checkpoint

## Problem

On [400 machines](../measurements/where-the-time-goes.md#what-stands-in-the-way), an 8+2 checkpoint took 19 to 21 s, although the median server had finished at 14 s.
The hosts' samples of four epochs and the code showed why:

| Observation | Cause |
|---|---|
| 17 to 20 servers, and once 66, ended over 1 s behind the median. Only 5 to 19 were over 1.7 s behind. | The [straggler rule](slow-servers.md#stragglers-shared-links-and-second-verdicts) tolerated 5% *plus* 1 s. |
| Servers received at their full rate for 2 s after their verdict. | We had blamed the heartbeat and the scan. But 95 agents each keep four frames ready, which is about 2 s of one link. A frame was dropped only if *all* its batches were skipped, and nearly each had one of a group with another slow member. |
| The commit took 1.2 to 2.8 s, and had two copies anyway. | It gave each slow server 1 s for its report and its repair, and ordered all of those repairs. |
| A healthy server finished 5 s late. | Its catch-up took half of its link. Its total rate was normal, so it had lost its verdict. |

## Decision

The leader judges early, and the writers skip late. A server that is 1 s behind gets its verdict at once, and from then on receives first the batches that no commit can do without.
Writers drop the other batches only when half of their healthy servers are idle. So an early verdict costs nothing by itself, and the leader no longer infers that the others have finished.

## Each change

Simulated: 100 servers at 12 Mbit/s, of which seven lose CPU time in pauses and run at about 35 to 100% of the rate. Four of the seven change with each epoch. A healthy checkpoint takes 14.1 s.
Cells give the seconds of four epochs, from one run. Between runs of nearly equal code, the first column varies by 0.3 s, and the second by 2 s.

```
build/release/bin/flow_control_test --gtest_also_run_disabled_tests --gtest_filter='BusyHostTest.*Print*'
```

| Cumulative | 60 s between epochs | Back to back |
|---|---|---|
| before | 16.5, 16.0, 15.6, 16.0 | 16.5, 17.5, 21.5, 28.4 |
| 1. Once a slow server lacks batches, the commit orders and awaits only the repairs that it needs. | 16.5, 15.4, 15.5, 15.5 | 16.5, 16.6, 17.2, 31.2 |
| 2. The verdict comes at a delay of 1 s and 5%, whatever the others do, and lasts as long as that delay. | 15.0, 14.2, 14.3, 14.3 | 15.0, 16.0, 19.1, 25.3 |
| 3. Writers skip only when half of their other servers are idle. | 15.1, 14.5, 14.8, 14.4 | 15.1, 19.3, 18.9, 27.5 |
| 4. Fragments that a server fetches for a peer count as its load. | | 15.1, 19.3, 18.8, 24.1 |
| 5. A slow server's own catch-up does not count as its rate. 6. Its frames are filled when the grant arrives. | | 15.0, 16.0, 17.2, 22.0 |
| 7. The commit waits a quarter as long for a slow server's report. | 14.8, 14.3, 14.1, 14.3 | 14.8, 17.3, 19.5, 21.3 |

- **Change 3 gains no time.** It keeps the copy of a server that ends in time, and avoids a repair if another member fails later.
- **Change 4** halved the verdicts, from 28 to 13: the sources of a catch-up had looked slow, and skipping them caused further catch-ups.
- **Change 6 alone** took two servers at a quarter of the rate from 8.5 to 7.6 s, where change 3 had cost 0.7 s (`TwoSlowServersDivideTheirCommonGroups`). The simulator has only 12 writers, so it understates this gain.
- **Change 7** was found by `AVerySlowHostIsSkippedAlthoughAnotherMemberLacksBatches`, where the report was 1 s late. Its row differs from the previous one mostly by noise.

| Other case | Change | Simulated |
|---|---|---|
| A rack fails after a verdict. | Writers do not count the acknowledgements of a suspected member when they skip a slow one. | 26.0 → 19.8 s, and the commit 9.1 → 0.0 |
| A server resumes after a whole epoch. | A pause of `lag_timeout` counts as an [outage](rack-catch-up.md), whose catch-up is not urgent. | the next checkpoint: +90 → +8% |

## Many slow machines

Changes 1 to 7 then ran on 400 machines that were far worse: plain TCP needed 21 s, 73 to 120 servers per epoch ended over 1 s behind, and 10 to 37 over 5 s. Three client machines were
short of CPU too, and needed 23 s. **The checkpoints took 28.9, 61.1 and 35.0 s,** with commits of 5.8, 15.0 and 5.5 s. About 70 to 100 servers were skipped in each epoch. Their catch-up raised the median
server's CPU use from about 50% to as much as 82%, and each commit waited for a few groups in which two members lacked batches. We had tuned the rule with 7% slow hosts, and a simulator in which decoding is free.

| Change | Reason |
|---|---|
| 8. A server passes others in the order only at its verdict, and never another very slow one. | A later dip below a third of the rate made writers skip a second member. That this caused the real commits' waits is an inference. |
| 9. Beyond two verdicts, each 1.5% of the servers raise the delay that a further one needs by 1 s. | It bounds the catch-up, and still admits the worst servers. |

Simulated with 18 busy hosts of 100, whose rates change every 3 s. Three epochs back to back, with the longest commit in parentheses:

| Rule | Seconds | With one writer that needs 23 s | Verdicts in the first epoch |
|---|---|---|---|
| before change 1, but with the new byte counts | 31.6, 20.3, 23.0 (9.5) | 29.7, 36.0, 25.5 (5.2) | 15 |
| changes 1 to 7 | 23.2, 23.9, 23.4 (0.3) | 24.9, 28.6, 26.3 (3.4) | 16 |
| with 8 | 21.7, 23.5, 27.6 (0.3) | 24.9, 29.9, 28.0 (0.4) | 16 |
| with 8, and no verdict above two thirds of the rate once 4% have one | 25.3, 24.3, 27.6 (0.3) | 25.1, 24.8, 31.3 (0.4) | 7 |
| with 8 and 9 (kept) | 18.4, 23.0, 27.2 (0.2) | 25.0, 24.5, 30.9 (0.3) | 9 |

In the simulator the two changes gain nothing overall, and it did not reproduce the 61 s. They were kept for the real machines, since they end the long commits and save a quarter of the catch-up.
The fixed cap gave its verdicts to the first servers instead of the worst. With seven busy hosts, the final rule takes 14.8, 14.3, 14.1 and 14.3 s, or back to back 14.8, 17.3, 17.4 and 24.2.

## Result

All nine changes ran once on [a further 400 machines](../measurements/where-the-time-goes.md), on which plain TCP needed 16.1 s. The earlier figures are from other machines, so they are no controlled comparison.

| Seconds per epoch | Now | Before change 1 |
|---|---|---|
| 8+2, 25 s between epochs | 17.3, 16.1, 15.7, with commits of 0.35 to 0.64 | not measured |
| 8+2, back to back | 16.8, 21.8, 21.8 | 19.0, 21.4, 20.9, where TCP needed 18.8 |
| three copies | 35.5, 33.9 | 35.9 |

The target of 15.5 s is missed narrowly with idle time, and widely without it.

## What failed

| Attempt | Result |
|---|---|
| Change 2 with the old byte counts | A healthy server got a verdict with 2 MiB records and loss. Writes that arrive in pieces counted only when complete, so the median had bursts. Pieces now count on arrival. |
| Change 2 while the writers' own links are the limit | The rates were noise around 1% of the links', and one server got a verdict. A delay now accumulates only while the median has half of its peak. |
| Clearing the writer's decision to skip whenever it has no pending batch | With a small buffer, each refill waited for a tick: 6.5 s against a limit of 6. |
| Change 5 only in the sum of the delay | The verdict ended before that sum reached 1 s: 19.4 s for the second epoch. |
| All catch-up in the background | Back to back: 15.1, 16.6, 15.9, 22.9, which is no worse. But the replicas stay incomplete for several epochs, and deferred copies and short pauses need the urgent class. |
| Skipping a server before all others if its *writers* get less than 40% of the median rate, instead of a third with its catch-up | Back to back: 14.8, 15.6, 16.5, 20.1. But a server at 60% that was catching up then passed one that lacked a whole epoch, and that commit took 7.4 s (`WritersWaitForASlowHostWhereAnotherMemberCatchesUp`). A third without the catch-up gave 14.8, 17.3, 16.5, 18.8, and one half with it 14.8, 15.6, 18.0, 22.2. |
| A verdict after 2 or 3 s below 90%, instead of 4 | Not built. In the real samples, the servers that 4 s misses were at most 1.3 s late. |

The [next design](skipped-members.md) replaced the order, and with it change 8.

## Limits

- **Back to back, skipping only postpones the cost.** A skipped second must be fetched as eight, from the links of the next epoch, and the server that fetches it is skipped again. With 40 servers, two epochs take
  14.0 and 17.2 s, instead of 19.5 and 14.8.
- **A verdict lasts while fetches take a tenth of the server's full link.** Without any idle time, a server that has recovered can therefore keep it.
- **A whole rack at 70% is not skipped,** although that would cause no conflict: change 9 counts servers, not failure domains. This was not measured.
- **Fragments that a server fetches for readers can earn it a verdict,** as in a real restart. Only writers act on verdicts.
- **With a rack down, 8+2 can skip no member.** The slowest machine then sets the time.
