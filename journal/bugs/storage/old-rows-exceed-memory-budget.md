# Reading old rows among 56,000 segments exceeded the memory budget

Status: fixed

- **Symptom:** in the [measurement](../../design/long-histories.md), a server reached 1,196 MiB of its 512.
- **First guess:** a lookup kept the 16 KiB index block of every version of its key, such as the definition of an array that grows in every epoch. That was a
  bug too, but only if the newest epoch lacks the key, and it does not explain 1.2 million probes.
- **Cause:** a new client lists the catalog. The server did that for all its groups at once, each with a cursor over all segments, and a cursor takes about
  2 KB per segment even when the budget has no room.
- **Fix:** listings of over 16 segments wait for a quarter of the store's memory. A segment records the groups for which it has only chunks, and neither
  listings nor lookups of older values open it for those. A lookup goes from the newest segments to the oldest, stops once no remaining one can hide its result,
  and copies its entries out of their blocks.
- **Tests:** `LongHistoryTest`, with 800 segments and a budget of 8 MiB. Before, 24 listings took 46 MiB and a lookup 11 MiB. A [second run](../../measurements/scale-targets.md) with 56,000 segments peaked at 426 MiB.
- **Cost:** opening a view still visits every segment, and a listing still reads every version of its keys.
