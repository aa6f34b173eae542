# An unpublished commit releases a retained epoch

- **Status: open.** No fix has been tried yet.
- **Found by** the history checker of the model tester `ledger`, in three listings among 8,055 commits.
- **Symptom.** With `retain_count = 3`, only the newest two epochs were listed. The oldest one ends when the next commit is decided,
  usually milliseconds before readers see that commit. Pins, names and the newest epoch are not affected.
- **Cause.** Since [readers no longer wait](bug-new-leader-forgets-published-commit.md) for a publication, they can observe the state
  between the two steps. `retain_visible_commit` keeps only the newest published epoch.
- **Possible fix.** Apply the retention policy at the publication. The quota and the space forecast must then omit those epochs, as they
  [omit the superseded one](bug-superseded-epoch-exceeds-quota.md).
- **Expected to fail:** `PublicationTest.KnownIssueUnpublishedCommitReleasesNoEpoch`.
