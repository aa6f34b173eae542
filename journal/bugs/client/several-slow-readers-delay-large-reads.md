# Several slow readers of very large chunks delayed other readers

Status: fixed

- **Found by:** the model that fixed the [case of one slow reader](slow-reader-delays-others.md).
- **Symptom:** while slow readers of one server held over 64 MiB of responses, other reads above 4 MiB waited until the server had
  disconnected the excess ones. Smaller reads waited up to 1.9 s beside 20 slow readers of large chunks in a simulation.
- **Cause:** a response was one frame. It stayed in memory until it was sent, and held half of the link scheduler's window for up to 0.6 s.
- **Fix:** a large response [travels in pieces](../../design/read-memory.md#responses-in-pieces), and gives its memory to waiting reads.
- **What failed:** the first version never disconnected a reader that still received. A model tester found that four at 2 Mbit/s then blocked a fast one for minutes.
  Disconnecting them remains for libraries of 0.9.0, which accept no pieces (`ReadMemoryTest.SlowReadersBeyondTheirBudgetAreDisconnectedButOneAdvances`).
- **Tests:** `ReadMemoryTest.SeveralSlowReadersDelayNoLargeRead` and the three after it. `OrdinaryReadDoesNotWaitForTheMemoryOfLargeOnes` has its
  bound of 500 ms again, and again allows no disconnection.
