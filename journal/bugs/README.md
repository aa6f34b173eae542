# Bugs

Each file records one bug, and starts with its title and a line `Status: open`, `limit` or `fixed`.
A *limit* has no possible fix, so the product behaves safely and the manual states it.
`scripts/index_bugs.py` writes this page.

## agent

| Status | Bug |
|---|---|
| open | [A full host budget was exceeded by one record per process](agent/host-budget-exceeded-by-one-record.md) |
| fixed | [An aborted epoch blocked the other writers of a host budget](agent/aborted-epoch-blocks-host-budget.md) |
| fixed | [A running job cannot start another agent after `coordinator replace`](agent/agent-cannot-restart-after-coordinator-replace.md) |
| fixed | [A client without `trusted_network` sent plaintext through a shared agent](agent/agent-ignores-encryption-settings.md) |
| fixed | [A value that the host budget refused in `update()` aborted the epoch](agent/budget-refusal-of-update-aborts-epoch.md) |
| fixed | [Closing one client left its process without a share of the host budget](agent/closed-client-releases-process-share.md) |
| fixed | [The host budget was exceeded, refused valid writes, or aborted the epoch](agent/host-budget-accounting.md) |
| fixed | [One process's large read delayed the other processes of its agent](agent/large-read-delays-agent-processes.md) |
| fixed | [A new process waited for a paused agent longer than a short writer_timeout](agent/new-process-waits-for-paused-agent.md) |
| fixed | [Each client of a process counted as a process in the host budget](agent/readers-shrink-host-budget.md) |

## archives

| Status | Bug |
|---|---|
| fixed | [Without `force`, the API's rollback fenced a live writer](archives/api-rollback-fences-live-writer.md) |
| fixed | [A collective rollback fenced its own job](archives/collective-rollback-fences-own-job.md) |
| fixed | [Two mounts that started together on one directory gave one job the other's container](archives/concurrent-mounts-stack.md) |
| fixed | [A catch-up or rebuild blocked all commits if disks were slower than links](archives/copies-starve-writers.md) |
| fixed | [A clone or import makes a current field count as outdated](archives/copy-loses-write-epochs.md) |
| fixed | [A rollback, clone or import of a partly written array needs more space than its source](archives/copy-of-partly-written-array-exceeds-quota.md) |
| fixed | [A run that had not written last could undo a rollback](archives/earlier-run-undoes-rollback.md) |
| fixed | [`export` confirmed an archive that was not on the disk, or was another cluster's](archives/export-confirms-unsynced-archive.md) |
| fixed | [`export_netcdf` raised `TypeError` for byte strings with a list of markers](archives/export-fails-on-list-of-byte-markers.md) |
| fixed | [The last process of an export missed damage that keeps a file's size and times](archives/export-silent-damage-between-ranks.md) |
| fixed | [A repeated export confirmed a copied archive whose manifest and log were not on the disk](archives/export-trusts-copied-manifest.md) |
| fixed | [A failed `import` deleted the container in which another job waited](archives/failed-import-fails-waiting-import.md) |
| fixed | [A failed `import` or clone left an empty container](archives/failed-import-leaves-container.md) |
| fixed | [`container rollback --force` advised `--force`](archives/forced-rollback-advises-force.md) |
| fixed | [The import of an edited NetCDF export changed which elements are missing](archives/import-unmasks-edited-export.md) |
| fixed | [Input files crashed the importing process](archives/input-files-crash-import.md) |
| fixed | [An interrupted rollback made every later increment of its client abort](archives/interrupted-rollback-blocks-later-epochs.md) |
| fixed | [An interrupted rollback kept owning the container](archives/interrupted-rollback-keeps-ownership.md) |
| fixed | [A suspended rollback kept another run's objects](archives/paused-rollback-keeps-foreign-objects.md) |
| fixed | [A parallel copy with `--omit-lost` drops intact keys](archives/ranks-copy-different-plans.md) |
| fixed | [During a server outage, a reader of the mount survived SIGKILL for a minute](archives/reader-of-mount-cannot-be-killed.md) |
| fixed | [A repeated export completed an archive that another of its processes had found damaged](archives/repeated-export-republishes-damage.md) |
| fixed | [A successful rollback had another run's objects](archives/rollback-includes-lower-epoch.md) |
| fixed | [A rollback did not fence a job whose opening process had exited](archives/rollback-misses-run-with-exited-opener.md) |
| fixed | [A job's second collective rollback fenced it, if it had several writers but not rank 0](archives/second-rollback-fences-own-job.md) |
| fixed | [A signal interrupted only one thread of a copy](archives/signal-interrupts-one-copy-thread.md) |
| fixed | [The simulator's rollback planned its copy inside the open epoch](archives/simulated-rollback-plans-in-open-epoch.md) |
| fixed | [A slow listing aborted a parallel rollback](archives/slow-listing-aborts-parallel-rollback.md) |
| fixed | [Slow reads aborted the epoch of a rollback or clone](archives/slow-reads-of-a-copy-abort-its-epoch.md) |

## client

| Status | Bug |
|---|---|
| open | [An aborted checkpoint checked calls against a guessed array specification](client/aborted-checkpoint-guesses-array-spec.md) |
| open | [A coded restart waited for its slowest servers, and repeated its requests under overload](client/coded-restart-waits-for-slow-servers.md) |
| open | [With a rack down, a coded restart of small records takes six times as long](client/degraded-restart-sends-tiny-messages.md) |
| open | [A failed allocation inside a call aborted the process](client/failed-allocation-aborts-process.md) |
| open | [Ctrl-C deadlocks an mpi4py job whose ranks are not all in the collective call](client/interrupted-rank-waits-forever.md) |
| open | [Many slow hosts with large records do not fill their links](client/slow-hosts-wait-for-piece-memory.md) |
| limit | [`require_array` failed in a checkpoint that a server outage had aborted](client/aborted-checkpoint-stops-model.md) |
| limit | [The backlog can exhaust a hidden cgroup that another container shares](client/backlog-ignores-hidden-sibling.md) |
| limit | [gfortran copies a component section, which can overflow the stack](client/fortran-copies-component-section.md) |
| fixed | [An interrupted call took effect after the client's next call](client/abandoned-call-applies-after-later-call.md) |
| fixed | [An aborted checkpoint waited for `unreachable_timeout` per object](client/aborted-checkpoint-waits-per-object.md) |
| fixed | [The backlog got a model killed in a Linux container](client/backlog-exceeds-hidden-limit.md) |
| fixed | [The backlog ignored memory peaks that the job had already reached](client/backlog-ignores-peaks.md) |
| fixed | [The search for movable cells saturated an agent's thread](client/balancing-saturates-the-agent.md) |
| fixed | [A signal or a second thread committed part of one call](client/call-commits-in-part.md) |
| fixed | [In an outage, `open_array` of a client's own array stopped the model](client/catalog-change-hides-own-array.md) |
| fixed | [A signal handler or a second thread crashed a checkpointer](client/checkpointer-reentrancy-crash.md) |
| fixed | [A process that a daemon thread had forked aborted its own epoch](client/child-of-daemon-thread-aborts-its-epoch.md) |
| fixed | [A client kept the state of every deleted container](client/client-keeps-deleted-containers.md) |
| fixed | [A coded read could outlast `unreachable_timeout` if a third member was silent or had a failing disk](client/coded-read-ignores-timeout.md) |
| fixed | [A pending commit's future hung in a forked child](client/commit-future-hangs-in-forked-child.md) |
| fixed | [Copies of a client lost what distinguished the original](client/copies-of-clients.md) |
| fixed | [A key of a deleted container read as absent](client/deleted-container-reads-as-absent-key.md) |
| fixed | [`delete_container` sent a cached name, and then always failed](client/deletion-uses-cached-name.md) |
| fixed | [An empty Fortran section beyond its array stopped the program](client/empty-fortran-section-stops-program.md) |
| fixed | [An exit waited for a commit that only its own unfinished rank delayed](client/exit-waits-for-own-rank.md) |
| fixed | [A limit on threads or epoll subscriptions ended the process](client/failed-thread-creation-aborts-process.md) |
| fixed | [One server's faulty link blocked every checkpoint](client/faulty-link-blocks-commit.md) |
| fixed | [A finished future kept its client](client/finished-future-keeps-client.md) |
| fixed | [A thread's first failed allocation ended the process](client/first-bad-alloc-ends-process.md) |
| fixed | [`connect` hung in a forked child](client/forked-child-blocks-in-openssl.md) |
| fixed | [`connect` hangs in a child that inherits a lock of libsodium or of the loader](client/forked-child-inherits-locks.md) |
| fixed | [Fortran's `queue_read` wrote to other memory than its target](client/fortran-queued-read-misses-target.md) |
| fixed | [Fortran threads received each other's string lengths](client/fortran-threads-share-string-lengths.md) |
| fixed | [A model that freed its MPI communicator died at its next checkpoint](client/freed-communicator-stops-model.md) |
| fixed | [A member with a hung disk stalled a coded read for 30 s](client/hung-member-stalls-coded-read.md) |
| fixed | [An interrupt inside `open_checkpoint()` hung an MPI job's last checkpoint](client/interrupt-breaks-collective.md) |
| fixed | [The second checkpoint of a server outage stopped the model](client/lookup-timeout-stops-model.md) |
| fixed | [Paused slow writers held a server's memory for pieces in turn](client/paused-slow-writers-hold-memory-in-turn.md) |
| fixed | [Responses in pieces throttled a distant reader, or started again](client/pieces-throttle-distant-reader.md) |
| fixed | [`run_queued_reads` succeeds without filling the destinations](client/queued-reads-succeed-without-data.md) |
| fixed | [`run_queued_reads` succeeded while another thread was still making the read](client/queued-run-returns-before-data.md) |
| fixed | [A stuck read waited for a server that answered other requests](client/read-waits-for-server-that-answers-others.md) |
| fixed | [After one failure, `run_queued_reads` kept failing in a thread that did not queue again itself](client/requeued-reads-keep-failing.md) |
| fixed | [Several slow readers of very large chunks delayed other readers](client/several-slow-readers-delay-large-reads.md) |
| fixed | [`copy.copy` of a container failed](client/shallow-copy-of-container-fails.md) |
| fixed | [A short silence aborted a checkpoint that was older than `unreachable_timeout`](client/short-outage-aborts-long-checkpoint.md) |
| fixed | [A rollback ignored a signal while its servers were unreachable](client/signal-reaches-one-thread.md) |
| fixed | [A coded read timed out if one decoding took longer than `unreachable_timeout`](client/slow-decoding-times-out.md) |
| fixed | [A slow reader of large chunks delayed other readers, or was disconnected until it failed](client/slow-reader-delays-others.md) |
| fixed | [A reader's own suspension counts toward `unreachable_timeout`](client/suspension-counts-toward-read-timeout.md) |
| fixed | [`EPOCHSTORE_ENCRYPT_LOOPBACK=true` sends plain text, and an abort reason reaches the terminal unescaped](client/unchecked-setting-and-abort-reason.md) |
| fixed | [`update(tqdm(iterator))` stored only one pair](client/update-drops-pairs-of-wrapped-iterator.md) |
| fixed | [`update()` of a lazy mapping held all its values in memory](client/update-holds-whole-mapping.md) |
| fixed | [`update()` stored another key's bytes from a reused buffer](client/update-stores-reused-buffer.md) |
| fixed | [`should_interrupt` aborted a moved checkpoint after `commit_async`](client/upload-thread-polls-interrupt.md) |
| fixed | [An epoch's with block ended normally after the exit handler had aborted it](client/with-block-hides-abort-at-exit.md) |
| fixed | [`asyncio.wrap_future` marked an abort as observed](client/wrapped-future-hides-abort.md) |
| fixed | [A write under `ulimit -v` ended the process](client/write-takes-memory-reserve.md) |

## conflicts

| Status | Bug |
|---|---|
| fixed | [A client's base moved without a read by its caller](conflicts/base-moves-without-a-read.md) |
| fixed | [A stale increment committed after its client had changed its `run_id`](conflicts/changed-run-id-loses-update.md) |
| fixed | [Rank 0's clean-up after a model conflicted with its own job](conflicts/cleanup-after-model-conflicts.md) |
| fixed | [A dependency hid an earlier update of its run from `base_epoch`](conflicts/dependency-hides-update-of-its-run.md) |
| fixed | [A commit with `base_epoch` hid a peer's update from the client's next run](conflicts/explicit-base-in-shared-run-loses-update.md) |
| fixed | [`base_epoch` turned off the check for another rank's update](conflicts/explicit-base-loses-peer-update.md) |
| fixed | [A failed `open_mfdataset` moves the base](conflicts/failed-mfdataset-moves-base.md) |
| fixed | [An `open_dataset` that failed in xarray moved the base](conflicts/failed-open-dataset-moves-base.md) |
| fixed | [A failed takeover dropped the dependency on an unobserved abort](conflicts/failed-takeover-drops-dependency.md) |
| fixed | [A forked child blocked on the mutex of `ReadItems`](conflicts/forked-child-blocks-on-read-items.md) |
| fixed | [An epoch did not see the objects of a lower one that its rank opened later](conflicts/late-dependency-hides-objects.md) |
| fixed | [An epoch committed without a lower one that its rank opened later](conflicts/lower-epoch-opened-later-is-no-dependency.md) |
| fixed | [An open in `preprocess` hid a conflict](conflicts/mfdataset-base-is-last-open.md) |
| fixed | [New ranks could follow an undecided setup epoch only with their first join](conflicts/new-ranks-abort-second-pipelined-epoch.md) |
| fixed | [After a large job, a rank conflicted over new keys and its own](conflicts/own-keys-conflict-after-large-job.md) |
| fixed | [`open_mfdataset(parallel=True)` hid a conflict](conflicts/parallel-open-hides-conflict.md) |
| fixed | [A commit of another client of the same run hid a conflict](conflicts/peer-commit-hides-other-run.md) |
| fixed | [One rank's dependency hid a conflict from the other ranks](conflicts/peer-dependency-hides-conflict.md) |
| fixed | [A repeated `submit` lost an update](conflicts/repeated-submit-loses-update.md) |
| fixed | [A retry that selected the same epoch again lost an update](conflicts/retry-of-selected-epoch-loses-update.md) |
| fixed | [A scattered or delayed source of `open_mfdataset` got no base](conflicts/scattered-source-sets-no-base.md) |
| fixed | [A shared connection or rank 0 hid a conflict](conflicts/shared-client-hides-conflict.md) |
| fixed | [A job conflicts with its own single-rank epoch after a change of `run_id`](conflicts/single-rank-epoch-conflicts-with-next-run.md) |
| fixed | [A stale increment committed beyond the write-set limits](conflicts/stale-increment-beyond-write-set-limits.md) |
| fixed | [The epochs of task results reached too few or too many callers](conflicts/task-epochs-reach-wrong-client.md) |
| fixed | [Plain values of a Dask task hid a conflict](conflicts/task-values-hide-conflict.md) |
| fixed | [The record of read items exempted too much](conflicts/unrecorded-read-loses-peer-update.md) |
| fixed | [A large epoch of another client of the run hid a conflict](conflicts/widened-epoch-of-same-run-hides-conflict.md) |

## coordinators

| Status | Bug |
|---|---|
| open | [A coordinator cannot start on a read-only disk](coordinators/read-only-coordinator-cannot-start.md) |
| open | [If most ranks are restarted, a killed one costs `stall_timeout`](coordinators/restarted-majority-hides-killed-rank.md) |
| limit | [An inherited commit blocked readers while a drive hung](coordinators/inherited-commit-blocks-readers.md) |
| fixed | [Epochs that could not commit delayed other jobs by a minute](coordinators/blocked-epochs-hold-seal-slots.md) |
| fixed | [Epochs behind a paused writer delay the commits of other containers](coordinators/blocked-epochs-take-seal-slots.md) |
| fixed | [A command reported a missing leader while servers were down](coordinators/command-timeout-blames-coordinators.md) |
| fixed | [A directive or report above the frame limit locked out every server](coordinators/control-messages-exceed-frame-limit.md) |
| fixed | [Elections repeated with 400 servers and 4,000 containers](coordinators/election-loop-with-many-containers.md) |
| fixed | [An empty epoch blocked readers after unnoticed drive failures](coordinators/empty-commit-on-failed-drives.md) |
| fixed | [An ended client counted as connected, and aborted its run's next epoch](coordinators/ended-client-counts-as-connected.md) |
| fixed | [A rollback without force stopped a live run after a resumed owner had ended](coordinators/ended-owner-unprotects-live-run.md) |
| fixed | [A rename that failed for lack of space lost a coordinator's log](coordinators/failed-rename-loses-coordinator-log.md) |
| fixed | [A failover took containers times servers](coordinators/failover-describes-every-container.md) |
| fixed | [A follower that stalls repeatedly suspends all writers' timeouts](coordinators/flapping-follower-suspends-writer-timeout.md) |
| fixed | [The first version of the roster and of the salvaged pins had six gaps](coordinators/gaps-of-rosters-and-salvaged-pins.md) |
| fixed | [A paused coordinator aborted an epoch with a short stall_timeout](coordinators/gateway-failover-exceeds-stall-timeout.md) |
| fixed | [A late dependency disabled the timeouts of the lower epoch](coordinators/held-finish-disables-timeouts.md) |
| fixed | [`cluster status` says healthy while a coordinator's disk hangs](coordinators/hung-coordinator-reported-healthy.md) |
| fixed | [A job learned the wrong outcome of its checkpoint, or none](coordinators/job-learns-wrong-outcome.md) |
| fixed | [A leader whose link drops only large packets keeps its leadership](coordinators/leader-drops-large-packets.md) |
| fixed | [Running servers refused the leader after a majority restart had lost only queries](coordinators/lost-queries-delay-majority-restart.md) |
| fixed | [Ranks that connect for each checkpoint lost every epoch after the first](coordinators/new-clients-abort-epochs.md) |
| fixed | [One fault during the addition of coordinators stopped the cluster](coordinators/one-fault-stops-an-addition.md) |
| fixed | [One user's pins or epoch number blocked the writer](coordinators/one-user-blocks-the-writer.md) |
| fixed | [Runs in another container disabled `writer_timeout`](coordinators/other-container-disables-writer-timeout.md) |
| fixed | [Open epochs and pinned snapshots blocked while the coordinators were down](coordinators/outage-blocks-open-epochs.md) |
| fixed | [Pipelined small commits took 150 ms each](coordinators/pipelined-commits-wait.md) |
| fixed | [A queued epoch committed on the reports of failed drives, and blocked readers](coordinators/queued-epoch-blocks-readers.md) |
| fixed | [A queued epoch counted a copy on a failed drive](coordinators/queued-epoch-counts-failed-drive.md) |
| fixed | [`node remove` skipped the drain directly after an election](coordinators/removal-after-election-skips-drain.md) |
| fixed | [A replaced coordinator runs again once its host has the newest config](coordinators/replaced-coordinator-returns-with-new-config.md) |
| fixed | [Thousands of ready connections delayed Raft's messages by several steps](coordinators/reports-delay-raft-messages.md) |
| fixed | [A partition during a removal or a replacement of coordinators left two leaders](coordinators/resize-leaves-two-leaders.md) |
| fixed | [If most ranks were restarted, a paused one cost `stall_timeout`](coordinators/restarted-majority-hides-paused-rank.md) |
| fixed | [One restarted rank disabled `writer_timeout`](coordinators/restarted-rank-disables-writer-timeout.md) |
| fixed | [A live owner was fenced without force after a pause](coordinators/resumed-owner-is-fenced.md) |
| fixed | [Each commit cost the leader retained epochs times servers](coordinators/retained-epochs-slow-the-leader.md) |
| fixed | [A saturated leader suspects a few live servers](coordinators/saturated-leader-suspects-live-servers.md) |
| fixed | [Short timeouts aborted the epochs of live ranks](coordinators/short-timeouts-abort-live-ranks.md) |
| fixed | [A sole coordinator drops a damaged last log entry](coordinators/sole-coordinator-drops-damaged-last-entry.md) |
| fixed | [An unconfirmed majority restart blocked the cluster after all coordinators had returned](coordinators/staggered-power-on-blocks-cluster.md) |
| fixed | [A live job was fenced without `force`, a replaced one was not, and a relaunch was refused or delayed](coordinators/takeover-misjudges-live-runs.md) |
| fixed | [A takeover that timed out ended a later launch's ownership](coordinators/timed-out-takeover-ends-later-owner.md) |
| fixed | [commit() and wait_for_epoch() ignored their timeouts](coordinators/waits-ignore-their-timeouts.md) |
| fixed | [Timeouts aborted a rank that made progress, or fired late](coordinators/writer-timeouts-miss-progress.md) |

## datasets

| Status | Bug |
|---|---|
| open | [The engine and the exports disagreed on missing values and packing](datasets/exports-decoded-differently.md) |
| open | [An exchange of a few labels in a large uncommitted coordinate is not detected](datasets/sample-misses-exchanged-labels.md) |
| limit | [Times depended on the Dask chunks of a read](datasets/chunked-read-truncates-times.md) |
| fixed | [The log of an epoch's arrays broke plain use](datasets/array-log-breaks-plain-use.md) |
| fixed | [An assignment stored masked elements as data](datasets/assignment-drops-masks.md) |
| fixed | [An attribute made an exported or mounted variable unreadable](datasets/attribute-hides-netcdf-variable.md) |
| fixed | [Time bounds got the units of another NetCDF group](datasets/bounds-inherit-from-another-group.md) |
| fixed | [xarray could not open the NetCDF export of masked complex numbers](datasets/complex-marker-prevents-open.md) |
| fixed | [Dask workers exited or deadlocked, and a dataset lost its pin](datasets/dask-workers.md) |
| fixed | [Assigning a DataFrame with mixed columns rounded its integers](datasets/data-frame-rounds-integers.md) |
| fixed | [A data variable replaced the coordinate of stored arrays](datasets/data-variable-replaces-coordinate.md) |
| fixed | [`drop_variables="time"` changed the bounds](datasets/dropped-time-changes-bounds.md) |
| fixed | [The xarray engine returned invented dates and durations](datasets/engine-invents-times.md) |
| fixed | [The xarray engine read a missing packed integer as a number](datasets/engine-misses-packed-marker.md) |
| fixed | [`write_dataset` refused what the engine had returned](datasets/engine-result-cannot-be-written.md) |
| fixed | [The NetCDF export and the mount read a missing `bool` as true](datasets/export-turns-missing-booleans-true.md) |
| fixed | [The export of an edited import turned missing elements into data](datasets/export-unmasks-edited-import.md) |
| fixed | [The NetCDF export and the mount read a missing packed integer as a number](datasets/export-unmasks-packed-integers.md) |
| fixed | [A packed integer whose product exceeds 64 bits wraps around in the exports](datasets/exported-product-wraps.md) |
| fixed | [A failed write_dataset() can commit part of its dataset](datasets/failed-write-dataset-commits-in-part.md) |
| fixed | [`write_dataset` failed with the abort of another writer's epoch](datasets/foreign-abort-fails-dataset.md) |
| fixed | [`write_dataset` hung in a forked child](datasets/forked-child-waits-for-commit-lock.md) |
| fixed | [`epochs=` labels an epoch with the last one's dimensions, coordinates or packing](datasets/history-mislabels-epochs.md) |
| fixed | [`import_netcdf` omitted parts of HDF5 files](datasets/import-omits-hdf5-content.md) |
| fixed | [An integer `scale_factor` truncated values](datasets/integer-scale-factor-truncates.md) |
| fixed | [Dask workers kept an epoch handle per killed caller](datasets/killed-caller-leaks-worker-ranks.md) |
| fixed | [A loaded selection kept the client of its closed dataset](datasets/loaded-selection-keeps-client.md) |
| fixed | [A masked 64-bit array with an integer `scale_factor` could not be read](datasets/masked-int64-with-integer-factor.md) |
| fixed | [The package failed with the library versions that it declared](datasets/minimum-versions-fail.md) |
| fixed | [The mount and the Zarr export gave a missing time the reference date](datasets/mount-invents-date.md) |
| fixed | [Missing text was data in a `char` variable](datasets/mount-unmasks-missing-text.md) |
| fixed | [`write_dataset` refused bounds with nanosecond resolution](datasets/nanosecond-bounds-refused.md) |
| fixed | [`epochs=slice(-1, None)` opened all epochs](datasets/negative-epoch-opens-all.md) |
| fixed | [`open_datatree` failed for a nested grid](datasets/nested-grid-prevents-tree.md) |
| fixed | [`export_netcdf` replaced an intact file by one with zeros](datasets/netcdf-export-publishes-zeros.md) |
| fixed | [`import_netcdf` committed values that the file never had](datasets/netcdf-import-of-changed-file.md) |
| fixed | [`import_netcdf` committed wrong values from its copy of an open file](datasets/netcdf-import-reads-wrong-copy.md) |
| fixed | [NetCDF conversions refused valid data, and kept a failed file's space](datasets/netcdf-refusals-and-leaked-space.md) |
| fixed | [The netCDF4 package misreads a variable whose dimension is hidden by one of its group](datasets/netcdf4-misreads-hidden-dimension.md) |
| fixed | [Four more ways in which a dataset relabelled the stored variables](datasets/order-check-misses-cases.md) |
| fixed | [The check of a coordinate's order missed what undecided epochs had written](datasets/order-check-misses-own-epoch.md) |
| fixed | [Concurrent `write_dataset` calls fail, a group loses its coordinates, and a history ignores Ctrl-C](datasets/ordinary-xarray-calls-fail.md) |
| fixed | [The exact masking of packed integers missed markers](datasets/packed-integers-lose-marker.md) |
| fixed | [Pickling blocked while the coordinators were paused](datasets/pickling-blocks-on-paused-nodes.md) |
| fixed | [`write_dataset` relabels stored variables if it reorders a coordinate that is no stored dimension coordinate](datasets/reordered-auxiliary-coordinate.md) |
| fixed | [A dataset with a reversed `lat` relabelled the stored variables](datasets/reordered-coordinate-relabels-variables.md) |
| fixed | [A reversed time coordinate relabelled the stored variables](datasets/reordered-time-relabels-variables.md) |
| fixed | [Rewriting `time` moved the stored `time_bnds` by 150 years](datasets/rewritten-time-moves-bounds.md) |
| fixed | [`write_dataset` broadcast a short Dask block, and unmasked text that had its own marker](datasets/short-block-is-broadcast.md) |
| fixed | [`open_datatree` labelled a nest's subgroup with the root's coordinate](datasets/subgroup-inherits-root-index.md) |
| fixed | [Undecoded bounds kept units that the user had corrected](datasets/undecoded-bounds-keep-stale-units.md) |
| fixed | [A time variable with unwritten elements made `open_dataset` fail](datasets/unwritten-time-prevents-open.md) |
| fixed | [`write_dataset` stored 7.5 s as 7,500 s](datasets/verification-multiplies-durations.md) |
| fixed | [`write_dataset` commits another group's values or masked text, or redefines a repeated coordinate](datasets/write-dataset-commits-other-values.md) |
| fixed | [write_dataset() stores masked elements of Dask blocks as data](datasets/write-dataset-unmasks-dask-blocks.md) |
| fixed | [`write_dataset` verified with another decoding than readers use](datasets/write-dataset-verifies-other-decoding.md) |
| fixed | [The xarray engine returned elements for an empty reversed slice](datasets/xarray-reverses-empty-slice.md) |
| fixed | [A missing `float16` time in a Zarr export is read as the reference date](datasets/zarr-float16-time-read-as-date.md) |
| fixed | [The Zarr export did not mask a Latin-1 marker](datasets/zarr-unmasks-latin1-marker.md) |

## files

| Status | Bug |
|---|---|
| open | [A classic NetCDF file with uncounted records can still be stored](files/uncounted-records-are-stored.md) |
| limit | [`put-files` committed a half-written file whose writer no lease revealed](files/put-files-unseen-writer.md) |
| fixed | [An abort made equal shared copies count as different](files/abort-makes-copies-different.md) |
| fixed | [A rank whose `add_files` had no paths committed half a checkpoint](files/add-files-without-paths.md) |
| fixed | [A concurrent `get-files` hid restored files](files/concurrent-get-files-hides-files.md) |
| fixed | [Equal symbolic links with long targets aborted the checkpoint](files/equal-long-links-abort.md) |
| fixed | [`put-files` stored the mixture that a killed `get-files` had left](files/get-files-cleanup-mixes-checkpoints.md) |
| fixed | [`get-files` did not restore the modes of directories](files/get-files-directory-modes.md) |
| fixed | [A failed rename in `get-files` left files of two checkpoints](files/get-files-fails-between-renames.md) |
| fixed | [`get-files` ignored the operator's restart choice](files/get-files-ignores-restart-choice.md) |
| fixed | [`get-files` failed below a directory that cannot be listed](files/get-files-needs-listable-parent.md) |
| fixed | [`get-files` deleted the files of another running `get-files`](files/get-files-removes-sibling-download.md) |
| fixed | [A handled `SIGHUP` ended a read of the mount with `EINTR`](files/handled-signal-ends-mounted-read.md) |
| fixed | [`put-files` stored a killed writer's HDF5 file that had a user block](files/hdf5-user-block.md) |
| fixed | [An import made the files of an earlier checkpoint current](files/import-makes-stale-files-current.md) |
| fixed | [`get-files --include` succeeded without the requested file](files/include-restores-nothing.md) |
| fixed | [An inherited Slurm step let two MPICH launches share an epoch](files/inherited-slurm-step-hides-mpich-address.md) |
| fixed | [A killed `get-files` left files of two checkpoints](files/killed-get-files-mixes-checkpoints.md) |
| fixed | [The staged files of a killed launch left no space for any relaunch](files/killed-move-fills-drive.md) |
| fixed | [After a killed `restore_files`, a job on other hosts committed no checkpoint](files/killed-restore-blocks-checkpoints.md) |
| fixed | [The mount crashed, failed or blocked, and CDO could not read groups](files/mount-fails-for-ordinary-data.md) |
| fixed | [A failed read of a mounted classic NetCDF file gave zeros](files/mount-short-read-gives-zeros.md) |
| fixed | [The mount showed an earlier checkpoint's files](files/mount-shows-earlier-files.md) |
| fixed | [A moved file with another hard link aborted every checkpoint](files/moved-hard-link-aborts-checkpoint.md) |
| fixed | [A test's `mpiexec` sometimes failed after its ranks had succeeded](files/mpiexec-fails-at-end-of-input.md) |
| fixed | [Selecting single files dropped the modes of their directories](files/parents-lose-their-modes.md) |
| fixed | [A tree with a link and files below it committed, and could not be restored](files/path-below-link-commits.md) |
| fixed | [A pattern omitted the files below a linked or unreadable directory](files/pattern-omits-files.md) |
| fixed | [A paused process blocked `restore_files` on its host for ever](files/paused-restore-blocks-others.md) |
| fixed | [After a power loss, restored files had their size and time, but held zeros](files/power-loss-leaves-zeros.md) |
| fixed | [A `put-files` process could ignore SIGTERM, and join the relaunch](files/put-files-ignores-signal.md) |
| fixed | [`put-files` aborted with `stall_timeout` while it was checking its files](files/put-files-stalls-while-reading.md) |
| fixed | [Repeating a killed `get-files` needed space for three checkpoints](files/repeated-get-files-lacks-space.md) |
| fixed | [Replacing a file gave its group's access to another group](files/replaced-file-changes-group.md) |
| fixed | [`shared` mode stored a mixture of different files](files/shared-mode-mixes-files.md) |
| fixed | [The Slurm guide's restart-file script commits epochs that another node count cannot restore](files/slurm-guide-stores-stale-restart-files.md) |
| fixed | [Move mode let other users read the files of a private directory](files/staging-exposes-private-files.md) |
| fixed | [An earlier launch committed its files over those of its relaunch](files/superseded-launch-commits.md) |
| fixed | [A survivor with an expired launch token fenced the relaunch](files/survivor-fences-relaunch.md) |
| fixed | [A surviving rank can join a relaunch with the same run id and restart count](files/survivor-joins-relaunch.md) |
| fixed | [`put-files` stored the classic NetCDF file of a killed writer](files/truncated-netcdf-is-stored.md) |

## log-recovery

| Status | Bug |
|---|---|
| open | [Listings show changes that a majority restart can undo](log-recovery/listing-shows-unconfirmed-changes.md) |
| open | [A majority restart aborts the running checkpoint](log-recovery/majority-restart-aborts-checkpoint.md) |
| open | [A majority restart can hold an epoch that the servers have freed](log-recovery/restart-holds-freed-epoch.md) |
| fixed | [A majority restart brought back a container whose deletion had succeeded](log-recovery/confirmed-deletion-is-undone.md) |
| fixed | [A cut-off server reports a retained epoch as released](log-recovery/cut-off-server-reports-lost-release.md) |
| fixed | [A cut-off server served a lost commit under a reused epoch number](log-recovery/cut-off-server-serves-lost-commit.md) |
| fixed | [A program can open an aborted number again while the only coordinator with that abort is absent](log-recovery/explicit-number-reopens-lost-abort.md) |
| fixed | [After `rebuild-log`, a repeated export cannot restore a missing manifest](log-recovery/export-after-rebuild-needs-manifest.md) |
| fixed | [A forced `rebuild-log` lost a confirmed epoch although its servers returned](log-recovery/forced-rebuild-blocks-groups-permanently.md) |
| fixed | [After a forced `rebuild-log`, a group's true members dropped their replicas](log-recovery/forced-rebuild-drops-true-members.md) |
| fixed | [After one forced rebuild, a later one lost the newest epoch](log-recovery/forced-rebuild-leaves-wrong-totals.md) |
| fixed | [After a forced `rebuild-log` had missed a release, no rebuild admitted the returning servers](log-recovery/forced-rebuild-misses-release.md) |
| fixed | [After a forced `rebuild-log`, servers returned a commit that a restore had lost](log-recovery/forced-rebuild-serves-lost-commit.md) |
| fixed | [The hold after a restart aborted every checkpoint of a container with a quota](log-recovery/hold-exhausts-quota.md) |
| fixed | [Two hung drives blocked `snapshot create` although other failure domains worked](log-recovery/hung-witnesses-block-named-snapshot.md) |
| fixed | [A lost `node add` of a server that has not started cannot be repeated](log-recovery/lost-addition-cannot-be-repeated.md) |
| fixed | [A server whose addition a majority restart had lost could not return](log-recovery/lost-addition-locks-server-out.md) |
| fixed | [Servers that still have a lost layout abort an epoch of a new one](log-recovery/lost-layout-aborts-epoch.md) |
| fixed | [A running client never committed again after the log had lost a layout](log-recovery/lost-layout-stops-running-client.md) |
| fixed | [A majority restart that lost a replica move stranded committed data](log-recovery/lost-move-strands-committed-data.md) |
| fixed | [A server with a lost revision was told to discard committed data](log-recovery/lost-revision-strands-server.md) |
| fixed | [A majority restart gave out the number of an aborted epoch again](log-recovery/majority-restart-reuses-aborted-epoch.md) |
| fixed | [A new leader held its answers about a commit that had returned](log-recovery/new-leader-forgets-published-commit.md) |
| fixed | [A client never learned of a commit that was 1,024 decisions old](log-recovery/old-commit-reads-as-unknown.md) |
| fixed | [A server that had missed 64 leaderships stopped the service of a rebuilt log](log-recovery/old-server-stops-rebuilt-log.md) |
| fixed | [One rack's outage during a move left a new leader's log unconfirmed](log-recovery/rack-outage-during-move.md) |
| fixed | [`rebuild-log --force` aborted a commit that had returned](log-recovery/rebuild-aborts-returned-commit.md) |
| fixed | [`rebuild-log` admitted a server with a lost commit](log-recovery/rebuild-admits-forked-server.md) |
| fixed | [`rebuild-log` dropped a commit that 16 later ranges of epochs followed](log-recovery/rebuild-drops-commit-before-epoch-gaps.md) |
| fixed | [A second `rebuild-log` dropped a snapshot whose name started with `recovered-`](log-recovery/rebuild-drops-snapshot-by-prefix.md) |
| fixed | [After `rebuild-log`, a snapshot that one server held whole was declared lost](log-recovery/rebuild-forgets-missed-commits.md) |
| fixed | [A rebuilt log admits a lost commit after 64 leaderships](log-recovery/rebuild-forgets-old-fork.md) |
| fixed | [One container's changing snapshot names kept another's from the servers](log-recovery/rebuild-loses-snapshot-names.md) |
| fixed | [`rebuild-log` missed an uninstalled commit among more than 24 pending epochs](log-recovery/rebuild-misses-commit-among-aborted-epochs.md) |
| fixed | [`rebuild-log` refused intact servers after a new layout or a drain](log-recovery/rebuild-refuses-unrecorded-groups.md) |
| fixed | [`rebuild-log` restored a group's former members](log-recovery/rebuild-restores-former-members.md) |
| fixed | [`rebuild-log` counts a rolled-back server as present](log-recovery/rebuild-trusts-rolled-back-server.md) |
| fixed | [Repeated record requests delayed busy servers](log-recovery/record-requests-delay-busy-servers.md) |
| fixed | [After `rebuild-log`, the recovered snapshots aborted a job's checkpoints](log-recovery/recovered-snapshots-exhaust-quota.md) |
| fixed | [A restored log hid a commit that had returned](log-recovery/restored-log-hides-returned-commit.md) |
| fixed | [A restored coordinator log was served](log-recovery/restored-log-is-served.md) |
| fixed | [A commit succeeded without a rank's write, after a majority restart had revived another join](log-recovery/revived-join-confirms-missing-write.md) |
| fixed | [A leader with a stale log aborted a committed epoch](log-recovery/stale-leader-aborts-committed-epoch.md) |
| fixed | [A stale log told a newer credential that its container was deleted](log-recovery/stale-log-denies-credential.md) |
| fixed | [A transfer from a cut-off server lacked a retained epoch](log-recovery/transfer-lacks-retained-epoch.md) |
| fixed | [An unconfirmed backup moved replicas, and a rebuild then lost a confirmed name](log-recovery/unconfirmed-backup-moves-replicas.md) |
| fixed | [After a first start of 0.9.0 on a stale log, a server refuses the current log](log-recovery/upgrade-of-stale-log-makes-revision.md) |

## losses

| Status | Bug |
|---|---|
| limit | [Damage to the same bytes of both manifests loses intact records of that server](losses/damaged-manifests-lose-a-copy.md) |
| limit | [After a loss that an early release accepted, a deletion leaves loss markers](losses/earlier-acceptance-leaves-loss-markers.md) |
| limit | [A rollback or discard after a loss left records under names that it did not know](losses/unnamed-records-remain.md) |
| fixed | [A verification kept reading after its caller had disconnected](losses/abandoned-verification-continues.md) |
| fixed | [`loss accept` counted a coded member that did not answer as marked](losses/acceptance-counts-silent-member-as-marked.md) |
| fixed | [`loss accept` failed directly after the status had reported the loss](losses/acceptance-precedes-other-reports.md) |
| fixed | [`loss accept` left members of a coded group unmarked, and `--omit-lost` failed](losses/accepted-loss-misses-coded-members.md) |
| fixed | [Damage in different aggregated epochs is declared lost](losses/aggregated-epochs-declared-lost.md) |
| fixed | [Aggregation dropped a punch over lost data](losses/aggregation-restores-punched-loss.md) |
| fixed | [One bad sector kept a server from starting](losses/bad-sector-prevents-start.md) |
| fixed | [Restoring an array from a `before-loss` snapshot aborted at every attempt](losses/cached-definition-outlives-loss.md) |
| fixed | [A coded group with three missing fragments once reported no loss](losses/coded-loss-not-reported-once.md) |
| fixed | [The salvage of a coded group needed space for a plain copy on every member](losses/coded-salvage-needs-plain-copy.md) |
| fixed | [A coded salvage overran the buffer of its part](losses/coded-salvage-overflows-part.md) |
| fixed | [Every source of a coded salvage fetched every record](losses/coded-salvage-repeats-fetches.md) |
| fixed | [A commit during `loss accept` leaves a coded group unavailable](losses/commit-strands-coded-acceptance.md) |
| fixed | [A restart discards an epoch that `rebuild-log --commit` has kept](losses/confirmed-commit-is-no-full-checkpoint.md) |
| fixed | [One bad byte made a server discard intact committed data](losses/damage-discards-committed-data.md) |
| fixed | [A damaged batch table lost a server's intact packed batches](losses/damaged-batch-table-loses-a-copy.md) |
| fixed | [Deleting a small array left its loss markers in other groups](losses/deletion-leaves-loss-markers.md) |
| fixed | [After `loss discard --no-snapshot`, a relaunch silently lacked an array](losses/discard-without-snapshot-hides-object.md) |
| fixed | [An earlier loss kept a nearly full group from reporting a second one](losses/earlier-loss-hides-second-loss.md) |
| fixed | [A full server had segments without an index copy](losses/full-server-lacks-index-copies.md) |
| fixed | [A job between two epochs ended a restart choice](losses/idle-writer-ends-restart-choice.md) |
| fixed | [A snapshot that one server holds whole was declared lost](losses/intact-snapshot-declared-lost.md) |
| fixed | [`verify` and salvages of large values exceeded the memory budget](losses/large-values-exceed-memory-in-salvage.md) |
| fixed | [A restart skips the full checkpoints between a loss of names and a damaged newest checkpoint](losses/late-loss-skips-full-checkpoints.md) |
| fixed | [`loss accept` succeeded without a rebuild, or never ended](losses/loss-accept-follows-one-report.md) |
| fixed | [`loss accept` waited for a member whose flush kept failing](losses/loss-accept-waits-for-failing-flush.md) |
| fixed | [After `loss accept`, declaring a name marked new data as lost](losses/loss-marker-covers-new-data.md) |
| fixed | [After two losses, a relaunch loaded step 1 instead of step 19](losses/lost-attributes-skip-checkpoints.md) |
| fixed | [After `loss accept`, lost data read as zeros or as absent](losses/lost-data-reads-as-absent.md) |
| fixed | [The `loss accept` of 0.9.0 let a returning disk undo it, also after the finalization](losses/old-command-accepts-loss-without-count.md) |
| fixed | [A peer's read error marked intact coded replicas as damaged](losses/peer-read-error-flags-intact-replicas.md) |
| fixed | [A restart discarded intact epochs after `loss accept` of recovered data](losses/recovered-loss-keeps-snapshot.md) |
| fixed | [`loss accept` failed beside frequent commits](losses/released-epoch-fails-acceptance.md) |
| fixed | [A run that started before a restart choice ended it](losses/restart-choice-ended-by-earlier-run.md) |
| fixed | [After `loss discard`, a restart loaded a checkpoint without the lost objects](losses/restart-loads-epoch-of-discard.md) |
| fixed | [A disk that returned after `loss accept` put lost objects into later epochs](losses/returning-disk-undoes-accepted-loss.md) |
| fixed | [A running unmodified model ended a restart choice](losses/running-model-ends-restart-choice.md) |
| fixed | [A salvage ignored the only intact copy on a disk from before an accepted loss](losses/salvage-ignores-earlier-disk.md) |
| fixed | [The salvage of a finely written chunk blocked its servers](losses/salvage-of-strided-chunk-blocks-servers.md) |
| fixed | [The pause after a failed salvage also delayed transfers](losses/salvage-pause-delays-transfer.md) |
| fixed | [After a salvage, punched elements read as lost again](losses/salvage-restores-punched-loss.md) |
| fixed | [A salvage reported a loss although a member had the intact record](losses/salvage-withholds-indexed-record.md) |
| fixed | [A salvage reported a loss although a member had the intact, rewritten record](losses/salvage-withholds-rewritten-record.md) |
| fixed | [An epoch that waited during `loss accept` made lost elements read as zeros](losses/seal-verdict-outlives-loss.md) |
| fixed | [After one accepted loss, a coded group never reported the loss of three disks](losses/second-coded-loss-is-never-reported.md) |
| fixed | [After a second loss, tables that a later, intact epoch created read as lost](losses/second-loss-marks-later-names.md) |
| fixed | [A second loss sent a restart back before the first loss](losses/second-loss-revives-lost-names.md) |
| fixed | [A run that had lost two epochs was not fenced by its successor](losses/second-lost-epoch-is-not-fenced.md) |
| fixed | [`loss accept` discarded intact data after space had been freed](losses/unproven-loss-is-accepted.md) |
| fixed | [Servers deleted a certified segment that they could not open at their start](losses/unreadable-segment-is-deleted.md) |
| fixed | [`verify` and the scrubber missed damage](losses/verification-trusts-caches.md) |
| fixed | [`verify` failed while replicas moved](losses/verify-keeps-first-map.md) |

## operations

| Status | Bug |
|---|---|
| open | [A credential's holder can pose as a node to its other holders](operations/credential-holder-poses-as-node.md) |
| open | [A server that is cut off from the coordinators accepts a revoked credential](operations/cut-off-server-accepts-revoked-credential.md) |
| fixed | [`mount -- COMMAND` changed arguments in brackets](operations/arguments-lose-brackets.md) |
| fixed | [The audit log omits writes with the cluster key, and the count of denials at a stop](operations/audit-log-omits-cluster-key.md) |
| fixed | [A blocked log sink stopped a node](operations/blocked-log-stops-commits.md) |
| fixed | [`cluster up` resolved host names one at a time, outside its timeout](operations/cluster-up-resolves-names-serially.md) |
| fixed | [`put` stored standard input for the value `++`, and `ls` printed different attributes alike](operations/command-line-changes-values.md) |
| fixed | [A host list drops hosts after a comment, and `node add` replaces a linked config](operations/config-input-loses-hosts-and-links.md) |
| fixed | [A drive mounted at `data/NODE` beside the config escapes the check for unmounted drives](operations/default-directory-on-unmounted-drive.md) |
| fixed | [One down server hid the alert for its rack's coordinator](operations/down-server-hides-coordinator-alert.md) |
| fixed | [An empty `--config` or `--directory` selected the cluster of `EPOCHSTORE_CONFIG`](operations/empty-path-selects-default-cluster.md) |
| fixed | [Ended credentials leaked pins, filled the limits or blocked a reader](operations/ended-credential-harms-others.md) |
| fixed | [Machines with one short host name were taken for one machine](operations/equal-short-host-names.md) |
| fixed | [A failed drive had no alert once its replicas were rebuilt](operations/failed-drive-ends-all-alerts.md) |
| fixed | [A changed failure_domain was ignored unless the address changed too](operations/failure-domain-change-ignored.md) |
| fixed | [The fault harness accepted any abort, and missed fixed fault sequences](operations/fault-harness-accepts-any-abort.md) |
| fixed | [A cluster that is formatted again counts its removed servers and gives them replicas](operations/format-places-groups-on-removed-servers.md) |
| fixed | [A key change locks out servers, or fails a running job](operations/key-change-locks-out.md) |
| fixed | [A new layout was placed on dead servers, and on some that had never started](operations/layout-uses-absent-servers.md) |
| fixed | [A lost rack counted as a failure domain, and removals waited without end](operations/lost-rack-counts-as-domain.md) |
| fixed | [At a low descriptor limit, nothing committed](operations/low-descriptor-limit.md) |
| fixed | [`start-maintenance` ignored a silent server and a full drive](operations/maintenance-ignores-silent-and-full-servers.md) |
| fixed | [With thousands of containers, a scrape of the metrics timed out](operations/metrics-scale-with-containers.md) |
| fixed | [With a monitoring credential, a coordinator that was down had no rack](operations/monitor-credential-omits-coordinator-rack.md) |
| fixed | [`node add --directory site` formats a local drive for root, and `node format` does not repair it](operations/node-add-formats-for-root.md) |
| fixed | [`cluster down` did not find the nodes that systemd had started](operations/nodes-lose-identity-lock.md) |
| fixed | [Nodes did not start below a directory that they could not list](operations/parent-directory-sync-prevents-start.md) |
| fixed | [The status recommended a replacement that was refused](operations/remedy-omits-lost-hosts-flag.md) |
| fixed | [`cluster status` recommends a command that is refused](operations/remedy-refused-after-losing-most-coordinators.md) |
| fixed | [Another host's `--data-directory` is resolved through this host's symbolic links](operations/remote-data-directory-resolved-locally.md) |
| fixed | [The cluster was healthy while a removed server was still a witness](operations/removed-witness-counts-as-healthy.md) |
| fixed | [Replicas moved onto servers in maintenance](operations/replicas-move-to-servers-in-maintenance.md) |
| fixed | [`coordinator resize` made a granted maintenance unsafe](operations/resize-voids-maintenance.md) |
| fixed | [Slow name lookups made `cluster status` report every node down](operations/slow-lookup-reports-nodes-down.md) |
| fixed | [`cluster status --check` succeeded while copies were outstanding, and a routine catch-up was unhealthy](operations/status-check-ignores-outstanding-copies.md) |
| fixed | [Administrative commands tried only a host's second address](operations/status-tries-only-second-address.md) |
| fixed | [A client kept its connection to the wrong server after an address swap](operations/swapped-addresses-misdirect-client.md) |
| fixed | [A server accepted a connection that was meant for a coordinator](operations/swapped-roles-stop-cluster.md) |
| fixed | [The tools took the coordinators and their racks from an outdated config](operations/tools-list-coordinators-from-config.md) |
| fixed | [Two unrelated names of one machine count as two failure domains](operations/two-names-of-one-host.md) |

## pins

| Status | Bug |
|---|---|
| open | [A read-only pin exempts data of an older named snapshot from the quota](pins/read-only-pin-hides-named-data.md) |
| fixed | [An outage of the servers released the epochs of an age rule](pins/age-rules-count-server-outage.md) |
| fixed | [A leader change widened an age rule's interval](pins/age-rules-omit-idle-time.md) |
| fixed | [A jump of the leader's clock ended a snapshot's lock](pins/clock-jump-ends-lock.md) |
| fixed | [A variable of a dataset that a Dask task opened lost its pin](pins/dask-task-variable-loses-pin.md) |
| fixed | [A container could be deleted while an absent coordinator had the only copy of its pin](pins/deletion-ignores-lost-pin.md) |
| fixed | [Without coordinators, a Python exit waited 10 s per snapshot](pins/exit-waits-per-snapshot.md) |
| fixed | [An interrupted acquire_snapshot() left a pin after a normal exit](pins/interrupted-acquisition-leaks-pin.md) |
| fixed | [An interrupted open kept its caller's variables](pins/interrupted-open-keeps-caller-pin.md) |
| fixed | [A larger retain_count releases epochs that both policies cover](pins/larger-retain-count-releases-retained-epochs.md) |
| fixed | [The lease of a Dask result ends while its reader still needs it](pins/lease-ends-for-live-reader.md) |
| fixed | [A majority restart lost a pin that no witness had recorded](pins/majority-restart-loses-unrecorded-pin.md) |
| fixed | [A new leader aborted an epoch instead of ending a silent fenced pin](pins/new-leader-aborts-for-silent-pin.md) |
| fixed | [An old disk during a removal of coordinators can lose a pin](pins/old-disk-during-removal-loses-pin.md) |
| fixed | [A pending Dask task kept unrelated pins](pins/pending-task-keeps-unrelated-pin.md) |
| fixed | [A persisted Dask dataset lost its pin](pins/persisted-dataset-loses-pin.md) |
| fixed | [A dataset from a process pool lost its pin](pins/process-pool-result-loses-pin.md) |
| fixed | [The pins of a read-only credential aborted checkpoints through the quota](pins/read-only-pin-aborts-checkpoints.md) |
| fixed | [The tombstones of objects that only a read-only pin retained counted toward the quota](pins/read-only-pin-charges-object-tombstones.md) |
| fixed | [The clean-up after `rebuild-log` released the history of the age rules](pins/rebuild-advice-releases-aged-epochs.md) |
| fixed | [After a majority restart, a refused deletion named running coordinators as absent](pins/refusal-names-running-coordinators.md) |
| fixed | [A list of retained epochs had a released one](pins/retained-list-has-released-epoch.md) |
| fixed | [A variable that passed through the client and a second task lost its pin](pins/returned-variable-loses-lease.md) |
| fixed | [A silent fenced pin delayed a deferred commit by stall_timeout](pins/silent-pin-delays-deferred-commit.md) |
| fixed | [A pin expired while a stale leader refused its renewals](pins/stale-log-expires-renewed-pin.md) |
| fixed | [A takeover ended a live run's restart pin, and a rollback released its own source](pins/takeover-and-rollback-end-pins.md) |
| fixed | [An unpublished commit released a retained epoch](pins/unpublished-commit-releases-epoch.md) |

## replication

| Status | Bug |
|---|---|
| fixed | [Rebuilds, drains and catch-ups took the links from checkpoints](replication/background-traffic-slows-checkpoints.md) |
| fixed | [A coded full transfer waited forever for a cancelled hedge](replication/cancelled-hedge-blocks-transfer.md) |
| fixed | [A replica stayed behind while its transfers outlasted the digest history](replication/catch-up-outlasts-digest-history.md) |
| fixed | [A replica certified an epoch before its backlog was durable](replication/certificate-precedes-durable-backlog.md) |
| fixed | [After a clock jump, a stuck third copy left the cluster "healthy"](replication/clock-jump-hides-missing-copy.md) |
| fixed | [A coded rebuild crawled beside a silent member, or never ended for a large record](replication/coded-rebuild-crawls.md) |
| fixed | [An epoch committed with both copies in one failure domain](replication/copies-in-one-failure-domain.md) |
| fixed | [An incremental checkpoint reported three copies of data that had two](replication/copy-count-ignores-earlier-epochs.md) |
| fixed | [Holes that preceded the manifest damaged all replicas after a restart](replication/early-holes-damage-replicas.md) |
| fixed | [A full member kept a partitioned writer from relaying](replication/full-member-prevents-relay.md) |
| fixed | [The slot of a coded group was never rebuilt while its server's disk hung](replication/hung-disk-stalls-coded-rebuild.md) |
| fixed | [A partitioned writer relayed the same large record for ever](replication/large-relay-repeats.md) |
| fixed | [Catch-up of large values timed out repeatedly on a slow link](replication/large-values-time-out-in-catch-up.md) |
| fixed | [A late copy of a request ran after its caller had the answer](replication/late-request-copies.md) |
| fixed | [A change of the replication mode released the last epoch with three copies](replication/mode-change-releases-replicated-epoch.md) |
| fixed | [Members that had answered `unavailable` got no relay](replication/no-relay-after-unavailable.md) |
| fixed | [The placement test failed now and then](replication/placement-test-race.md) |
| fixed | [A pause of 3 s could make a healthy server count as slow](replication/short-pause-makes-server-slow.md) |
| fixed | [After a rack's loss, commits waited for everything that a slow server had ever missed](replication/slow-server-backlog-stops-commits.md) |
| fixed | [Servers repeatedly discarded a slow writer's record](replication/slow-writer-loses-record-repeatedly.md) |
| fixed | [Frequent small epochs starved the catch-up of a host with several servers](replication/small-epochs-starve-catch-up.md) |
| fixed | [A learner that cannot catch up blocks a rebuild](replication/stuck-learner-blocks-rebuild.md) |
| fixed | [Writers skipped a second member of a group, and the commit waited for repairs](replication/writers-skip-second-member.md) |

## space

| Status | Bug |
|---|---|
| open | [Repair, catch-up and deletion waited for space that only they could free](space/full-disk-blocks-repair.md) |
| open | [Deleting a container freed nothing once the manifest had outgrown its files](space/manifest-blocks-deletion-on-full-disk.md) |
| open | [A modified client bypasses its quota](space/modified-client-bypasses-quota.md) |
| fixed | [A coded checkpoint of latitude bands stored three bytes per byte](space/coded-bands-store-three-times.md) |
| fixed | [Consecutive small commits exceeded a quota on 400 servers](space/consecutive-commits-exceed-quota.md) |
| fixed | [A coordinator exits on a full drive and cannot start](space/coordinator-exits-on-full-drive.md) |
| fixed | [Coordinators still exited on full drives](space/coordinator-reserve-is-exhausted.md) |
| fixed | [Object declarations bypassed the quota](space/declarations-bypass-quota.md) |
| fixed | [Deleted snapshots did not free the coordinators' reserve](space/deleted-snapshots-keep-the-reserve.md) |
| fixed | [Deleted values kept their space for minutes beside many keys](space/deleted-values-stay-for-minutes.md) |
| fixed | [Creating an existing container or snapshot failed with `no_space`](space/existing-name-gets-no-space.md) |
| fixed | [Pins could fill the disks, because the forecast omitted the index copies](space/forecast-omits-index-copies.md) |
| fixed | [The status was healthy while drives without inodes aborted every checkpoint](space/healthy-status-without-inodes.md) |
| fixed | [A server that caught up on a deletion kept the dead data](space/lagging-server-keeps-deleted-data.md) |
| fixed | [A launch could pause coordinators on full drives](space/launch-pauses-full-coordinators.md) |
| fixed | [A server reported nearly 2^64 live bytes](space/live-bytes-wrap-around.md) |
| fixed | [Preallocation for concurrent epochs aborted checkpoints that fit](space/preallocation-aborts-concurrent-epochs.md) |
| fixed | [Each quota check scanned all groups, and two suspected stalls](space/quota-checks-scan-all-groups.md) |
| fixed | [`node add` moved the small containers onto the new servers, and filled them](space/rebalance-stacks-small-containers.md) |
| fixed | [A retention policy that could not fit was granted while the servers restarted](space/restart-bypasses-space-admission.md) |
| fixed | [A pin after a container's second commit was granted without room for it](space/second-pin-precedes-checkpoint-size.md) |
| fixed | [An epoch that awaited its successor's publication counted against the quota](space/superseded-epoch-exceeds-quota.md) |
| fixed | [Range tombstones accumulated behind a snapshot, and slowed every read](space/tombstones-accumulate-behind-snapshot.md) |
| fixed | [Transfers to a slow server filled the healthy servers' disks](space/transfer-fills-healthy-disks.md) |
| fixed | [A container could exceed its quota while groups moved or copies were deferred](space/used-bytes-errs-low.md) |
| fixed | [Large write sets pause coordinators on full drives](space/write-sets-pause-full-coordinators.md) |

## storage

| Status | Bug |
|---|---|
| fixed | [The history of one chunk blocked or crashed all its replicas](storage/chunk-history-blocks-event-loop.md) |
| fixed | [A coded rebuild blocked its sources for up to a minute](storage/coded-transfer-blocks-sources.md) |
| fixed | [`open_array` brought a deleted array back as zeros](storage/deleted-array-reappears.md) |
| fixed | [Deleting one array of a long history blocked all servers](storage/deletion-in-long-history-blocks-servers.md) |
| fixed | [Key lookups aborted servers once the segment locator was full](storage/locator-queues-segment-twice.md) |
| fixed | [A data directory's lock ended before a killed node's writes](storage/lock-ends-before-pending-write.md) |
| fixed | [Steps that handled all references of a long history exceeded 100 ms](storage/long-history-has-long-steps.md) |
| fixed | [One read, rebuild, deletion or commit blocked an event loop for seconds](storage/long-steps-block-event-loops.md) |
| fixed | [A read through a boolean mask delayed other containers' commits by over 20 s](storage/masked-read-blocks-servers.md) |
| fixed | [Reading old rows among 56,000 segments exceeded the memory budget](storage/old-rows-exceed-memory-budget.md) |
| fixed | [The read-ahead made members decode a dead server's fragments twice](storage/read-ahead-kept-cache-small.md) |
| fixed | [Retained epochs that clear an array blocked all its servers](storage/retained-clears-block-all-servers.md) |
| fixed | [Servers took up to 2.7 times their memory budget](storage/servers-exceed-memory-budget.md) |
| fixed | [Reads of a strided coded record blocked the servers](storage/strided-coded-read-blocks-servers.md) |
| fixed | [Shrinks that do not contain each other made a read cubic](storage/unnested-shrinks-block-reads.md) |

## upgrades

| Status | Bug |
|---|---|
| limit | [An upgrade from 0.2.0 accepts a restored log that names a released snapshot](upgrades/upgrade-accepts-log-with-released-snapshot.md) |
| fixed | [A second `upgrade` deleted the container that the first had rewritten](upgrades/concurrent-upgrade-deletes-container.md) |
| fixed | [Constructed names shared their data in a container from 0.2.0](upgrades/constructed-names-share-an-id.md) |
| fixed | [Each task listed all names of a container from 0.2.0](upgrades/each-task-lists-upgraded-catalog.md) |
| fixed | [A repeated export took a damaged archive of 0.3.0 for another container's](upgrades/export-cannot-repair-old-placeholder.md) |
| fixed | [The finalization made a deferred container release its last epoch with three copies](upgrades/finalization-releases-replicated-epoch.md) |
| fixed | [In a container from 0.2.0, the loss of a container attribute did not end](upgrades/lost-attributes-of-0-2-0.md) |
| fixed | [Intact attributes read as lost after their migration](upgrades/migration-loses-intact-attributes.md) |
| fixed | [Credential files of 0.2.0 with a removed setting no longer loaded](upgrades/old-credential-files-refused.md) |
| fixed | [A job of 0.9.0 read an outdated object's write epoch as 2^64 - 1](upgrades/old-job-misreads-write-epoch.md) |
| fixed | [`rebuild-log` of 0.9.0 was accepted after the finalization](upgrades/old-rebuild-log-is-accepted.md) |
| fixed | [The catch-up of a 0.9.0 server could time out at a saturated source](upgrades/old-target-times-out-at-saturated-source.md) |
| fixed | [A refused start of 0.9.0 erased the loss counts, and a lost object reappeared](upgrades/refused-downgrade-erases-loss-counts.md) |
| fixed | [Jobs did not skip a slow server if the leader had the other release](upgrades/slow-server-is-not-skipped.md) |
| fixed | [One large sparse array made a container of 0.2.0 unreadable](upgrades/sparse-array-blocks-upgrade.md) |
| fixed | [An upgrade kept undecided epochs](upgrades/upgrade-keeps-undecided-epochs.md) |
| fixed | [`verify` succeeded on data whose loss an earlier release had accepted](upgrades/verify-misses-loss-of-earlier-release.md) |
