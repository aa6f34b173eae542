# `rebuild-log` admitted a server with a lost commit

Status: fixed

- **Found by** the model tester `history`, on real processes.
- **Symptom:** one rack installed the unpublished commit of epoch 2, and went down. A restored log served, and committed epoch 2 again and then epoch 3. When the rack returned, the log
  counted as stale, and the runbook's rebuild admitted the rack, with or without its inventory. Its replicas kept the lost commit in all later epochs.
- **Cause:** the rebuild inferred that one record preceded another from their epoch numbers. The rebuilt log knew no earlier leadership, so it admitted every lower revision.
- **Fix:** each record lists the log's last 64 leaderships, with their ranges of revisions. The rebuild fails if two ranges overlap, and names the servers of each history.
  The rebuilt log keeps the ranges, and checks later registrations against them. A revision also names the leadership of its last change other than pins, since a rebuild replaces those.
- **Sibling:** a second rebuild admitted a commit that a forced first one had aborted, once 16 ranges of commits had followed. A rebuild skips revision numbers, so no ranges overlapped.
  A record's newest commit is now compared with the highest epoch that the next rebuild kept.
- **Sibling:** a restored log reported an epoch as aborted without any revision, so a rebuild took the rack's record for the newest, and committed that epoch. A leader now logs a revision
  before its first such answer, and waits for a record quorum. A revision at every restart was rejected: the servers would then refuse the current log although the backup had answered nobody.
- **Cost:** up to 1 kB per record, and per directive after an election. A rebuild also refuses a lost revision that had no commit, as the log did before.
- **Sibling:** a server that had [missed 64 leaderships](rebuild-forgets-old-fork.md).
- **Rejected:** comparing each group's sum of digests. A replica can check that only at the end of its history, and serves earlier epochs before then.
- **Tests:** `LostCommitRebuildTest`.
