# Commit protocol

## Problem

An epoch of 20,000 ranks must become visible on 400 servers at once or not at all, with writers, servers and the
coordinator failing at any step. The target for the last acknowledgement to the decision is 250 ms.

## Against DAOS's original epoch model

The data model is that of DAOS from 2016 to 2018 (daos-stack/daos at 713d13dd6a, `src/container/srv_epoch.c`). This
comparison comes from reading that code; it was not run.

| Question | DAOS then | Here | Why |
|---|---|---|---|
| Who writes an epoch? | whoever holds a handle; ranks are invisible | a declared `writer_count`, each rank bound to a session | evicting a dead handle discarded only its writes, so the survivors' part could become the committed epoch |
| What does commit check? | nothing: one metadata update after the application's own flush and barrier | equal digest sums, and two durable copies per group | a server that lost unflushed writes must not go unnoticed |
| A stalled writer | holds its epoch until someone evicts it | three timeouts, which name the ranks | one rank in 20,000 is always the slow one |
| Abort | a broadcast that deletes, and fails if one target does | a log entry; deletion is lazy | a delayed write must stay invisible |
| Writes to a committed epoch | accepted | refused, and invisible where the refusal is missed | only certified digests are installed |
| Readers | hold back all later history | pin one epoch | bounded space |

## Options

Only reasoned about:

- **Two-phase commit across all servers.** One dead server blocks it, and a vote says nothing about batches that a
  server never received.
- **Per-group batch counts in each finish.** The coordinator would know which group is short, and could abort without
  waiting for an unreachable server. It costs ranks x groups (up to 80 million counters at 4,000 groups) instead of one
  24-byte digest per rank. The price of the choice: batches that may be on an unreachable server are awaited until
  `epoch_timeout`.
- **Majority digest as a group's candidate.** Two replicas can agree on the same subset. The largest count cannot
  exceed the true one, so the sum is right only if every group is.
- **Leader leases for reads.** They save a log entry per batch of reads, but make monotonic reads depend on clocks.

Built and measured, on a shared, loaded 32-core machine with one disk for all processes (load average 70 to 340), so
these figures are a guide, not results. Command: `epochstore-bench checkpoint --coordinators 5 --readers 30 --epochs 8
--epoch-bytes 100000000 --skip-restart`, with 100 writer processes for 20,000 ranks and 8 for 200.

| Median commit time per run, ms | Seal when the last finish arrives | Seal after it is logged |
|---|---|---|
| 400 servers, 20,000 ranks | 371, 315, 263 | 401, 308, 262 |
| 12 servers, 200 ranks | 222, 376, 277 | 223, 401, 163 |
| 1,000 servers, 20,000 ranks | 851 | not run |

The early seal should save one log round, and **no gain was measurable**: noise is larger than a round, and with one
disk the servers' flushes and the log's flush compete. It stays because coordinators normally have their own disks; that
benefit is unmeasured. In one 400-server run at load average 70 (200 MB, 6 epochs) the median was 224 ms, of which 30 ms
on average passed from the logged seal to the applied commit. Every run had three copies and no abort.

The leader's cost is heartbeats, not certification: with 400 idle servers it used 0.18 of a core, three quarters of it
in the kernel, and no coordinator function exceeded 3% of its profile under load. That grows linearly with servers;
`heartbeat_interval` is the control.

After 35,040 sparse epochs, each with an abort and a pin, the snapshot has 203,039 bytes, the same as after 17,520
(`StateIsBoundedOverAYearOfSparseEpochs`).

## Wrong guesses

The simulator found these in the first version, within 1,000 seeds.

- "A stall is a property of one epoch." A rank that waited on servers in epoch 11 had not joined 12, which pipelining
  ranks had finished, so 12 aborted with "never joined". Progress in a lower epoch now counts for later ones.
- "Abort only when every member has reported." A dead, removed server never reports, and stayed a member while the
  epoch was open: a deadlock until `epoch_timeout` in 6 of 1,000 seeds. Removed servers that are down are no longer
  awaited. Also excusing servers that are down for `rebuild_delay` was tried and failed: a leader that was cut off from
  all servers aborted a healthy epoch.
- "A leader that runs can judge silence." Found later, in 1 of 5,000 seeds: a leader that was cut off for 2 s kept its
  leadership and then blamed a healthy writer. Writer timeouts now pause while no server is heard either.
- A protobuf `map` in a command serialized in a random order, so a seed did not replay.

Thirteen coordinator safeguards were then removed in turn. The unit tests caught eleven. They missed the `base_epoch`
filter on seal reports and the withdrawal of reports when a session ends; both now have a test that fails without them.
