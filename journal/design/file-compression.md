# Compressing files like arrays

## Problem

A value of unknown structure got LZ4, and only if that failed the numeric codec, on aligned little-endian words. Classic NetCDF and MITgcm files
are big-endian, and their variables start at any multiple of 4. They took 20 to 78% more bytes than the same numbers as arrays. LZ4 also won on every
block with enough land, where the numeric codec is better.

## Options

Ratios of `compress_block` on 16 KiB blocks. *File* means big-endian at an odd offset. The Veros data is from `generate_payloads.py --step-count 8`;
the smooth field is `2 + 25 exp(-4z) + sin(9x) cos(7y)` on 30 x 256 x 256 points.

| Data | Array | File, before | With the word format | And the row length | And the sampled byte order (chosen) |
|---|---|---|---|---|---|
| Veros restart | 2.540 | 2.007 | 2.526 | 2.529 | 2.528 |
| Veros without land | 1.608 | 1.247 | 1.600 | 1.601 | 1.602 |
| the same as float32 | 1.807 | 1.294 | 1.803 | 1.804 | 1.799 |
| Veros `u` | 2.064 | 1.689 | 2.003 | 2.031 | 2.042 |
| smooth, float64 | 1.755 | 1.000 | 1.669 | 1.749 | 1.752 |
| smooth, float32 | 4.175 | 1.107 | 3.306 | 4.075 | 4.156 |
| smooth, float32 stored as float64 | 8.320 | 1.530 | 5.299 | 6.320 | 8.260 |
| smooth, int16 | 5.512 | 1.272 | 1.685 | 1.881 | 4.405 |

- **Parsing the file's header** would give the exact layout, but only for the formats that we parse, and not for values.
- **Encoding each of the 28 formats** costs 28 times the time.
- **The word format** comes from one pass per word size that counts, by byte position, how often a byte differs from that of the next word. The sign and exponent
  change least. Text and noise have no such position, and go to LZ4.
- **The row length** is the lag at which the slopes at eight probes repeat best. It gains at most 5% on the model's data, and much more on analytic fields.
  The union of six probes' errors was up to 10% behind the array on float32 fields that change sign; the sum of eight is 6% behind. Taking the lesser of pairs of probes was no better.
- **The byte order** is ambiguous if only one byte is stable. Sampled differences then decide. Requiring a margin of 1/16 for them halved the ratio of int16.

## What misses the target of 5%

Smooth int16 is 20% behind the array, and analytic float32 fields that change sign 3 to 6%.

The encoder reached 70 to 100% of the array's rate on a loaded machine, against 20 to 130% before. [File checkpoints](file-checkpoints.md) has the rates of whole epochs.
