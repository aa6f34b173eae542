# Erasing records at scale

## Every rank shrinks one array

Each of 20,000 ranks sends the same truncation to each group, and every version was compared with all of them: 309 CPU
seconds, in steps long enough to stall other containers. The copies differ only in their effect on their own rank's
earlier records. A version is now tested against one copy of each distinct record, and against its own rank's, found by
binary search. Aggregation treats the other copies as dead.

Letting only rank 0 send the record was rejected: a rank that does not use an array need not resize it. The records
sent are therefore still ranks times groups, and a read decodes a group's copies until a compaction has removed them.

## Punching a sparse array

A punch wrote one record per chunk, written or not. A contiguous punch of at least four chunks per group is now one
`kPunchBox` per group. A truncation could not serve, because a punch also hides the writes of lower ranks in its epoch.
Strided punches still cost one record per chunk.

The first version applied a box to every record of a lower order key. The storage model test passed, since its model had
the same rule, but simulator seed 53 found a wrong read. A rank's later shrink or deletion removes its own punch, which
reveals a lower rank's write again. A box now loses what its rank erases later, and those erasing records stay as long as it.
