# Building for RHEL 8, and testing under Slurm

## Problem

HPC sites run RHEL 8 (glibc 2.28, Linux 4.18) and have no clang 19. The client library did not compile against that glibc,
`cluster down` needed `pidfd_open`, and no test had started a rank with `srun`.

## The toolchain

| Option | Result |
|---|---|
| A RHEL 8 container | Not tried: the build machines have no container engine. |
| conda-forge's compilers and libraries | Dropped after one failed attempt to install its static libraries; libraft would also need its own build. |
| The sysroot, with `-idirafter /usr/include` for the libraries' headers | Rejected by reasoning: libstdc++ probes for `sys/single_threaded.h`, and would find Debian's. |
| **The sysroot and conda-forge's libstdc++ 12, with links to the named headers** | Chosen. Debian 12's static libsodium, LZ4, liburing, libraft and Protocol Buffers use no newer symbol. |

The wheel takes its binaries from the tarball's build, and uses Python's stable ABI, so one build serves both packages and
every Python from 3.12. A clean portable build took 35 CPU-minutes on a loaded 32-core machine.

`FMT_HEADER_ONLY` paid for that. Eight random source files took 59.8 s of user time with it and 39.6 s without, on the same
loaded machine, and CI compiles the product five times or more. Debian has no static {fmt}, so its one source file comes from the
source package, which always matches the headers.

## Substitutes for newer system calls

A second code path for old kernels would never run in development, so both calls were replaced everywhere.

- `close_range`: read `/proc/self/fd` with `getdents64`, which is safe after `vfork`. The agent closes its own descriptors,
  since `posix_spawn` cannot before glibc 2.34.
- `pidfd_open`: keep `/proc/PID/status` open, which stays bound to its process. A pid could be recycled only between the read and
  the `kill` that follows it. The agent still uses a pidfd where there is one, to notice a rank whose forked child keeps its socket.

## The Slurm test

Installing Debian's packages starts daemons unless the machine has a `policy-rc.d`, so they are unpacked and overlaid on `/usr`
in a mount namespace. Real task cgroups would change the machine's hierarchy; a preloaded library substitutes their text.
Before agents were identified by job step, the test counted 32 agents for 32 ranks.

What went wrong on the way:

- MPICH polls without a pause, and 32 ranks raised the machine's load to 90. With a preloaded sleep in UCX's progress function,
  the six tests take 140 s on two cores.
- After thousands of steps the example's fields were uniform, so their comparison was vacuous. A check for distinct bytes
  caught it; the fields now have a gradient.
- One run took a running job for ended. Slurm precedes the time limit's signal with SIGCONT, and shows the job as
  `SIGNALING` until that is delivered; the test now lists the final states instead of the active ones.
- A state that fits into the budget tests nothing. The test uses checkpoints of 67 MB, a 16 MiB budget and a 100 Mbit/s link, which
  also keeps a checkpoint open long enough to kill the node in it.
