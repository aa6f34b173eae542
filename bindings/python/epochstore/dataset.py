"""Writes xarray datasets into epochs, and imports and exports NetCDF files.

Each conversion is exact, or raises an error that names the variable. A call that fails either has
changed nothing, or has aborted its epoch.
"""

import contextlib
import errno
import os
import shutil
import tempfile
from collections.abc import Iterable, Iterator

import xarray

from ._cf_encoding import encode_dataset
from ._schema import read_snapshot_schema
from ._schema_writer import write_schema
from .errors import InvalidArgumentError
from .reader import Snapshot
from .writer import Epoch

# The most data of a streamed variable that is in memory at once.
_SLAB_BYTES = 64 << 20


def write_dataset(epoch: Epoch, dataset: xarray.Dataset) -> None:
    """Writes the variables and attributes of `dataset`, encoded by the CF conventions.

    Each variable replaces the object of its name. Other objects and container attributes stay.
    Floating-point values are rounded to the precision that a variable's `encoding` declares (a
    `scale_factor` or a narrower floating-point `dtype`); any other change of a value is refused.
    """
    write_schema(epoch, encode_dataset(dataset, _SLAB_BYTES), _SLAB_BYTES)


def import_netcdf(epoch: Epoch, path: str | os.PathLike[str]) -> None:
    """Writes the raw variables and attributes of all groups of the NetCDF file `path`.

    Each variable replaces the object of its name; `sst` in the group `/ocean` is `ocean/sst`.
    """
    from ._netcdf_reader import open_netcdf  # write_dataset() works without the netCDF4 package.

    with open_netcdf(_resolve_path(path), _SLAB_BYTES) as schema:
        write_schema(epoch, schema, _SLAB_BYTES)


def export_netcdf(
    snapshot: Snapshot,
    path: str | os.PathLike[str],
    *,
    drop_variables: str | Iterable[str] | None = None,
) -> None:
    """Writes `snapshot`, except the objects in `drop_variables`, to the NetCDF file `path`.

    An existing file is replaced only once the new one is complete.
    """
    from ._netcdf_writer import write_netcdf

    schema = read_snapshot_schema(snapshot, drop_variables, include_key_values=True)
    with _replace_file(_resolve_path(path)) as temporary_path:
        write_netcdf(temporary_path, schema, _SLAB_BYTES)


def _resolve_path(path: str | os.PathLike[str]) -> str:
    return os.path.realpath(os.path.expanduser(path))


@contextlib.contextmanager
def _replace_file(path: str) -> Iterator[str]:
    """Yields a temporary path, whose file atomically replaces `path` unless the block raises."""
    if os.path.exists(path):
        if not os.path.isfile(path):
            raise InvalidArgumentError(f"path {path!r} exists and is not a regular file")
        if not os.access(path, os.W_OK):
            raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), path)
    output_directory = os.path.dirname(path)
    with tempfile.TemporaryDirectory(prefix=".epochstore-", dir=output_directory) as directory:
        temporary_path = os.path.join(directory, "incomplete")
        yield temporary_path
        _sync_path(temporary_path)
        if os.path.exists(path):
            shutil.copymode(path, temporary_path)
        os.replace(temporary_path, path)
    _sync_path(output_directory)


def _sync_path(path: str) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
