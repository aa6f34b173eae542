# Catch-up by batches

## Problem

A replica that lacked one batch of a committed epoch transferred the whole epoch, and discarded the later epochs that it
had received. With six servers on 100 Mbit/s links, back-to-back epochs of 3 s and one server paused for 1.5 s, it
fetched 2.94 times the bytes that it had missed, and lagged for 10.2 s. [catch-up.md](catch-up.md) had rejected batches
for committed epochs, because peers forgot them at installation. But every segment keeps its batch table.

## Decision

| Change | Gain by itself |
|---|---|
| fetch the missing batches of listed commits, and keep the later ones | 1.01 instead of 2.94 bytes per missed byte in that run, and 3.2 s of lag. Keeping is not separable: a transfer replaced the kept epochs. |
| one stream per source for all groups and epochs | 2 streams instead of 12 for two groups, three epochs and two sources, with one flush each; counted, not timed |
| both peers send half of each group | not measured alone; by calculation, a random source for each of ten groups loads the busiest of 400 peers 70% above the mean |
| a transfer omits the newest commits that its target has | under 1 kB instead of 600 kB in `TransferOmitsTheCommitsThatTheReplicaHas`; it serves outages that outlast the batches |
| fetched bytes count in a server's load | not measured alone |

In simulated time, with epochs of 15 s and a pause of 3 s that starts after 2 to 14 s, the server fetched 1.00 to 1.01
times the missed bytes. The next commit had three copies, and its epoch took 17.8 to 18.1 s (`tests/flow_control/outage_test.cc`).

## Options

| Question | Option | Result |
|---|---|---|
| Which installed epochs still have their batches? | log the highest aggregated epoch in the manifest | Not built: it changes the format, and is too coarse, since one merged small epoch would hide all earlier ones. |
| | weak references to the segments, taken at installation | Chosen. Punching holes replaces the `Segment` object, so a live reference proves that all bytes exist. A restart forgets them; the other peer or a transfer then serves. |
| How does a source keep overwritten epochs? | treat them as retained views | Not built: that keeps versions, not batches, so compaction would still destroy them. |
| | strong references | Chosen; aggregation needs no change. |
| How does a target keep its later epochs through a transfer? | end the transfer at the highest aggregated epoch | Rejected: the view at that epoch has been merged away, and salvage relies on the view at `installed_through`. |
| | omit the newest epochs, and install them in the same step | Chosen. Only a suffix is safe: a later epoch's dropped tombstone would not hide a kept version. |
| When does a hold end? | at the next directive without the digest | Chosen. Dropping a digest sent no directive, so an idle container would have held its segments for good; the leader now sends one unless only the newest epoch was dropped. |

## What went wrong

- **A quarter-rate server delayed each commit by 1 s.** It now caught up in one of its 30 groups, so the commit waited for
  that group's short repair, which shared a stream with 29 long ones. The estimate now covers all groups of the server.
- **A pause that spanned a commit cost two commits their third copy,** since the second epoch's repair exceeded
  `third_copy_timeout`. A server that missed the previous commit now gets `lag_timeout`, unless it is slow. Back-to-back
  epochs would spend that time on its catch-up anyway. A new leader does not know who missed the previous commit.
- **A compacted record can hold data of earlier epochs,** so a source must not omit epochs that it has rewritten. The
  store's model test fails within a second without that rule.

## Many small transfers

With three failure domains, the fault harness waited up to 94 s for one server. Such a server has all 256 groups, of about 0.5 MB each,
and after an empty or damaged disk only transfers can bring them. The sources' event loops were busy with readers and aggregation, so each
round trip or disk read took 15 to 30 ms. A transfer needs about ten of those in a row, and only four ran at a time.

| Change | Time until healthy, one run each on a loaded machine |
|---|---|
| none | 22 s |
| larger parts | 16 to 18 s |
| also up to 32 small transfers at a time | 8 to 12 s; the sources' cores are now the limit |

Seed 19205 of the harness took 211 instead of 368 s, and its longest wait was 24 instead of 36 s. In simulation, 128 tiny groups
still took 64 round trips, because each request reserved 16 KiB of the smallest window. A transfer now reserves its estimated size.

## Limits

- A fetch has the urgent share of the link. A server that is permanently too slow fetches overwritten epochs until its
  peers' holds reach their limit, and only then uses transfers.
- A second source of a repair reads its batch tables even if it has nothing to add.
