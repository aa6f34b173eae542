# Whole-system simulator

## Problem

The failures that lose a checkpoint need several faults within the few milliseconds of a commit.
Tests on real processes run too few commits to hit those windows, and cannot replay one when they do.

## Design

| Decision | Chosen | Alternative, only reasoned about |
|---|---|---|
| what runs | the production client core, server and coordinator | a model of them, which the Spin model already is; it cannot find coding errors |
| reference | a map from coordinates to elements | reusing regions and order keys, which would share their bugs |
| when a read is checked | once the outcomes of all epochs up to its own are known | waiting for the outcomes before reading, which hides reads that race with a commit |
| fault mix | each seed enables a random subset of the kinds | all kinds always, which rarely repeats one kind often |
| fault timing | at random, and also just after the last rank's finish or a commit | only at random: a commit takes milliseconds, and a run 18 s on average |
| isolation | one process per seed | threads, where a failed assertion or sanitizer report does not name its seed |

An abort is never wrong by the five promises, so a system that aborts everything would pass them.
The history therefore requires a cause for each abort. That check and the progress checks found all
but one of the product bugs below.

## Bugs found in the product

None gave a wrong read or lost a committed epoch. The first run, on code that had barely been
executed, failed 33 of 2,000 seeds.

| Symptom | Frequency | Cause | Fix |
|---|---|---|---|
| an epoch stays undecided until `epoch_timeout` | 11 in 2,000 | A power loss had destroyed batches, and one member was a removed, dead server. The certifier waited for its report before aborting, and the planner kept the member while the epoch was open. | the certifier does not wait for removed servers that are down |
| needless `stall_timeout` abort | 2 in 2,000 | A rank waited on servers in epoch 11 while the other ranks had finished epoch 12. | progress in a lower epoch counts for later ones |
| two runs of a seed differ | 9 in 40 | A Protocol Buffers `map` field in a log entry is serialized in a random order. | repeated fields |
| a commit hangs until `unreachable_timeout` | seen once | One replica had acknowledged a batch, two had been full for a moment, and a fourth member was dead. A refusal was final, and the dead member kept a quorum possible. | two refusals abort with `no_space`; a single one is retried |
| needless `writer_timeout` abort | 1 in 65,000 | After a long time without a leader, each step of a client's search waited up to `suspect_timeout`, even when a follower had named the leader. | a named leader ends the backoff |

The first fix was wrong at first: it also gave up on servers that had been down for `rebuild_delay`.
An isolated leader sees every server that way, and it aborted a healthy epoch within 4,000 seeds.

Five of the first 335,000 seeds aborted an epoch after one server failure while a group moved.
[member-removal.md](member-removal.md) has the cause and the fix.

## Bugs found in the simulator

| Symptom | Cause |
|---|---|
| conflict aborts without a cause (11 in 2,000) | An epoch planned on a predecessor's schema creates the object itself if that predecessor aborts. It was not marked as changing the schema. |
| a client waits 25 s for a restarted server | The network did not retransmit, so a connection with unacknowledged bytes was not reset when the host returned. |
| `writer_timeout` aborts without a cause (3 in 20,000) | Reconnecting one isolated coordinator also unblocked its link to another. That left a leader with a quorum but without clients, in which case an abort is correct. |

## Cost and slow seeds

A seed has about 47,000 events, and costs 0.19 CPU seconds, so 200,000 seeds take 11 core-hours. The aim was severalfold less,
and was missed. The profile is flat: after `malloc` and `free` (18%), page faults (5%) and `memmove` (4%), no function has more than
about 1%. The most costly 1% of the seeds take 7% of the time, so a shorter workload for them would gain little.

| Change | CPU seconds for seeds 1 to 60, on a loaded machine | Decision |
|---|---|---|
| before | 18.4 | |
| copy-on-write blocks in the simulated disk | 17.0 | chosen; trace hashes are unchanged |
| and tcmalloc | 14.6 | chosen |
| and mimalloc instead | 16.1 | rejected |
| a larger glibc thread cache and no trimming, measured alone | 14.7 against 14.1 | rejected |

Two of 6,000 seeds failed with "no progress while checking retained epochs". Both had one group, many objects, disk latencies up to
10 ms, and servers with 64 KiB of memory, a sixteenth of what a config allows, so a read probed about 100 segments without a cache.
They were disk-bound. In the first, the phase made 222,000 reads of 5 ms on three servers, and took 364 s; with disks of 0.1 ms it
took 1.1 s. The check was wrong, because that time grows with the data.

| Replacement | Result |
|---|---|
| 200 s between two answers, in all seeds | rejected in review: a reader that crawls, or a salvage that loops, would pass |
| also at most 2,000 s per phase | the first seed needs 2,900 s for a later check |
| 200 s; only seeds with 64 KiB get more, from files x objects x latency, and must advance in every 30 s | chosen |

That seed takes 30 CPU seconds, so the CPU limit is now higher under a sanitizer. The final comparison of the replicas waited 30 s
for an answer with 64 KiB, and now has its 3 s again. With that and a fixed 200 s per phase, 2 of 16,000 seeds failed. Their phases
needed 201 and 227 s, and 1 and 8 s with 1 MiB of memory, so the longer phase limit stays.

Fresh seeds during the work on 0.4.0 found two faults of the product, each fixed since: a deferred container was granted one pin too
many (seed 1012146 at `c06a81b`), and a listing of one group waited for a hung disk (membership seed 946 at `b36f552`).
At `22dd595`, seeds 1,020,001 to 1,025,000 passed, as did 1,500 of the membership profile.

## Runs

| Revision | Profile | Seeds | Failures |
|---|---|---|---|
| `60d988f` | general | 1 to 200,000 | 0 |
| `60d988f` | membership | about 99,000 | 11: a full group that could not shed a member, fixed since |
| `1b76d8c` | general | 200,001 to 300,000 | 0 |
| `1b76d8c` | membership | 1 to 100,000; 200,001 to 220,000 | 1: seed 67811 |
| `606f9ef` | general | 1 to 200,000 | 0 |
| `606f9ef` | membership | 1 to 100,000 | 0 |

In seed 67811 one holder of a batch lost power, and the operator removed the other while it was isolated. That abort is
documented, but the history counted a removed server as lost only once it stopped. It now accepts an abort that names
unreachable servers if two outages began during the epoch, and either the first began `stall_timeout` earlier or a server was being
removed. The isolation of a reader excuses an abort only if it shares its agent with a writer.

Seeds 1 to 200,000 ran at `db6e5aa`, on 320 cores in two minutes. Four failed, each with an abort for a
missing batch in a run with membership changes. None had a wrong read, a
lost commit or a hang.

Before that, 135,000 seeds ran on three earlier revisions, at about 90 ms of CPU each.

| Revision | Seeds | Failures |
|---|---|---|
| `1000478` | 1 to 65,000 | 1: seed 38035, the needless `writer_timeout` abort, fixed since |
| `1c3f8c5` | 65,001 to 105,000 | 0 |
| `20cc90d` | 150,001 to 180,000 | 1: seed 158352, an abort during a move |

Together they covered 26 simulated days, 2.9 million committed and 525,000 aborted epochs, 34.7
million checked reads, 3.0 million drawn faults (one that would exceed the fault model is skipped),
and 157,712 replica losses right after a commit. 400 seeds passed under AddressSanitizer and
UndefinedBehaviorSanitizer at `027e0af`.

```
build/release/bin/epochstore-simulator --first-seed 1 --seed-count 65000 --print-counters
```

At `b52f391`, seeds 410,001 to 417,000 passed, as did 417,001 to 420,000 of the membership profile.
