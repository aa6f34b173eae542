# A failed disk under a running server

## Problem

Heartbeats never wait for the disk, so a server whose data directory was gone stayed `up`. Its groups kept two copies
for good, and a second such server stopped all commits. After 60 s of `chattr +i`, a server did not catch up either.

## Options

| Option | Verdict |
|---|---|
| exit on an I/O error | Not built. A service manager restarts the process in a loop, a local cluster never restarts it after a transient error, a read-only disk stops serving as a source, and a hung disk gives no error. |
| the leader infers it from missing progress | Not built. It cannot tell a failed disk from a long catch-up or a cut link, and sees nothing between checkpoints. |
| the server watches its operations and reports a state | Chosen. One wrapper around `Disk` sees every error and every operation's age. The leader folds the state into `is_suspected()`, so the planner, the certifier and the clients need no new case. |

Read errors only start a probe. Counted directly, one bad block that 300 readers hit would fail the whole disk. The
monitor counts ticks instead of reading the clock, or every resumed process would report a hung disk.

## The transient error

Reading the code showed three leaks. A failed deletion was forgotten. A failed rename lost a spare file. Each segment
whose creation had failed held the deletion queue for 200 ms while its bytes counted as used, and the catch-up's retries
produced them faster than that. Deletions now retry from a list of their own.

## What failed

The fault harness first hung a disk by stopping the server's I/O threads with `ptrace`. Its episodes passed, but a manual
run showed the server as `down` instead of `disk_failed`: the event loop had blocked too, presumably on the thread pool's
condition variable, so the fault was only a pause. A preloaded `fsync` that blocks gives the real case. With it, each
commit waited `lag_timeout` for the third copy until the failure was reported after 30 s.
