# A rebuilt log admits a lost commit after 64 leaderships

Status: fixed

- **Found by** the model tester `history`, in [the fix of the same bug for recent leaderships](rebuild-admits-forked-server.md), and reproduced in simulated time.
- **Symptom:** one rack installs an unpublished commit and goes down. A restore of the log loses that commit, and a job reuses its number. After more than 64 leaderships the
  log is rebuilt. The rack then registers, and serves the lost commit in all later epochs.
- **Cause:** a record lists 64 leaderships. The rebuilt log admits every earlier revision, and the server compares only epoch numbers.
- **Fix:** the rebuilt log admits only revisions whose leadership some record has. A rebuild that includes a record from before the newest one's list needs `--force`, and names its
  server. So an intact server is never locked out: a further rebuild admits it.
- **Cost:** if such a server returns after a rebuild, it is refused until it is emptied or the log is rebuilt again. At first [the log counted as stale too](old-server-stops-rebuilt-log.md).
- **Sibling:** a forced rebuild, or one from records of 0.8.0 alone, [still admitted the commit](forced-rebuild-serves-lost-commit.md).

| Option | Result |
|---|---|
| refuse every server whose revision precedes the list, also if it takes part in the rebuild | rejected: it locks out intact servers after two faults, to prevent a wrong answer that needs four |
| record all 4,096 leaderships of the log | not built: about 64 times the 1 kB of each record |
| also record each leadership that follows a restart of most coordinators, since only those start another history | not built: the formats of the release were final |

- **Tests:** the two with 65 leaderships in `LostCommitRebuildTest`.
