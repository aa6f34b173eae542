# Dask workers exited or deadlocked, and a dataset lost its pin

Status: fixed

Found by the model tester `connectors`.

| How it showed | Cause | Fix |
|---|---|---|
| An expired pin shut all workers down. | Unpickling made network calls, and raised in the worker's event loop. | A copy opens its handle at its first use. |
| 20 datasets exhausted the workers' descriptors. | Each unpickled client had its own connection. | Copies with equal settings share one. |
| `open_mfdataset(parallel=True)` returned a dataset without a pin. | The worker's original held the pin, and Dask discarded it. | The worker keeps the snapshot, and the caller's `close()` releases it there. |
| `write_dataset` inside tasks never ended. | The calls occupied the threads that their block tasks needed. | Such a call leaves the worker's thread pool while it waits. |
| A worker with a host name caused `KeyError`. | The scheduler and the worker spell the address differently. | Ranks are keyed by worker id. |

**Cost.** One more round trip to the workers per `write_dataset`. A dataset that a worker opened and that is never closed keeps its
pin until that worker exits; if the worker exits earlier, so does the pin.

**Test.** `bindings/tests/test_dask_workers.py`.
