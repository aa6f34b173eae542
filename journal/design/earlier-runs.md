# Keeping earlier runs from a restart choice or a rollback

A run that began before the operator's decision computes from the rejected state. The log knows only the runs that have opened an epoch.

| Option | Verdict |
|---|---|
| fence the active run at every takeover | a program that writes before and after its own checkpointer or rollback would fence itself |
| fence the active run at a takeover that replaces the contents, unless the caller belongs to it | chosen; it misses a run that has not written yet, or that did not write last |
| while a choice is pending, admit only the run of a later takeover | chosen; it covers all earlier runs, and the cost is that `put` waits for the relaunch |
| fence every client that opened the container earlier, as a rebuilt log does | complete, but each rollback would stop services and notebooks whose `read_epoch` already protects them |

After a rollback, or once the relaunch has ended a choice, an earlier run that was not the last writer is held back only by the owner and the conflict check.

## Unmodified models

| Option | Verdict |
|---|---|
| the guide runs `launch` before `get-files` | right for that script, but the store sees the same requests from a script that does not |
| `get-files` records that the chosen epoch was restored | an analyst's download would vouch for the job |
| `put-files --restored-epoch` | chosen, and required while a choice is pending; it also detects a rollback, or a second job |

Rank 0 checks the epoch again after its join, since a later choice aborts the open epoch, and an earlier one is visible by then. Any commit
since the restore refuses the job, even one that left the files alone.
