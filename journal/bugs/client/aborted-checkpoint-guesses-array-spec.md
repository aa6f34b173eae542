# An aborted checkpoint checked calls against a guessed array specification

Status: fixed

- **Found by** the model tester `peers`. A regression of [aborted-checkpoint-stops-model.md](aborted-checkpoint-stops-model.md).
- **Symptom:** in the second of two aborted checkpoints, a masked assignment raised `invalid_argument`, and `require_array` with the stored
  `chunk_shape` raised `conflict`.
- **Cause:** the first abort took the catalog cache, and an unknown array got the default specification.
- **Fix:** the container keeps the cleared entries, and each aborted epoch gets a copy.
- **Second fix:** an array that the client had not cached still got the defaults. Its lookup now waits for one catalog listing, which has a short
  timeout. If that fails, a later `require_array` sets the fields that it names, and a masked assignment needs no `fill_value`.
- **Limit:** while no server answers, such an array reports the default `chunk_shape` and `fill_value` unless a call has named them. Nothing is stored with them.
  Failing the call instead would [stop the model](aborted-checkpoint-stops-model.md), and `get_spec` cannot fail: C++ returns a reference, and each Fortran write calls it.
- **Cost:** one copy of the cache per abort. During an outage, an aborted checkpoint with an unknown object waits once for two `suspect_timeout`s.
- **Test:** `test_consecutive_aborted_checkpoints_accept_the_stored_spec` in `tests/system/test_server_outages.py`.
