# Exact conversions in Python, xarray and NetCDF

## Problem

Reproductions showed values that changed without an error: a masked 85.0 stored as data, 305 K
wrapped by an inherited `int16` packing, `run10` cut to `run1`, a mean of 2.5e19 instead of 10, and a
refused `write_dataset` that committed zeros. There were four causes: NumPy's unsafe cast, trust in
xarray's encoder, two unrelated fill values, and NetCDF files passing through xarray's smaller data
model. Options below were reasoned about unless a result is given.

## Casts

`casting="safe"` would refuse `int32_array[0] = np.int64(1)`, and `"same_kind"` accepts overflow, so
the values are checked instead. An array of the right dtype skips the check and is not copied.
Rounding `float64` to `float32` stays allowed: otherwise `array[0] = 0.1` would fail. Masked elements
need a nonzero `fill_value`, since a stored 0 cannot be told from data.

## Encodings

A range check per xarray coder would repeat the coders and miss the next one. `write_dataset` instead
decodes what it encoded and compares, block by block for Dask. That one check covers overflow, NaN in
integers, collisions with `_FillValue` and coarse time units. It costs one decoding pass, only for
variables whose encoding changes them. Numbers are refused rather than stored unpacked, which would
silently take up to four times the space. Times fall back to exact units, because their encoding is
usually inherited and they are small.

## Fill values

Setting `fill_value` from `_FillValue` on write would not repair existing datasets, or arrays from C
and Fortran. Refusing a `_FillValue` on an array with the default fill value would break the
documented way to mask. Each read request already carries the fill value, so the xarray back end and
the export override it with the attribute; nothing is migrated. Exposing a nonzero `fill_value` as
`_FillValue` introduced a new fault: xarray then converts `int64` to `float64`. Reads now refuse the
integers that this would round.

## NetCDF

| Option | Result |
|---|---|
| xarray, as before | no groups or unused dimensions; `char` variables change shape |
| the classes of netCDF4 1.7.4 | tried: a variable on an ancestor's dimension `x` of length 2 reported the shape (3,) of its own group's `x`. They also hide whether an attribute is `char` or `string` |
| linking libnetcdf into the extension | a new build dependency, and a second HDF5 in the process |
| ctypes on the library that netCDF4 has loaded | chosen |

1,750 generated files in the five formats came back equal, as did the `ncdump -s` output of Debian's
`ferret-datasets` files below 20 MB. The generator's names `uvel1` and `vvel2` also hit the collision
of object and attribute ids while that still existed. The library reads the missing part of a
truncated classic file as zeros. Comparing the file size with the sum of the variables' sizes missed
truncations shorter than the header, so the offsets are now read from the header.

## Dimension lengths

Refusing a conflict in `write_dataset`, as `to_netcdf(mode="a")` does, would break a program that
extends `time` in two calls of one epoch. The check runs at `commit()` instead. One rank of several
cannot see what its peers replace, and catalog entries are spread over groups, so no server can check
either. Readers therefore also rename conflicting dimensions, which opens existing snapshots too.

## Failed calls

An epoch has no undo. Calls with several updates validate all that they can first, and abort the
epoch on a later failure. That abort must not count as the caller's own `abort()`: the `with` block
would then end silently after the caller caught the error.
