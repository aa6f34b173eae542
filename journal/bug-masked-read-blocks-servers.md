# A read through a boolean mask delays other containers' commits by over 20 s

Status: open

Found by the model tester `interfaces`.

## How it shows

Create a uint8 array with `shape` and `chunk_shape` (8192, 8192). Commit `array[mask] = 1` with a random mask of density 0.5, and
read `array[mask]` while another client commits an attribute to another container. On a loaded machine the read took 50 to 56 s,
and the slowest commit 22 to 25 s. With `array[...][mask]` they took 13 to 14 s and 2 to 3 s. A chunk of 32 MiB delayed commits by
6 to 7 s, and one of 4 MiB by 0.1 s.

## Cause

From reading the code: `decode_region_slice` (`src/protocol/data/region.cc:265`) parses a whole run list on every call.
`read_slices` (`src/server/read/region_reader.cc`) calls it for each 32,768 runs of the request, and the overlay
(`src/storage/read/visibility.cc:154`) again for the stored records, so the cost is quadratic. Abandoned requests repeat on all
three replicas. This was not profiled.

Probably also affected: Strided reads of such a chunk; C index lists.

## Test

None: the reproduction takes a minute, and depends on timing.
