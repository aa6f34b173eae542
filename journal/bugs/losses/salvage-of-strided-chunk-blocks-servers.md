# The salvage of a finely written chunk blocked its servers

Status: fixed

- **Found by:** the model tester `overlays`.
- **Symptom:** a uint8 chunk of 64 MiB was written whole, then at `[::2]` and `[::3]`, and each replica had one flipped byte. The
  salvage took 2.1 GiB on a server, and had not finished after 100 s.
- **Cause:** the sources and the merger handled a chunk's change in one step, with run lists of tens of millions of elements.
- **Fix:** the stream divides a chunk's change at each MiB, and the merger combines one such window at a time. The repair took 42 s and
  345 MiB on a loaded machine (one run).
- **Check on real processes,** with a budget of 512 MiB and `retain_count` 3 and 1: the repairs took 74 s and 57 s on a loaded machine.
  No server exceeded 238 MiB, no commit of another container took over 0.93 s, and the array read back exactly.
- **Cost:** a salvaged chunk has one record per MiB.
- **Test:** `SalvageTest.DividesALargeChunkWithStridedWrites`.

## A chunk of four million single-byte writes

Its salvage took 1,583 MiB, because each stream held all index entries of the chunk. A stream now reads such a chunk through
`WindowedCursor`, once per retained epoch. The repair took 298 MiB and 77 s (one run). The test is
`SalvageTest.DividesAChunkWithMoreRecordsThanFitIntoMemory`.

Different damaged index blocks of that chunk have the same key range, so their repair needs the [index copies](../../design/index-copies.md).
The test is `SalvageTest.CombinesDifferentIndexBlocksOfOneChunk`.
