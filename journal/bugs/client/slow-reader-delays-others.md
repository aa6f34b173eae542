# A slow reader of large chunks delays other readers, or is disconnected until it fails

Status: open

Found by the model tester of the network. The causes come from reading the code. No fix has been tried.

| Symptom | Cause |
|---|---|
| While one reader behind 100 Mbit/s reads a chunk of 64 MiB, other reads above 128 KiB wait up to 14 s. | One response holds the server's whole budget until its last byte is sent, and the reader's hedges occupy the other replicas. |
| Behind 25 Mbit/s and beside another reader, it is disconnected until its read times out. | `ReadMemory` sees progress only when the user-space queue shrinks, and the kernel's buffer holds seconds of data. |

**Test.** `SpeedBugTest.KnownIssueReceivingReaderStaysConnected` shows the second case.
