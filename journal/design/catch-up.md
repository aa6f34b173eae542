# Catch-up, repair and write credit

## Problem

A replica can miss part of an epoch, whole epochs or everything (a new server, an empty disk), and it can come back on
an old disk or with a damaged block. It must never serve or certify data that differs from the commits, must not stall
a commit, and must rebuild fast without slowing checkpoints.

## Decision

One level-triggered pass (`Reconciler`) compares each replica with its group's history. It has no restart path and no
rebuild path of its own: every case ends in "install the next digest" or "transfer from one peer". Undecided epochs are
repaired by batch instead, since no replica has installed them and the union may be spread over all three.

Options that were only reasoned about:

| Option | Why not |
|---|---|
| Repair committed epochs by batch too | Peers drop their batch lists on installation, and aggregation rewrites the batches. A transfer needs neither. |
| Resume a failed transfer at another peer | Two peers aggregate differently, so their parts cannot be mixed. |
| Keep installing commits during a transfer | The range of the import no longer fits, and a full copy would start again after each commit. |
| Throttle to a byte rate | It needs the disk's bandwidth, which varies threefold on the test machine. |
| Throttle to a share of client bytes | A trickle of writes would starve the rebuild. |
| Repair from one source after another | A paused source that is not yet suspected costs 600 ms of a 250 ms commit. |
| A write budget that follows the drain rate | It moves time from the commit to the last write, and leaves the checkpoint time as it is. |

The throttle is a duty cycle: one part in flight, then a pause of a multiple of its duration. That takes the same share
of the time at any disk speed, and never stops a transfer. [rebuild-under-load.md](rebuild-under-load.md) measures it.

## What went wrong

- **Any seal lifted the throttle.** The first version treated every transfer in a container with a sealed epoch as
  blocking. During a rebuild two healthy peers certify without the learner, so each seal started eight unthrottled
  transfers beside the flush that the commit did wait for. Found by reading the certifier, not measured.
- **Ranking was quadratic.** All waiting transfers were sorted after each finished one. Harmless for 64 groups, not for
  64 groups in each of 1,000 containers. They are now ranked once per change or tick.
- **Visible is not durable.** An import takes effect in memory before the manifest is written. If that write failed,
  the replica reported itself complete, and a power loss undid the transfer.
  `CertificateWaitsForATransferWhoseLastSyncFailed` fails without the retry that now covers it.
- **Passing tests proved less than they seemed to.** Of 12 safeguards removed in turn, 4 passed all 54 tests: the
  complete-base check, the durable-transfer check, pausing installation during a transfer, and the part index check. The
  first hid behind the second, because the lagging replica happened to be in a transfer. Each now has a test that fails
  without it.

## Figures

`epochstore-bench checkpoint --writers 500 --epoch-bytes 300000000 --fault F`, 12 servers, one run each, on a shared,
loaded machine (load average 50 to 85 on 32 cores), before the first two fixes above. No run aborted an epoch or had a
violation. The variation between epochs without a fault is as large as these differences.

| Fault | Seconds added to that checkpoint |
|---|---|
| kill-server | -0.36 |
| pause-server | 0.18 |
| kill-server-at-commit | 0.04; the next checkpoint, with the server back, took 1.1 s longer to get three copies |
| kill-leader | 0.09 |
| lose-server | 0.23 |

`--measure-rebuild` copied 152 MB in 0.59 s under the same load. That says nothing about the share of an idle disk's
bandwidth, and the throttle's effect on a checkpoint has not been measured in isolation.
