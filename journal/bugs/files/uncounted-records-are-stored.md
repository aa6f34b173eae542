# A classic NetCDF file with uncounted records can still be stored

Status: open

Found by the model tester of the clients and connectors.

**Symptom.** A killed writer's file commits, and is restored with no records: with `add_files` at any size, and with `put-files` if the records have up to 64 KiB or are zeros.

**Cause.** The format has no flag for an open file, so [the check](truncated-netcdf-is-stored.md) takes bytes behind the declared end as evidence. Complete files have such bytes too: the pages of a diskless writer, and the zeros of an initial size.

**What was tried.** A check without these exceptions refused complete files of both kinds, which made every checkpoint of such a model fail. `put-files` still refused 20 of 62 complete files from `netCDF4.Dataset(memory=...)`, which end in uninitialized memory.
No rule on the bytes separates the two cases. The guide says to test the writer's exit code.

**Partial fix.** The library counts records only at a sync or close, so a writer that never synced leaves a count of 0. A complete file without records hardly ever has padding:
of five ways to write one with netCDF4, only `memory=` with a large initial size gave any. Both calls now refuse a count of 0 if anything follows but 64 KiB of zeros.
That covers the three cases of the symptom. It also refuses a complete, padded file that has record variables but no record; the message names `truncate -s`.

**What remains.** A writer that is killed after a sync leaves a valid file of the records up to that sync. `add_files` stores it, as does `put-files` if the rest is small or zeros.
So do both if the killed writer's records were all still in its buffer, or are at most 64 KiB of zeros.

**Tests.** `test_classic_netcdf_file_of_a_killed_writer_is_refused` in `bindings/tests/test_file_checkpoints.py`, whose case with a sync is expected to fail,
and `test_small_uncounted_record_is_refused` in `tests/system/test_restart_files.py`.
