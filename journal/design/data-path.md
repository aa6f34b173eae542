# The bulk write path

## Problem

Servers used 3.8 to 4.7 CPU s per user GB, against a target of 2. In a profile of `tiles`, page faults took
21% of that, the kernel's receive copy 8%, hashing 6%, and the copy into disk buffers 4%. A server without
readers reached 150 MB of RSS with a write budget of 16 MiB.

All figures are from an idle 8-core VM with 12 servers, 2,000 ranks in 50 processes and 1 GB epochs. Equal runs
differed by up to 30%, so small changes were measured in *pairs*: two clusters of 6 servers at the same time, one
with the change. Pairs repeat within about 3%.

## Changes

| Change | Gain by itself | Cost |
|---|---|---|
| a pool of huge pages for batches, frames and disk buffers | two alternating runs without readers: servers 3.77, 3.39 to 3.11, 2.74 s/GB; 631, 846 to 912, 996 MB/s; peak RSS 150 to 40 MB | the first touch of a huge page took up to 10 ms |
| `SO_RCVLOWAT` while a payload arrives | pairs: writers 2.98, 2.82 to 2.53, 2.54 s/GB; servers unchanged | two system calls per frame; the socket's receive buffer limit grows to 2 MiB |
| writing from the receive buffer | four pairs: servers 3 to 6% less (0.06 to 0.11 s/GB) | padding adds 0.23% to the bytes on disk |
| XXH3 with AVX-512 | 30 to 35 GB/s in a loop; pairs: 0 to 2% | |

On a saturated server (`epochstore-server-benchmark`, three runs each), the noise of 20% hid the gain of each.

Together, and with the concurrent changes to aggregation, indexing and reads, in three alternating runs of five
epochs with 30 readers:

| | Server s/GB | Writer s/GB | MB/s |
|---|---|---|---|
| `tiles` | 3.6 (3.5-4.6) to 2.7 (2.7-2.7) | 2.6 to 2.0 | 660 to 829 |
| `blocks` | 2.8 (2.6-3.0) to 2.0 (1.9-2.1) | 2.8 to 1.7 | 650 to 806 |
| `interleaved` | 3.7 (3.6-4.2) to 2.6 (2.4-2.6) | 2.5 to 2.0 | 632 to 710 |

**The roofline was wrong.** With the pool, 100 checkpoints sustained 3.5 GB/s on a disk whose measured limit was
1.8. A virtio request has at most 254 segments, so small pages cut it to 1 MiB or less. With huge pages the
roofline command writes 3.2 to 3.6 GB/s instead of 1.8 to 2.0, and reads 3.8 to 4.1 instead of 1.7 to 2.2. The earlier
runs that "met" 90% of the roofline were near 60% of the real one.

**Padding** was chosen over two designs without it, which were only reasoned about. Receiving straight into the
segment's buffer breaks when the frames of several connections interleave. Unaligned `O_DIRECT` vectors depend on the
kernel and the device.

**The first version of that write lost committed data.** It started writes before it updated the file's size. For a batch
of several MiB the next preallocation then asked for less than had been written, and the resize truncated those blocks, on
all replicas alike. The new unit tests had batches of at most 1.5 MB, the simulator passed, and the benchmark runs skipped
the restart phase, which reads everything back. A separate check found it. Preallocation is now `Disk::allocate_file`,
which cannot shrink a file. The figures on this page predate that fix. After it, one run of five
epochs each, with the restart phase, had no violation: `tiles` 781 MB/s at 3.1 s/GB, `blocks` 753 at 2.1, `interleaved`
689 at 2.3, and `blocks` from 50 ranks in 8 MiB chunks 684 at 2.3.

## Tried without a gain

| Experiment | Result |
|---|---|
| frames of 2 MiB; also with credit of 4 MiB | a quarter fewer messages, and the same CPU in four pairs |
| credit inside the write request | Removed unused. The next credit request already shares a system call with the frames, and the row above shows that fewer messages gain nothing. |
| frames of 256 KiB, to stay in the L2 cache | a saturated server: 0.35 to 0.38 s/GB against 0.29 to 0.31 |
| hashing once | Not built. XXH3 is as fast from L3 as from L2, since its additions form one chain. The second pass costs 0.12 s/GB, and one pass needs a new batch format. |
| CUBIC instead of BBR | 2.6 to 2.8 s/GB against 2.5 to 3.0 |
| preallocating a whole segment at once; eight writes in flight | one server on the real disk: 1.55 to 1.61 and 1.48 to 1.74 GB/s, against 1.58 to 1.73 |
| overwriting the largest spare file first | `blocks`: 793, 878 MB/s against 794, 834, and as many bytes discarded; reverted |
| tcmalloc | pairs: 5 and 9% less server CPU, for 6 MB more idle RSS and a new dependency; not adopted |
| glibc without fast bins | pairs: 2% less, which is within the noise |
| registered io_uring buffers | Not built: huge pages cut pinning from 1.3% of the profile to 0.4%, and 1,000 servers share one `memlock` limit. |

The server benchmark at first left its server idle for a quarter of the time. We suspected segment creation, the
scheduler and lock-step credit. Its senders asked for 0.2% more credit than they used, and since writes consume the
oldest grant, the surplus never expired. A client must return unused credit.

## Checkpoints that are minutes apart

No design can recycle a whole checkpoint within a space amplification of 1.2 at idle. With two retained checkpoints,
that limit leaves spare files for 40% of the next one, and none for dead data. It would gain 40% of the 13% that
full recycling gains here. Writing zeros ahead of a checkpoint would double the write amplification, and dropping the
older checkpoint early would break `retain_count`. Full recycling is therefore a setting,
`spare_segment_retention_ms`, and the default keeps the space target. Any new segment takes a spare, so small epochs
between the checkpoints use them up.

## Discards

Over 100 checkpoints, `tiles` wrote 1,328 MB/s at 1.85 s/GB and `interleaved` 1,299 at 1.59, between rooflines of 983 and 1,705.
`blocks` sustained 75% of the roofline although the disk was never idle, and the file system discarded 44% of the bytes
that it wrote. [Spare space](spare-space.md) has the cause and the fix, and [the disk](../measurements/disk-roofline.md) what remains.

## Submitting from kernel workers

With a full device queue, `io_uring_submit` blocked the event loops of 400 servers for up to 750 ms
([commit time](../measurements/commit-time.md)). `IOSQE_ASYNC` on every write ends that, but on 12 servers `tiles` then wrote 773 and 758 MB/s
against 825 and 829, at 2.7 to 2.9 s/GB against 2.6. So requests get the flag only for 10 s after a submission that took
10 ms. The first stall of a congestion remains.

## What remains of the server's CPU

A saturated server needs 0.21 s/GB without a disk and 0.33 with one, so the bound for three copies is 1.0 s per user
GB. Each of 12 servers on one disk is idle most of the time, and runs each wake-up with cold caches. A profile of five
`tiles` epochs without readers:

| Item | s/GB |
|---|---|
| the kernel's receive copy | 0.37 |
| two hashes | 0.24 |
| TCP receive and responses; on loopback they include the peer's TCP input and wake-up | 0.56 |
| epoll, io_uring, scheduling, interrupts | 0.43 |
| the first touch of memory, once per process | 0.28 |
| other user code, mostly per batch and per record: decoding, indexing, aggregation, `malloc` | 0.93 |

## One server's ceiling

`epochstore-server-benchmark` at a development build of 0.2.0, without compression, on an idle VM with 8 AMD EPYC cores and one
thinly provisioned virtual disk (ext4). Each is the median (range) of three runs; equal runs differ by up to 30%.

| Options | GB/s | CPU s/GB | CPU in use |
|---|---|---|---|
| none: 47,008-byte records, 16 connections | 4.6 (4.0-5.2) | 0.21 (0.19-0.24) | 98% |
| `--record-bytes 1000000` | 4.4 (4.3-5.6) | 0.23 (0.18-0.23) | 98% |
| `--senders 6 --connections 200`: 1,200 connections | 2.0 (1.8-2.2), with the senders' start | 0.32 (0.31-0.43) | 66% |
| `--real-disk --bytes 6000000000`, on new blocks | 1.8 (1.4-2.1) | 0.33 (0.26-0.35) | 55% |

In the first row, the kernel's copy takes 34% of the CPU, the rest of the kernel 28%, and the hashes 23%. A real disk and many
connections each add about 0.11 s/GB, which extrapolates to 2.3 GB/s per core.

## The ceiling in 0.4.0

Commit 3d19f89 took 4.70, 3.67 and 3.94 GB/s with 16 connections, at 0.21, 0.27 and 0.25 CPU s/GB. The VM's host was short of CPU
in the last two runs, and the median misses the target of 4.2. With 1,200 connections the benchmark failed, because its sender did not
repeat a write whose pieces the server had no memory for. After that fix, one run on a machine with a load average of 50 took
1.5 GB/s at 0.61 s/GB, which misses the target too. It was not profiled.
