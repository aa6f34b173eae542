# `rebuild-log --force` aborted a commit that had returned

Status: fixed

- **Found by** the developers, who documented it; the model tester `replay` repeated it.
- **Symptom:** the servers stopped between their seal reports and the decision, and all coordinators lost their logs. The rebuild
  then aborted the epoch, unless the operator named it with `--commit`.
- **Cause:** a commit returned before any server knew of it.
- **Fix:** the leader holds its answers about a container until servers of two failure domains have durably recorded its newest
  commit. Their installation does that anyway; after an empty epoch, the leader asks for it.
- **Three gaps,** found by the model tester `visibility`. The list of containers showed the commit earlier, and is now held too. An
  empty epoch was decided with one domain up, and blocked all readers; it now waits for two. Servers that restarted on read-only
  drives could not confirm an empty commit; they now report their stored record.
- **Cost:** one round trip and one manifest write before a commit returns. With three servers on one overloaded machine, the medians
  of 300 one-key epochs were 8.8, 9.1 and 9.6 ms, against 8.5, 7.3 and 6.6 ms in alternating runs without the wait. If all but one
  domain fail within that interval, new readers of the container wait for a second one.
- **Changed test:** `RebuildPropertyTest.RestoresEveryCommitThatReturned` no longer allows an undecided epoch.
- **Tests:** in `RebuildTest`, `NoClientLearnsOfACommitThatNoServerHasRecorded`, `EmptyCommitIsRecordedWhenItReturns`,
  `EmptyEpochBlocksNoReaderWhileOneDomainIsUp` and `ReadOnlyServersConfirmARecordedEmptyCommit`.
