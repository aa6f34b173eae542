# Bindings as thin layers over one shared library

Modellers write Fortran with MPI and analysts write Python. Each needs an idiomatic API without a
second implementation of the client, and without a copy of a tile that the C++ API avoids.

## One shared library

The first plan was to link everything statically into both `libepochstore.so` and the Python
module. Debian's `libprotobuf.a` and `libprotobuf-lite.a` are not position-independent: a trial
link failed on `R_X86_64_TPOFF32` relocations. libsodium and liburing link. So the library first used the
shared libprotobuf and libstdc++. Both broke ordinary programs: one with its own libprotobuf crashed,
and `import epochstore` loaded the system's libstdc++, after which conda's matplotlib lacked symbols.

| Option | Result |
|---|---|
| Debian's archive, with all its symbols made local | 34 `R_X86_64_TPOFF32` and 2 `R_X86_64_PC32` relocations remain |
| build Debian's source package with `-fPIC` (chosen) | 2 CPU minutes, once per machine |
| a static libstdc++ alone | a program that replaces `operator new` frees the library's strings with the wrong allocator (reasoned); `allocation.cc` forwards to the program's |
| a static libgcc too | not used: `pthread_exit` unwinds the library's frames with the shared unwinder |

Two more failures came from the host program. glibc takes static thread-local data out of each new
thread's stack, so 2 MiB of OpenMP threadprivate arrays left the library's thread no stack under
`ulimit -s unlimited`; `Thread` now adds that size. gfortran gives an empty section a negative extent.
Clamping it is not enough: `a(3:1)` has the same descriptor as an assumed-size array, whose write
would then be dropped silently. That one case needs `count`. One specific procedure per rank would
tell them apart, but programs that pass on an assumed-rank argument would no longer compile.

The MPI helpers are a header and a source file, so the packages depend on no MPI.

## Call overhead

`bindings/benchmark/compare_languages.py`, median of 4, on a shared, loaded machine (load average
70 to 130 on 32 cores). Wall times varied up to tenfold there, so these are client CPU times.

| | C++ | C | Fortran | Python |
|---|---|---|---|---|
| 16 MiB writes, s/GB | 2.00 | 2.02 | 2.03 | 1.93 |
| 16 MiB reads, s/GB | 0.93 | 0.84 | 0.84 | 0.67 |
| 64-byte read, µs | 107 | 113 | 115 | 122 |
| 64-byte write, index parsed in Python, µs | 0.60 | 0.64 | 0.82 | 3.9 |
| 64-byte write, index parsed in C++ (a second run), µs | 0.56 | 0.62 | 0.86 | 2.55 |

Bulk transfers showed no gap, since every layer passes a pointer and strides. The worst gap was the
small Python write, which never leaves the process. Parsing integers and slices in C++, and mapping
reversed and dropped axes to strides there instead of through `reshape` and `flip`, removed about
40% of the gap. Index arrays stay in Python, where NumPy does the work.

A single update once registered an operation with a lock of its own, although the epoch's lock already delays a commit. Without that, a `put` takes 2.4 µs
of CPU time instead of 4.3 in 0.8.0, on a loaded machine. About 1.0 µs is the native call; the rest is the lock, and the Python code that aborts the epoch after a signal.
`__setitem__` is now a method of a native base class. No Python code runs after the put, so a `str` and `bytes` need neither.

An index array becomes an index list, unless each of its indexes selects at least 4,096 elements;
then it becomes one hyperslab per index. That threshold is reasoned, not tuned.

## What failed

- **A future that observed its own outcome.** `commit_async` waits on a Python thread, so that
  callbacks never run on the library thread. That thread first called `Future::get()`, which marks
  the outcome as observed. An incremental epoch could then commit on top of an abort that the
  application had never seen. Now only `result()` and `exception()` mark it.
- **`type(*)` for every Fortran value.** One assumed-type, assumed-rank argument replaces a generic
  per type and rank, and works for numeric sections, component sections and pointers. But gfortran
  12 describes a string passed through it as one `int8`: the value `'from Fortran'` was stored as
  `'f'`, and the attribute `'K'` as 75. Values and attributes now have typed generics. The
  fault is limited to scalar string expressions (literals and function results; variables are
  described correctly), so it remained in `array%write` and `fill_value` for `int8` arrays. No
  run-time check can tell such a string from an `int8`: `write` is now a typed generic too, and
  `fill_value` is `class(*)`.
- **Restoring Veros as its own HDF5 reader does.** That reader refills the cyclic ghost cells from
  the interior. Six restart variables, among them `w`, `du` and `dv`, then differed from an
  uninterrupted run. Keeping the stored outer ghost cells, and exchanging only between ranks, makes
  every byte equal.
- **xarray's lazy indexing** raises `IndexError` on an empty slice with a negative step. A property
  test found it; the back end normalizes such slices.
- **mypy 2.3 with Veros** has no solution in the available conda-forge packages (Python 3.11
  against 3.12), hence mypy 1.20.

## Dask

A pickled snapshot is a config path, a container name and an epoch, and borrows the original's pin.
A pin per worker (reasoned only) would cost a log entry per task and leak whenever a worker is
killed. `copy.deepcopy`, which xarray calls freely, returns the same snapshot, because a borrowed
copy would not keep the pin alive.
