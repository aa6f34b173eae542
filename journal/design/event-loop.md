# Event loop, sockets and disk I/O

## Problem

One machine hosts up to 1,000 nodes, one node holds 15,000 connections, and a server should move
gigabytes per second on one core. Protocol code must also run unchanged in the simulator, so it sees
only the `Runtime`, `Network` and `Disk` interfaces.

## Options

Only the last was built; the others were reasoned about, not measured.

| Option | Verdict |
|---|---|
| Boost.Asio | No asynchronous fsync, and no control over the order of timers and input. It would be wrapped completely anyway. |
| io_uring for sockets too | Container sandboxes often block it, so an epoll path is needed in any case. Receives without a buffer per connection need provided buffers, which cost a copy for large payloads. |
| level-triggered epoll; io_uring or threads for files | Chosen. One shared 32 KiB receive buffer serves all connections, and `readv` puts a large payload directly in its final buffer. |

## Page faults cost more than the network

A receiver allocates one buffer per frame and frees them in bursts, when a disk write completes.
glibc returns that memory to the kernel and faults it in again.

Method: a throwaway program sent 4 GiB over loopback between two `SystemRuntime` processes. The
receiver held 32 MiB of payloads, then freed them. Two runs each, on a shared, loaded machine; the
figures are the receiver's CPU seconds per GB and its minor page faults.

| Payload | glibc defaults | `M_MMAP_THRESHOLD` 32 MiB, `M_TRIM_THRESHOLD` 64 MiB |
|---|---|---|
| 64 KiB | 0.71 to 0.80 s, 523,000 faults | 0.22 to 0.24 s, 8,400 faults |
| 1 MiB | 1.04 to 1.05 s, 1,045,000 faults | 0.17 to 0.18 s, 8,400 faults |
| 8 MiB | 1.06 to 1.08 s, 1,045,000 faults | 0.19 to 0.20 s, 8,400 faults |

Peak resident memory was 37 MB and 38 MB. The two settings were measured only together. Node
processes set them through `retain_freed_memory()`, with a quarter of `server_memory_bytes` as the
trim threshold; the cost is that a node keeps up to that much after a burst. We expected the same
effect from a buffer pool, which was wrong: `data-path.md` adds one. The client library
does not change its application's allocator.

## Defects that the first tests found

- **Timeouts fired ahead of waiting input.** The loop read the clock after its handlers, so a
  timeout that passed during a slow handler fired before the next poll. It now reads the clock
  directly after the poll. Zero-delay timers from handlers still fire in the same iteration, so
  coalescing sends costs no second poll. More than 1,024 ready sockets take several iterations, and
  timers run between those.
- **The descriptor cache did not bound descriptors.** Each queued request held its file open: 600
  queued writes held 610 descriptors, with a cache of 256. A request now opens its file when it
  leaves the queue.
- **A read allocated the requested size,** so a corrupt length could exhaust memory. Reads above
  16 MiB are now limited to the file's size first.

Found by reading: where a file system refuses `O_DIRECT`, closing a cached descriptor could lose a
writeback error, since the kernel forgets it with the inode. That fallback now uses `O_DSYNC`. No
test covers it, because the file systems at hand accept `O_DIRECT`.
