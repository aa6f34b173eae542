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
| listings and `DirectTransport` | a third context struct, of references, for the listings | The dependency is real: the transport's `list_catalog` is a listing, which uses the transport. The struct would hide it, at 15 call sites. |
| `WriteBuffer` and `RankBuffer` | an interface with `flush()` | The two share one lock order and the byte counts, and would still have to be read together. |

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
