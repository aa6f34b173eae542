# Rebuild and catch-up under load

## Problem

A rebuild may slow a checkpoint by 20%, and measured 10 to 28%. Catch-up under back-to-back small epochs was slow too.

That measurement understates it. With five epochs the fault hits the third, and is compared with epochs that still write
fresh files, at 1.6 times the time of recycled ones. All figures here are from a noisy, otherwise idle 8-core VM, with
alternating runs of this command, relative to the median of epochs 5 to 7:

```
epochstore-bench checkpoint --writers 2000 --writer-processes 50 --readers 30 --epoch-bytes 600000000 \
    --epochs 15 --skip-restart --fault lose-server
```

## First result

| Median of four runs | Epoch of the fault | Worst epoch | Mean of eight epochs (range) | Peak space |
|---|---|---|---|---|
| `becde27` | +21% | +70% | +41% (39 to 57) | 4.0 |
| `49b087a` | +11% | +62% | +33% (32 to 61) | 4.1 |

**The target was missed** for back-to-back checkpoints, and the gain was within the noise. The same VM gave means of +11%
earlier in the hour, for the old throttle too. An idle rebuild moves 722 to 940 MB/s, against 535 to 740 before.

The throttle is not the cause. Transfers were 3% of the bytes written, and halving their rate changed little. A
running transfer keeps old epoch segments alive, on the source for its snapshot and on the target for the epochs that
wait. So no spare file is freed, and the next epoch writes a fresh one: the +60% is exactly that cost. It recurs until
the pool of spare files has grown. We concluded that the target needed spare files for two or three more epochs, or
segments that can be freed per group. It needed neither.

## Pausing between groups

A transfer kept its segments for so long only because it slept after each part: a group of 8 MB took about three
epochs. The pauses of a transfer's first 16 parts now follow its end. One run each on 32 cores, with 1 GB epochs and
[spare tails](spare-space.md):

| Pauses | Median checkpoint during the rebuild | Worst, s | Rebuild, s | Peak space |
|---|---|---|---|---|
| after each part | +21% | 2.29 | 15.8 | 5.3 |
| after the transfer | +9% | 1.26 | 10.2 | 3.9 |

In that build the next transfer could start during the last part of the previous one, and so escape the pause; a unit test
found it. A group above 16 parts still pauses while it holds segments, so that no burst takes long.

A peak of 3.9 is 23 GB, which fitted that VM's [disk cache](../measurements/disk-roofline.md). On a VM with a smaller one, the same run added
57 to 410%. With 400 MB epochs there, three alternating runs added 14% (0 to 21) at commit 73dfcab and 2% (-8 to 5) at
eb9b83a, and the worst checkpoint fell from 0.84 to 0.69 s.

## Steps

| Change | By itself |
|---|---|
| Pause factor 31, or 1,000 (first guess) | The disk filled, and epochs aborted with `no_space`. A replica that waited for its transfer kept up to nine epochs of segments alive. |
| A waiting replica discards the epochs that its transfer will bring, and large transfers run one at a time | Peak space fell from 4.8 to 3.0 checkpoints, and the rebuild from 9.1 to 7.2 s (21 epochs). The epoch of the fault went from +3% to +25%. |
| Imports take no spare file | Discards fell from about 1,000 to 600 MB per epoch, and the rebuild from 8.4 to 4.9 s. The epoch of the fault went to +68%. |
| No preallocation for imports | No gain; not kept. |
| A commit does not wait for a member that joined during its epoch | The epoch of the fault fell to +13%. Faster transfers had made learners complete before the seal, and the commit then waited 0.5 s for their repair. We first blamed the throttle. |
| Pause factor 15 instead of 7 | Lower means in three comparisons (+10 against +14%, +29 against +45%, +26 against +35%), but none in the final build, and peak space rose from about 3 to 4. |
| The throttle counts bytes in flight, not parts | An erased server with 256 small groups caught up in 2.6 and 2.8 s instead of 5.1 and 5.2 s, at 28 commits per second (3 servers, `--pattern keys --epoch-bytes 1000000`). The final build takes 1.7 to 3.4 s. |

## A mistake that no check found

The first version discarded every committed epoch above a replica's gap, and Spin accepted that. But the model treats an
installation as durable. In the code a power loss can undo installations, leaving a replica with a gap below an epoch of
which it holds one of the two certified copies. Only epochs that committed after the process started are discarded now.
