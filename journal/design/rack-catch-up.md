# The catch-up of a returning rack

## Problem

A rack that returns should use at least 80% of its idle link time, and slow a checkpoint by at most 15%. On 400 machines, 40 returning servers with an 8+2 code used 35% of their
links and slowed the writers by 40%. One commit took 27 s, because its repair competed with the whole rack's catch-up.

## Each change

Simulated: one of 20 racks returns 1 s before a checkpoint, with two retained epochs. After one missed epoch it fetches batches, and after more it needs transfers. Cells give the
share of the idle link time and the checkpoint's slowdown. The first two rows had 40 servers at 16 Mbit/s, and the others 20 at 32 Mbit/s (`rack_return_test.cc`).

| Cumulative | Three copies, batches | Transfers | 8+2, batches | Transfers |
|---|---|---|---|---|
| before | 96%, +55% | 87%, +17% | 77%, +78% | 59%, +25% |
| 1. fetches after an outage are background; 2. k times as many coded transfers, from the least used sources | 91%, +15% | 91%, +15% | 81%, +27% | 80%, +28% |
| 3. a weight of 1 against 9 instead of 6 | 97%, +8% | 98%, +3% | 64%, +11% | 62%, +9% |
| 4. a coded source prepares its next part | the same | the same | 91%, +13% | 93%, +10% |

Change 1 acts only on the columns for batches, and change 2 only on the last. The fall in the third row comes from the faster links, not from the weight.

- **Change 1.** Every batch fetch was urgent, so that a short pause or a deferred copy costs no further commit its third copy. The server now knows an outage by the commits that it
  learns of when it opens a session. Thresholds on the missing bytes were rejected: a deferred copy misses all of a group, and a rack can fail at any point of a checkpoint.
- **Change 4.** A coded part waits for k times its bytes at the source. The target counted that as a queue on its own link, and kept its smallest window. We first blamed the choice of sources.
- **Change 2 overloaded small servers.** In seed 7209 of the `coded` profile, eight damaged servers with 64 KiB of memory had 3,700 transfers time out, and never recovered. A timeout now halves
  the number of concurrent transfers, and each success adds one. The seed then had 435 timeouts, and recovered in 300 s. Denying repeated transfers the extra concurrency did not help, nor did undoing change 4.
- **5. The leader names the groups that a commit lacks.** A server used to make all catch-up of a container urgent once a seal was 0.5 s old, whatever it waited for. This has a test
  but no timing.

## Harder shapes miss the target

Simulated, with two missed epochs and checkpoints of about 4 s.

| Shape | Idle link time used | Slowdown |
|---|---|---|
| 8+2 in ten racks, where every other server is a source | 86% | +20%; back to back, +15 to 20% |
| three copies in three racks | 95% | +16% |
| four servers per link, three copies | 98 → 97% | **+110 → +31%** |
| four servers per link, 8+2 | 94 → 92% | +30 → +17% |

The arrows show change 6. The servers of a host get unequal shares of its link, so one finished its writes early, and its catch-up then took most of the link from the others. After its last frame, for as long
as its writes took but [at most `lag_timeout`](../bugs/replication/small-epochs-starve-catch-up.md), a server that shares its link now keeps only a tenth of its share of the window in background transit. Smaller parts during its own writes too gave +27% and +19%, and were not kept.
The rest is the weight and the parts that were already requested; the latter should matter less in longer checkpoints, which was not measured.

## Real processes

One run per row on a machine with a load average near 80. Each rack is one server, which misses two epochs.

```
scripts/benchmark/limited_links.py --servers 20 --server-mbit 40 --writers 96 --writer-processes 12 --readers 4 --epochs 9 \
    --epoch-interval-seconds 5 --kill-after-epoch 2 --return-after-epoch 4 --nominal-seconds 8 --output report.json
```

| | Idle link time used | Healthy checkpoints, s | During the catch-up, s |
|---|---|---|---|
| three copies | 97% | 9.5 | 9.9, 9.8 (+4%) |
| `--erasure-code 8+2 --nominal-seconds 19` | 87% | 8.8 to 9.4 | 10.7, 10.6 (+19%) |
| the same again, with more competing work | 88% | 8.8, and 12.4 to 14.3 before the outage | 10.9, 12.2 |

The coded runs miss the target for the slowdown. A checkpoint with the server merely down took 10.3 s in both, so the catch-up's own part is not separable from the noise.

## A coded rebuild beside back-to-back checkpoints

- **It nearly stopped once its epochs were released.** The source tried to load each freed record, and waited for the dead member each time. On 24 simulated servers no transfer had ended after five
  checkpoints. After its first omitted record, a transfer now checks that a record is live before it loads it, and the third checkpoint has all copies (`CodedRebuildTest`).
- **Change 4 makes it slow the checkpoints more.** These are single concurrent runs of the command in [coded-repair.md](coded-repair.md), at a load average of 58, before the fix above. Healthy checkpoints took 7.9 s.

| A source prepares the next part | Slowest checkpoint, s | All copies restored by the fourth checkpoint |
|---|---|---|
| always (kept, for a returning rack) | 10.6 | yes |
| unless it receives writes | 10.1 | no |
| never | 9.3 | no |
| with the fix above, unless it has granted credit within 0.5 s | 10.3; 11.9 against 9.7 with 4+2 | by the third |

The last variant gained little, and lowered a returning rack's simulated share of the idle link to 84%, so it was not kept. **The target of 20% is missed.** A part's fragments load up to k other links,
and no sender knows how much background traffic a receiver has from all the others.

## Limits

- A fetch, or a transfer of full copies, continues although later commits release its epochs. A transfer that starts afterwards would bring less, but it can also be a full copy. This matters only if
  the catch-up outlasts `retain_count` checkpoints.
- A server that returns before the commit of the epoch that it has partly missed fetches that part urgently. A long pause [counts as an outage](checkpoint-tail.md#each-change).

## A commit pause of 27 s

One fault run had such a pause with one absent and one erased server, and its logs were not kept. It did not recur in 24 simulated variants on 5 and 7 servers, with the absent one
killed, paused or isolated: the longest commit took 0.9 s once the erased server ran, and 5.4 s while it stayed down and a third server was briefly paused. That last case meets the rule
that widespread suspicion delays urgent learners. On an overloaded machine the delay lasts its full 30 s, which fits the report, but is an inference.
`ErasedServerTest` checks that a commit waits only for the groups that the two servers share.
