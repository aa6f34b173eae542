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

A writer skipped a server after `suspect_timeout` of silence, and the seal then had to repair that server.

### A wrong turn: an adaptive timeout

Twelve 4-core machines with 30 ms of added delay and 3% packet loss reproduced the long commits. Commit f03c777 let the
writer's timeout grow to twice the stalls that it had seen. There, in three alternating runs of `tiles`, it raised the
write rate from 195-199 to 218-226 MB/s, and cut commits after the first from 0.8-2.0 s to 0.3-1.3 s.

On 100 machines with no injected fault, the same change halved the write rate. Injected loss is uniform, so a repair is
no faster than waiting. Real stalls came from a few slow machines, whose own writers filled their outgoing link and
delayed their server's answers by seconds.

### The cause: credit that nobody used

Traffic samples showed the whole cluster idle for 4 s, until `lag_timeout`, while one live server still lacked 250 MB.
Writers that had skipped it still had credit requests in its queue. Each was granted, never used, and held part of the
budget until it expired, so the writers behind them got nothing. That server counted 956 expirations. A writer now
returns credit that it does not use.

100 machines with 4 cores, `tiles`, 20,000 ranks in 400 processes, 300 readers, 5 or 6 epochs of 15 GB. Each figure is
one run, in GB/s. All had three copies and no violation. The machines' speeds drift, so differences under 20% are noise.

| A silent server is skipped | Credit expires | Credit is returned |
|---|---|---|
| after `suspect_timeout` | 3.70, 3.04, 3.15, 2.83 | 2.80, 3.32 |
| the same, with TCP's retransmission timeout capped at 1 s | 3.54, 2.97 | |
| after the adaptive timeout | 1.85 | |
| the same, with the cap | 2.86, 2.62 | |
| after `suspect_timeout`, once no other server is busy | 1.37, 2.39 | **3.27, 3.57** |

The last combination is the default. Its write rate is within the noise of the first row, but its median commit took
0.17 s against 0.52 s, because fewer batches need a repair. It keeps no timing state, and waiting costs nothing while
another server is busy. The cap (`TCP_RTO_MAX_MS` with `TCP_THIN_LINEAR_TIMEOUTS`) gained nothing by itself and is not in.

## Silent and partial cuts

On 400 machines, three overlapping server faults made four epochs take 14 to 22 s instead of 3 to 4.6 s. The first guess
was the server that was cut off from the coordinators and from an eighth of the writers. Alone, it adds 0.6 s.

`tests/client_faults/partition_test.cc` runs such cuts on the simulated runtime. Each figure is the most that was added to
one of twelve checkpoints, in simulated seconds, with one seed, 12 servers and 16 writer processes unless stated.

| Fault | Before | After | Cause |
|---|---|---|---|
| a server is isolated, or cut off from coordinators, some writers or both | 0.5 to 0.6 | the same | |
| the three faults, two of them in one group; 400 servers, 400 writers, 30 MB/s from the leader | 9.3, and an election | 0.73 | The group needs a learner, and each change sent the map of 100 kB to 800 processes. Now only changed entries are sent. |
| the same at 10 MB/s | abort after 300 | 0.70 | |
| a server is cut off from some writers and one peer | 15.6, and 15 in three later epochs | 0.60 | The repair order named only the peer that reported first. |
| the same, with both peers of a group | 15.6, and 15 in four later epochs | 1.22 | The flush after each failed fetch counted as progress. |
| one member is down, another cut off from some writers | abort after 300 | 1.23 | The leader sees two live members, and the writers one. They now relay through it. |
| 96 of 128 writers are cut off while they await credit; 4 servers | 1.8 | 0.71 | Each grant held the budget until it expired. |
| the leader is cut off from all writers | no commit | 3.7 | It now hands over. |

The map broadcast is the likely cause on the 400 machines: their commits took 8 to 12 s, and the slowest of them received
under 30 MB/s. That run was not repeated, and it is not known whether two of its servers shared a group.

Three rows miss 1 s. At 1.2 s, the second cut link is first used when the first has been silent for `suspect_timeout`, so
two timeouts of 0.6 s add up, once. A writer leaves a silent leader only after four of them, which is the price of
tolerating congestion. Links other than the leader's have no rate limit here, so the bytes of a repair cost no time.

A cut of only the direction from the leader to a server adds 2.4 s in the simulation, whose streams need no
acknowledgements. Over real TCP between network namespaces, the last heartbeat arrived 0.2 s after such a cut, so the
leader would suspect the server after 0.8 s. Nothing was changed for it.

## Ping rate

20,000 processes that wait for credit, or for a decision, pinged one node 100,000 times a second (calculated). A backoff in
the caller was only reasoned about: it gives no bound, and slows detection in small jobs too. The node now tells each caller
when to ping next. With 20,000 simulated callers it receives 20,000 pings a second, and all notice a pause within 1.6 s.
