"""The back end behind `xarray.open_dataset(source, engine="epochstore")`."""

import contextlib
import multiprocessing
import os
import uuid
import weakref
from collections.abc import Hashable, Iterable, Mapping
from pathlib import PurePosixPath
from typing import Any

import xarray
from xarray.backends import BackendEntrypoint
from xarray.backends.common import datatree_from_dict_with_io_cleanup

from .._dask_process import is_in_dask_task
from .._dimensions import make_unique_name
from .._lifetime import CLEANUP_TIMEOUT_SECONDS, run_cleanup
from .._schema.model import join_path, list_groups, read_snapshot_schema
from ..client import Client, Container, connect, resolve_config_path
from ..errors import InvalidArgumentError
from ..reader import Snapshot
from .decoding import decode_schema, describe_arrays
from .epoch_decoder import EpochDecoder
from .history import decode_history, pin_epochs


class _SnapshotVariable(xarray.Variable):
    """A variable whose Dask keys differ from those of every other open_dataset() call.

    xarray derives the keys from the arguments of that call. A container's name does not identify
    an epoch, and open_groups() omits the group, so Dask would substitute other blocks.
    """

    __slots__ = ()

    def chunk(self, *arguments: Any, **options: Any) -> Any:
        array_options = options.get("from_array_kwargs") or {}
        if name := array_options.get("name"):
            options["from_array_kwargs"] = array_options | {"name": f"{name}-{uuid.uuid4().hex}"}
        return self.to_base_variable().chunk(*arguments, **options)

    def __reduce__(self) -> tuple[Any, ...]:
        return xarray.Variable, (self.dims, self._data, self.attrs, self.encoding, True)


class _PinReleaser:
    """A dataset's close function. Its unpickled copies end the lease."""

    def __init__(self, snapshots: list[Snapshot]) -> None:
        self._snapshots = snapshots

    def __call__(self) -> None:
        # Other tasks, and their caller, may still need the lease.
        is_task = is_in_dask_task() or multiprocessing.parent_process() is not None
        for snapshot in self._snapshots:
            if not snapshot._is_copy:
                snapshot.release()
            elif snapshot._lease is not None and not is_task:
                # After a failure, the lease expires. The copy may come from a file, without a
                # cluster.
                identity = snapshot._container._cluster_identity
                run_cleanup(identity, snapshot._lease.release_pin, CLEANUP_TIMEOUT_SECONDS)
        self._snapshots = []  # Selections share this function, and would keep the client.


class EpochStoreBackendEntrypoint(BackendEntrypoint):
    """Opens the arrays of a Snapshot, a Container, or the container of a given name, lazily.

    For a container, the dataset pins an epoch until it is closed. `epoch`, `snapshot_name` and
    `time_to_live` are passed to acquire_snapshot(), and `config_path` to connect(). `epochs`, an
    inclusive slice or a sequence of numbers, opens several along the dimension `epoch`. `group`
    opens only the arrays `GROUP/NAME`.

    With `epochs`, a dimension coordinate gets the dimension `epoch` only if the first and the last
    epoch differ in it. An integer `scale_factor` is widened where unpacking in its type would lose
    values. NetCDF's default fill value in an imported time is missing, and a number that cannot be
    decoded fails only the reads that select it. Bounds inherit the units of the time that names
    them; of several, one in the same group has precedence, and then a coordinate variable.
    """

    supports_groups = True
    description = "Open a snapshot of an EpochStore container"
    # While an instance opens the groups of one tree: their decoders, by path.
    _tree_decoders: dict[str, EpochDecoder] | None = None
    # Likewise, the stored path of each dimension, by group and name.
    _tree_dimensions: dict[str, dict[Hashable, str]] | None = None

    def guess_can_open(self, filename_or_obj: Any) -> bool:
        return isinstance(filename_or_obj, Snapshot | Container)

    def open_dataset(
        self,
        filename_or_obj: Any,
        *,
        drop_variables: str | Iterable[str] | None = None,
        mask_and_scale: bool = True,
        decode_times: bool = True,
        concat_characters: bool | Mapping[str, bool] = True,
        decode_coords: bool = True,
        use_cftime: bool | None = None,
        decode_timedelta: bool | None = None,
        group: str | None = None,
        epoch: int | None = None,
        epochs: slice | Iterable[int] | None = None,
        snapshot_name: str | None = None,
        time_to_live: float | None = None,
        config_path: str | os.PathLike[str] | None = None,
    ) -> xarray.Dataset:
        source = _open_source(filename_or_obj, config_path)
        decoders: dict[str, Any] = {
            "concat_characters": concat_characters,
            "mask_and_scale": mask_and_scale,
            "decode_times": decode_times,
            "decode_coords": decode_coords,
            "use_cftime": use_cftime,
            "decode_timedelta": decode_timedelta,
        }
        with contextlib.ExitStack() as release_on_failure:
            if isinstance(source, Snapshot):
                _refuse_options(source, epoch=epoch, epochs=epochs)
                _refuse_options(source, snapshot_name=snapshot_name, time_to_live=time_to_live)
                snapshots = [source]
            elif epochs is not None:
                _refuse_options(epochs, epoch=epoch, snapshot_name=snapshot_name)
                snapshots, times = pin_epochs(source, epochs, time_to_live, release_on_failure)
            else:
                pin = source.acquire_snapshot(epoch, name=snapshot_name, time_to_live=time_to_live)
                snapshots = [release_on_failure.enter_context(pin)]
            path = None if group is None else group.strip("/")
            schema = read_snapshot_schema(snapshots[-1], drop_variables, True, path)
            arrays = describe_arrays(snapshots[-1], schema)
            if self._tree_dimensions is not None:
                self._tree_dimensions[schema.group] = {
                    name: stored_path
                    for item in schema.variables.values()
                    for name, stored_path in zip(
                        item.dimensions, item.data.dimension_names, strict=False
                    )
                }
            if epochs is None:
                dataset = decode_schema(schema, arrays, **decoders)
            else:
                dataset = decode_history(
                    snapshots,
                    times,
                    schema,
                    arrays,
                    decoders,
                    {} if self._tree_decoders is None else self._tree_decoders,
                )
            dataset.encoding["epoch"] = snapshots[-1].epoch
            if isinstance(source, Container):
                # Without a source, xarray would record the container's name as a path.
                dataset.encoding["source"] = source.name
            if isinstance(source, Container) or self._tree_decoders is not None:
                for variable in dataset.variables.values():
                    if type(variable) is xarray.Variable:
                        variable.__class__ = _SnapshotVariable
            dataset.set_close(_PinReleaser(snapshots if isinstance(source, Container) else []))
            for snapshot in snapshots:
                snapshot._enable_lease()
            release_on_failure.pop_all()
        return dataset

    def open_groups_as_dict(
        self, filename_or_obj: Any, **options: Any
    ) -> dict[str, xarray.Dataset]:
        """Takes the options of open_dataset(). Each group has its own pins of the same epochs."""
        return self._open_groups(filename_or_obj, options)[0]

    def _open_groups(
        self, filename_or_obj: Any, options: dict[str, Any]
    ) -> tuple[dict[str, xarray.Dataset], dict[str, dict[Hashable, str]]]:
        """Also returns the stored paths of each dataset's dimensions."""
        source = _open_source(filename_or_obj, options.pop("config_path", None))
        root = (options.pop("group", None) or "").strip("/")
        opener = EpochStoreBackendEntrypoint()  # xarray shares `self` among all calls.
        dimensions: dict[str, dict[Hashable, str]] = {}
        opener._tree_decoders, opener._tree_dimensions = {}, dimensions
        with contextlib.ExitStack() as close_on_failure:

            def open_group(path: str) -> xarray.Dataset:
                dataset = opener.open_dataset(source, group=path, **options)
                return close_on_failure.enter_context(dataset)

            datasets = {"/": open_group(root)}
            if isinstance(source, Snapshot):
                paths = list_groups(source)
            else:
                last_epoch = datasets["/"].encoding["epoch"]
                if options.get("epochs") is None:
                    options |= {"epoch": last_epoch, "snapshot_name": None}
                else:
                    options["epochs"] = datasets["/"]["epoch"].values.tolist()
                with source.borrow_snapshot(last_epoch) as snapshot:
                    paths = list_groups(snapshot)
            prefix = join_path(root, "")
            for path in paths:
                if path != root and path.startswith(prefix):
                    datasets["/" + path.removeprefix(prefix)] = open_group(path)
            close_on_failure.pop_all()
        return datasets, {key: dimensions[(root + key).strip("/")] for key in datasets}

    def open_datatree(self, filename_or_obj: Any, **options: Any) -> xarray.DataTree:
        groups = self._open_groups(filename_or_obj, options)
        return datatree_from_dict_with_io_cleanup(_rename_conflicting_dimensions(*groups))


def _rename_conflicting_dimensions(
    datasets: Mapping[str, xarray.Dataset], stored_paths: Mapping[str, Mapping[Hashable, str]]
) -> dict[str, xarray.Dataset]:
    """A tree needs one length and index per name along each path. `datasets` has parents first."""
    result: dict[str, xarray.Dataset] = {}
    renamings: dict[str, dict[Hashable, str]] = {}
    for path, dataset in datasets.items():
        parents = list(map(str, PurePosixPath(path).parents))
        ancestors = [result[parent] for parent in parents]
        new_names = renamings[path] = {}
        used_names = {name for item in (dataset, *ancestors) for name in item.variables}
        for name, length in dataset.sizes.items():
            # The nearest ancestor with the same stored dimension has already named it.
            owners = (
                parent
                for parent in parents
                if stored_paths[parent].get(name, "") == stored_paths[path].get(name)
                and _is_aligned(dataset, datasets[parent], name)
            )
            if inherited_name := renamings.get(next(owners, ""), {}).get(name):
                new_names[name] = inherited_name
                continue
            if all(_is_aligned(dataset, ancestor, name) for ancestor in ancestors):
                continue
            used_names |= {*dataset.sizes, *new_names.values()}
            used_names |= {
                key for item in ancestors for key in item.sizes if item.sizes[key] != length
            }
            new_names[name] = make_unique_name(f"{name}_{length}", set(map(str, used_names)))
        result[path] = dataset.rename(new_names) if new_names else dataset
        result[path].set_close(dataset._close)
    return result


def _is_aligned(dataset: xarray.Dataset, ancestor: xarray.Dataset, dimension: Hashable) -> bool:
    if dimension not in ancestor.sizes:
        return True
    if dimension in dataset.coords and dimension in ancestor.coords:
        return bool(dataset.variables[dimension].equals(ancestor.variables[dimension]))
    return dataset.sizes[dimension] == ancestor.sizes[dimension]


def _open_source(source: Any, config_path: str | os.PathLike[str] | None) -> Container | Snapshot:
    if isinstance(source, str):
        return _require_client(config_path).open_container(source)
    if not isinstance(source, Container | Snapshot):
        raise InvalidArgumentError(
            f"the epochstore engine received {source!r}; "
            "expected a Snapshot, a Container, or a container name as str"
        )
    _refuse_options(source, config_path=config_path)
    return source


# By config path, its modification time, and process id.
_clients = weakref.WeakValueDictionary[tuple[str, int, int], Client]()


def _require_client(config_path: str | os.PathLike[str] | None) -> Client:
    """The datasets that are opened by name share a client, which costs descriptors and a thread.

    They only read, so they do not need runs of their own.
    """
    path = resolve_config_path(config_path)
    try:
        key = path, os.stat(path).st_mtime_ns, os.getpid()
    except OSError:
        return connect(path)  # It names the cause.
    return _clients.get(key) or _clients.setdefault(key, connect(path))


def _refuse_options(source: object, **options: object) -> None:
    for name, value in options.items():
        if value is not None:
            raise InvalidArgumentError(f"{name} is {value!r}, but does not apply to {source!r}")
