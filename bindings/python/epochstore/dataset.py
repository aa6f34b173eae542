"""Writes xarray datasets into epochs, and imports and exports NetCDF files."""

import importlib.util
import os
from collections.abc import Hashable, Iterator, Mapping
from typing import Any

import numpy as np
import xarray
from xarray import conventions

from .errors import InvalidArgumentError
from .reader import Snapshot
from .writer import Epoch
from .xarray_backend import EpochStoreBackendEntrypoint

# The most data of a lazily loaded variable that is in memory at once.
_SLAB_BYTES = 64 << 20
# Values and attributes stay as they are stored; only character arrays become strings.
_NO_DECODING: dict[str, Any] = {
    "mask_and_scale": False,
    "decode_times": False,
    "decode_timedelta": False,
    "decode_coords": False,
}


def write_dataset(epoch: Epoch, dataset: xarray.Dataset) -> None:
    """Writes the variables and attributes of `dataset`, encoded by the CF conventions.

    Each variable replaces the object of its name. Other objects and container attributes stay.
    """
    variables, attributes = conventions.cf_encoder(*conventions.encode_dataset_coordinates(dataset))
    _write_variables(epoch, variables, attributes)


def import_netcdf(epoch: Epoch, path: str | os.PathLike[str]) -> None:
    """Writes the root group of the NetCDF file `path`, as write_dataset() does."""
    with xarray.open_dataset(path, cache=False, **_NO_DECODING) as dataset:
        _write_variables(epoch, dataset.variables, dataset.attrs)


def export_netcdf(snapshot: Snapshot, path: str | os.PathLike[str]) -> None:
    """Writes the arrays and attributes of `snapshot` to the NetCDF file `path`.

    With Dask installed the data is streamed; otherwise it must fit in memory.
    """
    dataset = xarray.open_dataset(snapshot, engine=EpochStoreBackendEntrypoint, **_NO_DECODING)  # type: ignore[arg-type]
    has_dask = importlib.util.find_spec("dask") is not None
    for name, variable in list(dataset.variables.items()):
        if has_dask and variable.nbytes > _SLAB_BYTES and variable.dtype.kind != "O":
            dataset[name] = variable.chunk("auto")
    for variable in dataset.variables.values():
        if variable.dtype.kind == "O":
            variable.encoding.pop("dtype", None)  # It would make xarray encode text as ASCII.
        if "_FillValue" not in variable.attrs:
            variable.encoding["_FillValue"] = None  # Otherwise xarray adds one.
    dataset.to_netcdf(path)


def _write_variables(
    epoch: Epoch, variables: Mapping[Hashable, xarray.Variable], attributes: Mapping[Any, Any]
) -> None:
    for name, variable in variables.items():
        if not isinstance(name, str):
            raise InvalidArgumentError(f"variable name {name!r} is not a string")
        _write_variable(epoch, name, _encode_strings(name, variable))
    epoch.attrs.update(attributes)


def _encode_strings(name: str, variable: xarray.Variable) -> xarray.Variable:
    """Converts text to fixed-width UTF-8, which xarray decodes by the `_Encoding` attribute."""
    if variable.dtype.kind not in "OSTU":
        return variable
    items = variable.values.ravel().tolist()
    attributes = dict(variable.attrs)
    if variable.dtype.kind != "S" and all(isinstance(item, str) for item in items):
        items = [item.encode() for item in items]
        attributes["_Encoding"] = "utf-8"
    elif not all(isinstance(item, bytes) for item in items):
        raise InvalidArgumentError(
            f"variable {name!r} has dtype {variable.dtype}; expected only str or only bytes values"
        )
    # xarray would decode the last dimension of an array of width 1 as the characters of a string.
    width = max(2, max(map(len, items), default=0))
    values = np.array(items, f"S{width}").reshape(variable.shape)
    return xarray.Variable(variable.dims, values, attributes)


def _write_variable(epoch: Epoch, name: str, variable: xarray.Variable) -> None:
    # Deletion also removes attributes such as scale_factor, which would change the new values.
    epoch.delete_object(name)
    array = epoch.require_array(
        name,
        variable.shape,
        variable.dtype,
        dimension_names=[str(dimension) for dimension in variable.dims],
    )
    array.attrs.update(variable.attrs)
    if variable.chunks is not None:
        # The epoch belongs to this process, so a distributed scheduler cannot write to it.
        variable.data.store(array, lock=False, scheduler="threads")
        return
    for key in _list_slabs(variable.shape, variable.dtype.itemsize):
        array[key] = variable[key].values


def _list_slabs(shape: tuple[int, ...], element_bytes: int) -> Iterator[tuple[Any, ...]]:
    """Yields index expressions that cover `shape`, each of at most _SLAB_BYTES."""
    axis, row_bytes = len(shape), element_bytes
    while axis > 0 and row_bytes * shape[axis - 1] <= _SLAB_BYTES:
        axis -= 1
        row_bytes *= shape[axis]
    if axis == 0:
        yield (...,)
        return
    row_count = _SLAB_BYTES // row_bytes
    for outer_index in np.ndindex(shape[: axis - 1]):
        for start in range(0, shape[axis - 1], row_count):
            yield (*outer_index, slice(start, start + row_count))
