# Concurrent `write_dataset` calls fail, a group loses its coordinates, and a history ignores Ctrl-C

Status: fixed

Found by the model testers of the connectors and of the leads.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Analysts who wrote different variables at once got `ConflictError`. | The call took the next number, and joined without a retry. | It takes another number if the next one has risen. | `test_write_dataset_takes_another_number_after_a_race` |
| With `group=`, the coordinate `nest/lat` became a data variable. | The attribute `coordinates` kept the full paths. | Attributes that name variables are shortened with them. | `test_group_keeps_its_auxiliary_coordinates` |
| During an outage, Ctrl-C did not end a read with `epochs=`. | Leaving a `ThreadPoolExecutor` joins its threads. | Daemon threads, which stay in their calls until those end. `multiprocessing.pool.ThreadPool` was tried first: it needs space in `/dev/shm`, and runs all items after an error. | `test_ctrl_c_interrupts_a_read_of_several_epochs` |
