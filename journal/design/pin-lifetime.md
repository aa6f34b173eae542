# When a pin ends

## Time to live

A new leader computed a pin's age from its own wall clock and the previous leader's. With coordinators two hours apart, a
pin of one hour ended at the next leader change, and its reader's data was aggregated away.

| Option | Why not, or why |
|---|---|
| restart every time to live at a leader change | safe, but with one restart a day a pin of two days never ends |
| bound the assumed skew | a wrong clock still ends pins |
| **each log entry carries the cluster's uptime** | chosen: a leader continues from the last applied value on its monotonic clock |

Uptime can only lag real time. It stops without a leader, when no reader could renew either. A leader change loses the time
since the last entry, so the leader logs an empty entry each second while such a pin exists.

A renewal takes the maximum of the old and the new expiry. Setting it would let a delayed duplicate of an earlier, shorter
renewal end the pin. An expiry command names the expiry that the leader saw, so a renewal ahead of it in the log wins.

## Killed holders

A closed connection is no proof of death, and only the holder's host can inspect the process. The design case is a relaunch of
20,000 ranks, 128 per host, each with a pin. The counts below are computed, not measured.

| Option | Cost of that launch |
|---|---|
| each client lists the pins | 20,000 round trips with 20,000 pins each |
| the answer to `open_container` lists the host's pins | 2.6 million pins, and as many releases |
| list only holders without a connection | fewer for live holders, the same for dead ones; needs per-connection state |
| **list each pin at most once per second** | 20,000 pins per second at most; each is released once |

A leader that expires pins after a silence was ruled out: a paused reader keeps its snapshot.

Liveness used to compare the boot id and the PID namespace. Machines cloned from one running image share both, which was
tolerable for an operator's command but not for automatic pruning, so the host name must now match too.
