# An aborted checkpoint checked calls against a guessed array specification

- **Found by** the model tester `peers`. A regression of [bug-aborted-checkpoint-stops-model.md](bug-aborted-checkpoint-stops-model.md).
- **Symptom:** in the second of two aborted checkpoints, a masked assignment raised `invalid_argument`, and `require_array` with the stored
  `chunk_shape` raised `conflict`.
- **Cause:** the first abort took the catalog cache, and an unknown array got the default specification.
- **Fix:** the container keeps the cleared entries, and each aborted epoch gets a copy.
- **Open:** an array that the client has not cached still gets the defaults; that case of the test is expected to fail. The lookup should
  wait for one `CatalogLister::get_listing()`, which has a short timeout, and the checks should skip a specification that is still a guess.
- **Cost:** one copy of the cache per abort.
- **Test:** `test_consecutive_aborted_checkpoints_accept_the_stored_spec` in `bindings/tests/test_server_outages.py`.
