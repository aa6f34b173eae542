# Keeping earlier runs from a restart choice or a rollback

A run that began before the operator's decision computes from the rejected state. The log knows only the runs that have opened an epoch.

| Option | Verdict |
|---|---|
| fence the active run at every takeover | a program that writes before and after its own checkpointer or rollback would fence itself |
| fence the active run at a takeover that replaces the contents, unless the caller belongs to it | chosen; alone, it [missed](../bugs/archives/earlier-run-undoes-rollback.md) a run that did not write last |
| fence every run that has opened an epoch | it would stop services whose `read_epoch` already protects them |
| refuse `overwrite` and `independent` to every run that has opened an epoch | chosen; every other epoch meets the conflict check |
| while a choice is pending, admit only the run of a later takeover | chosen; it covers all earlier runs, and the cost is that `put` waits for the relaunch |
| fence every client that opened the container earlier, as a rebuilt log does | complete, but each rollback would stop services and notebooks whose `read_epoch` already protects them |

After a rollback, or once the relaunch has ended a choice, a program that has read but has neither written nor taken over is held back only by the owner and the conflict check.
The store sees the same requests from a notebook that connects, waits for the rollback, and then replaces an array on purpose.

A collective rollback spares the runs of all its ranks. Choosing one rank to send the request [spared only one run](../bugs/archives/second-rollback-fences-own-job.md). Listing every rank's process
would put 160 KB into the log for 20,000 ranks, so the ranks instead select themselves from the log's list of the processes that opened epochs.

## Unmodified models

| Option | Verdict |
|---|---|
| the guide runs `launch` before `get-files` | right for that script, but the store sees the same requests from a script that does not |
| `get-files` records that the chosen epoch was restored | an analyst's download would vouch for the job |
| `put-files --restored-epoch` | chosen, and required while a choice is pending; it also detects a rollback, or a second job |

Rank 0 checks the epoch again after its join, since a later choice aborts the open epoch, and an earlier one is visible by then. Any commit
since the restore refuses the job, even one that left the files alone.
