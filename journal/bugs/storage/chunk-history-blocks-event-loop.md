# The history of one chunk blocked or crashed all its replicas

Status: fixed

- **Found by:** the model testers `guards` and `storage`.
- **Symptom:** many writes with a shrink, or many punches, in one chunk blocked the servers for minutes. Hundreds of strided punches
  exhausted their memory, again at each start.
- **Cause:** each record was tested against each range tombstone, which was expanded for that. Each punch was intersected with all
  older versions. Every visible part kept a copy of its record's whole run list. Scans yielded only between keys.
- **Fix:** `ChunkOverlay` passes versions and range tombstones once, newest first, and each claims the bytes that are left. It
  expands regions in slices, and its callers yield between steps. Concurrent reads take turns. `ChunkLiveness` overlays each record
  only in its first view, and keeps the visible bytes in a bitmap. Reads and `verify` copy payloads every 131,072 runs, and a
  compaction every 48 MiB, also within a key. No format changed, so a server that stores such a chunk recovers at its next start.
- **Second fix:** a chunk of 4 million single-byte writes still took 1.6 GiB, because a read and an analysis each held all its
  index entries. `WindowedCursor` now divides such a chunk by offset, and a transfer reads its entries in parts.
- **Third fix:** no window separates writes that overlap, so a loop that rewrote a few elements millions of times still exceeded the
  budget. A full window now omits the updates that later ones of the same rank and epoch cover. Another rank's update does not count,
  since that rank's own shrink or clear can remove it again.
- **Fourth fix:** a scan still held all entries of one key that are wider than 4 KiB or overlap, such as a million columns of one chunk, written one by
  one. Such a chunk is now divided into pages of order keys. Reads and `verify` continue one overlay. Aggregation judges each page by itself, which can only
  keep too much, and its merge leaves few records. Windows by runs were rejected unbuilt: 600,000 lists of 100 runs would need over 100 scans.
- **Fifth fix:** a salvage sends a chunk by ascending offset, and so held all such entries. It now passes the pages once for each MiB of
  the chunk, and sends what each page shows of it (`ChunkHistoryTest.SalvageOfMoreColumnWritesThanFitIntoMemory`, `SalvageTest.SendsOverlappingColumnsInPages`).
- **Cost:** the time for a divided chunk grows with the square of its records until they are merged. While its object has range tombstones they are not, and
  what only another page hides stays on disk.
  A write whose visible part has over 2^20 runs is not trimmed. A compressed record of over 32,768 runs is decoded on
  the server. The bytes that a snapshot holds in a partly overwritten chunk assume one compression ratio per chunk.
- **Tests:** `ChunkHistoryTest`, which limits the processor time of each event and the heap, and compares sliced regions with the model;
  `WindowedChunkTest`.
