# The simulator's rollback planned its copy inside the open epoch

Status: fixed

- **Found by** simulator seed 1788.
- **Symptom:** with a hung disk and a `stall_timeout` of 4 s, the epoch of a rollback aborted while its ranks listed the source.
- **Cause:** the workload opens the epoch first. A real rollback, import or restart plans before it opens its epoch.
- **Fix:** in the workload, the planning counts as a wait for servers.
- **Test:** the simulator.
