# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry describes the
code of its time; the [manual](../README.md#documentation) describes the present. The last column names what has superseded an
entry, or a part of it.

| Directory | Content |
|---|---|
| `design/` | decisions, listed below by subject |
| `measurements/` | past measurements, and the results of checks and reviews |
| [`bugs/`](bugs/README.md) | one file per bug, by area, with an index of each one's status |

## Commits and runs

| Entry | Subject | Superseded |
|---|---|---|
| [commit-protocol](design/commit-protocol.md) | one log entry and a digest proof decide an epoch | |
| [where-the-time-goes](measurements/where-the-time-goes.md) | the main job on 400 machines, phase by phase, against its limit | |
| [faults-and-restart](measurements/faults-and-restart.md) | the same under faults and in the restart, for 0.9.0 and 0.10.0 | |
| [final-comparison](measurements/final-comparison.md) | 0.9.0 against 0.8.0, the first version and Ceph | |
| [compressed-year](measurements/compressed-year.md) | 35,040 checkpoints through a rack's loss, growth and an upgrade | |
| [commit-time](measurements/commit-time.md) | where a commit's time goes on one machine | |
| [deferred-replication](design/deferred-replication.md) | a commit with two copies, and the third afterwards | |
| [erasure-coded-commit](design/erasure-coded-commit.md) | a commit with a 2+1 code: built, measured and reverted | |
| [runs](design/runs.md) | the base rule, the takeover and the checkpointer | the base rule, by [read-epoch](design/read-epoch.md) |
| [read-epoch](design/read-epoch.md) | the program states what it has read | |
| [restart-after-loss](design/restart-after-loss.md) | keeping launches apart after lost data or a lost log | |
| [runs](design/runs.md) | the base rule, the takeover and the checkpointer | |
| [restart-after-loss](design/restart-after-loss.md) | keeping launches apart after lost data or a lost log | the search for an intact epoch, by [restart-choice](design/restart-choice.md) |
| [restart-choice](design/restart-choice.md) | an operator chooses the restart epoch; the write epoch of an object | |
| [earlier-runs](design/earlier-runs.md) | keeping earlier runs from a restart choice or a rollback | |
| [copy-counts](design/copy-counts.md) | what a copy count covers | |
| [timeouts](design/timeouts.md) | timeouts across leaders; one table, clock and connection class | |
| [pin-lifetime](design/pin-lifetime.md) | time to live, and the pins of killed readers | |
| [ordinary-pins](design/ordinary-pins.md) | restart pins, borrowers, and the pins of Dask datasets | |
| [retention-by-age](design/retention-by-age.md) | age rules, and the clock that they use | |
| [epoch-profiles](design/epoch-profiles.md) | recording where an epoch's time went | |

## Coordinators

| Entry | Subject | Superseded |
|---|---|---|
| [leader-overload](design/leader-overload.md) | counts instead of scans, bounded steps, and a queue of seals for many jobs | |
| [commit-cost](design/commit-cost.md) | seals on the written groups only, postponed directives, and reports with exceptions | |
| [sending-only-changes](design/sending-only-changes.md) | directives and reports omit what has not changed | |
| [scale-targets](measurements/scale-targets.md) | the ten targets for many jobs, servers, segments and arrays, and what bounds the two misses | |
| [consensus-library](design/consensus-library.md) | libraft, and its workarounds | the recovery rule, by [coordinator-recovery](design/coordinator-recovery.md) |
| [coordinator-recovery](design/coordinator-recovery.md) | recovery with a coordinator missing, and replacement | |
| [log-identity](design/log-identity.md) | detecting a stale log, and rebuilding it from the servers | |
| [witnesses](design/witnesses.md) | intersecting quorums for confirming a change and for accepting a log | |
| [majority-restart](design/majority-restart.md) | resuming with a bare majority of the coordinators, and changing their number | |
| [roster-in-the-log](design/roster-in-the-log.md) | one leader through a resize or a replacement | |
| [salvaged-pins](design/salvaged-pins.md) | keeping a pin that only an absent coordinator knows | |
| [results-without-witnesses](design/results-without-witnesses.md) | which results a leader confirms while too few witnesses run | |
| [rejoin-after-lost-revisions](design/rejoin-after-lost-revisions.md) | a server with lost revisions keeps its data | |
| [removals-count-recorded-members](design/removals-count-recorded-members.md) | a removal counts only copies that no restart can lose | |
| [blocked-histories](design/blocked-histories.md) | completing a forced rebuild of the log | |
| [log-migration](design/log-migration.md) | old log formats in a frozen copy of the state machine | |
| [coordinator-liveness](design/coordinator-liveness.md) | three ways in which the coordinators stalled | the leader's handover, by [control-plane](design/control-plane.md) |
| [control-plane](design/control-plane.md) | gateways, so that overload only queues | |
| [control-plane-cost](measurements/control-plane-cost.md) | what a launch and a commit cost the leader | |
| [failure-detection](design/failure-detection.md) | false suspicion under load | the detection between servers and the leader, by [server-reports](design/server-reports.md) |
| [server-reports](design/server-reports.md) | reports on change, probes and leader announcements | |
| [membership](design/membership.md) | planning rebuilds, drains and rebalances | |
| [hosts-and-racks](design/hosts-and-racks.md) | minimal moves, maintenance, and the leader's steps in a rack's rebuild | |
| [layouts](design/layouts.md) | ranges of groups for erasure codes, grown clusters and small containers; slots in placement | |
| [drive-sizes](design/drive-sizes.md) | placing replicas by the size of the drives | |
| [member-removal](design/member-removal.md) | removing a member while epochs are open | |

## Replication and the network

| Entry | Subject | Superseded |
|---|---|---|
| [catch-up](design/catch-up.md) | one reconciling pass per replica | transfers as the first choice, by [batch-catch-up](design/batch-catch-up.md); the throttle, by [disk-queue](design/disk-queue.md) |
| [batch-repair](design/batch-repair.md) | streaming a sealed epoch's missing batches | one stream per group, by [batch-catch-up](design/batch-catch-up.md) |
| [batch-catch-up](design/batch-catch-up.md) | fetching only the missed batches of commits | |
| [rack-catch-up](design/rack-catch-up.md) | a returning rack beside checkpoints | |
| [rebuild-under-load](design/rebuild-under-load.md) | a rebuild beside checkpoints | the pauses, by [disk-queue](design/disk-queue.md); discarding later epochs, by [batch-catch-up](design/batch-catch-up.md) |
| [network-roofline](measurements/network-roofline.md) | the write rate on separate machines in 0.2.0 | its figures, by [flow-control](design/flow-control.md) |
| [flow-control](design/flow-control.md) | windows that follow the link | its window rules, by [link-scheduler](design/link-scheduler.md) |
| [piece-memory](design/piece-memory.md) | the memory of writes that arrive in pieces | |
| [memory-budget](design/memory-budget.md) | one budget for a server's queues, open indexes and cache | |
| [descriptor-limit](design/descriptor-limit.md) | running with few file descriptors | |
| [link-scheduler](design/link-scheduler.md) | one scheduler for writes, replies and fetches on lossy and slow links | |
| [fair-shares](design/fair-shares.md) | turns by container, so that a large job does not stall a small one | |
| [checkpoint-tail](measurements/checkpoint-tail.md) | why a few of 400 servers finished late | |
| [slow-servers](design/slow-servers.md) | the leader decides which server writers skip | verdicts once most servers have finished, by [checkpoint-tail](design/checkpoint-tail.md) |
| [checkpoint-tail](design/checkpoint-tail.md) | early verdicts, late skipping, and commits without optional repairs | |
| [skipped-members](design/skipped-members.md) | the leader states the one member that a group gives up | |
| [background-traffic](design/background-traffic.md) | what rebuilds and catch-ups may take from checkpoints | |
| [write-progress](design/write-progress.md) | what counts as progress of a write or read | |
| [relayed-writes](design/relayed-writes.md) | three copies from the client, or one that a server relays | the choice by a setting alone, by [link-scheduler](design/link-scheduler.md) |
| [own-link-limit](design/own-link-limit.md) | how a host finds out that it should send one copy | |
| [network-threads](design/network-threads.md) | threads for large transfers, and one write connection per server | |
| [event-loop](design/event-loop.md) | the event loop, sockets and disk I/O | |
| [data-path](design/data-path.md) | the server's CPU cost per written byte | recycled files, by [spare-space](design/spare-space.md) |
| [compression](design/compression.md) | the numeric codec against Blosc | |
| [file-compression](design/file-compression.md) | detecting the word size, byte order, alignment and row length of untyped blocks | |
| [file-checkpoints](design/file-checkpoints.md) | `add_files` and `restore_files` | |
| [epoch-history](design/epoch-history.md) | a range of epochs as one lazy dataset | |
| [coordinate-log](design/coordinate-log.md) | checking a dataset's coordinates against uncommitted writes | |

## Storage

| Entry | Subject | Superseded |
|---|---|---|
| [storage-layout](design/storage-layout.md) | segments per epoch | recycled files, by [spare-space](design/spare-space.md); the manifest, by [manifest-log](design/manifest-log.md) |
| [spare-space](design/spare-space.md) | overwriting the files of freed segments | |
| [disk-queue](design/disk-queue.md) | one weighted queue for the disk | the link's shares, by [link-scheduler](design/link-scheduler.md); deleting every file, by [spare-space](design/spare-space.md) |
| [manifest-log](design/manifest-log.md) | the manifest as a log of edits | |
| [index-design](design/index-design.md) | an index per segment | |
| [long-histories](design/long-histories.md) | scans, lookups and analyses with 56,000 segments | |
| [segment-locator](design/segment-locator.md) | finding a key among thousands of segments | |
| [small-records](design/small-records.md) | packing small batches | |
| [aggregation](design/aggregation.md) | freeing old versions: deletion, holes and compaction | |
| [coded-storage](design/coded-storage.md) | fragments in segments, the stored slot, and expansion | |
| [rotated-cells](design/rotated-cells.md) | a cell layout that gives every decomposition the gain of a code | |
| [coded-repair](design/coded-repair.md) | lost batches, damage, verification and the cost of a rebuild in coded groups | |
| [erasing-records](design/erasing-records.md) | range tombstones and punches at scale | |
| [object-ids](design/object-ids.md) | colliding ids, and their migration | |
| [container-rewrite](design/container-rewrite.md) | `epochstore upgrade`, which ends those ids | |
| [space-admission](design/space-admission.md) | securing the coordinators' and manifests' space before a request is logged | |
| [disk-space](design/disk-space.md) | keeping room for the next checkpoint | |
| [quotas](design/quotas.md) | what a container's quota counts, and where it is checked | |
| [failed-disks](design/failed-disks.md) | a failed disk under a running server | |
| [salvage](design/salvage.md) | repair without an intact replica, and lost data | |
| [salvage-suppliers](design/salvage-suppliers.md) | copies that supply records, but decide nothing | |
| [name-digest](design/name-digest.md) | proving that a loss hides no name, and spares a later one | |
| [salvage](design/salvage.md) | repair without an intact replica, and lost data | most gaps, by [index-copies](design/index-copies.md) |
| [accepted-loss-count](design/accepted-loss-count.md) | replacing a replica that has missed the acceptance of a loss | |
| [index-copies](design/index-copies.md) | a second copy of each index, instead of proofs by digest | |

## Reads

| Entry | Subject | Superseded |
|---|---|---|
| [read-path](design/read-path.md) | caches, shared reads and replica choice | the hedge budget, by [restart-reads](design/restart-reads.md) |
| [read-memory](design/read-memory.md) | bounding a server's memory for reads | |
| [restart-reads](design/restart-reads.md) | an even load and compressed replies in a restart | |
| [restart-copies](design/restart-copies.md) | stored blocks from the disk to the caller, with one hash | |
| [coded-reads](design/coded-reads.md) | cell reads, and degraded reads that slow no other server | |
| [restart-balancing](design/restart-balancing.md) | moving a restart's work away from slow servers | |
| [restart-server-cost](design/restart-server-cost.md) | a server's cost in a coded restart | |
| [coded-read-ahead](design/coded-read-ahead.md) | a coded restart reads spans of small fragments, and keeps each until it is read | |
| [read-connections](design/read-connections.md) | the read p99 beside a checkpoint is the handshake of a new connection | |
| [mount](design/mount.md) | a virtual NetCDF-4 file on FUSE | |
| [customer-shape](measurements/customer-shape.md) | two runs of 20,000 processes on 400 servers, and what they left | |

## Clients and bindings

| Entry | Subject | Superseded |
|---|---|---|
| [client-structure](design/client-structure.md) | one client core for application threads and the simulator | |
| [client-write-path](design/client-write-path.md) | buffering and batching with bounded memory | |
| [backlog](design/backlog.md) | letting the model compute while its checkpoint drains, and the rank's CPU time | |
| [coded-writes](design/coded-writes.md) | batch version 2, the fused encoder, and the checkpoint time of erasure codes | |
| [agent](design/agent.md) | one agent per client host, and the host budget | a coordinator connection per process, by [agent-sessions](design/agent-sessions.md) |
| [agent-sessions](design/agent-sessions.md) | coordinator requests through the agent, and fencing a resumed one | |
| [catalog](design/catalog.md) | avoiding a lookup and a declaration per field and process | |
| [automatic-chunk-shape](design/automatic-chunk-shape.md) | the default chunk shape and `group_count` | |
| [unseen-failures](design/unseen-failures.md) | outcomes that a program never observed | |
| [catalog-pages](design/catalog-pages.md) | lookups in a catalog of more than 8,192 objects | |
| [bindings](design/bindings.md) | C, Fortran and Python over one shared library | |
| [python-commit-futures](design/python-commit-futures.md) | one thread for all asynchronous commits | |
| [exact-conversions](design/exact-conversions.md) | exact values in NumPy, xarray and NetCDF | |
| [xarray-reads](design/xarray-reads.md) | pointwise selection and Dask chunks | |
| [dask-writes](design/dask-writes.md) | one epoch from many Dask workers | |
| [copies](design/copies.md) | rollback, archives and restart files | |
| [complete-copies](design/complete-copies.md) | relaunches, incomplete trees and damaged archives | relaunches, by [launch-tokens](design/launch-tokens.md) |
| [exact-restores](design/exact-restores.md) | restored and mounted files are exact, or an error | |
| [queued-reads](design/queued-reads.md) | the queue of reads in C and Fortran | |
| [launch-tokens](design/launch-tokens.md) | identifying a launch; existing and unfinished files | |

## Code

| Entry | Subject | Superseded |
|---|---|---|
| [code-structure](design/code-structure.md) | include cycles, typed ids, and the mechanisms that were not unified | |

## Deployment

| Entry | Subject | Superseded |
|---|---|---|
| [local-process-management](design/local-process-management.md) | identifying and stopping node processes | |
| [portable-build](design/portable-build.md) | building for glibc 2.28, and testing under Slurm | |
| [encryption](design/encryption.md) | TLS 1.3 with pre-shared keys, and what it costs | |
| [key-rotation](design/key-rotation.md) | replacing the cluster key under running jobs | |
| [access-control](design/access-control.md) | snapshot locks, kinds of credentials, and the audit log | |
| [upgrades](design/upgrades.md) | a format fingerprint in the handshake; rolling upgrades with gates and recorded formats | |
| [file-versions](design/file-versions.md) | keeping the previous release from changing a finalized node's files | |

## Checks

| Entry | Subject | Superseded |
|---|---|---|
| [simulator](design/simulator.md) | the whole-system simulator, and the faults that it found | |
| [ci-schedule](design/ci-schedule.md) | the time of the whole test run, and races between tests | |
| [model-check](design/model-check.md) | the Spin model | |
| [mutation-checks](measurements/mutation-checks.md) | whether the checks notice a removed safeguard | |
| [promise-check](measurements/promise-check.md) | the fault harness, its findings, and its runs of 0.2.0 and 0.3.0 | |
| [launch-checker](design/launch-checker.md) | checking relaunches and recovery commands | |
| [rollback-and-retention-checks](design/rollback-and-retention-checks.md) | rollbacks and age rules in the simulator and the launch checker | |
| [manual-review](measurements/manual-review.md) | what became of the manual's exceptions and contradictions | |
| [testers-leads](measurements/testers-leads.md) | suspected bugs without a script, and which of them repeated | |
| [dependency-review](measurements/dependency-review.md) | the code's assumptions against the kernel, libraft, ISA-L, OpenSSL, libfuse and HDF5 | |

## Measurements

| Entry | Subject | Superseded |
|---|---|---|
| [baseline](measurements/baseline.md) | the first commit on which the main job ran | wholly, by [performance](../docs/reference/performance.md) |
| [targets-0.2.0](measurements/targets-0.2.0.md) | version 0.2.0 against its targets and Ceph | where [performance](../docs/reference/performance.md) or [scaling](../docs/reference/scaling.md) has the figure |
| [ceph-comparison](measurements/ceph-comparison.md) | how the benchmark uses RADOS | |
| [disk-roofline](measurements/disk-roofline.md) | what limits the virtual disk | |
| [memory-bandwidth](measurements/memory-bandwidth.md) | what bounds the real-size writes and restarts on one machine | |
| [scale-simulator](measurements/scale-simulator.md) | simulated launches and commits of up to 40,000 processes | |
| [earlier-manual-figures](measurements/earlier-manual-figures.md) | copy rates, blocked time and deferred replication before 0.9.0 | |
| [benchmark-cost](measurements/benchmark-cost.md) | the cost of generating and verifying the payload | |
| [fix-costs-0.10.0](measurements/fix-costs-0.10.0.md) | the fixes of 0.10.0 against 0.9.0, and the rolling upgrade between them | |
| [fix-costs](measurements/fix-costs.md) | version 0.5.0 against 0.4.0 | |
| [loss-redesign-costs](measurements/loss-redesign-costs.md) | the redesigns of 0.9.0 against 0.8.0 | |
