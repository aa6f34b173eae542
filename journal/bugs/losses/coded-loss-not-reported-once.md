# A coded group with three missing fragments once reported no loss

Status: open

- **Symptom:** in one of three full test runs, `test_two_erasures_after_a_commit_without_one_slot_spare_the_earlier_epoch` saw no `data_lost` problem for 120 s.
  The test kept no logs. 100 repetitions, each in its own network namespace, passed.
- **Cause:** unknown. Untested guesses: a restarted server exited, or the writer delivered the skipped slot's batch after the restart, so that nothing was lost.
- It concerns only coded containers, which are not released.

## Also to settle before their release

- `cluster status` says `healthy` while corruption in an older epoch is undetected. Two erased domains are then a third failure, as a run of the fault harness showed.
  The fault model should say that corruption lasts until a scrub, or a `verify` of that epoch.
- 2+2 in four domains stops serving once two are down and the leader changes, and `node remove` is then refused.
- A clone or import that creates its target gets three copies.
