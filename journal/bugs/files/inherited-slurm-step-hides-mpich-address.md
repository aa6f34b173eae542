# An inherited Slurm step let two MPICH launches share an epoch

Status: fixed

- **Found by** the model tester `downloads`.
- **Symptom:** with two `mpiexec -n 2` commands in the shell of `srun -n 2 --pty bash`, rank 1 of the first joined the second's epoch.
- **Cause:** only rank 0 matched the inherited `SLURM_PROCID`. Its launcher id came from the step, the others' from the address of
  `mpiexec`, and ids of different kinds were not compared.
- **Fix:** a process that has both puts both hashes into its id, and any kind that two ids share is compared.
- **Cost:** such an id has 15 bits per hash. Steps of one job, or ports of one host, collide only if they differ by a multiple of 32,768.
  Other pairs collide with a probability of 1 in 32,768.
- **Test:** `test_mpich_separates_launches_with_equal_restart_counts[inherited_step]` in `tests/system/test_relaunch.py`.
