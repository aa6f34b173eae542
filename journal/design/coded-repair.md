# Repair, rebuild and verification of coded groups

The design had a source reconstruct the target's fragments and send them through the existing streams. That held: one repair path serves full copies and codes.
The decisions below are those that the design left open, or got wrong.

## A batch with too few fragments

| Option | Verdict |
|---|---|
| fail the stream | The first version. One stream carries all groups between two servers, so one lost batch stopped the repair of the others. It also could not say who was silent. |
| let the leader infer the loss from digests | Digests do not show which members hold a batch. |
| tell sources which members are abandoned | Every fetch would depend on one container's `stall_timeout`. |
| **end that group's batches, and report the silent slots** | Built. The leader aborts once each of those slots has an abandoned member. A member that only its peers cannot reach is awaited. |

## The size of a part

A coded part makes its source fetch k times as many bytes, at the background weight and within a shared memory budget. With parts of a fixed size, simulator seed 150 never
recovered: nine damaged servers had 5,256 transfers time out in 500 s, and completed almost none.

| Option | Verdict |
|---|---|
| divide the size by k | Not built. It bounds the bytes but not the time, which also depends on the other streams. |
| answer "still working" | Not built. A hung disk must still end the transfer, so it needs a progress signal per export. |
| **halve the size after a slow part, and double it after a quick one** | Built, between 1/64 and all of `part_bytes`. The seed then passed. Full copies keep their fixed size. |

## Damage

- As first built, a source failed at its own damaged fragment. Damage in every member then needed a salvage, which stores plain data and makes each replica k times larger.
  The source now decodes around its damage, and `test_coded_faults.py` checks that no salvage runs.
- A lagging member answers `unavailable` to a request for plain data. After three erased disks no salvage could therefore end, and there was no loss to accept.
  In a salvage such a member now counts as having nothing, since its own stream contributes what it has.
- Leaving plain reads out of salvages would be simpler, but members can expand a record after their streams have opened. No stream would then have the record.
- A lagging member's salvage stream reads records that its peers have freed. That marked it as damaged; found by reading, and fixed.
- A salvage bisected an unreadable record down to 16 KiB, as for full copies, and each step fetched whole fragments. A model tester measured 2.5 GB and two minutes for one lost
  record of 2 MiB. A coded record is now unreadable as a whole after its first failure. Its reads also use the fragment cache, or each MiB of a record would fetch all of it.

## Verification

| Option | Bytes on the network, per stored byte of user data | Verdict |
|---|---|---|
| every member decodes its view | about k + 1 | The first version. It never read a parity fragment. |
| compare digests of the indexes | 1 | Expanded and salvaged members have other records, so healthy groups would differ. |
| **digest descriptors, and decode once per distinct digest** | 1, if no member has expanded a record | Built. |

## Time added to a checkpoint

24 servers with 25 Mbit/s links, 96 ranks, and two retained epochs. One run each, on a machine with a load average near 200; the links were the limit.

```
scripts/benchmark/limited_links.py --servers 24 --server-mbit 25 --nominal-seconds 16 --writers 96 --writer-processes 12 \
    --readers 4 --epochs 7 --kill-after-epoch 3 --erasure-code 8+2 --set rebuild_delay_ms=1000 --output report.json
```

| | Three copies | 4+2 | 8+2 |
|---|---|---|---|
| healthy checkpoint, s | 18.05 | 9.77 | 7.96 |
| the one in which a server is killed (without `--set`) | 18.06 (+0%) | 10.15 (+4%) | 8.53 (+7%) |
| the slowest during the rebuild | 20.91 (+16%) | 11.80 (+21%) | 10.44 (+31%) |
| after the rebuild, on 23 servers | 18.68 | 10.20 | 8.59 |
| the slowest during the rebuild, over that | +12% | +16% | +22% |

The targets are 10% for a killed server, and 15% and 20% for a rebuild, on 400 servers. The rebuild misses them here. One lost server of 24 makes the sources fetch 42% or 75% of a
checkpoint's link bytes (calculated), so every link gives the rebuild its full seventh, which alone adds 17%. On 400 servers the same share is below 5%; that is not measured.

At fcbb97f5, with [more concurrent transfers](rack-catch-up.md) and a load average near 95, the same command is worse: the slowest checkpoint takes +24% with 4+2, and +39% and +55% in two runs with 8+2.
The rebuild ends within two checkpoints, in which a server receives 29 MB instead of 21, far above the background weight of a tenth. The servers counted 12,166 overdue transfers,
which no longer count against the link's window; that this lets the fragment fetches pass is an inference.

## What the fault tests found

| Finding | Seeds, of 1,200 | Cause |
|---|---|---|
| groups kept moving for ever | 5 | With one member lost and one draining, the second holder of a slot had too few witnesses to leave. The draining member now is one. |
| a server crashed | 1 | A seal order was withdrawn and repeated while its request was queued. |
| pins filled the disks | 7 | [The forecast omitted the index copies](../bugs/space/forecast-omits-index-copies.md). |

The simulator's final comparison also timed out in two seeds, because it made all members decode at once with 64 KiB of memory. It now probes one coded replica at a time, with the same timeout.
Concurrent probes with that timeout of 3 s were tried again later. About one seed in 700 still failed, also with a valid 1 MiB. The one that was traced was only slow: its 120 probes ended after 4.3 s.
The comparison now does both: each probe alone within 3 s, and then all at once within 3 s per member, which finds servers that wait for each other.
In one of the first five runs of the fault harness, a transfer's source marked itself damaged beside a failed disk. That build still asked the peers for bytes that a compacted
write of the source held, which gives the same message and has since been fixed.

## The release gate

The real clusters ran with encryption forced. A power cut shuts down the ext4 file systems of the nodes, on loop devices.

| Check | Runs | Result |
|---|---|---|
| simulator, `--profile coded` | 1,600 new seeds | One [slow salvage](../bugs/losses/coded-salvage-repeats-fetches.md); no loss or wrong answer. |
| `run_faults.py --episodes 14 --power-cuts 8` | 2+2, 4+2 and 8+2; 125 faults | No violation. |
| `run_launches.py --code` | 2+2 and 8+2 with 20 random episodes; 4+2 with the fixed ones | No violation. |

One run of 8+2 launches first waited in vain for `data_lost` after three servers had lost an epoch's fragments: a salvage had recovered every value exactly.
The driver's audit had just decoded those fragments, and a salvage reads the fragment cache. The driver now restarts the other servers too, and the same seed passes.
