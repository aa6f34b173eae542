# A majority restart can hold an epoch that the servers have freed

Status: open

- **Found by** a model tester of the core, by reading, and reproduced in simulated time.
- **Symptom:** a publication releases an old epoch, and all members of one group free it, while a restart quorum of the witnesses misses that entry. A majority restart with an old disk loses it.
  The old epoch is then listed as retained, and can be pinned, but reads time out. The group's replicas are no source of a rebuild meanwhile. The status reports it. No epoch that the policy or an earlier pin retains is lost.
- **Cause:** servers free an epoch on an entry that is not confirmed, and the restart holds every epoch that its log retains, until the absent coordinator returns.
- **No fix was built.** These were compared on paper:

| Option | Verdict |
|---|---|
| refuse new pins of an epoch that only the hold retains | After every ordinary majority restart, `retained_epochs` would list epochs that cannot be pinned. |
| end the hold of an epoch once one server has freed it | After two restarts, that could end a lost pin whose epoch the other members have. |
| end it once a group has too few members with it | It is safe, but needs a report and a log command, and a pin that precedes the members' return stays unreadable. |
| servers free an epoch only once its release is confirmed | It removes the cause and `FreedViews`, but adds a directive to each commit, and a full cluster without one coordinator could not delete. |

- **Test:** `MajorityRestartTest.KnownIssueRestartHoldsNoEpochThatALostPublicationHasFreed`.
