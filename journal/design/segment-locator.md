# Finding a key among thousands of segments

## Problem

At full size a server has up to 1,800 segments per epoch, and ranks write in any order, so any of them may hold a key.
Each read copied the replica's segment list, hashed all segment ids, and tested each segment's filter.

## Options

| Option | Verdict |
|---|---|
| A merged index per group and epoch, written at the seal | Not built: it rewrites every index entry between the last finish and the commit, also for checkpoints that nobody reads, and again after compactions. |
| The same in memory, built by the first read | Not built: that read waits for 1,800 index blocks, per group. |
| One table per server from key hash to segment, filled in the background | Chosen: 10 bytes per key and segment, and no change on disk. |

A segment enters the table when its probes have cost about as much as reading its index, so the total is at most about
twice that of the better choice. A restart pays for the table within its first reads; occasional reads never build it.
Segments of tiny records stay out, since their filters take 1.5 bytes per key. Views are cached per replica and epoch,
which removes the other costs per segment.

## Result

Server CPU per 16 KiB read, in one run each on a loaded machine. The view cache was not measured by itself.

| | 2 segments | about 1,100 | about 3,000 |
|---|---|---|---|
| before | 210 µs | 305 µs | 715 µs (3,602 segments) |
| after | 265 µs | 218 µs | 272 µs (2,882 segments) |

`segment_locator_test.cc` asserts one probe per read with 1,800 segments per epoch. The first read after a start still
loads the directory of every segment of its epoch.
