# A catch-up or rebuild blocked all commits if disks were slower than links

Status: fixed

- **Found by** the model tester `stress`.
- **Symptom.** After one server's restart or removal, a commit of a few MiB waited over 100 s, until the copy had ended.
- **Cause.** Writers got credit only while the store's buffered bytes were below their limit. Batch streams refilled that counter to
  twice the limit, and each transfer or compaction added over 4 MiB to it.
- **Fix.** The counter covers pending batches only, and the link applies the same limit to writes and to urgent fetches, so both are
  admitted whenever the buffer has room. `DiskQueue` already shared the disk with transfers and compactions.
- **Cost.** A catch-up shares a slow disk with writers, and has half its former buffer.
- **Tests.** `SlowDiskTest`, for catch-up, deferred copies and a rebuild on disks of 3 MB/s. A commit of 1 MB took over 12 s in each,
  and now takes 2.6, 7.1 and 2.3 s of simulated time.
