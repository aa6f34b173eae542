# A coordinator cannot start on a read-only disk

Status: open

- **Found by** the fix of [the same bug in servers](../losses/bad-sector-prevents-start.md).
- **Symptom:** it exits with `io_error`, and the status shows it as down. The others serve as they do without it.
- **Cause:** each start rewrites the roster and the log, and a recovery stores a new term.
- **No fix was built.** A server on such a disk still serves reads, but a coordinator has no such role:

| Role | Verdict, on paper |
|---|---|
| vote, or acknowledge entries | Both are promises about its disk. |
| answer the probes of a recovery | An answer promises to refuse earlier terms and replaced hosts, also after its next start. Without it, the other two resume by a majority restart. |
| wait, as on a full drive | It would only report the error that it now logs at its exit. The service unit already restarts it until the disk is writable. |

- **Test:** `MajorityRestartTest.KnownIssueCoordinatorStartsOnAReadOnlyDisk`.
