# Reading through xarray

Figures are the client's CPU time and growth of peak memory, for a `float32` array of
128 × 1440 × 2880 (2.1 GB); one run each on a shared, heavily loaded machine.

## Pointwise selection

The back end declared outer indexing only, so xarray read the outer product of the points. Passing
its index arrays straight to the reader would fix points, but xarray also turns slices and lazy
transpositions into index arrays, which cost 8 bytes and a sort per element. `read_vectorized`
therefore recovers the slices first. Outer selections use the same function.

| Selection | Before | After |
|---|---|---|
| 10 points | 3 ms | 2 ms |
| 1,000 points | 19 s, 5,570 MiB | 4 ms, under 1 MiB |
| 1,000,000 points | not run | 0.24 s, 124 MiB |
| 1,000 vertical profiles | 10.5 s, 5,581 MiB | 30 ms, 11 MiB |
| 4 levels (63 MiB), transposed | 0.84 s, 715 MiB | 33 ms, 65 MiB |

## Dask chunk size

`max()` with four threads:

| Largest chunk | Chunks | CPU | Memory |
|---|---|---|---|
| one stored chunk | 1,035 | 2.3 s | 28 MiB |
| 16 MiB | 138 | 1.7 s | 129 MiB |
| 32 MiB (chosen) | 69 | 1.5 s | 142 MiB |
| 128 MiB (Dask's default) | 23 | 2.8 s | 383 MiB |

An array of one level (17 MB) went from 72 chunks and 124 ms to one chunk and 22 ms. The costs are
memory per thread, and xarray's warning when explicit chunks divide the preferred ones.

## Dask keys of a container name

xarray derives Dask keys from the arguments of `open_dataset` and a file's modification time. Two
epochs opened by the same name would share their keys, and Dask would compute their difference as 0.
A back end has no hook for that token. Requiring `epoch=` would defeat the purpose, and still fail
for a re-created container; editing the caller's frame would break silently. The variables are
instead of a subclass whose `chunk()` makes the key unique. The subclass shows in `type(variable)`,
and pickles as a plain `Variable`.
