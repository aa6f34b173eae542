# Old log formats in a frozen state machine

**Problem.** A log entry must apply as it did in its release. The state machine of 0.8.0 therefore had 35 comparisons of `format_version` in 8
files, against 6 in 0.4.0, and no replaced rule could be deleted. The log also stores requests verbatim, so no request field could be removed.

| Option | Result |
|---|---|
| Keep the checks | Each redesign adds its rule beside the old one. Rejected. |
| Require a clean stop that writes a snapshot | 0.8.0 writes none, and a killed cluster must open too. Rejected. |
| Convert each coordinator's files offline | One coordinator cannot know which entries of its tail committed. Rejected. |
| Convert when a coordinator becomes the leader | Its peers would convert at another index, and the conversion would outlive a leadership that committed nothing. Rejected on paper. |
| Freeze a copy, and convert at a logged entry | **Chosen.** The live state machine has no check. The copy has its own schemas, and includes only `common/`. |

The copy omits the functions that only the leader's queries used, and the messages that no log contains.

**Wrong guesses**
- The first version treated "no entry yet" as an old log, and expected the first new entry to be empty. A new cluster whose coordinator took a snapshot before
  the first command would have crashed. The conversion now precedes whatever entry comes first, and an empty old state converts to an empty new one.
- The converting entry first aborted the undecided epochs and made a revision, as earlier upgrades had done. On a stale backup, that
  [turned a lagging server against the current log](../bugs/log-recovery/upgrade-of-stale-log-makes-revision.md).

**Cost.** The frozen code is compiled into every node. A later release needs it only as long as logs of 0.8.0 must open, which is always, but it never grows.
