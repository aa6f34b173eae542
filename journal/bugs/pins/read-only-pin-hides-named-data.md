# A read-only pin exempts data of an older named snapshot from the quota

Status: open

- **Known** since read-only pins [stopped using the quota](../coordinators/one-user-blocks-the-writer.md).
- **Symptom.** Epoch 1 is named, a read-only credential pins epoch 2 with the same data, and epoch 3 overwrites it. `used_bytes` has one copy, not two.
- **Cause.** A server's analysis attributes each version only to the last retained epoch that shows it.

No code was tried. These options were compared by reading it:

| Option | Obstacle |
|---|---|
| charge a pinned epoch if an older one is charged | With full checkpoints they share nothing, so a reader would again abort the writer. |
| attribute bytes to the first and the last epoch that show them | For a partly overwritten chunk, the scan knows only how many bytes each epoch hides, not who wrote them. |
| a budget of their own for read-only pins | It bounds the excess, but refuses readers whom the manual promises that the quota ignores them. The space forecast already refuses pins that would stop a checkpoint. |

**Test.** `ReadOnlyPinTest.KnownIssueDataThatAnOlderNamedSnapshotSharesUsesQuota`.
