# The pins of a read-only credential aborted checkpoints through the quota

Status: fixed

- **Found by** the model tester `peers`. Also in 0.6.0.
- **Symptom.** Checkpoints overwrote 50,000 small values, and needed 3.5 MB of a 5 MB quota. Once a reader alone retained three of them,
  every further one aborted with `quota_exceeded`.
- **Cause.** Servers reported the payloads of each retained epoch, but all keys and index entries with the newest one, which stays charged.
- **Fix.** The analysis attributes a version's index bytes to the last epoch that shows it, and those of a tombstone to the epoch whose data
  it hides. A partly overwritten chunk counts in proportion. The sum over all epochs is unchanged, and so are the formats.
- **Cost.** A binary search per live version in an analysis; not measured. The `held_bytes` of a pin now include its index.
- **Limit.** An entry counts with the mean index size of its segment, so the figure remains an estimate.
- **Tests.** `ReadOnlyPinTest.*`, which replace `KnownIssueKeysOfAReadOnlyPinUseNoQuota` and have its limit.
