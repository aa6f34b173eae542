# Rotated cells

## Problem

Parity is as long as a record's longest fragment. A cell was one row, and cell j belonged to fragment `j mod k`. Chunks have a multiple of k rows per level, so a
[latitude band](../bugs/space/coded-bands-store-three-times.md) had all its bytes in one fragment, and 8+2 stored 3.1 bytes per byte. A band of one long row had a single cell.

## Options

Only the last was built. The others failed on paper.

| Option | Verdict |
|---|---|
| default chunks with a row count that is coprime to k | It needs no new format, but does nothing for chosen chunks or long rows, and divides power-of-two tiles into more records. |
| a cell size that does not divide the rows | It needs no new descriptor, but doubles the copies per row, and the codec loses the row above an element. |
| a hash or a digit sum of the cell's index | The longest of 8 fragments of 64 random cells has about 12, which stores 1.38. |
| the writer chooses a grid per record | A reader must know the grid before it knows the records. |
| a flag of the container | A writer of 0.9.0 would ignore it, and every later read would pass through other members. |
| **each row and plane starts at another fragment, and the array's catalog entry says so** | Any k consecutive rows or planes of any box are exactly even. |

A record's descriptor has always stated its grid, and a server answers a read in any grid from records in any other. The catalog's flag is therefore only a matter of cost. A writer of 0.9.0 drops it, and so
states the grid that it has used. Ranks set it only at a creation from cluster version 9 on, since a server of 0.9.0 refuses the new descriptor.

## Bytes on disk per byte

8+2 on ten real servers, with random 8-byte elements. The first figure counts the segments, and the second adds their index copies.

| Array; chunk; each write | Mean record, KiB | Before | After |
|---|---|---|---|
| 64 × 128 × 1024; default; one row of all levels | 16 | 3.09, 3.14 | 1.31, 1.36 |
| the same, two rows | 32 | 2.06, 2.09 | 1.28, 1.31 |
| the same, tiles of 18 × 24 | 68 | 1.38, 1.39 | 1.28, 1.29 |
| 50 × 160 × 1024; default; tiles of 11 × 11 | 27 | 1.44, 1.47 | 1.29, 1.32 |
| 72 × 120 × 960; 72 × 24 × 40; one row | 23 | 3.08, 3.12 | 1.29, 1.33 |
| 10 × 200 × 4096; 10 × 40 × 512; one row | 40 | 3.06, 3.08 | 1.27, 1.30 |
| 2048 × 4096; 64 × 4096; one row | 32 | 3.06, 3.09 | 1.28, 1.30 |
| 2048 × 4096; 512 × 512; five rows | 20 | 1.45, 1.50 | 1.30, 1.34 |
| the same, tiles of 50 × 50 | 17 | 1.35, 1.40 | 1.33, 1.38 |
| one dimension; default; 2,500 elements | 18 | 1.37, 1.42 | 1.31, 1.36 |

`CellGrid.RotatedCellsGiveEveryLargeBoxTheGainOfTheCode` draws 2,000 boxes above 16 KiB per code. With 8+2, parity exceeds 0.25 by at most 0.018 for 99% of them, and by 0.043 for the worst.
The rest is about 1.8 kB of index entries per record. The new descriptor stores the fragments' sizes relative to the lowest, which lowered that from 2.3 kB. Its checksums alone take 0.8 kB.

## What failed

- **Cells of 256 bytes everywhere** raised a rank's CPU time for tiles of 90 × 90 × 50 by about 30%, since a row of 720 bytes became 3.8 copies. The gather's prefetch also assumed equal distances between cells.
  It now uses the real ones, and a chunk with at least 40 planes keeps rows of up to 1 KiB whole. A rank then took 0.60 to 0.68 s/GB against 0.69 to 0.70 before (random bits, two runs each, on a loaded machine).
- **Cells within an element** of 2,500 bytes gave wrong fill values, which the simulator found at once. A cell has whole elements.

## Cost

- In such a chunk, a box with fewer than about 40 rows in all, and so only some of the levels, can store up to about 1.45.
- A read of a narrow band or a column now goes to k members instead of one. That balances them, but multiplies its items.
- A restart of the benchmark's tiles with 100 fields, on ten servers and one build with either grid, took 1% more lookups and 1.6% more disk requests, and read 3% fewer bytes (one run each). The machine was
  too loaded to compare CPU times.
- A reader of 0.9.0 makes each of the k members fetch the other fragments of a rotated record. The servers then exchanged 3.1 bytes per byte of four-row bands.
  A model tester found that such a read of a strided write to a chunk of 64 MiB took over 40 s. With the [faster cursor](../bugs/storage/strided-coded-read-blocks-servers.md), it takes 2.3 s, against 1.2 s in the record's own grid.
