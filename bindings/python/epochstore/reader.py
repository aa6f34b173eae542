"""Reads at a committed epoch. Threads may share every object here."""

import os
import uuid
from collections.abc import Callable, ItemsView, Iterable, Iterator, Mapping, ValuesView
from functools import cached_property, partial
from types import MappingProxyType
from typing import Any, NamedTuple, NoReturn, Self, TypeVar

import numpy as np
from numpy.typing import DTypeLike, NDArray

from . import _core
from ._array import ArrayDescription
from ._container_handle import ContainerHandle
from ._conversion import (
    RESERVED_PREFIX,
    FilePath,
    decode_attribute,
    decode_key,
    encode_key,
    encode_keys,
    encode_paths,
)
from ._indexing import AdvancedIndex, list_parts, parse_index
from ._lazy_handle import HandleOwner
from ._lease import Lease, LeaseSource, watch_published_datasets
from ._lifetime import CLEANUP_TIMEOUT_SECONDS, register_handle, run_cleanup
from .errors import InvalidArgumentError, NotFoundError, SnapshotReleasedError

_Entry = TypeVar("_Entry")


class ObjectInfo(NamedTuple):
    name: str
    is_array: bool


def _iterate_pages(
    get_page: Callable[[bytes], tuple[list[_Entry], bytes | None]],
) -> Iterator[_Entry]:
    start_key: bytes | None = b""
    while start_key is not None:
        entries, start_key = get_page(start_key)
        yield from entries


class ArrayReader(ArrayDescription, HandleOwner[_core.ArrayReader]):
    """Accepts NumPy indexing, and reads the selected elements into a new array."""

    def __init__(
        self,
        snapshot: "Snapshot",
        name: str,
        spec: "_core.ArraySpec",
        handle: _core.ArrayReader | None = None,
    ) -> None:
        super().__init__(name, spec)
        fill_bytes = np.asarray(self.fill_value, self.dtype).tobytes()
        HandleOwner.__init__(self, handle or partial(_reopen_array, snapshot, name, fill_bytes))
        self._snapshot = snapshot
        self._spec = spec

    @property
    def attrs(self) -> Mapping[str, Any]:
        return self._snapshot._get_attributes(self.name)

    def __getitem__(self, key: Any) -> Any:
        index = parse_index(key, self._shape)
        values = np.empty(index.shape, self.dtype)
        for selection, destination in list_parts(index, values):
            self._handle.read(selection, destination)
        return values[()] if index.is_scalar else values

    def read_into(self, destination: NDArray[Any], key: Any = ...) -> None:
        """Reads into `destination`, which has the selection's shape and dtype and any strides."""
        index = parse_index(key, self._shape)
        if destination.shape != index.shape or destination.dtype != self.dtype:
            raise InvalidArgumentError(
                f"destination is {destination.shape} {destination.dtype}; "
                f"the selection is {index.shape} {self.dtype}"
            )
        if isinstance(index, AdvancedIndex) and not destination.flags.c_contiguous:
            destination[...] = self[key]
            return
        for selection, view in list_parts(index, np.asarray(destination)):
            self._handle.read(selection, view)

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> NDArray[Any]:
        if copy is False:
            raise ValueError(f"array {self.name!r} cannot be read without a copy")
        return np.asarray(self[...], dtype)

    def __reduce__(self) -> tuple[Any, ...]:
        return ArrayReader, (self._snapshot, self.name, self._spec)

    def __deepcopy__(self, memo: object) -> Self:
        return self

    def _override_fill_value(self, fill_value: Any) -> "ArrayReader":
        """Returns a reader in which unwritten and punched elements read as `fill_value`."""
        handle = self._handle.override_fill_value(np.asarray(fill_value, self.dtype).tobytes())
        return ArrayReader(self._snapshot, self.name, handle.get_spec(), handle)


def _reopen_array(snapshot: "Snapshot", name: str, fill_bytes: bytes) -> _core.ArrayReader:
    return snapshot._handle.open_array(name).override_fill_value(fill_bytes)


class KeyValueReader(HandleOwner[_core.KeyValueReader], Mapping[str, bytes]):
    """A read-only mapping that iterates in ascending byte order. len() lists every key."""

    def __init__(
        self, snapshot: "Snapshot", name: str, handle: _core.KeyValueReader | None = None
    ) -> None:
        super().__init__(handle or (lambda: snapshot._handle.open_key_value(name)))
        self.name = name
        self._snapshot = snapshot

    @property
    def attrs(self) -> Mapping[str, Any]:
        return self._snapshot._get_attributes(self.name)

    def __getitem__(self, key: str) -> bytes:
        value: bytes | None = self.get(key)
        if value is None:
            raise NotFoundError(f"object {self.name!r} has no key {key!r}")
        return value

    def get(self, key: str, default: Any = None) -> Any:
        # Mapping.get() would take any NotFoundError, such as the container's, for an absent key.
        value = self._handle.get_many((encode_key(key),))[0]
        return default if value is None else value

    def __contains__(self, key: object) -> bool:
        return isinstance(key, str) and self.get(key) is not None

    def __iter__(self) -> Iterator[str]:
        return self.list_keys()

    def __len__(self) -> int:
        return sum(1 for _ in self)

    def __bool__(self) -> bool:
        return next(iter(self), None) is not None

    def items(self) -> ItemsView[str, bytes]:
        return _PagedItemsView(self)

    def values(self) -> ValuesView[bytes]:
        return _PagedValuesView(self)

    def get_many(self, keys: Iterable[str]) -> list[bytes | None]:
        """Returns one element per key, None where the key is absent."""
        return self._handle.get_many(encode_keys(keys))

    def list_keys(self, prefix: str = "") -> Iterator[str]:
        return (key for key, _ in self._iterate_entries(prefix, include_values=False))

    def list_items(self, prefix: str = "") -> Iterator[tuple[str, bytes]]:
        return self._iterate_entries(prefix, include_values=True)

    def _iterate_entries(self, prefix: str, include_values: bool) -> Iterator[tuple[str, bytes]]:
        encoded_prefix = encode_key(prefix)
        entries = _iterate_pages(
            lambda start_key: self._handle.list_keys(encoded_prefix, start_key, include_values)
        )
        return ((decode_key(key), value) for key, value in entries)

    def __reduce__(self) -> tuple[Any, ...]:
        return KeyValueReader, (self._snapshot, self.name)

    def __repr__(self) -> str:
        return f"<epochstore.KeyValueReader {self.name!r}>"


# The default views would make one round trip per key.
class _PagedItemsView(ItemsView[str, bytes]):
    _mapping: KeyValueReader

    def __contains__(self, item: Any) -> bool:
        key, expected = item
        value = self._mapping.get(key)
        return value is not None and bool(value == expected)

    def __iter__(self) -> Iterator[tuple[str, bytes]]:
        return self._mapping.list_items()


class _PagedValuesView(ValuesView[bytes]):
    _mapping: KeyValueReader

    def __iter__(self) -> Iterator[bytes]:
        return (value for _, value in self._mapping.list_items())


class Snapshot(HandleOwner[_core.Snapshot]):
    """A pinned, committed epoch.

    The pin ends on release(), at the end of a `with` block, when the snapshot and its readers are
    garbage-collected, or when the interpreter exits. An unpickled copy reads the same epoch under
    the original's pin, or under the lease of a snapshot that was opened as a dataset.
    """

    def __init__(
        self,
        container: ContainerHandle,
        source: _core.Snapshot | int,
        time_to_live: float | None = None,
    ) -> None:
        self._container = container
        self._time_to_live = time_to_live
        self._is_copy = isinstance(source, int)
        self._lease: Lease | LeaseSource | None = None
        if isinstance(source, int):
            self.epoch = source
            super().__init__(partial(_reopen_snapshot, container, self.epoch))
        else:
            super().__init__(source)
            self.epoch = source.get_epoch()
            register_handle(self)

    @property
    def attrs(self) -> Mapping[str, Any]:
        """The attributes of the container."""
        return self._get_attributes("")

    def open_array(self, name: str) -> ArrayReader:
        handle = self._handle.open_array(name)
        return ArrayReader(self, name, handle.get_spec(), handle)

    def read_many(self, keys: Mapping[str, Any]) -> dict[str, Any]:
        """Returns `{name: self.open_array(name)[key]}` for all `keys`, with concurrent reads."""
        requests: list[tuple[_core.ArrayReader, _core.Selection, object]] = []
        results = {}
        for name, key in keys.items():
            array = self.open_array(name)
            index = parse_index(key, array.shape)
            values = np.empty(index.shape, array.dtype)
            requests += [(array._handle, *part) for part in list_parts(index, values)]
            results[name] = values, index.is_scalar
        self._handle.read_many(requests)
        return {
            name: values[()] if is_scalar else values
            for name, (values, is_scalar) in results.items()
        }

    def open_key_value(self, name: str) -> KeyValueReader:
        return KeyValueReader(self, name, self._handle.open_key_value(name))

    def list_objects(self, prefix: str = "") -> list[ObjectInfo]:
        """Returns the objects in ascending byte order of their names."""
        entries = _iterate_pages(partial(self._handle.list_objects, encode_key(prefix)))
        return [ObjectInfo(*entry) for entry in entries]

    def get_write_epoch(self, name: str) -> int:
        """Returns the last epoch that required or updated the object, or 0 if that is unknown.

        After a clone or import, an earlier epoch of the source is negative.
        """
        return self._handle.get_write_epoch(name)

    def restore_files(
        self,
        directory: FilePath,
        paths: FilePath | Iterable[FilePath] = ".",
        *,
        allow_earlier_epoch: bool = False,
    ) -> list[str]:
        """Writes the files that `paths` select below `directory`, and returns their relative paths.

        Processes of one host that share `directory` fetch each file once. Raises ConflictError if
        one exists with other contents, and NotFoundError if an earlier epoch stored the files,
        unless `allow_earlier_epoch`.
        """
        arguments = os.fsencode(directory), encode_paths(paths), bool(allow_earlier_epoch)
        return [os.fsdecode(path) for path in _core.restore_files(self._handle, *arguments)]

    def renew(self, time_to_live: float | None = None) -> None:
        """Keeps the pin for at least `time_to_live` more seconds (default: the original value)."""
        self._handle.renew(time_to_live)

    def release(self) -> None:
        """Ends the pin; later reads raise SnapshotReleasedError. Idempotent."""
        self._release_pins(None)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *details: object) -> None:
        if exception_type is None:
            self.release()
        else:
            identity = self._container._cluster_identity
            run_cleanup(identity, self._release_pins, CLEANUP_TIMEOUT_SECONDS)

    def __reduce__(self) -> tuple[Any, ...]:
        return Snapshot, (self._container, self.epoch), {"_lease": self._lease}

    def __deepcopy__(self, memo: object) -> Self:
        # A copy through __reduce__ would not keep the pin alive.
        return self

    def __copy__(self) -> Self:
        return self

    def __dask_tokenize__(self) -> tuple[object, ...]:
        # A name and an epoch do not identify the data: a container can be deleted and re-created.
        return ("epochstore.Snapshot", self._token)

    @cached_property
    def _token(self) -> str:
        return uuid.uuid4().hex

    def __repr__(self) -> str:
        return f"<epochstore.Snapshot of {self._container.name!r} at epoch {self.epoch}>"

    def _get_attributes(self, object_name: str) -> Mapping[str, Any]:
        entries = self._read_all_attributes(object_name).items()
        return MappingProxyType(
            {name: value for name, value in entries if not name.startswith(RESERVED_PREFIX)}
        )

    def _read_all_attributes(self, object_name: str) -> dict[str, Any]:
        return {
            name: decode_attribute(data_type, is_scalar, data)
            for name, data_type, is_scalar, data in self._handle.get_attributes(object_name)
        }

    def _enable_lease(self) -> None:
        if self._lease is None and not self._is_copy:
            self._lease = LeaseSource(self._container, self._handle, self._time_to_live)
            watch_published_datasets()

    def _release_pins(self, timeout: float | None) -> None:
        self._release_pin(timeout)
        if isinstance(self._lease, LeaseSource):
            self._lease.release_pin(timeout)
        else:
            self._lease = None  # With the last copy of this process, its ordinary pin ends.

    def _release_pin(self, timeout: float | None) -> None:
        if callable(self._handle_source):  # An unpickled copy has no pin, and need not connect.
            self._handle_source = partial(_raise_released_error, self.epoch)
        else:
            self._handle.release(timeout)

    def _close_at_exit(self) -> None:
        """Keeps the lease, since a task's process can exit while others use its result."""
        run_cleanup(self._container._cluster_identity, self._release_pin, CLEANUP_TIMEOUT_SECONDS)

    def _reset_after_fork(self) -> None:
        """A snapshot has no Python-level lock."""


def _reopen_snapshot(container: ContainerHandle, epoch: int) -> _core.Snapshot:
    try:
        return container._open_unpinned_snapshot(epoch)
    except NotFoundError as error:  # From a read, this would mean that the item is absent.
        raise SnapshotReleasedError(f"epoch {epoch} is not retained: {error}") from None


def _raise_released_error(epoch: int) -> NoReturn:
    raise SnapshotReleasedError(f"the snapshot of epoch {epoch} was released")
