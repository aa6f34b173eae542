# A rebuilt log admits a lost commit after 64 leaderships

Status: open

- **Found by** the model tester `history`, in [the fix of the same bug for recent leaderships](rebuild-admits-forked-server.md), and reproduced in simulated time.
- **Symptom:** one rack installs an unpublished commit and goes down. A restore of the log loses that commit, and a job reuses its number. After more than 64 leaderships the
  log is rebuilt. The rack then registers, and serves the lost commit in all later epochs. The manual lists this outside the fault model, with the remedy of an empty disk.
- **Cause:** a record lists 64 leaderships. The rebuilt log admits every earlier revision, and the server compares only epoch numbers.

| Option | Result |
|---|---|
| refuse every server whose revision precedes the list | rejected: it locks out intact servers after two faults, to prevent a wrong answer that needs four |
| record all 4,096 leaderships of the log | not built: about 64 times the 1 kB of each record |
| also record each leadership that follows a restart of most coordinators, since only those start another history | not built: the formats of the release were final |

- **Expected to fail:** `LostCommitRebuildTest.KnownIssueServerThatMissed65LeadershipsServesNoLostCommit`. Its counterpart with 63 leaderships passes.
