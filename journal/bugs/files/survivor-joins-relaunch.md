# A surviving rank can join a relaunch with the same run id and restart count

Status: fixed

Fixed in 0.9.0 by [launch tokens](../../design/launch-tokens.md), which replaced all the rules below. The proof that no fix exists held only while users
chose a launch's name. Known from [complete-copies.md](../../design/complete-copies.md), and repeated by a model tester.

**Symptom.** A rank of an earlier `put-files` that had not joined yet takes its rank in the relaunch, whose epoch then mixes two
launches. `import`, `container rollback` and `--shared` abort instead if the inputs differ.

**Fixed** for a rank that started before its own rank 0 opened an epoch, such as one that was suspended in its scan. It notes the
container's next epoch at its start. If it later finds that an earlier launch, which started closer in time to it, has opened an
epoch since, it fails with `fenced`. A [lost signal](put-files-ignores-signal.md) no longer creates survivors.

If the earlier rank 0 left no such epoch, the survivor has the same arguments and sees the same answers as a rank of the relaunch
that starts before its rank 0, which is documented and tested. The only evidence is the relaunch's own process for that rank. A
process that started `t` before rank 0 therefore waits `t` before it joins, at most half the `stall_timeout`. That separates two
launches whenever they start further apart than the processes of the second become ready to join.

**Cost.** A launch whose rank 0 starts last is delayed by the spread of its start times once more.

**What remains.** The survivor still wins if the relaunch's process for its rank comes later than that, or never. Up to then, this
run is identical to a valid launch, so no rule can refuse only one of them. Waiting for the whole `stall_timeout` would delay most
launches by 2 minutes. Requiring a new count for every launch would end the documented relaunch, and still not
cover a rank 0 that never ran. `--restart-count`, which Slurm sets, separates them.

**Fixed under `srun` and Open MPI.** Ranks can be started one by one, so a launcher's variables may differ within a valid launch. They
cannot if the launcher's own rank and size equal `--rank` and `--rank-count`, since it then started all ranks. Rank 0 puts a hash of the
Slurm step or of `PMIX_NAMESPACE` into its run id, and a process with another hash does not join.

**Fixed under MPICH.** Its `mpiexec` exports no name, but every rank descends from a `hydra_pmi_proxy` whose arguments have that
`mpiexec`'s host and port. A process reads them from `/proc` at its start. PMI has a name too, but asking for it would use up the
connection that a model in the same script needs for `MPI_Init`. The launches are not separated if `MPIEXEC_PORT_RANGE` gives them one
port, a PID namespace hides the proxy, or the proxy was killed before the process started. The Slurm step also counts where its task
numbers are the ranks; the model tester `archives` found that the first version ignored it.

**No fix exists for ranks that are started by hand.** Let process A start as rank 1, and later process B as rank 0, with one run id and
count. If the user means one launch, it must commit, as documented. If A belongs to an abandoned launch, and B's rank 1 has yet to start, it
must not. Arguments, environments, files and times can be equal in both cases up to the commit, so only the user can tell them apart,
with `--run-id` or `--restart-count`.

**Tests.** `test_survivor_of_a_launch_without_an_epoch_does_not_join_the_relaunch` and its neighbours in `tests/system/test_relaunch.py`.
