# Reading old rows among 56,000 segments exceeds the memory budget

Status: open

- **Symptom:** in the [measurement](../../design/long-histories.md), a server reached 1,196 MiB of its 512.
- **Likely cause, not confirmed:** a lookup keeps the whole index block of every version that it finds. A key with a version in each segment,
  such as the definition of an array that grows in every epoch, then holds 16 KiB per segment.
- It has no expected-to-fail test yet.
