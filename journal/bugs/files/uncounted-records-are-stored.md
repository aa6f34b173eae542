# A classic NetCDF file with uncounted records can still be stored

Status: open

Found by the model tester of the clients and connectors.

**Symptom.** A killed writer's file commits, and is restored with no records: with `add_files` at any size, and with `put-files` if the records have up to 64 KiB or are zeros.

**Cause.** The format has no flag for an open file, so [the check](truncated-netcdf-is-stored.md) takes bytes behind the declared end as evidence. Complete files have such bytes too: the pages of a diskless writer, and the zeros of an initial size.

**What was tried.** A check without these exceptions refused complete files of both kinds, which made every checkpoint of such a model fail. `put-files` still refused 20 of 62 complete files from `netCDF4.Dataset(memory=...)`, which end in uninitialized memory.
No rule on the bytes separates the two cases. The guide says to test the writer's exit code.

**Test.** `test_small_uncounted_record_is_refused` in `tests/system/test_known_issues.py`.
