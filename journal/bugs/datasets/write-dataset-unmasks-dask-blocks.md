# write_dataset() stores masked elements of Dask blocks as data

Status: fixed

Found by the model tester `interfaces`.

## How it shows

Wrap a netCDF4 read that returns the masked array `[10, --, 30]` (marker -999) in `dask.array.from_delayed(..., (3,), "f8")`, and
pass it to `write_dataset`. With the encoding `_FillValue=1e20` it reads back as `[10, -999, 30]`. With int16 packing
(`scale_factor=0.01`, `add_offset=20`, `_FillValue=-32767`) it reads as `[10, 10.01, 30]`. Without an encoding, or after
`compute()`, the element is NaN. xarray's own `to_netcdf` also drops such a mask.

## Cause

From reading the code: `encode_cf_variable` (`bindings/python/epochstore/_cf_encoding.py:186`) drops the mask of a block if the
Dask array's `meta` is not masked. In `_verify_block` (lines 232 and 242) the comparison is itself masked, so `is_kept.all()`
skips those elements.

Probably also affected: The encoding `missing_value`, and `map_blocks` with an unmasked `meta` (each seen once).

## Test

Masked elements of Dask blocks now become NaN or NaT before the encoding, and masked integers are refused. `bindings/tests/test_masked_sources.py` covers floats.
