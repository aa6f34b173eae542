# The schedule of the test run

## Problem

A cold `scripts/test.sh` took 31 minutes on 32 cores: `release` 384 s, `bindings` 136, `portable` 84, `asan` 823, `tsan` 317 and
`fuzz` 69. Every test counted as one that starts a cluster, so only eight ran at once. Under AddressSanitizer, simulations
made up three quarters of the summed test times, and the longest test (417 s) started last. One run also failed by chance.

## Options

CPU times are from a loaded machine. Compile times are means over six random product files and three test files.

| Option | Gain by itself | Decision |
|---|---|---|
| run deterministic tests in the background, on all processors, at `SCHED_IDLE` | the foreground of `asan` is bounded by the fault harness: 211 s instead of 823 s | chosen |
| start costly tests first; shard the storage, scale and client fault tests | removes tails of 380 and 417 s; not measured alone | chosen |
| raise the job count of the tests on real processes | reasoned: the fault harness bounds the stage anyway | rejected: it adds load to tests with timeouts |
| one `ctest` entry per test case | reasoned: up to 32 simulations of several GB at once | rejected |
| precompiled library headers | 3.9 to 2.9 s per product file, 4.3 to 2.7 s per test file | chosen for sanitizer builds; the others must reject a missing include |
| build no program for ThreadSanitizer that starts no thread | 454 instead of 547 files, and no simulator seeds | chosen |
| run the four fuzzers at once | 15 s instead of 60 s | chosen |
| copy-on-write blocks in the simulated disk | the largest flow control test: 8.8 to 3.1 GB, 25 to 16 CPU seconds | chosen |
| `-O1` with a precompiled header under AddressSanitizer | 6.3 to 3.9 s per file, about half of it from the header; 21.3 to 20.3 s for a file with CLI11 | rejected: it slows the tests that have timeouts |
| `malloc_context_size=0` | 17.3 to 15.8 s for one scale test | rejected: reports lose their allocation stacks |
| unity builds | not tried | rejected: anonymous namespaces of one module would share their names |
| fewer clang-tidy checks | none has more than 9% of its 10 to 13 s per file | rejected |

The first whole run shared its machine with other builds (load 50 to 100), and took about 30 minutes: `release` 161 s, `bindings` 216,
`portable` 106, `asan` 409, `tsan` 313 and `fuzz` 19. It used about 500 CPU minutes, a quarter of them for clang-tidy, so an idle
32-core machine needs at least 16 minutes, and two cores about four hours. Neither was measured.

## Races

| Where | Race | Fix |
|---|---|---|
| local clusters | a new cluster took the ports of a stopped one | the allocator marks a cluster's ports while its config exists |
| benchmark tests | an ephemeral port was free between its probe and its listener | the probe stays bound |
| Veros and Fortran tests | they read a compression ratio that servers report later | they wait for it |
| wheel tests | two builds on all processors competed with tests that have timeouts | lowest priority |
| `python.sh` | it could run ninja in `build/release` together with `lint.sh` | it takes the build lock |
| simulator | about one seed in 3,000 exceeded a phase's timeout, and every change redraws the 2,000 CI seeds | see [simulator](simulator.md#cost-and-slow-seeds) |

Only the first and the last were observed; the others were found by reading.

## The long tests of 0.9.0

The run had grown to 28 to 31 minutes. One of four storage shards took 18 of them under AddressSanitizer, and started only after the
simulators, which each claimed all processors. No test, seed count or limit changed, except that one storage test became two.

| Change | Reason |
|---|---|
| 12 storage shards, which start first | the ten model tests are consecutive, so each gets a shard; in a release build on a loaded machine, the slowest shard fell from 195 s to at most 112 s, as computed from the tests' times |
| a simulator claims three quarters of the processors | still one at a time, but it no longer waits for the last single-threaded test |
| four shards each for the coordinator and client fault tests; whole model searches start early | with the first two changes, at a load of 200 to 1,000, they ended last: 935 s, 622 s and 609 s of a stage of 1,040 s |
| rejected: starting the linters before the sanitizer builds | reasoned: the foreground stages wait for those builds |

No run on an idle machine has measured these changes, alone or together.
