# Comparing with Ceph fairly

RADOS has no arrays and no commit, so the comparison depends on how the benchmark uses it. Both
systems run the same workloads, driver and verification; only a small back end differs. Unless
noted, the figures come from an otherwise idle 32-core VM with 12 OSDs, 2,000 ranks and 1 GB epochs.

## Layout

Options for `tiles`, only reasoned about:

- One object per rank would be Ceph's fastest write, but no reader with another decomposition could
  use it without an index, which is the work being measured.
- Row-major chunks give a rank one 720-byte extent per row and level, about 700.
- Chunks in which levels vary fastest give one extent per row, about 130. Narrow chunks do not
  reduce that, since both edges of a tile still cut every row. This is the layout used.

## One object per rank

Leaving that option out was a mistake: it is what a Ceph user would do, and the README's 0.9 s against 14 s said little.
The benchmark now has it, with the offsets of the fields in each object's header, and optionally Blosc in the writer. With
zstd, Blosc matches our compression ratio, and on limited links Ceph came within 3 to 14% of our checkpoint time
on a shared VM ([figures](../design/compression.md#targets)). With LZ4, ocean state took 4.8 and 5.2 s in the two runs that finished.
With one cluster at a time and a later commit, Ceph with zstd took 24 to 25% longer. On ocean state, LZ4 took 42% longer, and no
compression 165%.

Seven of nine runs left no report when three Ceph clusters started on one machine, whereas two clusters always worked. The
logs were lost; `fs.aio-max-nr` is a guess. Shared arrays with 100 fields finished no 1 GB epoch within a 300 s run on a busy machine.

## Erasure-coded pools

A primary receives the whole object and passes on the other chunks, so the servers' links carry 2 copies with 2+1 and 2.25 with 4+2.
That equals or exceeds a deferred commit's 2. Primaries get half of those bytes, and Ceph's balancer ignores them, so the script now
assigns all placement groups itself. That change was not measured alone.

In the [figures](../measurements/earlier-manual-figures.md#compression-and-ceph), Ceph takes 1.18 to 1.25 times our time with three copies, and 1.8 to 1.9 times
our deferred time. The goal of 2 is missed. Its better erasure-coded pool takes 1.5 to 1.6 times our deferred time, and its fastest single
epochs 1.2 to 1.3 times. On the whole restart, both pools are slightly faster than our immediate mode.

- The coded pools vary twofold between epochs. With a limited client link, 2+1 was steady and faster, at 4.2 to 4.4 s. That suggests
  overflowing queues at the primaries, so a paced Ceph client may do better than the table shows.
- **With one client link of 1,360 Mbit/s we lose:** 9.3 and 6.4 s, against Ceph's 7.2 and 4.4 s. Those are the times of three and two
  copies on that link, so the client evidently did not relay. That link's queue holds 12 ms, which may be too short to trigger relaying.
- Ceph's runs had four epochs 1 s apart; ours had three, 1 s apart or 3 s if deferred. Ceph's servers used 10 to 26 CPU seconds per GB,
  and ours 6 to 14, or 10 to 19 if deferred (once 28).

## Object size

Write rate in MB/s, one run each, 256 operations in flight per process:

| Object size | 8 KiB | 32 KiB | 64 KiB | 128 KiB | 256 KiB | 1 MiB |
|---|---|---|---|---|---|---|
| `interleaved` | | | 200 | | 296 | 367 |
| `tiles` (the runs ended early) | | | timeout | | 103 | 98 |
| `scatter`, 100 ranks, 50 MB (one epoch finished) | timeout | 2.3 | | 3.9 | | |

Small objects were expected to make the clone after a snapshot cheaper; they did not help. The
default is 1 MiB. `interleaved` and `scatter` were still improving at the largest size tried, so
Ceph's best may be somewhat higher. `scatter` writes 64-byte extents, each of which costs
BlueStore a whole block; real users would put MPI-IO's collective buffering in front of it.

## Mistakes that would have made the comparison wrong

- **Every Ceph checkpoint took 1.00 s** at small sizes. The monitor batches map changes for
  `paxos_propose_interval`, and a snapshot is one. At 1 ms, a snapshot takes 10 to 30 ms.
- **2 GiB OSDs filled up.** RocksDB took 1.3 GiB of each under small writes, and a full OSD blocks
  writes without an error. They now have 3 GiB.
- **256 operations in flight per process** gave a read p99 of 1.8 s on `interleaved`. With 32, which
  is still 1,600 in all, `tiles` and `blocks` have about 1 s. The write rate was not compared on
  complete runs; `tiles` reached 62 MB/s over three epochs, whose overwrites are slower than the first.
- **An empty `admin_socket`** makes OSDs ignore `cache drop`, and the driver hung.
- **The roofline was lower than our own rate.** One pass over new files measured 260 to 578 MB/s
  while the store wrote 650 to 840: the virtual disk is slow on blocks that it has never stored. The
  fastest of three passes gives 656 to 755. The disk also absorbs bursts at 3 GB/s, so runs of a few
  seconds can still exceed it.
- **The benchmark could exit 0 after an error**, because the supervisor took `waitpid()`'s 0 for its
  child. It showed as empty cells in a table, and has a test now.
- **`pause-writer` aborted every retry at full size.** The resumed process dropped the commit futures
  of its finished ranks, so their later epochs depended on the aborted one. The small test had passed
  because there the abort arrived only after the last write.

## Sustained runs

The first comparisons lasted 5 to 10 s. Each run now writes for at least 30 s, with as many epochs as
the system manages.

- **Ceph filled its OSDs.** At 443 MB/s on 6 OSDs, `blocks` reached 88% use after 14 epochs and
  stopped: removed snapshots were trimmed more slowly than checkpoints arrived. With
  `osd_snap_trim_priority = 63`, `osd_max_trimming_pgs = 16` and no sleep, use stays at 35%. Pausing
  between epochs was rejected, since it would hide work that EpochStore does during its checkpoints.
  The priority does not cost Ceph: three runs each on 12 OSDs gave 358 (346-425) MB/s with it and
  270 (241-278) with the default of 5, on a contended host.
- **Short runs had flattered Ceph:** `blocks` fell from 541 to 358 MB/s, and `interleaved` from 367 to
  172, on different VMs. `keys` took 1.0 s for its first epoch and 10 s for its sixth.
- **`scatter` does not depend on the object size.** With 2,000 ranks, objects of 8 KiB, 64 KiB,
  256 KiB and 1 MiB cost 24,600, 24,200, 25,000 and 20,300 OSD CPU s/GB (one run each, 8 MB epochs,
  20 MB for the last), and wrote 0.38, 0.56, 0.50 and 0.45 MB/s. 64 KiB is used. The epochs are
  only 10 MB, so the figure gives an order of magnitude.
- **The roofline was still too low** after it was sustained: the store wrote up to 183% of it. Its
  buffers lacked huge pages; [data-path.md](../design/data-path.md) has the cause.
