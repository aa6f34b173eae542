# Checking rollback and retention by age

**Problem.** The simulator had no rollback, because the copy used the blocking API on threads. Of the age rules it checked
only that the first epoch stayed. The launch checker had rollbacks, but no age rule. Neither could tell an unwritten element
from a written fill value, which a copy must keep apart.

## Rollback in the simulator

| Option | Verdict |
|---|---|
| a workload that deletes and rewrites objects as a rollback would | checks the commit protocol again, and none of the copy's code |
| the blocking copy on a real thread, in lockstep with the simulation | needs a second `Client::State` for simulated runtimes, and a thread in a deterministic test |
| **the copy as coroutines over the client core** | chosen: threads and the simulator run the same `RankCopier`, and the model needs only the source epoch's state |

The collective calls and the commands' launch protocol stay outside the simulator; the launch checker covers them.

## An oracle for age rules

The rules count the log's uptime, which no client can read. Reading it from the coordinator would have hidden a wrong
clock, so both checkers bound it instead. It never runs faster than real time. In the simulator it runs as fast while no
election occurs. With real processes under load it can be arbitrarily slower, so the launch checker assumes only that a commit
takes a millisecond, and uses rules for which that decides: `1ms:4s`, `100ms:200ms` and `1h:1d`.

## Deliberate bugs

All but the last are in `tests/simulator/mutations.py`. The launch checker ran its three age episodes.

| Mutation | First failing simulator seed | Launch checker |
|---|---|---|
| `age_by_wall_clock` | 9: older than all rules | passes: it cannot shift clocks |
| `age_keeps_duration`: one interval too few | 19: an interval has no epoch | passes: within its bounds |
| `age_keeps_one_per_interval` | 8: a shared interval | a shared interval |
| `age_releases_old_epochs` | 9: older than all rules | more epochs than the rule's bound |
| `rollback_deletes_other_objects` | 43: an extra object | an extra array |
| `rollback_erases_earlier_data` | 4: an extra attribute | extra keys |
| `rollback_keeps_elements_unwritten` | 7: a written fill value | passed at first; now a row of zeros |
| only the current interval is retained, by hand | not run | an interval has no epoch |

Without a mutation, 3,000 seeds had 2,607 rollbacks, 175 clones and 4,488 listings with aged epochs, and no violation. Nor had
seeds 7101 and 7102 of `run_launches.py`, with 40 episodes each, the second with deferred replication.

**Wrong guess.** The first age episode rolled back to the oldest listed epoch. A killed model's pin could be all that retained
it, and the rollback's own client pruned that pin. The episode now has no such pins.
