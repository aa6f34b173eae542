# Several slow readers of very large chunks delay other readers

Status: open

- **Found by:** the model that fixed the [case of one slow reader](slow-reader-delays-others.md).
- **Symptom:** while slow readers of one server hold over 64 MiB of responses, such as two with chunks of 64 MiB, other reads above 4 MiB wait until the server has disconnected the excess ones, as in 0.9.0. Those advance one at a time.
  Smaller reads need no such memory, but waited up to 1.9 s beside 20 slow readers of large chunks in a simulation.
- **Cause:** a response is held in memory until it is sent, and the memory for slow ones is bounded. The server's link scheduler also
  gives each large reply half of its window for up to 0.6 s, since it cannot tell a slow reader from its own slow link.
- **Tried:** the [budgets for slow readers](../../design/read-memory.md#slow-readers) end this for one reader, and for ordinary chunks. Giving a slow reader's replies less time in the
  scheduler was rejected unbuilt: a server's own full link makes all readers of 4 MiB chunks look slow, and their replies would then fill its queue.
  A full fix reads a response from the disk as it is sent, in several frames.
  The first version never disconnected a reader that still received. A model tester found that four at 2 Mbit/s then blocked a fast one for minutes
  (`ReadMemoryTest.SlowReadersBeyondTheirBudgetAreDisconnectedButOneAdvances`).
- **Test:** `ReadMemoryTest.KnownIssueSeveralSlowReadersDelayNoLargeRead`.
