# Leads without a script

The model testers of 0.4.0 saw these once, or only read them. Each was tried on real processes of 0.5.0, in one run on a loaded
machine, unless the row says otherwise. Leads that already had a bug file are omitted.

| Lead | Result |
|---|---|
| a cached seal result after `loss accept` | a wrong answer; [fixed](../bugs/losses/seal-verdict-outlives-loss.md) |
| `rebuild-log` counts a rolled-back server | omits a commit; [fixed](../bugs/log-recovery/rebuild-trusts-rolled-back-server.md) |
| a restored log, with an empty server instead of an old one | did not repeat: clients get `unavailable` |
| two copies in one domain, with deferred replication and a writer's partition | not tried; [that fix](../bugs/replication/copies-in-one-failure-domain.md) includes deferral |
| the memory of a salvage of 64 MiB values | [fixed](../bugs/losses/large-values-exceed-memory-in-salvage.md) |
| paused senders of large records hold a server's memory | did not repeat: a commit of 16 MiB took 0.9 s beside 16 of them, and 0.6 s alone, at 1 Gbit/s |
| slow senders wait for each other | not tried; [a limit on throughput](../design/piece-memory.md) |
| `export` waits for other writers of its file system | `strace` shows only `fsync` of single files |
| a Raft snapshot above 2 GiB | not tried; it takes about 2 million snapshot names of 1 KiB |
| a commit on nearly full drives waits for 150 s | not tried, since its conditions were not recorded; see [full disks](../bugs/space/full-disk-blocks-repair.md) |
| batches of an epoch that never opens | not tried; they need a [modified client](../bugs/space/modified-client-bypasses-quota.md) or a lost log. By reading, `rebuild-log` aborts the epochs that it finds, and any higher commit frees the others. |
| a killed caller of `write_dataset` leaks descriptors on Dask workers | no descriptor leaked in five kills. Each worker kept one epoch handle per kill; [fixed](../bugs/datasets/killed-caller-leaks-worker-ranks.md) |
| a client keeps the state of a deleted container | 2 kB for each of 3,000; [fixed](../bugs/client/client-keeps-deleted-containers.md) |
| `node add` tells the operator to format a formatted server | not changed: that step [sets the directory's owner](../bugs/operations/node-add-formats-for-root.md) |

## Leads of the model testers of 0.5.0 and 0.6.0

| Lead | Result |
|---|---|
| a leader of 0.5.0 that was paused 2 s after `key retire` was gone, without a log line (`runbook`) | did not repeat in 323 faults of that driver on 0.6.0; an outside signal is not excluded |
| one server exited in a run with damaged files, pauses and restarts, and its log was lost (`repairs`) | The disk had 58 GB free. It did not repeat in 44 runs, nor under AddressSanitizer in 21 such runs and 18 on full disks. A reading of the full-disk paths found no cause. |
| the quota ends a silent run's pin although that frees nothing (`fences`) | repeated in simulated time; [fixed](../bugs/pins/takeover-and-rollback-end-pins.md) |
| different missing files were reported as a loss in 2 of 214 and 3 of 106 cases (`damage`, `repairs`) | 1 of 379 in a new run, which was [the known remainder](../bugs/losses/aggregated-epochs-declared-lost.md) |
| a lost name that one epoch deletes and an overlapping one creates reads as lost (`damage`) | repeated; [fixed](../bugs/losses/unnamed-records-remain.md) |
| `loss accept` names a snapshot although its repeated proof repaired everything (`repairs`) | a restart then discards intact epochs; [fixed](../bugs/losses/recovered-loss-keeps-snapshot.md) |
| SIGKILL between the renames of `get-files` leaves files of two checkpoints (`runbook`) | repeated; [open](../bugs/files/killed-get-files-mixes-checkpoints.md) |
| a killed `get-files` or `export` keeps its pin until its host prunes it (`runbook`) | by reading, intended: that is the [rule for every killed reader](../../docs/reference/space.md#pins-of-killed-processes), and lets a repeated export resume its epoch |
| `asyncio.wrap_future` marks an abort as observed (`modellers`) | repeated; [fixed](../bugs/client/wrapped-future-hides-abort.md) |
| a removed server with a later state still makes the log stale (`operators`) | by reading, intended: it proves a later history, and the refusal ends `lag_timeout` after it stops |
| with the `threads` or `sync` scheduler, a task raises the base of its caller (`workers`) | repeated; the base rule for one client, on which a task that reads and writes relies. The manual wrongly said that such a task opens a copy |
| a deposed leader shows a returned commit as `sealing` (`chronicle`) | did not repeat in 180 queries; a gateway failover between the two requests of `epoch show` was not tried |
| `CommitBacklog` reports commits before its manifest is durable (`chronicle`) | repeated in simulated time; [fixed](../bugs/replication/certificate-precedes-durable-backlog.md) |
| `container rollback --force` lost a race of takeovers, and advised `--force` (`operators`) | repeated; [fixed](../bugs/archives/forced-rollback-advises-force.md) |
| with timeouts of up to 3 s, a client that reached one of three coordinators lost two epochs (`elections`) | seen once on a loaded machine; did not repeat in 60 partitions |
| more than 4,096 callers make releases of pins time out on full coordinator drives (`downloads`) | read only |
| if one group recovers and another is lost, their snapshot keeps the first one's `has_lost_names`, so a restart skips intact epochs (`acceptance`) | repeated; [fixed](../bugs/losses/recovered-loss-keeps-snapshot.md) |
| `loss accept` waits while a catch-up's flush keeps failing (`acceptance`) | repeated in simulated time; [fixed](../bugs/losses/loss-accept-waits-for-failing-flush.md) |
| `test_interrupted_upgrade` timed out once in `loss accept` | did not repeat in 397 runs of that step, or in 24 of the whole test under load. A cluster of another checkout on its fixed ports gives exactly that timeout, so the tests now lock the addresses instead of the archive |

## Leads of the model testers of 0.7.0

| Lead | Result |
|---|---|
| after a loss that 0.4.0 had accepted, a lost attribute still read as absent (`custodians`) | seen once in 169 random sequences, and not isolated; 0.4.0 may have stored no marker for it |
| `put-files` is refused while a killed writer's epoch is open, and its other ranks then wait for over 100 s (`closers`) | seen, also in 0.7.0; not examined |
| an object with lost attributes that is rewritten but not deleted makes a later loss skip all checkpoints since (`restarts`, `closers`) | repeated; the manual states the rule and the remedy |
| an acceptance between the listing and the read of a restart candidate might hide names (`markers`) | read only |
| after `loss discard --no-snapshot` of an exactly lost definition, a restart might lack objects (`restarts`) | read only |
| empty xarray selections with `chunks={}` differ from those in memory, or raise (`forecasters`) | seen; attributed to Dask without confirmation |

## Leads of the model testers of 0.9.0

| Lead | Result |
|---|---|
| a read of a 2+2 container did not end within 100 s, with one of four racks cut off from the coordinators, one server just erased, and the others just resumed from a pause (`history`) | seen once at `4ab146de`, without logs; did not repeat in 19 runs, in 112 further such erasures, or in two runs of later commits |
| 60 coded epochs that could not commit, with three of 12 servers down, delayed another container's commit by 66 s, and again after a leader change (`history`) | follows from the turns that finished epochs take; not changed |

## Leads of the model testers of 0.10.0

Nine model testers ran: three on 0.9.0, and six on the fixes. Their finds have bug files. These leads were read or seen once, and have no script.

| Area | Lead |
|---|---|
| recovery | A second `rebuild-log` dropped an operator's snapshot whose name started with `recovered-`; [fixed](../bugs/log-recovery/rebuild-drops-snapshot-by-prefix.md). |
| | The `loss accept` of 0.9.0 raises no count, so a returning disk still undoes it. Its `coordinator replace` lacks the guard for a lost majority. |
| | One accepted loss keeps a rebuild's totals from adding up, so groups that only lagged need an acceptance too. |
| | An interrupted `loss accept` cannot resume the marking of coded members, and an unreachable member counts as marked. |
| | A server whose record a forced rebuild cannot verify keeps the only copy of a snapshot, but does not serve it. |
| | After a rejoin, a reused number once aborted with "the digests differ". Blocked coded groups are hardly tested. |
| | Digests that differ in `verify` start no repair, and reach neither the status nor an alert. `verify` counts members, not failure domains. |
| coordinators | A released pin returns if 8,192 further releases precede an absent coordinator's report. |
| | After a drive is wiped, `replicated_epoch` can name an epoch that now has two copies. |
| | After the finalization, a pending restart choice refuses the `put-files` of 0.9.0, with an error that names an option which it lacks. |
| | A killed `upgrade` can leave its protecting snapshot on the upgraded container. |
| writes | A server that returned on a slow link stretched one checkpoint from 3 s to 55 s, also in 0.9.0. Below about 10 Mbit/s, a catch-up floods its own link. |
| | Long, nearly empty epochs may end the skipping of a slow server early. A new client skips none under a leader of 0.9.0. |
| | The certifier repairs both members if two lack batches. A late acknowledgement of a relay is matched by server, not by assignment. |
| | One silent peer blocks an expansion, and with it the aggregation of all containers. |
| tools | A parallel clone by processes of both releases mixes the write epochs -1 and 0. |
| | `EpochStoreNoLeader` is pending during `log_unconfirmed`, although a coordinator leads. |

They also checked the arguments for limits that were said to have no fix, mostly by reading.

| Verdict | Limit |
|---|---|
| holds | an upgrade from 0.2.0 on an old log; unseen writers of `put-files`; lost updates without `read_epoch`; rounded floating-point times; missing `cftime` dates and masked 64-bit integers in exports; a revoked credential at a cut-off server; a restart of two of three coordinators |
| holds in part | `open_array` during an outage could wait; opening a container need not wait for an inherited commit; vouching processes could replace the witnesses after an election |
| does not hold | a salvage could match a member's records by order key; a full server could reserve its index copies; two infinite markers could be exported as one; nodes could sign their handshake; read-only pins could have their own budget; a majority restart need not abort the running checkpoint |
| has no argument | the timeouts of 400 servers on starved processors, and of launches on slowed nodes; two unfinished migrations from 0.2.0 |

### Tests that the fixes made weaker

| Test | Change |
|---|---|
| `GroupsThatNoMemberHasRecorded...` in `layout_test.cc` | A rebuild no longer refuses an unrecorded, written group while all servers answer. It needs `--force`, and `EmptyMembersRebuildTest` checks that the original disks keep their data. |
| `RestartOfOneRankDoesNotHideTheSilenceOfAnother` | It has three ranks. The case with two is an open bug. |
| the simulator's required counters | A rejoin replaces the exit of a server. |
| `AnAgentConnectsToAllServersWhileItListsASnapshot` | It waits 10 ms for handshakes. |
| `AVerdictHasADelayAndLastsBelowNinetyPercent` | It lost the check of a flag that no longer exists. |
| `test_upgrade_skips_a_container_that_another_command_has_rewritten` | It no longer checks the exit code of the first command. |
| the rollbacks from Fortran and under a thread limit | They pass `force`. |

The three new runs of the fault harness with slow links allow 120 s between commits, and showed up to 54 s. The limit of `BusyHostTest.NeitherTheHosts...`, 17.5 s, lies within its spread over seeds, 16.5 to 18.7 s.

## Leads from the tests beside the speed work

Three model testers ran on fe1ff957. Twelve histories with 410 faults, 10,732 commits and 7,715 reads had no wrong read or lost commit. They included delayed and reordered packets, new layouts,
and coded runs that began with a drain, a removal, a hung disk or a killed server. 951 file checkpoints on three hosts restored exactly. Cgroups of version 2, NFS and Lustre were not available.

| Area | Lead |
|---|---|
| majority restart | With an old disk, it lost a `node add` or a deletion that had succeeded; [fixed](../bugs/log-recovery/confirmed-deletion-is-undone.md). A lost publication can free an epoch that the restart then holds; [open](../bugs/log-recovery/restart-holds-freed-epoch.md). |
| slow nodes | With one hung disk, each commit takes 5 to 9 s until the disk counts as failed. A server with 250 ms of delay gets `server_too_slow`, and commits of 1 MB take 10 s. |
| | A commit of 1 MB takes 15 to 28 round trips. |
| `loss accept` | Beside frequent commits it failed with `snapshot_released`; [fixed](../bugs/losses/released-epoch-fails-acceptance.md). "The loss differs" did not repeat. It exits with 0 although three full members leave the group unable to commit. |
| alerts | In Prometheus 2.42, eleven alerts fired when due, and none during routine work. Two flaws [are fixed](../bugs/operations/down-server-hides-coordinator-alert.md). |
| queued reads | Another thread's run can fill a destination directly after `queue_read`, so a program that initializes it afterwards overwrites the result. That is [a limit](../design/queued-reads.md#limits). |
| files | `restore_files` leaves the owner's bits on a directory, so 0555 becomes 0755. Its processes do not know which of them is the last. |
| datasets | Concurrent `write_dataset` calls of different processes abort if they repeat an equal coordinate, and bypass the check of lengths if they have none. |

Four more model testers attacked the fixes that followed. These leads have no test.

| Area | Lead |
|---|---|
| coded reads | Small reads ignored a timeout of 4 s. |
| rebuilds | With a server at a quarter of its speed, rebuilds had not finished after 75 s. |
| majority restart | The refusal of 270d2bbf named running coordinators as absent; [fixed](../bugs/pins/refusal-names-running-coordinators.md). |

### Tests that became weaker

A model reviewer compared the changed tests with their earlier forms.

- `CellsWaitWhileMostMembersAreSilent` silences 9 of 12 members instead of 4, and the test of decoding by faster members limits CPUs instead of links.
- The test that an ordinary read does not wait lost its assertion of zero disconnections. 07889deb raised a latency bound from 500 to 3,000 ms.
- The test of a rebuild with a silent member counts timeouts instead of bounding the time to 15 s.
- The tests of strided reads and of pipelining run only in the simulator. In the fault harness, the rack no longer returns during its rebuild.
- The expected-to-fail test of bands was deleted with its fix. Its smaller records take 1.41 bytes per byte.

## Leads from the tests of limits, credentials and the upgrade

Three model testers ran on 0ed4d9a8, and six on the fixes that followed. Their finds have bug files. These leads have no test.

| Area | Lead |
|---|---|
| coded reads | With two hung disks, reads of a key or a box took 30 s. With read errors on one member and another cut off from its peers, reads took 20 to 46 s. |
| | A small fragment request waits behind an unanswered call to its slot, even if the slot has a new member. |
| majority restart | With an old disk, pending pins fail after 12 s with "it began before the oldest result", despite a longer timeout. `fenced` can reveal an unconfirmed takeover. |
| | A `node add` that times out for a missing coordinator does not name it. |
| upgrade | A forced `rebuild-log` before the finalization loses a commit whose holders return on 0.9.0, as in 0.9.0 alone. A node that is down at the finalization accepts 0.9.0 until it learns of it. |
| | 0.9.0 cannot restore the lost manifest of a new archive. |
| quotas | The tombstones of 12,000 tables with one key each take 100 times their data, so their deletion in one epoch exceeds the bound of 16 times a quota of 2 MiB. |
| large reads | Six slow readers caused 12 times the disk reads and 4 times the server's CPU time, since responses travel in pieces. Paused readers keep their descriptors. |
| clients | Concurrent `write_dataset` calls that repeat an equal coordinate abort each other. `restore_files` turns a directory's mode 0555 into 0755. |

Nobody ran the age rules' pause, large directives, damaged batch tables, index copies on full disks or the paged salvage on real processes, apart from the project's own tests.

### The weaker tests

Restored: four silent owners in the restart, the rack's return during its rebuild, the 500 ms and zero disconnections beside a slow reader, the 15 s of a rebuild beside a silent member, and the two ranks of the
restarted job. The decoding by faster members still limits CPUs, strided reads and pipelining run only in the simulator, and `server_profiler_test` ignores `catalog_epoch`.
The minimum budgets of c0b2c567 remain; they affect no valid config.

A model tester read the changes to existing tests that came with these fixes. These became weaker, or lost their trigger:

| Test | Change |
|---|---|
| `RelaunchedRunIsNotBlamed...` | Its first launch now closes its connection. With the former input, the epoch aborts. |
| `test_first_checkpoint_opens_an_array...` | It was expected to fail, and needed an answer during the outage. Waiting for its end now passes. |
| `CredentialTest`, for ended credentials | They may release and prune pins. These tests do not check whose. |
| the lost changes in `LostMapTest`, `RejoinTest` and `RemovalTest` | They expect `timeout` instead of success, since such a change is no longer confirmed. |
| `RestartOfAllCoordinatorsDoesNotDelayOpenContainer` | It asserts the `timeout` of the newest snapshot, which is the open part of its bug. |
| `RunningClientOutlivesALostServer`, `OriginalDisksKeepTheirReplicas...` | They no longer cover a write that failed before the restart, and a deletion that a power cut undoes. |
