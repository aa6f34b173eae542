# A slow reader of large chunks delayed other readers, or was disconnected until it failed

Status: fixed

- **Found by:** the model tester of the network.
- **Symptom:** while one reader behind 100 Mbit/s read a chunk of 64 MiB, other reads above 128 KiB waited up to 14 s. Behind 25 Mbit/s
  and beside another reader, it was disconnected until its read timed out.
- **Cause:** one response held the server's whole budget until its last byte was sent, and the reader's hedges occupied the other
  replicas. `ReadMemory` saw progress only when the user-space queue shrank, and the kernel's buffer holds seconds of data.
- **Fix:** progress is what the reader's host has acknowledged. Large responses have their own budget, a response that is received
  slowly moves to a further one, and known slow readers share half of the rest ([read-memory.md](../../design/read-memory.md#slow-readers)).
- **Tests:** `SlowReaderTest`, and the tests of slow readers in `ReadMemoryTest`.
