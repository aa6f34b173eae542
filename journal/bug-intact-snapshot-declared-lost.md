# A snapshot that one server holds whole is declared lost

- **Found by:** the model tester `storage`.
- **Symptom:** a member is down for more than 8 commits, and the other two lose their disks. A snapshot whose epoch did not write
  every group is declared lost, and `loss accept` destroys it.
- **Cause:** once the digests are dropped, the salvage declares a gap from `installed_through + 1`, and not from the first commit
  that the member missed.
- **Status: open.** No fix was attempted. Design: a forced digest drop keeps each dropped commit above the lowest member with the
  epoch of its predecessor, if a retained epoch lies between them. `is_complete_through` and the salvage use those.
- **Test:** `KnownIssueSnapshotIsUnreadableBelowTheDigestFloor`.
