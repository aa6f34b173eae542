"""Writes xarray datasets into epochs, and imports and exports NetCDF files.

Each conversion is exact, or raises an error that names the variable. A call that fails either has
changed nothing, or has aborted its epoch.
"""

import contextlib
import errno
import os
import tempfile
from collections.abc import Iterable, Iterator
from typing import Any, overload

import xarray

from . import _core
from ._schema.model import Schema, read_snapshot_schema
from ._schema.writer import write_schema
from ._xarray.cf_encoding import encode_dataset
from ._xarray.dataset_commit import DatasetCommit
from .client import Container
from .errors import ConflictError, InvalidArgumentError
from .reader import Snapshot
from .writer import CommitResult, Epoch

# The most data of a streamed variable that is in memory at once.
_SLAB_BYTES = 64 << 20


@overload
def write_dataset(epoch: Epoch, dataset: xarray.Dataset) -> None: ...
@overload
def write_dataset(
    container: Container,
    /,
    dataset: xarray.Dataset,
    *,
    read_epoch: int | None = None,
    overwrite: bool = False,
) -> CommitResult: ...
def write_dataset(
    epoch: Epoch | Container,
    dataset: xarray.Dataset,
    *,
    read_epoch: int | None = None,
    overwrite: bool = False,
) -> CommitResult | None:
    """Writes the variables and attributes of `dataset`, encoded by the CF conventions.

    Each variable replaces the object of its name. Other objects and container attributes stay.
    Floating-point values are rounded to the precision that a variable's `encoding` declares (a
    `scale_factor` or a narrower floating-point `dtype`); any other change of a value is refused.
    An object array of numbers gets the dtype that represents all of them. `None` reads as NaN, also
    in text. Stored bounds that inherit the units of a replaced time coordinate get those units as
    their own; in an Epoch of several ranks, the call is refused instead.

    Given a Container instead of an Epoch, the call commits the container's next epoch, and the
    workers of an active `distributed.Client` write the blocks that they compute. `read_epoch` and
    `overwrite` are then as in open_epoch(). Without them, the call can also repeat the coordinates
    and container attributes that another run has stored, but it cannot change them.
    """
    if not isinstance(epoch, Epoch | Container):
        raise TypeError(f"write_dataset() received {epoch!r}; expected an Epoch or a Container")
    if not isinstance(dataset, xarray.Dataset):
        raise TypeError(f"dataset has type {type(dataset).__name__}; expected an xarray.Dataset")
    if isinstance(epoch, Epoch) and (read_epoch is not None or overwrite):
        raise InvalidArgumentError(
            "read_epoch and overwrite apply only to a Container; pass them to open_epoch()"
        )
    schema = encode_dataset(dataset, _SLAB_BYTES)
    if isinstance(epoch, Epoch):
        write_schema(epoch, schema, _SLAB_BYTES)
        return None
    coordinate_names = frozenset(map(str, dataset.coords))
    commit = DatasetCommit(epoch, schema, _SLAB_BYTES, coordinate_names, read_epoch, overwrite)
    with epoch._dataset_state.commit_lock:
        return _commit_schema(commit)


def _commit_schema(commit: DatasetCommit) -> CommitResult:
    if dask_client := _find_dask_client(commit.schema):
        from ._xarray.distributed_writer import commit_from_workers

        return commit_from_workers(commit, dask_client)
    with commit.open_epoch(writer_count=1) as epoch:
        commit.write_updates(epoch)
        return epoch.commit()


def _find_dask_client(schema: Schema) -> Any:
    """Returns the distributed.Client that would compute the variables, or None."""
    sources = [item.data for item in schema.variables.values() if hasattr(item.data, "dask")]
    if not sources:
        return None
    import dask.base

    # Of Dask's schedulers, only that of a distributed.Client is a bound method.
    owner = getattr(dask.base.get_scheduler(collections=sources), "__self__", None)
    return owner if hasattr(owner, "run_on_scheduler") else None


def import_netcdf(epoch: Epoch, path: str | os.PathLike[str]) -> None:
    """Writes the raw variables and attributes of all groups of the NetCDF file `path`.

    Each variable replaces the object of its name; `sst` in the group `/ocean` is `ocean/sst`. A
    `char` variable becomes an `S1` array with all of its dimensions. Elements that the file does
    not store get the variable's NetCDF fill value. The NetCDF library's own attributes, such as
    `_NCProperties`, are omitted. What export_netcdf() needs to reproduce the file is kept in
    attributes whose names start with `_epochstore/`, which `attrs` does not list.
    """
    from ._netcdf.reader import open_netcdf  # write_dataset() works without the netCDF4 package.

    path = _resolve_path(path)
    version = _read_file_version(path)

    def check_unchanged(_writes: object) -> None:
        if _read_file_version(path) != version:
            raise ConflictError(f"the NetCDF file {path!r} changed during the import")

    with open_netcdf(path, _SLAB_BYTES) as schema:
        write_schema(epoch, schema, _SLAB_BYTES, check_unchanged)


def _read_file_version(path: str) -> tuple[int, ...]:
    with open(path, "rb") as file:  # Opening makes NFS refresh its cached attributes.
        status = os.fstat(file.fileno())
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


def export_netcdf(
    snapshot: Snapshot,
    path: str | os.PathLike[str],
    *,
    drop_variables: str | Iterable[str] | None = None,
) -> None:
    """Writes `snapshot`, except the objects in `drop_variables`, to the NetCDF file `path`.

    An existing file is replaced only once the new one is complete. An `S<n>` array that is not text
    becomes `char`, with the additional dimension `string<n>` if n > 1. An imported missing-value
    marker of another type is converted once its variable's values or marker have changed.
    """
    from ._netcdf.writer import write_netcdf

    schema = read_snapshot_schema(snapshot, drop_variables, is_for_xarray=False)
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
        try:
            yield temporary_path
        except BaseException:
            # After a failed nc_close(), the library's descriptor would keep the space allocated.
            with contextlib.suppress(OSError):
                os.truncate(temporary_path, 0)
            raise
        with open(temporary_path, "rb") as file:
            if os.path.exists(path):
                _core.copy_access_rights(os.fsencode(path), file.fileno())
            os.fsync(file.fileno())
        os.replace(temporary_path, path)
    _sync_directory(output_directory)


def _sync_directory(path: str) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
