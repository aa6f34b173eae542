# The mount and the Zarr export gave a missing time the reference date

Status: fixed

Found by the model tester of the connectors. The units were `days since 2000-01-01_00:00:00`. 11 of 44 spellings did the same.

**Cause.** The check read only the year, month and day, and assumed that pandas parses the rest. If it does not, xarray uses cftime, which decodes NaN as the
reference date.

**Fix.** Only a reference date of a known form counts as parsed by pandas; times with any other stay undecoded if one is missing. The first pattern also
accepted a lone hour of one digit and the offset `+530`, which a comparison with xarray on about 5,800 spellings showed to be wrong.

**Test.** `test_missing_time_stays_missing` in `bindings/tests/test_mount_netcdf.py`.
