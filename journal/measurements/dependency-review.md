# Review against the dependencies

## Problem

The simulator tests the protocol code against our own model of disks and sockets, so it cannot find
an assumption that the model shares. The code was therefore read against what it relies on:
`runtime/`, `consensus/`, the write and recovery paths of `storage/`, and the certifier, container,
membership, retention and digest pruner of `coordinator/`. Except where a test or a run is named,
each result below comes from reading. The sources were libraft's code at tag v0.22.1, liburing's
issue tracker, man-pages 6.03 and, in a second review, the source of Linux 6.1.197.

## Faults found

**A preallocation could truncate the current manifest.** On a nearly full disk the preallocation of
a manifest file fails, but the write can still fit and extend the file. The recorded size then stayed
too small. A later, smaller manifest made `reserve_space()` resize both files to less than their real
size, which cut off the current manifest before the new one was durable. A crash or a failed write
at that point restarted the server from an older manifest, or from none.

The recorded size now follows the write. `PreallocationKeepsManifestThatExtendedItsFileOnFullDisk`
loaded the older manifest before the fix. The segment writer, which the review judged free of the fault,
acquired it later ([promise-check.md](promise-check.md#second-round)). Fixing the caller had been too
little: preallocation is now `Disk::allocate_file()`, which cannot shrink a file.

**A file that exists at start-up is not necessarily durable.** Both reviews missed this, and real power
loss found it: see [promise-check.md](promise-check.md#second-round).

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
cluster that is a crash. That was [fixed later](../bugs/client/failed-thread-creation-aborts-process.md).

## The runtime against the kernel

The second review covered `runtime/` with its buffer pool, vectored writes, `SO_RCVLOWAT` and hole
punching. Only ext4 was read; XFS was not.

| Assumption | Source | Result |
|---|---|---|
| `fdatasync` after a direct write into `fallocate`d space makes it readable | `ext4_dio_write_end_io` converts the unwritten extent before the write completes; the conversion sets `i_datasync_tid`, which `ext4_fsync_journal` waits for | holds, because a sync follows the completion of its writes |
| `fdatasync` flushes the device after an overwrite that changed no metadata, as in a recycled segment | `ext4_fsync_journal` asks for a flush unless the commit sends one | holds |
| any descriptor of the file will do, since the cache closes idle ones | the transaction id belongs to the inode | holds |
| a direct write reports its own error | `iomap_dio_complete` returns `dio->error`; the buffered remainder of a short one is written back in the same call | holds, except as below |
| a punched hole needs no sync | `ext4_punch_hole` is journaled later | holds: the manifest is durable first, and a restart punches again |
| punching does not disturb reads of the same file | it takes the inode lock and calls `inode_dio_wait`, as `ext4_fallocate` does | correct, but both stall that file's I/O |
| io_uring can return a short count | `__io_complete_rw_common` retries only `EAGAIN` | `transfer_buffers()` continues |
| lowering `SO_RCVLOWAT` wakes epoll for bytes that have arrived | `tcp_set_rcvlowat` calls `tcp_data_ready` | holds |
| a high mark hides neither a FIN nor a closed window | `tcp_poll`, `tcp_epollin_ready` | holds; a mark of 1 MiB also raises the socket's buffer limit to 2 MiB |
| `accept` can return a network error of the new socket | accept(2) | any such error leads to the retry timer |
| direct I/O on private memory must not overlap `fork` | open(2) | nodes do not fork |

Two mismatches were left, because each can at worst damage one replica, which checksums detect:

- With `data=journal`, ext4 accepts `O_DIRECT` and buffers the write. `fdatasync` still makes it
  durable, but a writeback error is lost if the inode is evicted while no descriptor is open.
- A killed process does not wait for its io_uring writes (`io_uring_cancel_generic` counts only tracked
  requests), so its directory lock can end first. A device would have to delay such a write beyond
  the successor's start and its own write of the same block. Holding the lock through the ring would
  make every quick restart fail with "locked".

## ISA-L, OpenSSL, libfuse and HDF5

A model tester read every call of these four libraries at `4ab146de`. The sources were the headers and release notes of ISA-L 2.31.1, the manual pages and
code of OpenSSL 3.5, `fuse_lowlevel.c` of libfuse 3.14.0, and the documentation in the headers of HDF5 1.14. No fault was found.

| Dependency | Behaviour | How the code meets it |
|---|---|---|
| ISA-L | a Vandermonde matrix can have singular submatrices, and `gf_invert_matrix()` destroys its input | a Cauchy matrix, of which a copy is inverted |
| ISA-L | in 2.31, the format of the tables depends on whether the processor has GFNI | the tables have the larger size, are never stored, and come from the same dispatcher as the encoder |
| ISA-L | some functions need aligned buffers or a minimum length; `ec_encode_data()` documents neither | **Run:** its six x86 variants equal the base one for k from 2 to 8, one or two outputs and every length up to the stripe's 2,048 bytes, with read-only sources and an inaccessible page before or after each buffer (344,064 cases) |
| OpenSSL | `SSL_get_error()` needs an empty error queue on its thread | every failure clears the queue, and the library exports no OpenSSL symbol, so an application has another queue |
| OpenSSL | it owns the session that a pre-shared-key callback returns, and can call that twice | each call creates a session |
| OpenSSL | a handshake continues without the key if the server does not accept it | no certificate is trusted, and `SSL_session_reused()` must hold |
| OpenSSL | `SSL_key_update()` needs completed writes, and sends with the next one | a write never needs a retry; the record and the update add 49 of the 64 reserved bytes |
| OpenSSL | `CRYPTO_set_mem_functions()` must precede every allocation | it is the first call, and its blocks suit the default `free()` |
| libfuse | `fuse_session_receive_buf()` allocates with `malloc()`, and returns 0 after an unmount | the loop frees the buffer, and continues only after `EAGAIN` or `EINTR` |
| libfuse | a reply frees its request, and any thread may send it | whoever removes a read from the table replies, and only listed reads are polled for interrupts |
| libfuse | `fuse_reply_iov()` adds one part for the header | from `IOV_MAX` parts on, they are joined |
| HDF5 | this build is not thread-safe, and `H5dont_atexit()` must be the first call | one function uses the library, once per mount |
| HDF5 | a file stays open while any of its objects is | the committed types close first, so the reopened file is the only one |
| HDF5 | a contiguous dataset is allocated at its first write, and has no offset before | one element is written; `HADDR_UNDEF` is an error, and empty datasets are skipped |

A suspicion that was wrong: the mount answers `EINTR` to a stalled read whose process has a signal, which could turn a page fault into `SIGBUS`. With a timer signal every 0.2 s and
all servers paused for 4 s, a mapped file returned the right byte, also with `MADV_RANDOM`.

Not changed: the receiver of a key update fetches a key derivation function without the guard against `fork()`. That happens once per 8 million records.

## Structure

Checked against the layers in `docs/internals/architecture.md`, with a clone detector and a search for
declarations that only tests use.

| Question | Result |
|---|---|
| dependencies | The includes of every module point downward, and `client/`, `server/` and `coordinator/` never include each other. |
| protocol logic without I/O | Only the coordinator's state machine and the Raft core are pure. The rest are coroutines over `Runtime` and `Disk`, which serves the same purpose: the simulator runs them unchanged. |
| duplication | No two places share six identical lines. Two benchmarks had the same loop to run one task, which is now shared. |
| dead code | `unite_runs()` had lost its last caller. `concatenate_buffers()` and `get_task_count()` serve only the simulator and tests, and stay beside their types. |
| one job per file | No source file exceeds 500 lines. `pending_batches.cc` mixed windows, recovery and reads for repair; the last two moved out. |
| names | Functions have a verb and a noun. "Victim" in the benchmark and the cache was replaced. |

## The README in a minimal root

In a `debootstrap --variant=minbase bookworm` root with a fresh clone of 60d988f, as root on 6 cores:

| Step | Result |
|---|---|
| `scripts/demo.sh` | installed the dependencies, built, and verified its checkpoints |
| the cluster and Python example | printed `1 [4.5 4.5 0.  0. ]` |
| `scripts/test.sh release` | 43 of 44 passed in 766 s. `ListingsAndSmallReadsAreCoalesced` failed outside the root too: a change of replica selection had raised the request count. |
| `scripts/test.sh bindings` | 85 passed in 178 s |

No install step was missing. PyPI was not reachable, so `micromamba` and a CA bundle were copied into
the root after the demo. The `venv` branch of `scripts/python.sh` and the `sudo` branch of the installer
have not been run there.
