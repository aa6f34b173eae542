# A client's base moved without a read by its caller

Status: fixed

**Found by** the model testers `connectors` and `clients`.

**Symptom.** A stale increment overwrote another run's commit instead of aborting: in a Dask task while an unrelated
task on the same worker opened a snapshot, and after Ctrl-C had interrupted `acquire_snapshot()`.

**Cause.** All unpickled copies of a client in one process were one `Client`, with one base and one default `run_id`.
The pin request outlives an interrupted caller, and moved the base when its answer arrived. A failed takeover or
rollback moved it too.

**Fix.** The base and the ranks' dependencies are a `CallerState`, apart from the connection's `ContainerState`. Each
unpickled client has its own, through `Container::create_separate_handle()`, and its own `run_id`. The caller's side
records a snapshot after the call has succeeded. Python does so as its last step, because it raises a pending signal's
exception even after a successful native call. A failed takeover or rollback restores the base, also if it
succeeded natively and Python then raised such an exception. The xarray engine records its snapshot only once the dataset is decoded.

**Rejected.** A copy that inherits the original's base: tasks that overwrite the same array one after the other would
conflict on every attempt.

**Cost.** Objects that are pickled separately no longer share a base or a default `run_id`, which they did only if Dask
placed them in one process.

**Test.** `bindings/tests/test_base_rule.py`.
