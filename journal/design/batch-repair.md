# Repair of a sealed epoch

## Problem

The target listed all keys of a source in one response, which overflowed a frame at 4.6 million batches, so the commit
hung. It then asked for 2 MiB at a time by key, and the source read every batch table of the epoch for each request.

## Options

| Option | Result |
|---|---|
| page the key list, and cache the batch tables | Not built: memory and messages still grow with the batch count. |
| keep each batch's location in memory | Not built: every write would pay for a rare repair. |
| the target sends its ranges, and the source streams the difference | Chosen. |

A rank numbers its batches consecutively, so a replica's keys are one range per rank plus one per gap. The source copies
its own ranges, subtracts the target's, and then subtracts each batch that it sends. An empty set ends the repair, so a
second source that has nothing new reads nothing, and a batch in two segments is sent once. Segments that end before the
set is empty are an error: the leader would take a finished repair as proof that the batches are lost.

Counting the overlap instead of copying the ranges would need less memory, but is wrong while the source is itself
being repaired.

[batch-catch-up.md](batch-catch-up.md) later replaced the copied ranges by a list of the segments, so that one stream
can serve many groups and installed epochs.

## Limits

Each group reads the whole batch table of a segment, and a part of packed batches reads the group's index blocks of its
segment again. Both factors are bounded by the segment's size.
