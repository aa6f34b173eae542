# Code structure: what was unified, and what was not

The module layers were tested, but nothing constrained the includes inside a module. A script that treats each source file and its
header as one component found 13 cycles. The largest had 34 components, most of `src/storage`.

## Include cycles

Most cycles had one cause: a header declared both an interface and its options, and the interface's source file composed the parts,
which needed the options. Moving the options to headers of their own, and naming the implementation `segment_store.cc`, removed
those. Others needed one type or function moved to the lower component. Three were a header without a source file that only completes
the component which includes it; the test looks through such headers.

Two remain, and `tests/repository/test_includes.py` lists them:

| Cycle | Option | Why not |
|---|---|---|
| listings and `ClusterContext` | a third context struct, of references, for the listings | The dependency is real: the context owns the caches of the listings, which run on it. The struct would hide it, at 15 call sites. |
| `WriteBuffer` and `RankBuffer` | an interface with `flush()` | The two share one lock order and the byte counts, and would still have to be read together. |

## Directories

The test of components did not see that eleven pairs of the client's directories included each other. Most causes were files in the wrong
directory: `session/` held both the lowest types and `sessions.h`, which needs the listings, and `write/` both the senders and the
epoch's buffers. Moving 28 components into five new directories, or into `client/` itself, left one real cycle, which a callback in
`DirectTransport` removed. The client now has 14 layers, which the test lists.

In the other modules the test only rejects cycles between subdirectories, since a module's own directory has both its shared headers and
the class that joins its parts. Two such cycles remain, in `protocol/` and `storage/`. Both come from erasure coding: a read loads fragments
from other servers, which find them with a read. No move of files removes that.

## Tables of a container

`EpochTable` took the open epochs, outcomes, profiles and opening positions out of `Container`, beside the existing `PinTable` and
`RunTable`. `Container` still spans seven source files, because a commit changes the epochs, the retention, the write history and the runs
at once. A further table for unpublished commits was considered and not built: each of its methods needs the retention and the container's record.

The trace hashes of 24 simulator seeds, six of each profile, were equal before and after this split, the moves and the lock annotations.

## Lock annotations

Every `std::mutex` in `src/` and the bindings became an annotated `Mutex`, and `-Werror=thread-safety` makes a violation a compile error.

At first a `#pragma clang diagnostic error` in `common/mutex.h` was meant to do that. The build passed, but so did a file from which a lock
had been removed: the pragma changed how misplaced annotations were reported, but did not start the analysis. With the flag, three removed locks
were three failed files, and the real code had no unlocked access. These stay unchecked:

| State | Why |
|---|---|
| the handles of `Epoch` and `Checkpointer` | their recursive locks are acquired interruptibly, and returned in a `Result` |
| `HostBudget::table_`, a block of the mount's cache | one thread may read it without the lock, or it is constant after its first use |
| `Future` | a public header cannot include Abseil |

`absl::Mutex` has annotations of its own, but would add a linked library and its global state to processes that fork.
Clang 19 refused `ABSL_PT_GUARDED_BY` on one `shared_ptr` member, so that pointer itself is guarded.

## Duplicates

A search for runs of six equal lines that 0.9.0 added found 162 pairs. About 85 involve the frozen state machine, which is a copy by
design, and most others only have the same shape. Three were real, all in tests. The product's only dead code was the request tokens: the
state machine ignored them whenever a request had a call identity, as all have.

## Typed ids

`ServerId` and `GroupId` replaced `uint32_t` in the coordinator, and `IdVector` rejects an index of the other kind. Messages keep plain
integers, so each conversion is written out. The compiler found no swapped argument.

## Proposals that were not adopted

None of these was built or measured; the reasons come from reading the code.

| Proposal | Reason |
|---|---|
| `Completion` resumes through the event loop | It has over 120 uses and no reference to a loop. `Notifier::notify_all()` promises to resume its waiters before it returns, so each of its callers would need a review. The change would reorder every simulation, and add a loop iteration to each disk request and call. `task.h` states the rule instead, and `Semaphore` and `LinkScheduler` already resume from the loop. |
| one table of outstanding calls | `Channel` has the only table for TCP, and `AgentConnection` the only one for the agent's socket. The others are one `std::map` each, with state of their own layer: the request to repeat, a deadline, or the thread to answer on. A shared template would only wrap the map. |
| listings fail over through `ReadScheduler` | Its unit is one item of one group. A listing asks one server for the merged keys of many groups, and after a failure divides those groups and continues from a cursor. One request per group would be 4,000 on 400 servers. The two share their error rules (`read_target.h`) and the servers' health. |
| a release that drops `client/legacy/` and `IndexVersion::k3` | Data of every released format must open. A container from before 0.3.0 keeps its object ids for as long as it exists, so only an export and import could end that. |

## Invariant checks

A failed check ends the process, so none may depend on a peer's input. A check on `BatchFetcher`'s sum of remaining bytes was written
and removed again: its terms are a peer's estimates, and can wrap around. The same review found one existing check of that kind, on the
group ids in a server's record during `rebuild-log`. It is now an error.

## The manual

It had 42,000 words. About 4,500 were tuning constants of heuristics, which the code states with their reasons, lists of options that
`--help` prints, and rules that two pages stated. The rest are formats, limits, methods and user-visible behaviour, so the manual stays
above the 23,700 words of 0.2.0, which had fewer features.

For 0.9.0 the internal pages went from 20,100 to 11,200 words. The byte layouts were the largest part: nearly all already stood in
comments beside their encoders, so the pages now name those files. The rest were thresholds of heuristics, and special cases that the code explains.
