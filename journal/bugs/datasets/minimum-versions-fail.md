# The package failed with the library versions that it declared

Status: fixed

- **Found by** the lead developer, from a lead of the model tester `analysts`.
- **Symptoms.** With xarray 2025.1.2, `write_dataset` raised `AttributeError` for any dimension coordinate, and a duration out of range read as missing.
  Opening a container by name with `chunks` raised `FileNotFoundError`; xarray has that defect up to 2026.4. With Dask 2025.1, every write from workers raised `IndexError`.
- **Cause.** The tests ran only with the newest versions.
- **Fix.** The `xarray` extra requires 2026.7. A task computes its slab from its block index, which both Dask versions pass.
- **Rejected.** Keeping 2025.1.2. Correcting the `AttributeError` left the other failures, which are inside xarray.
- **Cost.** Users upgrade xarray. The tests need a second Python environment.
- **Not covered.** Python 3.11. With zarr-python 3.0, an export with text arrays did not open.
- **Test:** `test_minimum_versions`, which failed without either change.
