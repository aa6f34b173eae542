# An aborted checkpoint checked calls against a guessed array specification

Status: open

- **Found by** the model tester `peers`. A regression of [aborted-checkpoint-stops-model.md](aborted-checkpoint-stops-model.md).
- **Symptom:** in the second of two aborted checkpoints, a masked assignment raised `invalid_argument`, and `require_array` with the stored
  `chunk_shape` raised `conflict`.
- **Cause:** the first abort took the catalog cache, and an unknown array got the default specification.
- **Fix:** the container keeps the cleared entries, and each aborted epoch gets a copy.
- **Second fix:** an array that the client had not cached still got the defaults. Its lookup now waits for one catalog listing, which has a short
  timeout. If that fails, a later `require_array` sets the fields that it names, and a masked assignment needs no `fill_value`.
- **Third fix:** while no server answered, such an array still reported the default `chunk_shape` and `fill_value`. The rank now records that they are assumed.
  `ArrayWriter::fetch_spec()` waits for the stored ones, and Python calls it when a program reads such a field. Writes do not wait.
  A model tester found that the first version stopped models: `open_array` of such an array waited, and reading the field after the checkpoint raised an error. That now gives `None`.
- **Open:** in C and C++, the specification of such a writer still has the defaults; in C++, `ArrayWriter::is_spec_assumed()` says so. Nothing is stored with them.
  `get_spec` cannot fail, since C++ returns a reference. Waiting there would [stop](aborted-checkpoint-stops-model.md) each model that only asks for the shape, as every Fortran write does.
- **Cost:** one copy of the cache per abort. During an outage, an aborted checkpoint with an unknown object waits once for two `suspect_timeout`s.
- **Tests:** `test_consecutive_aborted_checkpoints_accept_the_stored_spec` and the two before it in `tests/system/test_server_outages.py`.
  `ClientFaultsTest.KnownIssueAbortedCheckpointReportsTheStoredChunkShape` shows the open case.
