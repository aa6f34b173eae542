# Input files crashed the importing process

Status: fixed

Found by the model testers `connectors` and `guards`.

| Input | Cause | Fix |
|---|---|---|
| a compound type whose fields `r` and `i` are arrays | It was taken for a complex number, and overflowed the buffer. | The type's size must match. |
| a `float16` or `long double` variable | libnetcdf reports it as `NC_STRING`, and its numbers were used as pointers. | HDF5 is asked for the type before libnetcdf is asked anything: after a query, `nc_close` frees the fill value as a pointer. Variables and attributes that libnetcdf silently omits are refused too. |
| an archive manifest with 500,000 nested arrays | `Json::dump` recurses. | More than 32 levels are `corruption`. |

**Cost.** A file with a `bool` or `float16` attribute, which was imported without it, is now refused.

**Tests.** `bindings/tests/test_netcdf_failures.py`, and `test_deeply_nested_manifest_is_refused` in `tests/system/test_archives.py`.
