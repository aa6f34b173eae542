# False suspicion under load

## Problem

On 400 separate machines with saturated links, the default timeouts gave repeated elections, hundreds of closed server
sessions, commit times of 0.6 to 7.9 s and a write amplification of 1.18. With `suspect_timeout` at 3 s,
`election_timeout` at 2 s and `heartbeat_interval` at 250 ms the same load committed in 0.10 to 0.17 s. Those values
cannot be the defaults: a failure may add only 1 s to a checkpoint.

## Options

| Detector | Choice | Result in the simulated runtime |
|---|---|---|
| followers, of the leader | the timeout doubles after a late heartbeat ([consensus](consensus-library.md)) | 390 elections became 27 |
| servers and clients, of the leader | keep the connection, and ask the other coordinators who leads | ten silences of 1.5 s end no session; a commit with a paused leader takes under 1.5 s |
| the leader, of each server | the timeout doubles for a server that reports again after it | of five commits with a 1 s stall, only the first has two copies |

For servers and clients, doubling the timeout after each reconnection to the same leader was only reasoned about. Every
process would still reconnect once or twice at the start of each checkpoint, and the next real failover would be slower.
Asking another coordinator costs one round trip in a failover, and up to four connections per process during a silence.

A timeout shared by all servers was also only reasoned about: one stalled server would slow the detection of any other.
The cost of the choice is that each server's first long stall in a checkpoint is still a false suspicion.

With all of them, the same job on another 400 machines with the default timeouts had two leader changes in six epochs,
commit times of 0.5 to 1.8 s and a write amplification of 1.002. The long stalls and the needless transfers are gone,
but commits were still slower than with the longer timeouts.

## Writers

A writer skipped a server after `suspect_timeout` of silence, with no backoff, and the seal then had to repair that
server. Twelve 4-core machines reproduce this with 30 ms of added delay and random packet loss, where retransmission
timeouts stall single connections. The writer's timeout now stays above twice the stalls that it has seen, up to eight
times `suspect_timeout`.

`tiles`, 2,000 ranks in 48 processes, six epochs of 1 GB, three alternating runs each:

| Loss | Writer's timeout | Write rate, MB/s | Commit of epochs 2 to 6, s | First commit, s |
|---|---|---|---|---|
| 3% | fixed | 195 to 199 | 0.8 to 2.0 | 1.8 to 2.4 |
| 3% | adaptive | 218 to 226 | 0.3 to 1.3 | 1.6 to 2.2 |
| 8% | fixed | 127 to 133 | 1.7 to 3.7 | 3.3 to 4.3 |
| 8% | adaptive | 134 to 137 | 0.9 to 3.6 | 3.0 to 4.1 |

The first epoch gains little, because each process learns by itself. At 8%, two of the three adaptive runs had a commit
with two copies, and no fixed run had. The coordinator probably suspected a server in both, and the longer repairs gave
it time to report again; this was not verified.

Unlike the coordinator's, this timeout is shared by all servers: one connection of 400 stalls too rarely to adapt. A
failed server is still found quickly, because a writer with a raised timeout asks the coordinator for its suspects.
Relying on the coordinator alone was only reasoned about: a cut between one client and one server would then cost
`lag_timeout` on a healthy network too.
