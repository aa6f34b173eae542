# Review against the dependencies

## Problem

The simulator tests the protocol code against our own model of disks and sockets, so it cannot find
an assumption that the model shares. The code was therefore read against what it relies on:
`runtime/`, `consensus/`, the write and recovery paths of `storage/`, and the certifier, container,
membership, retention and digest pruner of `coordinator/`. Except where a test or a run is named,
each result below comes from reading. The sources were libraft's code at tag v0.22.1, fsync(2) and
liburing's issue tracker; the `O_DIRECT` and TCP rows were only reasoned about.

## Fault found

**A preallocation could truncate the current manifest.** On a nearly full disk the preallocation of
a manifest file fails, but the write can still fit and extend the file. The recorded size then stayed
too small. A later, smaller manifest made `reserve_space()` resize both files to less than their real
size, which cut off the current manifest before the new one was durable. A crash or a failed write
at that point restarted the server from an older manifest, or from none.

The recorded size now follows the write. `PreallocationKeepsManifestThatExtendedItsFileOnFullDisk`
loaded the older manifest before the fix. The other caller of `resize_file()`, `SegmentWriter`, does
not have the fault: it keeps every write below the last size that it requested, even if that request
failed.

## Assumptions that hold

| Dependency | Behaviour | How the code meets it |
|---|---|---|
| libraft | asserts that persisted entries are reported only to a leader or follower, above `last_stored` | a follower with unwritten entries gets no timeout; `confirm_entries()` skips old indexes |
| libraft | a truncation lowers `last_stored` | entries replaced during a write are not confirmed |
| libraft | frees a rejected batch, and hands over an accepted one or its own barrier | `run_step()` frees only what an update returns |
| libraft | the answers to a stale AppendEntries and a stale InstallSnapshot have an uninitialized index | both are sent as zeros |
| libraft | reads candidate state before it checks the role | only candidates receive vote results |
| libraft | term and vote must be durable before messages leave | the outbox waits for them |
| libraft | keeps `trailing` entries behind a snapshot | `compact_log()` keeps the same range |
| io_uring | a read or write can complete with `EINTR`, `EAGAIN` or a short count | `transfer_buffer()` continues |
| io_uring | a submission can be partial, and queues can overflow | a timer resubmits; at most 112 requests use 128 entries |
| io_uring | buffers must outlive the request; requests are unordered | the request owns buffer and descriptor; a sync follows the completion of its writes |
| `O_DIRECT` | needs alignment, flushes no device cache, and may be unsupported | 4 KiB alignment, `fdatasync`, and `O_DSYNC` as the alternative |
| `fdatasync` | covers the file's size but not its name | each creation or rename is followed by a directory sync before it is relied on |
| `fdatasync` | a retry after a failure proves nothing | a segment is forgotten, a manifest is rewritten whole, a coordinator stops |
| TCP | short transfers, `SIGPIPE`, connection errors through `EPOLLERR` | queued remainders, `MSG_NOSIGNAL`, and a read that returns the error |
| TCP | `accept` fails at the descriptor limit while the socket stays readable | eviction, then a retry timer |

Suspicions that were wrong: an abort reason cut inside a UTF-8 sequence cannot break a snapshot,
because no schema has a `string` field. The 64 MiB limit of a Raft snapshot and the host name that
resolves to loopback are real, and the manual already states both.

Not changed: a failure to create a thread, or of `epoll_ctl`, ends the process. To the rest of the
cluster that is a crash.

## Structure

The includes of every module under `src/` point downward, and `client/`, `server/` and `coordinator/`
never include each other. No source file exceeds 500 lines. A search for functions that a header
under `src/` declares and nothing calls found three, which were removed. Duplicated logic was looked
for only in the files that were read.

## The README in a minimal root

In a `debootstrap --variant=minbase bookworm` root with a fresh clone of 998dd2b, as root,
`scripts/demo.sh` installed the dependencies, built and verified its checkpoints. The cluster and
Python example then printed `1 [4.5 4.5 0.  0. ]`. For that, `micromamba` and a CA bundle were copied
into the root. The `venv` and PyPI branch of `scripts/python.sh`, `scripts/test.sh` and the `sudo`
branch of the installer were not run there.
