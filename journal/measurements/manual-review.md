# The manual's exceptions and contradictions

A model reviewer read the manual of 0.4.0, and listed 40 exceptions to its promises (X) and 23 contradictions (C). This table compares
each with 0.5.0. *Fixed* means that the product changed, and *corrected* that a page did. *Kept* means that the exception is still
true, and excuses neither lost data nor a wrong answer within the fault model. Each *open* item has a test that is expected to fail.
Rows without a link were judged by reading.

| Item | Subject | Disposition |
|---|---|---|
| X1, C1 | a commit returns before any server records it | fixed: it [waits for two failure domains](../../docs/internals/coordinator-log.md#rebuild) |
| X2 | `rebuild-log --force` with two members of a group missing | kept: they refuse that log when they return. [Open](../bugs/log-recovery/rebuild-trusts-rolled-back-server.md) for a rolled-back member |
| X3 | two coordinators lose their disks | kept: outside the fault model, and [servers refuse a log that lacks their state](../bugs/log-recovery/restored-log-is-served.md) |
| X4 | commits with two copies | kept: the promise covers one loss |
| X5 | `fdatasync`; two names of one machine | the first kept, the second [fixed](../bugs/operations/two-names-of-one-host.md) |
| X6, C4 | listings omit lost names | [fixed](../bugs/losses/lost-data-reads-as-absent.md) |
| X7 | a deleted name reads as lost | fixed after a replacement, [open](../bugs/losses/unnamed-records-remain.md) before it |
| X8 | a restart after a loss goes back | kept: lost data that it loads instead reads as an error |
| X9, C5 | a survivor joins a relaunch | [open in part](../bugs/files/survivor-joins-relaunch.md); "safe in a requeued job" corrected to name Slurm |
| X10 | `put-files` misses a paused writer | [open in part](../bugs/files/put-files-unseen-writer.md) |
| X11 | `get-files` can mix checkpoints | [fixed](../bugs/files/get-files-fails-between-renames.md) for one process; kept for unrelated files, syncs and several processes, as with `cp` |
| X12 | an export trusts file times; processes exit before it is complete | the first [fixed](../bugs/archives/export-silent-damage-between-ranks.md); the second kept, since they need not overlap |
| X13, C2 | a takeover ends the restart pin | [fixed](../bugs/pins/takeover-and-rollback-end-pins.md), unless the fenced run is silent for `epoch_timeout` |
| X14 | an operator, a time to live or the holder's exit ends a pin | kept: each is a release by the holder or on its behalf |
| X15 | `rebuild-log` replaces pins by names | kept: the epochs stay |
| X16 | a pin is refused with `no_space` | kept: no existing pin ends |
| X17 | a killed process leaks its pin | kept: from another host it looks like a paused reader |
| X18 | a write promises nothing before the commit | kept: the abort is reported |
| X19 | an unobserved abort leaves the exit code | kept: it is printed, and nothing was confirmed |
| X20, C10 | a call takes effect after a timeout | kept, but [never after the client's next call](../bugs/replication/late-request-copies.md); two pages corrected |
| X21 | unwritten elements keep their values | kept: that is the data model |
| X22 | limits of the base rule | the missed conflict is [fixed](../bugs/conflicts/stale-increment-beyond-write-set-limits.md); needless aborts and a base per client are kept |
| X23, C7 | a restored log accepts an epoch number again | the false commit is [fixed](../bugs/log-recovery/restored-log-is-served.md), and the guide corrected. [Open](../bugs/upgrades/upgrade-accepts-log-with-released-snapshot.md) for backups of 0.2.0 |
| X24, C11 | an old retry runs again | [fixed](../bugs/replication/late-request-copies.md); a forgotten outcome still reads as `unknown` |
| X25, X26 | no service without a quorum or a confirmed log | kept: serving could lower the committed epoch |
| X27 | a finished epoch aborts after crashes | kept: nothing was confirmed |
| X28 | a paused writer delays later epochs | kept: the timeouts bound it |
| X29, C12 | live ranks abort with short timeouts | fixed for a paused [coordinator](../bugs/coordinators/gateway-failover-exceeds-stall-timeout.md) or [agent](../bugs/agent/new-process-waits-for-paused-agent.md); kept below one `suspect_timeout`; the agent's page corrected |
| X30 | epochs wait for `loss accept` | kept: a disk may return |
| X31, C17 | the forecast reserves nothing | kept: the epoch aborts whole; two pages corrected |
| X32 | inexact quotas | open, [during moves](../bugs/space/used-bytes-errs-low.md) and for [modified clients](../bugs/space/modified-client-bypasses-quota.md) |
| X33 | a leader change widens an age rule | [fixed](../bugs/pins/age-rules-omit-idle-time.md) |
| X34, C19 | buffers exceed their limits | fixed for the [host budget](../bugs/agent/host-budget-exceeded-by-one-record.md), [chunk histories](../bugs/storage/chunk-history-blocks-event-loop.md) and [large values](../bugs/losses/large-values-exceed-memory-in-salvage.md), with the remainders named there; the header and the limits corrected |
| X35 | no encryption | kept: never promised |
| X36 | a partitioned server accepts a revoked credential | [open in part](../bugs/operations/cut-off-server-accepts-revoked-credential.md) |
| X37 | exports decode differently | [open in part](../bugs/datasets/exports-decoded-differently.md) |
| X38 | an upgrade stops the cluster | kept |
| X39 | limits in Fortran | kept: they come from the language or the compiler |
| X40 | checks that last ran on earlier releases | kept: the results name their release |
| C3 | an immediate commit "has three copies" | corrected, in the page and the header |
| C6 | a reader's pin uses the writer's quota | [fixed](../bugs/coordinators/one-user-blocks-the-writer.md) |
| C8 | five simulator seeds fail | three are X29, and two had 64 KiB of server memory; the results name the commit that they describe |
| C9 | an old disk on a sole coordinator | corrected: that is the loss of all coordinators' disks |
| C13 | when reads fail after a release | corrected: once the epoch is not retained |
| C14 | the error of `put` during a job | corrected: `fenced` by an owner, and otherwise `conflict` |
| C15 | a join of an old aborted epoch | corrected: `epoch_closed` |
| C16 | recompiling after an upgrade | corrected |
| C18 | `list_retained_epochs` and `no_space` | corrected |
| C20 | the epoch after a restart from an older one | corrected: it must be `independent` |
| C21 | 50% or 60% of dead space | corrected: the second includes what no analysis has found yet |
| C22 | the README omits two halves of the promises | both hold, and the [guarantees](../../docs/reference/guarantees.md#promises) state them |
| C23 | the release that `check_upgrade.py` needs | corrected |
