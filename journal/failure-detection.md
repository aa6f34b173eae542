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
but commits are still slower than with the longer timeouts. The likely cause, not verified, is that a client skips a
storage server after `suspect_timeout` of silence, without any backoff, so that the seal has to repair it.
