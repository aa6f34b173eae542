# Checking the promises from outside

## Problem

The simulator runs the production protocol, but not the real sockets, disks and threads, and it was
written with knowledge of the protocol. The promises need a check that shares neither.

## Design

The harness was written from the promises, the manual and the public headers. It drew on
the design, the runtime and the channels, but on no client, server, coordinator, storage or simulator
code. The alternatives below were reasoned about, not built.

| Choice | Alternative | Reason |
|---|---|---|
| Record every operation and result, and check afterwards | derive the data from a seed and check in the reader | A reader cannot know which earlier epochs aborted, and a history can be checked again by a corrected checker. |
| Learn unknown outcomes from a key that each epoch writes | ask the coordinator | The data is what users depend on. A half-visible epoch then fails whether or not its key is present. |
| One process per reader, and a router namespace between hosts | a proxy per connection | The router drops packets silently and in one direction, as a real partition does. |
| No general linearizability search | a checker such as Porcupine | Epoch numbers give the order, so one pass suffices. |

## Findings

All runs were on a shared, loaded machine (32 cores; load averages up to 440, mostly compilers).

| Finding | Evidence | Outcome |
|---|---|---|
| `delete_object()` returned `not_found` for an object that an undecided earlier epoch had created, so a caller would keep the old data. No fault was needed. | seed 6 | Fixed in the client, with a regression test. |
| With 400 servers on starved CPUs, leadership changed every 1 to 2 s without any fault, and each change made all servers register again. | seed 101 at `a9e870f`: 217 elections in 10 minutes; not healthy within 240 s. Each coordinator had run 3 to 5 s and waited 34 to 40 s for a core. | The election timeout now backs off. |
| False suspicion added urgent learners, whose transfers caused more suspicion. | seed 101 at `66fcb81`: 12 elections, but 16,862 urgent learners in a cluster of 12,000 replicas; not healthy within 240 s of the second episode. | Servers keep the connection to a silent leader, and urgent learners are bounded. |
| Catch-up is slow under back-to-back small epochs. | 3 servers, 256 groups, about 15 commits per second: an erased server took 28 s for 43 MB, and waits for health reached 92 s (28 s in the final runs). | Halved later; see [rebuild-under-load.md](../design/rebuild-under-load.md). |

Neither failed run returned a wrong answer in its 44,098 and 40,177 reads; they ended before the
audit. Their commands and limits were not changed for later runs. The same command passed at
`3da64d1` under a similar load: 27 faults, 50 commits, 65,517 reads and no violation. That commit
keeps the connection to a silent leader but does not yet bound urgent learners, so the bound's own
gain was not measured. Before the final runs, 23 other small runs found nothing.

A first guess, that the 400-server cluster rebalanced while it was still starting, was wrong: those
moves were already urgent learners after a stall of the leader.

The harness had one defect. Its initial kill of all nodes waited for each exit before it sent the
next signal, which took minutes with 405 nodes and made it a rolling failure. It now signals all
nodes first, as the episodes do. The change alters no limit, seed or
workload.

## Second round

The harness was compared with the manual, again without reading the product.

| Documented, but never exercised on real processes | Added |
|---|---|
| chunks and values of several MiB, partly overwritten under old pins | the array `bulk`, and 3 MB values |
| `resize`, strides, index-list reads, automatic chunk shapes, attributes | `series`, `tiles`, steps in boxes |
| `put_many` and `delete_keys` of tiny records | `records` |
| `borrow_snapshot` of an epoch that is being aggregated | unpinned reads |
| `node add`, `drain` and `remove`; SIGTERM; a corrupted replica | fault kinds |
| a leader that reaches its peers but no server | `--separate-coordinators` |
| equal replicas | `epochstore verify` after the audit |

Still left to the simulator and the integration tests: clock jumps, full and failing disks, torn
blocks, pins with a time to live, operator aborts and credentials.

The additions found four faults. None gave a reader wrong bytes, but the first lost committed data.

| Finding | Evidence | Fix and test |
|---|---|---|
| **A preallocation truncated a segment.** The zero-copy append started its writes before it updated the size, so the next preallocation asked for less than had been written. All replicas could do the same, and the digest, which is computed in memory, still matched. Present from `53956ac` to `4b240ff`; never released. | Seeds 3121 and 3125, 2 of 12 runs at `1a98733`. In the first, every replica of a 3 MiB chunk had 0.4 to 1.4 MB of zeros, starting at eight times the previous file size. | `Disk::allocate_file()` cannot shrink. `FileEqualsTheAppendedBytes` |
| **A restored directory was not durable.** A node started on a `cp` of its directory became healthy, lost power a minute later, and had empty `IDENTITY` files. | the rehearsal on separate machines | A node syncs its files at start, for about 0.15 ms each. `OpeningSyncsFilesThatWereCopiedIntoTheDirectory` |
| **Catch-up never ended for a hot group.** The history keeps eight digests. A throttled transfer outlasted eight commits, and so did each later one. | Seeds 3303, 3304 and 3313, 3 of 13 runs after `4b240ff`: not healthy in 180 s, with one or two groups left and 3.8 GB transferred to one server. | The third consecutive transfer is not throttled. Five reruns of 3303 and 3313 passed, with waits of at most 37 s. `ReplicaThatStaysBehindTheCommitsIsNoLongerThrottled` |
| **The throttle starved a rebuild** under writes that never pause. | Seed 3304 with `server_memory_bytes` of 32 MiB, after the previous fix: converging at 4 to 5 MB/s per server, and not healthy in 180 s. | The pause halves for each `rebuild_delay`. Two reruns passed, in 128 and 171 s as a whole. `ThrottleRelaxesAfterRebuildDelayOfUninterruptedWrites` |

Wrong guesses and lessons:

- The truncation was first blamed on hole punching, which had landed minutes earlier. Two of the three
  files had no hole.
- Four earlier runs with the faulty code had passed. A repair from a peer hides a replica that damages
  itself, so a run now fails if a server logs damage that was not injected. The simulator's payloads
  are too small to span several writes.
- The unsynced `cp` looked like a defect of the test. But the sequence is within the documented fault
  model, so the product was changed, and the later runs still restore without `sync`.
- Keeping more digests would remove the cause of the endless catch-up, but enlarges every directive
  and keeps pending batches alive. It was not built. A group whose unthrottled transfer outlasts eight
  commits can therefore still stay behind until the commits slow down.

Two changes to the simulator's checks were reviewed. An abort that names unreachable servers is allowed
only after two server outages in that epoch, which matches the documented behaviour.
`CongestedLinksEndNoSession` had never unblocked its links, and is stricter now.

A first final run at `6e7fd2c` was stopped after six minutes, without a failure, because two more fixes
landed. No limit, seed or workload was changed to make a run pass.

## Third round

A reading of every product change after `73dfcab` found no fault that loses data or gives a
wrong answer. The manual had two new promises, and one change weakened an existing fault:

| Change | Added to the harness |
|---|---|
| a leader that reaches no writer hands over | a cut of the leader from all clients, during which an epoch must commit |
| a writer that reaches one member of a group relays through it | a cut of a client host from two failure domains, with the same requirement |
| a recycled file keeps an unused tail, where corruption has no effect | a second corrupted range, at a log-uniform offset |

The runs then found three faults of progress and one defect of the harness. No read was wrong.

| Finding | Evidence | Fix and test |
|---|---|---|
| **A departure stopped the quorum relay.** A batch had its quorum, and then one acknowledging member began to depart. The batch kept its quorum time, so it was never relayed. | Seed 7129, 1 of 22 small runs before the fix: no commit for 180 s. The map changed 0.56 s after the cut. | Losing the quorum resets that time. `BatchIsRelayedAfterADepartureEndsItsQuorum` |
| **A member that had once answered `unavailable` could not be the relay**, even after it acknowledged the batch. | The first guess for seed 7129. It fitted that run less well, but a scripted test aborted by `unreachable_timeout`. | An acknowledgement clears the mark. `MemberThatFirstDeclinedABatchRelaysIt` |
| **A wait for buffer space counted as a stall** if another epoch's batches held the space, so a server outage aborted the epoch. | Simulator seed 335902, the only failure in more than 70,000 seeds at `1e31ebc`. | The wait counts as progress. `WaitForBufferSpaceOfAnotherEpochIsNotAStall` |
| **The harness waited for a drain that only its next command could unblock.** The draining server held the third live copy of 13 groups whose other member was destroyed but not yet removed. | Seed 7107, with a `rebuild_delay` of 300 s and a timeout of 180 s. Keeping that copy is documented and correct. | With such a delay the destroyed server is removed first. A separate review found the test as strict as before. |

Each new test fails without its fix. All three kinds of run were repeated at `eb9b83a`, the failed seeds
included. Simulator seeds 300,001 to 360,000, and 300,001 to 330,000 of the membership profile, pass there
too. At `1e31ebc`, a run on separate machines had passed with 1,224 commits, and a large run was stopped
for the fixes in its 27th episode, without a failure.

The review had missed both relay faults, and so had a rehearsal of the new cuts without other faults.
One case was seen in the code but not tested or changed: a member that answered `unavailable` and is then
cut off is not relayed to. A batch for which that holds of both other members waits for the links.

Single faults on the separate machines, one measurement each:

| Fault | Longest time without a commit |
|---|---|
| the leader cut from all clients | 2.9 s |
| a server machine cut from the coordinators and half of the clients | 0.65 s |
| a client machine cut from two server machines | 0.75 s |
| a server machine cut from two others and from a client machine | 1.3 s |
| a paused server machine, a paused leader | 0.71 s, 0.69 s |

The README's demo and example ran at `62eba88` as a user with `sudo` in a minimal Debian 12 root;
`scripts/test.sh` was not run there. Without conda, `scripts/python.sh` created its venv and built the
package for Debian's Python 3.11. Its `pip install` is untested, because PyPI was unreachable: numpy and
nanobind were supplied by hand.

## Fourth round

After `eb9b83a`, compaction steps came to span replicas, and preallocation and spare files were sized by
the previous epoch. The buffer pool and an ext4 directory flag changed too. A review by reading preceded
the runs. Its findings were fixed before release:

| Finding | Fix |
|---|---|
| The new compaction overflowed a 32-bit offset and used uncounted memory when one chunk had trimmed versions in many retained epochs. | `95d27e0`, with the test `VersionsOfOneChunkAreCopiedInSteps` |
| The preallocation after a large epoch was too large. | `b52f391` |
| A failed preallocation counted as spare space. | `b52f391` |

All three kinds of run were then repeated at `b52f391`, with fresh seeds and the harness
unchanged. Each passed at its first attempt; the next section has the
counts. Simulator seeds 410,001 to 417,000, and 417,001 to 420,000 of the membership profile, passed too.
The metrics of every run on real processes showed compactions and recycled segments. The workload's
data is far below 4 GiB (`epochstore verify` reported 94 MB on the separate machines), so these runs say
nothing about the overflow.

Single faults on the separate machines, one measurement each:

| Fault | Longest time without a commit |
|---|---|
| the leader cut from all clients | 2.9 s |
| a server machine isolated, or cut one way | 0.62 s each |
| a client machine cut from two server machines | 0.71 s |
| a paused server machine, a paused leader | 0.61 s, 0.74 s |
| a power loss of one server machine | 0.79 s |
| a paused client machine, or the cluster and its writers split in half | the whole 8 s, since every epoch needs every rank; under 0.8 s after it ended |

### Counts of 0.2.0

Commit `b52f391`. Each run of `run_faults.py` had 28 or 31 episodes and met every progress requirement.
Compactions and recycled segments are lower bounds, because a restart resets a server's counters.

| | Small clusters | The design scale | Separate machines |
|---|---|---|---|
| runs | 8 at once (seeds 8100 to 8107) | 1 (seed 8000) | 1 (seed 8201) |
| hardware | one VM, 32 cores, 125 GiB | the same VM | 16 2-core and 5 1-core VMs |
| servers at the start, coordinators | 3 to 12, 3 or 5 | 400, 5 | 24, 5 |
| ranks, readers | 64, 4 | 20,000, 300 | 400, 8 |
| faults | 469 | 61 | 17 |
| committed epochs (with two copies) | 4,530 (3,372) | 104 (26) | 1,447 (221) |
| aborted epochs, deliberate ones included | 644 | 16 | 193 |
| write operations | 1,252,103 | 8,817,944 | 2,427,737 |
| reads compared with the model | 122,565 | 246,300 | 70,200 |
| observations of the highest committed epoch | 55,891 | 85,704 | 37,691 |
| stale writes, all refused | 21,969 | 6,340 | 14,002 |
| compactions, at least | 924 | 18,853 | 2,488 |
| recycled segments, at least | 8,188 | 131 | 21,871 |
| **violations** | **0** | **0** | **0** |

The small runs took their options from the seed modulo 4. Their longest wait for recovery after an
episode was 68 s, with three servers.

| Remainder | Options |
|---|---|
| 0 | none |
| 1 | `--coordinators 5 --hosts 6 --separate-coordinators` |
| 2 | `--hosts 3 --servers-per-host 1 --pause-ms 5` |
| 3 | `--hosts 4 --servers-per-host 3 --max-value-bytes 200000 --set rebuild_delay_ms=300000 --set segment_bytes=268435456` |

The large run took 21 minutes:

```
python3 tests/fault_harness/run_faults.py --seed 8000 --hosts 20 --servers-per-host 20 \
    --coordinators 5 --ranks 20000 --writer-processes 50 --readers 300 --max-value-bytes 200 \
    --pause-ms 2000 --writer-timeout-ms 20000 --max-fault-seconds 25 --timeout-seconds 240 \
    --set rebuild_delay_ms=20000 --set segment_bytes=268435456 \
    --set log_snapshot_entry_count=4096 --set scrub_interval_ms=600000
```

On the separate machines, all 12 server machines lost power seven times, each within 0.2 s of a
commit's return, four of them together with all coordinators and clients. Two losses came with one
server machine's disk erased and one with a disk rolled back; a coordinator's disk was erased once and
rolled back once. Commits resumed within 7 s, except after the last loss, which ended the job. There
were also two power losses of single machines, three pauses and five partitions, two of them partial and
one one-way. Both audits and `epochstore verify` passed. Those power losses keep `O_DIRECT` writes, so
only the simulator covers torn blocks.

## Fifth round

Compression, the manifest log, the segment locator, the view cache, streamed repair, the disk queue, the agent, the catalog
cache and slow-server skipping all arrived in 0.3.0. The harness was extended independently of them, and
that code was read while it ran.

| Never exercised under faults | Added |
|---|---|
| the agent | `--agent on`, with killed and paused agents; a test of two credentials and of revocation |
| omitted declarations, many similar names | `--fields` |
| the slow-server verdict | `--slow-links`; in a run of mostly such faults (seed 9111) the leader logged the verdicts |
| a name that changes its data type and chunk grid; a client whose catalog cache has missed epochs | `check_model.py` |

The first runs, at `70f58d5` and `96964dd`, were seeds 9100 to 9111 of the harness (850 faults, 4,286 commits, 326,311
reads), seeds 1 to 3 of `check_model.py` (88 faults, 2,801 commits, 81,650 reads), and simulator seeds 910,001 to 912,200
and, of the membership profile, 913,001 to 913,800. Neither they nor the reading found a wrong answer, lost data or a
missing permission check. Four runs failed:

| Finding | Evidence | Fix and test |
|---|---|---|
| **A pause during a salvage was multiplied by four.** The delay after a failed salvage came from the clock, and blocked plain transfers too. | Simulator seed 911746: a clock jump left a drain unfinished. | The duration is counted in ticks. `PauseDuringASalvageDoesNotPostponeTheNextOne` |
| **No repair ended with a short `lag_timeout`.** A call to a peer failed before its first ping could be answered, and idle transfers expired after 120 ms. | Simulator seed 910804, with 20 ms: no commit for 200 s after disjoint corruption. | Both timeouts are at least `suspect_timeout`. `ShortLagTimeoutDoesNotFailTransfersFromSlowDisks` |
| **Freed space was refused for over 2 s.** | Simulator seed 910463: `no_space` for a pin. | It is measured every second. `SpaceThatAnotherProgramFreesIsUsableWithinOneSecond` |
| **The harness missed a replica that it was to corrupt.** A rebalance moved it during a search of 5 s. | Seed 9107. The third copy was intact, on a server that had been searched earlier. | It searches only that container's segments, twice. A separate review found the test as strict as before. |

Each new test fails without its fix, and each simulator seed passes at `70f58d5` with its own fix alone. That check was
needed: two of them already passed after an unrelated change to the simulator's workload.
[The next section](#counts-of-030) has the runs after the fixes, when the 3,000 simulator seeds passed too,
at `10555ca` and at `b329db1`.

Open points:

- **Catch-up is slow in three failure domains under back-to-back epochs.** Seed 9202 waited 166 s of its 180 s for a server
  with about 0.5 GB, against at most 68 s in 0.2.0 without `--fields`. The concurrent 400-server run was blamed, wrongly: a
  repetition without it waited 160 s in the same episode. The cause was not found.
- The large run had 5 episodes instead of 28, and no run used separate machines.
- After three agent failures in quick succession a client connects directly for a minute, so parts of the agent runs had no agent.

### Counts of 0.3.0

Commit `10555ca`, on one shared VM with 32 cores and 125 GiB. Every run met every progress requirement.

| | Small clusters | The design scale | `check_model.py` |
|---|---|---|---|
| seeds | 9107, 9200 to 9204 | 9300 | 4 to 6 |
| servers at the start, coordinators | 3 to 12, 3 or 5 | 400, 5 | 5, 3 |
| ranks, readers | 64, 4 | 20,000, 300 | 1 to 6, 6 |
| faults | 454 | 11 | 122 |
| committed epochs (with two copies) | 2,756 (1,586) | 27 (0) | 2,835 |
| aborted epochs, deliberate ones included | 417 | 65 | 259 |
| write operations | 961,786 | 3,242,321 | 47,571 |
| reads compared with the model | 193,181 | 119,507 | 78,612 |
| observations of the highest committed epoch | 55,428 | 29,393 | |
| stale writes, all refused | 35,112 | 2,385 | |
| **violations** | **0** | **0** | **0** |

The longest wait for health was 166 s: a server with all groups caught up under back-to-back epochs.
All runs of `run_faults.py` had `--fields 300`, and:

| Seed | Options |
|---|---|
| 9107 | `--agent on --writer-processes 16`, with `EPOCHSTORE_HOST_BUFFER_BYTES=4194304` |
| 9200 | `--agent on --writer-processes 8 --slow-links --set slow_server_timeout_ms=1000` |
| 9201 | `--agent on --writer-processes 8 --coordinators 5 --hosts 6 --separate-coordinators` |
| 9202 | `--agent off --hosts 3 --servers-per-host 1 --pause-ms 5` |
| 9203 | `--agent off --hosts 4 --servers-per-host 3 --max-value-bytes 200000 --set rebuild_delay_ms=300000 --set segment_bytes=268435456` |
| 9204 | `--writer-processes 32` |
| 9300 | `--episodes 5 --hosts 20 --servers-per-host 20 --coordinators 5 --ranks 20000 --writer-processes 50 --readers 300 --max-value-bytes 200 --pause-ms 2000 --writer-timeout-ms 20000 --max-fault-seconds 25 --timeout-seconds 240 --set rebuild_delay_ms=20000 --set segment_bytes=268435456 --set log_snapshot_entry_count=4096 --set scrub_interval_ms=600000` |

Commit `b329db1` passed a shorter repetition with 265 faults, 2,505 commits and 131,217 reads: seeds 9400, 9401,
9403 and 9404 with `--episodes 28` and the options of 9200, 9201, 9203 and 9204, and seeds 7 and 8 of `check_model.py`.

## Sixth round

Version 0.4.0 added deferred replication, retention by age, coordinator sessions through the agent and the link scheduler. The
checker of this round wrote none of that code.

| Promise | Stated in | Check under faults |
|---|---|---|
| the five promises, dependencies between epochs, progress with one node down | [guarantees](../../docs/reference/guarantees.md) | `run_faults.py`, simulator |
| a paused writer, or a server that crashes during a commit, hangs no later epoch | the same | the same |
| aggregation removes no version that a reader holds | the same | the same; `check_model.py` |
| with deferred replication the five promises hold | [deferred replication](../../docs/reference/deferred-replication.md) | `run_faults.py --replication deferred`, two simulator seeds in five |
| the newest epoch with three copies stays retained, and serves a restart after two losses | the same | `run_launches.py --replication deferred`, `replication_tracker_test.cc` |
| an age rule keeps the first epoch of each interval, also across outages and clock jumps | [retention](../../docs/guides/retention.md) | simulator, for the first interval; `age_rules_test.cc`; one run of `run_faults.py` with a policy set by hand |
| a restart after a loss uses the newest intact epoch, and keeps nothing of the abandoned ones | [disk failures](../../docs/reference/disk-failures.md) | `run_launches.py`, `test_losses.py` |
| lost data reads as an error; damage in different extents of all copies loses nothing | the same | `run_launches.py`; `run_faults.py`, simulator |
| ranks and pins outlive an agent, and an agent hides no paused rank | [agent](../../docs/reference/agent.md) | `run_faults.py --agent on --writer-timeout-ms 3000`, simulator, `agent_test.cc` |
| no epoch mixes launches, and no launch takes another's commit for its own | [guarantees](../../tests/fault_harness/README.md#launches-and-recovery-commands) | `run_launches.py`, `stale_launch_test.cc`, `test_relaunch.py` |
| a full disk ends no pin, and deletions still commit | [space](../../docs/reference/space.md) | `run_faults.py` for pins, simulator for both |
| an upgrade keeps data, names, pins and credentials, also if it is interrupted | [changelog](../../CHANGELOG.md) | `check_upgrade.py`, `test_released_formats.py` |
| `put-files` and `export` report no incomplete copy as complete | [restart files](../../docs/guides/restart-files.md), [archives](../../docs/guides/archives.md) | only `test_restart_files.py` and `test_archives.py` |
| a host stays within its write budget | [agent](../../docs/reference/agent.md#the-host-budget) | only `test_agent_jobs.py` and the Slurm test |

A rehearsal at `4a9e1a4` (seeds 19100 to 19111) found no violation with real processes. Of 5,200 simulator seeds at that commit and
at `4a4c5aa`, four failed:

| Finding | Evidence | Fix and test |
|---|---|---|
| **A jump of the leader's wall clock stalled a deferred epoch that lacked a batch.** Its repairs waited for 5% of the epoch's age, which included the jump: up to 72 minutes. The immediate mode had a separate bound. | Seed 19100245: neither a commit nor an abort for 200 s. | That timeout is bounded by three `lag_timeout`s. `WallClockJumpDoesNotPostponeARepair` |
| **Freed space was again refused for over 2 s.** The server measured it within a second, but an idle one reported it only with its next heartbeat. | Seeds 19102962 and 19104360: `no_space` for a pin. | A change of capacity by 1/64 is reported at once. `ReportsAChangeOfCapacityWithoutWaitingForAHeartbeat` |
| **The simulator's model lacked a documented rule:** the commit of an independent epoch ends the dependency on an earlier abort. | Seed 19105961, which was first taken for a wrong result. | The model has the rule, and a separate review accepted it. The mutation `dependency_check` still fails 18 of 200 seeds. |

Both new tests fail without their fixes. After the fixes, 7,500 fresh seeds passed at `b0f8e65`.

The harness accepts any abort, so each was compared with the faults during its epoch. One of the rehearsal's was needless (seed 19106):
two of five coordinators were cut from all clients, 2 s apart, and a direct session did not reach a third within a `writer_timeout` of 2 s.
The likely cause is that a client may wait 2.4 s for a silent coordinator. The default `writer_timeout` is 30 s, and nothing was changed.

### Review of changed tests

| Change since 0.3.0 | Verdict |
|---|---|
| a server's wrong key reported within 1.2 s instead of 50 ms | Looser, for another case: an established session, which backs off on purpose. The old case and limit are back as `FailsAtOnceIfItStartsWithAWrongKey`. |
| a client's failover no longer asserted a disconnection | Looser; restored. The servers' failover limit is stricter. |
| the link's queue bounded over 20 s instead of 60 s | Looser; restored. |
| `SlowSenderRepeatsItsWriteWithoutDelayingOthersAgain` first measures the fast connection | Narrower. `SlowSenderDelaysANewConnectionOnlyBriefly` has the old case and limit, with one repeated piece. |
| `OutageTest` | Had been loosened, and has its original expectation again. |
| credit in order of arrival, partial grants, concurrent losses counted once, an export that fails after a discard, room for a checkpoint during a rebuild | Removed or reversed with their mechanisms. |
| `HeartbeatsDoNotWaitForTheDisk`, `SealsWhileTheLastFinishIsBeingLogged`, the fixtures' new routes, catch-up tests that force a transfer, the Slurm test's job states | As strict. |
| the simulator excuses an abort when it isolates a reader on an agent's host | Needed, since the agent of that host's writers is isolated too. |
| the simulated TCP retransmits like Linux | The old tests keep their limits, but on another model of the network. |
| the new table of network conditions accepts 65% and 80% of the links' rate in three rows | Lowered from 85% to what was measured. These are missed targets. |

### Counts of the sixth round

Commit `2e82711`, on one VM with 32 cores that also ran the whole test suite (load averages up to 225). Every run passed at its
first attempt, and met every progress requirement.

| `run_faults.py` | Immediate | Deferred |
|---|---|---|
| seeds | 19200, 19202, 19204, 19206 | 19201, 19203, 19205, 19207, 19208 |
| faults, of 40 kinds | 379 | 425 |
| committed epochs (with two copies) | 1,372 (652) | 1,906 (1,827) |
| aborted epochs, deliberate ones included | 214 | 253 |
| write operations | 479,589 | 656,208 |
| reads compared with the model | 85,288 | 128,915 |
| observations of the highest committed epoch | 18,692 | 25,696 |
| stale writes, all refused | 10,358 | 13,113 |
| **violations** | **0** | **0** |

All had `--fields 300`. "Agents" is `--agent on --writer-timeout-ms 3000 --writer-processes 8`, and the others had `--agent off`.
"Five" is `--coordinators 5 --hosts 6 --separate-coordinators`.

| Seed | Options |
|---|---|
| 19200, 19201 | agents, `--slow-links` |
| 19202, 19203 | agents, five |
| 19204 | `--separate-coordinators` |
| 19205 | `--hosts 3 --servers-per-host 1` |
| 19206 | five, `--slow-links` |
| 19207 | five |
| 19208 | agents; `container set --retain-by-age 2s:10s,30s:30min` after the setup |

| Other check | Seeds | Counts, without a violation |
|---|---|---|
| `run_launches.py --episodes 60` | 19210; 19211, deferred | 523 epochs, 204 takeovers, 28 damaged values, 27 losses of epochs, 35 lost logs |
| `check_model.py` | 19212 | 48 faults, 332 commits, 8,685 reads |
| `check_upgrade.py` from `57d6a79` | | 2 upgrades under Veros, and 20 that were interrupted twice |
| simulator | 19,200,001 to 19,205,000; 19,205,001 to 19,206,000 of the membership profile | 6,000 seeds |

The same product code had passed seeds 19150 to 19153 just before (362 faults, 1,812 commits, 128,698 reads), with a host budget
of 4 MiB, 32 MiB of server memory, forced relaying and large values among their options.

- **Aborts.** Of the 421 that writers reported in seeds 19200 to 19207, 248 were deliberate, 86 were conflicts of the workload's own resizes,
  and 42 followed a dependency. 21 followed a killed, paused or cut-off writer, 14 the loss of several servers' unflushed batches, and
  9 full disks. One epoch was open when the job stopped. Those of seed 19208 were compared only up to its last episode, and
  had such causes too. `check_model.py` had two aborts for lost batches, and records no times by which to match them with its crashes.
- **Retention.** Seed 19208 kept its first epoch and 17 later unnamed ones, and the audit read them all. With intervals of 30 s, the longest
  span was 50 s on the wall clock, which includes outages. The exact boundaries were not checked.
- **Catch-up in three failure domains is still slow:** seed 19205 waited up to 77 s between two steps, and its rehearsal 94 s.
- Three episodes of `run_launches.py` took 56 to 115 s, and all of them exported an archive. The likely cause is that `export` syncs the
  whole file system, which the other runs kept busy; two of them, in different clusters, ended within 0.2 s.

Not covered on this commit:

- more than 12 initial servers or 64 ranks under the history checker, separate machines, and real power loss;
- clock jumps with real processes, and packet loss or reordering together with other faults;
- rollbacks and relaunches together with partitions or agent faults, since `run_launches.py` injects neither;
- the upgrade from 0.2.0 under a running job, the full mutation run, and 200,000 simulator seeds. Four of the first 5,200 seeds failed,
  so the 13,500 that passed afterwards do not rule out rarer faults.

## Seventh round

The checker of this round wrote none of the product. These promises were new since `d7e075e`:

| Promise | Stated in | Check under faults |
|---|---|---|
| a reused segment file yields no stale batch after a crash | [storage format](../../docs/internals/storage-format.md) | `run_faults.py` for SIGKILL: the servers had reused 529 files since their last starts; the simulator for power loss |
| reads that the agent schedules return the same bytes, and outlive it | [agent](../../docs/reference/agent.md) | `run_faults.py --agent on`, simulator |
| a commit has two copies, whichever member the leader defers | [deferred replication](../../docs/reference/deferred-replication.md) | `run_faults.py --replication deferred`, simulator |
| shares follow the drives' sizes, and moves lose nothing | [space](../../docs/reference/space.md#drives-of-different-sizes) | two runs of `run_faults.py` with drives of 4 and 16 GB, simulator |
| a quota aborts exactly the epochs that exceed it | [space](../../docs/reference/space.md#quotas) | simulator; those two runs, which stayed far below their quota and had no such abort |
| jobs keep running through a key rotation | [operators](../../docs/guides/operators.md#replacing-the-cluster-key) | the new `run_faults.py --key-rotation`, which kills a node between `key rotate` and `key retire` |
| a rollback restores its source; an age rule keeps an epoch of each interval | [guarantees](../../tests/fault_harness/README.md#launches-and-recovery-commands) | `run_launches.py`, simulator |

### Known failures

No check found a wrong answer or lost data. Five of 48,000 simulator seeds fail a progress check at `112cb8e`. **None is fixed,** and the
simulator still reports them.

| Seeds | Failure | Cause | With the defaults |
|---|---|---|---|
| 20105679 | `stall_timeout` (4 s) aborts an epoch while a coordinator is paused. | An earlier partition had raised a writer's silence timeout to its maximum, four `suspect_timeout`s or 4.8 s, so it probed another gateway too late. The sixth round suspected this cause for seed 19106. | 2.4 s against 30 s |
| 20114124, 20139436 | `writer_timeout` (3 s) aborts an epoch while an agent is paused. | A killed writer's successor had no answer yet, so it did not know `writer_timeout`, and waited `lag_timeout` (5 s) for the agent. Its predecessor's lease expired first. Traced in the first seed; the second has the same sequence of faults. | 5 s against 30 s |
| 20113452, 20130243 | A phase exceeds its 200 s; `stall_timeout` (4 s) aborts an epoch. | Servers with 64 KiB of memory answered listings throughout, but slowly. With a longer limit, the first seed's epoch commits after 167 s, and the seed passes. In the second, a rank's listing waited 114 s for one server. | A config must give a server at least 1 MiB. |

Shorter waits would fix the first two causes, but those waits keep a large launch from abandoning busy coordinators and agents, and
no large run was left to measure a change. The [fault model](../../docs/reference/guarantees.md#fault-model) now states both limits.

The harness had one defect (seed 20100). It deleted the directory of a server that it had just added, 0.1 s before the server created
it, and then waited in vain for `disk_failed`. It now waits until that server is up. A separate review accepted the change, and the seed passes.

The full-disk fault now also makes the planner drain its server. It still fills a disk: in ten such episodes the server refused
2 to 1,633 allocations each time, and three times it was drained before the fault ended.

### Counts of the seventh round

Commit `112cb8e`, on one VM with 32 cores that also ran the whole test suite (load averages up to 150). Every run with real processes
passed at its first attempt, and met every progress requirement.

| `run_faults.py` | Immediate | Deferred |
|---|---|---|
| seeds | 20200, 20202, 20204, 20206, 20208 | 20201, 20203, 20205, 20207 |
| faults, of 41 kinds | 412 | 387 |
| committed epochs (with two copies) | 2,769 (1,319) | 2,042 (1,989) |
| aborted epochs, deliberate ones included | 395 | 325 |
| write operations | 2,573,635 | 716,557 |
| reads compared with the model | 177,855 | 144,045 |
| observations of the highest committed epoch | 40,531 | 30,865 |
| stale writes, all refused | 21,667 | 15,274 |
| **violations** | **0** | **0** |

All had `--fields 300 --key-rotation`. "Agents" and "five" are as in the sixth round, and runs without agents had `--agent off`.

| Seed | Options |
|---|---|
| 20200, 20201 | agents, `--slow-links` |
| 20202 | agents, five |
| 20203 | five |
| 20204, 20205 | `--hosts 3 --servers-per-host 1` |
| 20206; 20207 with agents | set outside the harness: `server_capacity_bytes` of 4 and 16 GB in turn, and `container set --quota-bytes 2000000000 --retain-by-age 2s:10s,30s:30min` |
| 20208 | `--agent on --episodes 16 --hosts 12 --servers-per-host 4 --coordinators 5 --ranks 2000 --writer-processes 16 --readers 12 --max-value-bytes 200 --pause-ms 500 --writer-timeout-ms 10000 --max-fault-seconds 12 --set rebuild_delay_ms=10000 --set segment_bytes=268435456 --set log_snapshot_entry_count=4096` |

| Other check | Seeds | Counts |
|---|---|---|
| `run_launches.py --episodes 60` | 20210; 20211, deferred | 586 epochs, 40 of them rollbacks; 190 takeovers, 27 damaged values, 20 losses of epochs, 18 lost logs |
| `check_model.py` | 20212 | 51 faults, 1,253 commits, 33,203 reads |
| `check_upgrade.py` from `57d6a79` | | 2 upgrades under Veros, and 20 that were interrupted twice |
| simulator | 20,100,001 to 20,148,000; the last 250 of each 1,000 with the membership profile | the five failures above |

The same executables had passed seeds 20100 to 20107 before (794 faults, 3,233 commits, 223,587 reads). Commit `f54ca26` changed a help
text, and passed seeds 20300 to 20303 with 20 episodes each (178 faults, 1,007 commits, 72,977 reads).

- **Aborts.** Of the 720, 456 were deliberate, 141 were conflicts of the workload's own resizes, and 59 followed a dependency. 29 followed
  a killed, paused or cut-off writer, 23 a kill of all servers, and 9 full disks. Three epochs were open when the job stopped. No key
  rotation aborted an epoch by itself.
- **Catch-up in three failure domains is still slow:** seed 20204 waited 81 s for an erased server.
- **Reads of an overwritten array are still expensive,** as in 0.3.0. After 80 epochs of small overwrites, a cold read took 12 disk bytes
  per byte instead of 0.9 (11 in 0.3.0).

Not covered on this commit:

- more than 48 initial servers or 2,000 ranks under the history checker, separate machines, and real power loss, which matters
  most for reused segment files;
- key rotation with container credentials or with a key file per host under faults; a nearly used quota with real processes under faults;
- clock jumps with real processes, packet loss together with other faults, and rollbacks or relaunches together with partitions;
- the upgrade from 0.2.0 under a running job, and 200,000 simulator seeds.

## Counts of 0.8.0

Commits `bbd8936` and `60c5915`. Every run passed at its first attempt.

| Check | Counts | Violations |
|---|---|---|
| `run_faults.py`, once in each replication mode | 169 faults, of which 17 were key rotations; 787 commits, 57,510 reads, 3,874 refused stale writes | none |
| `run_faults.py` with 400 servers and 20,000 ranks | 9 faults; 33 commits, 1 abort for a conflict of the workload, 98,820 reads | none |
| `run_launches.py`: 60 episodes in each replication mode | 607 epochs, 30 damaged values, 14 losses of epochs, 22 lost logs | none |
| `check_model.py` | 55 faults, 659 commits, 19,410 reads | none |
| simulator | 50,000 seeds | none |
| a model tester's own history checker | 80 faults, 8,960 commits, 10,169 reads | none |
| power cuts of a virtual device that drops and tears unflushed writes | 157 cuts of all nodes, on ext4 and XFS | none |
| `check_upgrade.py --crash-count 8` | from each release, 0.2.0 to 0.7.0 | none |
| power loss of separate machines | last run for [version 0.2.0](#counts-of-020) | none |

| Check | Seeds | Options |
|---|---|---|
| `run_faults.py` | 60209; 60208, deferred | `--fields 300 --key-rotation` |
| `run_faults.py`, 400 servers | 60300 | those of seed 9300, and `--fields 300` |
| `run_launches.py` | 60219; 60218, deferred | `--episodes 60` |
| `check_model.py` | 60200 | |
| simulator | 60,300,001 to 60,350,000 | |

The history checker and the power cuts are model testers' programs, and are not part of the project. The checker caught all 28 planted violations. The power cuts
reported a violation when flushes were disabled in the servers, the coordinators or `export`. Their device does not tear XFS metadata, since XFS then failed to mount.

`check_model.py` had three aborts for lost batches, and 11 kills of all servers; it records no times by which to match them.

## Counts of 0.9.0

A model tester who wrote none of the product code ran these during the release's last changes. Every run passed at its first attempt. Every connection was
encrypted, between network namespaces or with `EPOCHSTORE_ENCRYPT_LOOPBACK=1`.

The tester's history checker records every call of concurrent jobs, checkpointers, single writers and readers on four containers, in both replication modes. Its nine
runs had 4 to 14 servers and 3 or 5 coordinators, at commits from `e1880967` to `16ef10df`. They are random, without a seed. The 523 faults were kills, pauses,
partitions, packet loss, resets, 24 key rotations, 16 empty or old disks, operators' aborts and changes of the replication mode.

| Promise | Checked | Violations |
|---|---|---|
| a commit survives the loss of one replica | 27,096 commits; finally, a read of each retained epoch and `verify` | none |
| a read returns exactly the committed epochs | 29,900 reads of a whole container, against a model | none |
| the highest committed epoch never goes down | 38,782 queries | none |
| closed epochs refuse writes, and none commits in part | 1,370 refused joins; every rank of every commit | none |
| a held snapshot stays readable | 14,623 reads of pins that were more than 20 epochs old | none |
| conflicts follow `read_epoch`, `base_epoch` and `overwrite` | every commit of the single writers, and 2,496 conflicts | none |
| every abort has a documented cause | 6,390 aborts | none |
| a takeover fences earlier runs, and a rollback equals its source | 274 takeovers, 195 rollbacks | none |
| commits continue during one fault | 24 pairs of a container and a fault above 6.5 s | none |

The checker caught all 26 violations that were planted in one of these histories. Four of them concern the conflict rule.

| Check | Seed and options | Counts | Violations |
|---|---|---|---|
| `run_faults.py` | 90311; `--key-rotation --slow-links --agent on` | 108 faults, 648 commits, 22,014 reads, 3,155 refused stale writes | none |
| `run_faults.py` | 90313; `--key-rotation --separate-coordinators --replication deferred --fields 300` | 92 faults, 426 commits, 29,136 reads, 2,104 refused stale writes | none |
| `run_faults.py`, built to update its TLS keys every third record | 90312; `--episodes 10 --replication deferred --key-rotation-interval 4` | 26 faults, 132 commits, 4,601 reads | none |
| `run_launches.py` | 90321; `--episodes 40` | 213 epochs, 10 damaged values, 7 losses of epochs, 7 lost logs | none |
| `check_model.py` | 90322 | 53 faults, 1,466 commits, 44,617 reads; 2 aborts for lost batches, with 10 kills of all servers | none |

These five ran at `2db1350e`. No run had packet delay or reordering (the kernel lacks `netem`), clock jumps, power loss or more than about 14 servers.

Random faults found none of the bugs of encryption and the mount. Triggers that were built from the source found a [hang in a forked child](../bugs/client/forked-child-blocks-in-openssl.md),
[plaintext through a shared agent](../bugs/agent/agent-ignores-encryption-settings.md), and two mounts that stacked on one directory.

## Final histories of 0.9.0

Another model tester, who changed no product code, listed the promises of the manual and repeated the history checker after the last fixes. Each node and client host had a
network namespace. The machine's load average was 300 to 800 on 32 cores. All their connections were encrypted, except for the payloads of the run with single faults.

| Commit | Code | Servers | Faults beside kills, pauses, partitions and erasures | Faults | Commits | Reads |
|---|---|---|---|---|---|---|
| `0a80814b` | three copies, also deferred | 5 | | 57 | 934 | 998 |
| | 2+2 | 7 | corruption and old disks in one rack; moves | 74 | 887 | 539 |
| | 4+2 | 7 | power cuts that drop or tear unflushed writes | 65 | 755 | 561 |
| | 8+2 | 11 | corruption and old disks in one rack | 53 | 585 | 593 |
| | three copies and 2+2 | 12 | majority restarts; slow links | 31 | 440 | 585 |
| | three copies and 4+2 | 7 | only one fault at a time | 25 | 962 | 760 |
| `1d46ce80`, which changed only coded reads | 2+2 with three copies; 4+2; 8+2 | 15; 18; 11 | | 104 | 1,096 | 1,441 |
| total | | | | 409 | 5,659 | 5,477 |

| Promise | Checked | Violations |
|---|---|---|
| a commit survives one lost replica, and a healthy cluster two | 18 erasures of two failure domains, each with a read of every retained epoch; `verify` | none |
| a read returns exactly the committed epochs | every read of a whole container, and 29,535 lookups by writers, against a model | none |
| the highest committed epoch never goes down, and numbers are not reused | 6,697 queries | none |
| closed epochs refuse writes, and none commits in part or without its dependency | 306 refused joins; every rank of every commit | none |
| a pin lasts until its release or time to live | 2,191 reads of pins that were over 20 epochs old; 518 expiries | none |
| named snapshots and retention keep what they state | 1,268 calls; 1,448 listings | none |
| conflicts follow `read_epoch`, `base_epoch` and `overwrite` | every commit of the single writers; 718 conflicts | none |
| a takeover fences earlier runs, a rollback equals its source, and a checkpointer's ranks agree | 78; 58; 1,981 steps | none |
| every abort and error has a documented cause | 1,894 aborts | none |
| commits continue during one fault | 12 pairs of a container and a fault above 6.5 s | one report, below |

**Reports.** Six earlier runs at `4fa8ccfe` had 321 faults, 10,186 commits and 9,911 reads, and a rehearsal had 206, 7,811 and 6,957. No run had a wrong answer. Two had other reports,
and neither the limits nor the checker were changed:

- At `0a80814b`, a checkpointer committed nothing while a server was isolated for 13 s. Its job had ended by itself 1 s into the fault, and its relaunch opened the next epoch only
  after the fault. The other containers committed meanwhile.
- At `4fa8ccfe`, a cluster was not healthy 90 s after a server's restart, and 80 commit results had two copies without a fault. During those two minutes, reads of an unrelated
  cluster on the machine also slowed from about 1 s to 5 to 12 s, so the machine is the likely cause. Five such restarts at `0a80814b`, and five at `4ab146de`, passed.

**Planted violations.** The checker caught all 23. Two plants were first missed because they had not broken a promise: one reversed an empty listing, and one committed
an epoch that an independent commit had freed of its dependency. They now select events that do.

| Trigger, at `0a80814b` | Counts | Violations |
|---|---|---|
| checkpoints on limited links with up to three stragglers and a crash; then the erasure of one domain at once, or of two as soon as the cluster is healthy; all four codes, and deferred | 89 faults, 25 of them erasures; 43 commits, 37 with two copies; 56 reads of a checkpoint | none |
| a rack with an unpublished commit, which a restore or a majority restart loses; reads, lookups and a rebuild from only that rack; then `rebuild-log` | 6 runs, one of them without the loss | none |
| concurrent read-modify-write programs: threads, pickled copies, separate clients and jobs, on nine kinds of update | 23 faults, 1,126 commits; all 839 stale writes failed | none |
| a small job beside eight large ones that are paused, killed or cut off | 7 faults, 52 commits; the slowest took 12.6 s | none |
| reads of small coded records in random order, beside overwrites and corruption | 6 faults, 12,690 reads | none |

Random faults found no bug. The triggers found these, all fixed:

- three wrong answers in which [a rebuild admitted a lost commit](../bugs/log-recovery/rebuild-admits-forked-server.md), and [a fourth](../bugs/log-recovery/rebuild-forgets-old-fork.md) in their fix;
- a silent rack that stalled coded reads for 10 to 12 s instead of 0.8 s, after a change that was never released.

The first version of the stragglers' test lost a deferred epoch, by erasing two domains of a healthy cluster. The test was wrong: the manual says that a cluster stays healthy
during the third copy. It now waits for `replicated_epoch`.

Not covered: more than 18 servers, clock jumps, packet delay or reordering, key rotation, and full disks.

## Final checks of 0.9.0

A model tester who changed no product code ran these at `0a80814b`, beside the whole test suite (load averages of 200 to 800 on 32 cores). The totals are in
[guarantees.md](../../docs/reference/guarantees.md#results). Every run of the first table passed at its first attempt.

| Check | Seed | Options | Faults; commits; reads |
|---|---|---|---|
| `run_faults.py --fields 300 --key-rotation` | 93001 | `--slow-links --agent on` | 126; 450; 31,355 |
| | 93002 | `--replication deferred --separate-coordinators` | 77; 245; 19,185 |
| | 93003 | `--code 4+2 --hosts 7` | 83; 277; 17,968 |
| | 93004 | `--code 8+2 --hosts 11 --servers-per-host 1 --agent on` | 114; 434; 24,831 |
| | 93005 | `--code 2+2 --agent off` | 75; 325; 23,761 |
| the same at `1d46ce80` | 94003 | those of 93003 | 70; 363; 26,272 |
| | 94004 | those of 93004 | 108; 520; 35,025 |
| `run_faults.py --episodes 1 --power-cuts 40` on a tearing device | 93031 | | 68; 265; 7,092 |
| | 93032 | `--code 4+2 --hosts 7 --servers-per-host 1` | 70; 210; 5,076 |
| `run_launches.py --episodes 60` | 93011; 93012; 93013 | none; `--replication deferred`; `--code 4+2` | |
| `check_model.py` | 93020 | | one abort, with 7 kills of all servers |
| simulator | from 93,000,001; from 93,009,626 at `1d46ce80` | of each 2,500 seeds, 1,000 coded, 1,125 general, 250 membership and 125 sparse | |

The archives of all released formats opened whole. `scripts/demo.sh` passed in a fresh clone. The tarball and the wheel, installed outside the checkout, each resumed a
job after a restart of the cluster, with three copies and 4+2; the killed Fortran model ended bit for bit like an uninterrupted one.

**One of the 50,000 seeds failed:** coded seed 93025143 retained two epochs more than its age rules allow. After an outage, the leader holds all retained epochs until each witness has registered.
One was so late that the leader replaced it, and the checker waited only for the current witnesses. With a wait for that server, the same schedule passed. The checker now also waits for replaced witnesses.

**The run with 400 servers and 20,000 ranks timed out twice** (options of seed 9300, and `--fields 300`). Neither history had a wrong answer, and neither has an audit.

| Commit; seed | Load | Result |
|---|---|---|
| `4ab146de`; 91006 | 700, beside a cluster of 3,200 servers | no healthy status for 240 s; 21 leaderships in 8 minutes |
| `d354731a`; 91006 | 500 | passed: 10 faults, 36 commits, 120,072 reads |
| `0a80814b`; 93006 | 650 | no healthy status for 240 s in the third episode; 16 commits, 62,403 reads |
| `1d46ce80`; 93006 | a larger share of the processors | passed: 10 faults, 27 commits, 106,413 reads |

With `sched_autogroup`, Linux divides the processors among sessions, whatever their processes' priorities. The 755 processes of the third run had about 7 cores,
while simulator seeds at idle priority, in another session, had 5. The last run had a higher weight for its session, and the same limits.

**Power cuts.** The device is a FUSE file behind a loop device, and not part of the project. A first version cut the power after the harness had stopped the nodes, and
often found no unflushed block. The final one stops at a random flush under load, and 62 of the 80 cuts dropped or tore a block. XFS was not tested, and no run disabled the nodes' flushes as a control.

**Scripts of earlier bugs.** Testers' 277 scripts, which are not part of the project, showed no wrong answer or loss.

| Scripts | Result |
|---|---|
| 240 | passed unchanged |
| 25 | are outdated by the changelog's breaks: `read_epoch`, launch tokens, witnesses, `epochstore upgrade`, restart choices and restart pins. Three of them still exited with 0, without reaching their trigger. Copies with the upgrade steps passed. |
| 3 | fail in their set-up, as on 0.8.0. Corrected copies of two passed; `test_log_whose_sync_failed_is_not_trusted` covers the third. |
| 4 | failed under load, and passed in the rehearsal and when repeated: three timeouts, and one script's race with a running server. In one, six nodes below an unlistable directory logged nothing for 20 s, probably in `syncfs`. |
| 3 | measure rates on limited links, and missed their limits under load. With a larger share of the processors, they passed. |
| 2 | measure costs, and fail as on 0.8.0. After 80 epochs of small overwrites, a cold read takes 9.5 to 20 disk bytes per byte (0.8.0: 17). A one-key commit writes 2.8 MB per server beside 200 containers (2.9 MB). |

**The harness had one defect.** A mount namespace that another test created copied the mount of `--power-cuts`, so the shut-down file system survived its remount, and all
nodes exited with EIO. The driver now mounts in a private namespace. A separate review accepted the change.

## Rehearsal of the final checks of 0.10.0

| Check | Commit | Result |
|---|---|---|
| `run_faults.py --power-cuts 12` on XFS, with three copies and 4+2. The harness was patched for that; its shutdown call works on both file systems. | 0ed4d9a8 | 24 power cuts, 223 commits, no violation |
| `run_faults.py --files --next-bin-directory`, eight seeds, with three copies and 2+2 | 0ed4d9a8 | no violation |
| [1,000 servers under faults](faults-and-restart.md#1000-servers-under-faults) | c8cf6f2c | no violation |
| 138 of the model testers' scripts for 0.9.0, without the ten on speed | fef1ed83 | 135 pass. The [Fortran copy](../bugs/client/fortran-copies-component-section.md) fails. Fixes have outdated two set-ups, whose adapted copies pass, and fail on 0.9.0. |
| 171 scripts of earlier bugs, without those on scale | b6a8546b | 170 pass. The other omits the flag that a lost majority now needs; its adapted copy passes. |
| simulator, 20,000 new seeds, a quarter of them coded | b6a8546b | **One failure, not yet explained:** with `--profile coded --seed 7412333`, an epoch aborts by `stall_timeout` without a cause that the design allows. |
