# An inherited commit blocks readers while a drive hangs

- **Found by** the model tester `fences`, in [a fix](bug-restored-log-hides-returned-commit.md) that was not yet released.
- **Symptom:** one of three servers was down, the drive of a second hung after a decision, and the leader was killed. Opening the
  container and pinning an earlier named snapshot took 31 s. No answer was wrong.
- **Cause:** a new leader hides no inherited commit while two failure domains are up, and a server is up until its drive counts as failed.
- **Partial fix:** a pin by name no longer waits.
- **Open:** opening the container, its queries, other pins and the list of containers still wait. Neither option below was built.

| Option | Verdict |
|---|---|
| hide the commit after a shorter timeout | a restored log with a slow drive would again hide a commit that had returned |
| hide a commit whose decision this coordinator process saw | the same wrong answer if it outlives a restore of the other coordinators |

- **Test:** `PublicationTest.InheritedCommitDelaysNoPinOfANamedSnapshot`.
- **Expected to fail:** `PublicationTest.KnownIssueInheritedCommitDoesNotDelayOpenContainer`.
