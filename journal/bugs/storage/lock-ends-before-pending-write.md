# A data directory's lock ended before a killed node's writes

Status: fixed

**Cause.** An io_uring request outlives its process. It keeps its file open, but not the locked directory. On a stalled drive, a successor could
recover, and the old write could then overwrite a new one. No such reordering was observed.

**Fix.** A node takes a shared `flock` on each file that it opens for io_uring. That lock lasts as long as the last request, and a start waits for it.
A second live process is still refused at once, by the directory's lock.

**Rejected.** Registering the directory with the ring would extend its lock, but a start could then not tell a live node from a ring's teardown.

**What failed.** The first version deadlocked when one process reopened a directory: without io_uring, a posted completion still held its file.

**Test.** `OpeningWaitsForThePendingWritesOfAPredecessor` in `system_disk_test.cc`.
