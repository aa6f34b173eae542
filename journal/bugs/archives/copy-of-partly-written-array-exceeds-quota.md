# A rollback, clone or import of a partly written array needs more space than its source

Status: fixed

Found by the model tester `operator`.

## How it shows

A container has `retain_count` 3 and a quota of 4.2 checkpoints. Each epoch assigns random values to `array[:, :, level]` for the
levels 0, 1 and 3 of a `float32` array of shape (500, 1000, 8). The job's epochs commit, but `container rollback` to one of them
aborts with `quota_exceeded`. An import of its export uses 1.40 times the source's `used_bytes`. A clone of such a `uint8` array
uses 2.33 times, and one of a constant checkerboard pattern 4.1 MB instead of 7 kB. With the levels 0, 1 and 2, the ratio is 1.00
and the rollback commits. The guides say that a rollback needs the space of one checkpoint, and that a quota of four suffices.

## Cause

`Block::write_masked_elements` (src/client/copy/block.cc:183) writes a partly written block as index lists. Unless a chunk's runs
form one strided box, `encode_region` (src/protocol/data/region.cc:187) stores two varints per run, whereas each of the source's
writes was a box of a few bytes.

From reading, the restart after a loss commits the same kind of copy. In one run, `get` of a cloned 64 MB chunk took 11.9 s
instead of 1.5 s.

## Fix

A copy first extracts strided boxes from the mask (`src/client/copy/strided_boxes.cc`). In each dimension it groups equal slices
either into runs or by their period, whichever gives fewer groups. Only the rest is written as index lists, also if it has a
pattern that this does not find, such as two periods along one dimension. A block has at most 1,024 boxes.

It costs one byte per element of a partly written block, up to four more per index of a dimension, and a few passes over that mask.

## Tests

`test_clone_of_partly_written_array_fits_the_quota_of_its_source` and `test_clone_keeps_strided_and_scattered_elements` in
`tests/system/test_rollback.py`.
