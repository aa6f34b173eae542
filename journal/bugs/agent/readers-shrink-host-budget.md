# Each client of a process counted as a process in the host budget

Status: fixed

- **Found by** the model tester `analysts`.
- **Symptom:** after a model had opened 12 datasets by name, its chunks of 2 MiB were refused with a budget of 16 MiB.
- **Cause:** every `connect` took a share, and the xarray engine connects once per name.
- **Fix:** a client takes a share when it first opens an epoch. Until one does, the process's first client holds a share for it, so the
  budget still has room for a rank that connects early and writes late.
- **Cost:** one process-wide lock per opened epoch, with a budget.
- **Test:** `test_clients_that_only_read_do_not_shrink_the_share_of_their_process` in `bindings/tests/test_budget_refusals.py`.
