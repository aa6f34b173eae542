"""One rank's updates to an open epoch."""

import contextlib
import itertools
import os
import threading
from collections import deque
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import Future
from functools import partial
from types import TracebackType
from typing import TYPE_CHECKING, Any, Literal, Self, TypeVar

import numpy as np
from numpy.typing import ArrayLike, DTypeLike

from . import _core
from ._array import ArrayDescription
from ._array_log import ArrayLog
from ._casting import cast_scalar, cast_values, is_missing_value_marker
from ._commit_future import CommitFuture
from ._commit_future import CommitResult as CommitResult
from ._container_handle import ContainerHandle
from ._conversion import (
    FilePath,
    ShapeLike,
    check_pair,
    describe_attribute,
    encode_attribute,
    encode_dtype,
    encode_key,
    encode_keys,
    encode_paths,
    encode_shape,
)
from ._indexing import list_parts, parse_index
from ._lifetime import CLEANUP_TIMEOUT_SECONDS, register_handle, run_cleanup
from .errors import EpochAbortedError, Error, InvalidArgumentError, TimeoutError

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer


_Result = TypeVar("_Result")
_OPTIONAL_FIELDS = ("chunk_shape", "fill_value", "dimension_names", "compression")
_FILE_MODES = ("copy", "shared", "move")  # In the order of epochstore::FileMode.


class AttributeWriter:
    """Sets and deletes the attributes of an object or of the container."""

    def __init__(self, epoch: "Epoch", object_name: str, fill_value: Any = None) -> None:
        self._epoch = epoch
        self._object_name = object_name
        self._fill_value = fill_value

    def __setitem__(self, name: str, value: object) -> None:
        self.update({name: value})

    def __delitem__(self, name: str) -> None:
        epoch = self._epoch
        with epoch._lock:
            epoch._apply_update(epoch._handle.delete_attribute, self._object_name, name)
            if log := epoch._array_log:
                log.update_attributes(self._object_name, {name: None})

    def update(self, attributes: Mapping[str, object]) -> None:
        """Sets all of `attributes`, or none if one is refused."""
        arguments = [
            (self._object_name, name, *self._encode_attribute(name, value))
            for name, value in attributes.items()
        ]
        epoch = self._epoch
        with epoch._lock:
            epoch._apply_updates("attrs.update()", epoch._handle.set_attribute, arguments)
            if log := epoch._array_log:
                log.update_attributes(self._object_name, attributes)

    def _encode_attribute(self, name: str, value: object) -> tuple[int, bool, bytes]:
        fill_value = self._fill_value
        # Masked elements are stored as fill_value, and another _FillValue would make them data.
        if (
            name == "_FillValue"
            and is_missing_value_marker(fill_value)
            and not np.isnan(fill_value)
        ):
            subject = describe_attribute(self._object_name, name)
            if cast_scalar(subject, value, fill_value.dtype) != fill_value:
                raise InvalidArgumentError(
                    f"{subject} is {value}; expected the array's fill_value {fill_value}"
                )
        return encode_attribute(self._object_name, name, value)


class ArrayWriter(ArrayDescription):
    """Accepts NumPy assignment. The values are copied before the assignment returns.

    A value that the dtype cannot represent is refused, except that floating-point numbers are
    rounded to a narrower floating-point dtype. Masked elements are stored as a nonzero fill_value.
    """

    def __init__(self, epoch: "Epoch", name: str, handle: _core.ArrayWriter) -> None:
        super().__init__(name, handle.get_spec())
        self._epoch = epoch
        self._handle = handle
        self._resize_count = epoch._resize_count
        self._subject = f"array {name!r}"
        self.attrs = AttributeWriter(epoch, name, self.fill_value)
        self._log = epoch._array_log
        if self._log:
            self._log.add_declaration(self)

    @property
    def shape(self) -> tuple[int, ...]:
        # Another writer of the same array may have resized it.
        if self._resize_count != self._epoch._resize_count:
            with self._epoch._lock:
                self._shape = tuple(self._handle.get_spec()[2])
                self._resize_count = self._epoch._resize_count
        return self._shape

    def __setitem__(self, key: Any, value: ArrayLike) -> None:
        fill_value = self.attrs._fill_value  # It may be assumed, so that a write does not wait.
        if type(value) is not np.ndarray and self._epoch._handle.is_discarding_updates():
            fill_value = np.ones((), self.dtype)[()]  # The stored one may be unknown.
        values = cast_values(self._subject, value, self.dtype, fill_value)
        with self._epoch._lock:
            shape = self.shape
            index = parse_index(key, shape)
            if values.shape != index.shape:
                values = _broadcast_values(values, index.shape)
            self._apply_parts("an assignment", self._handle.write, list_parts(index, values), shape)

    def punch(self, key: Any = ...) -> None:
        """Resets the elements that the index expression `key` selects to the fill value."""
        with self._epoch._lock:
            shape = self.shape
            index = parse_index(key, shape)
            parts: Iterable[tuple[Any, ...]] = [(index,)]
            if not isinstance(index, _core.BasicIndex):
                values = np.broadcast_to(np.False_, index.shape)
                parts = (part[:1] for part in index.list_parts(values))
            self._apply_parts("punch()", self._handle.punch, parts, shape)

    def clear(self) -> None:
        """Declares that this epoch replaces the array's elements.

        Those that no rank writes in it read as the fill value. The call erases this rank's earlier
        writes, but not other ranks', so it needs no barrier, and one rank's call suffices.
        """
        with self._epoch._lock:
            self._epoch._apply_update(self._handle.clear)
            if self._log:
                self._log.add_clear(self)

    def resize(self, shape: ShapeLike) -> None:
        """Every rank that uses the array in this epoch must end with the same shape."""
        with self._epoch._lock:
            try:
                self._epoch._apply_update(self._handle.resize, encode_shape("shape", shape))
            finally:
                self._epoch._resize_count += 1
            if self._log:
                self._log.add_resize(self)

    def _apply_parts(
        self,
        operation: str,
        update: Callable[..., None],
        parts: Iterable[tuple[Any, ...]],
        shape: tuple[int, ...],
    ) -> None:
        """The selections of `parts` refer to `shape`."""

        def check_shape(part: tuple[Any, ...]) -> tuple[Any, ...]:
            if self.shape != shape:  # The lock does not exclude a signal handler.
                raise InvalidArgumentError(f"{self._subject} was resized during {operation}")
            return part

        if self._log and self.name in self._log.declared_names:
            parts = self._log.add_parts(self, parts)
        self._epoch._apply_updates(operation, update, map(check_shape, parts))


class _AssumedArrayWriter(ArrayWriter):
    """An array of an aborted checkpoint, whose stored specification no server has returned."""

    def __init__(
        self, epoch: "Epoch", name: str, handle: _core.ArrayWriter, omitted_fields: Iterable[str]
    ) -> None:
        super().__init__(epoch, name, handle)
        self._log = None
        self._omitted_fields = set(omitted_fields)
        for field in self._omitted_fields:
            delattr(self, field)

    def __getattr__(self, name: str) -> Any:
        """Only reading an omitted field waits for the servers. After the checkpoint it is None."""
        if name not in vars(self).get("_omitted_fields", ()):
            raise AttributeError(name)
        with self._epoch._lock:
            if self._handle.is_spec_assumed():
                if self._epoch._is_finished or self._epoch._is_aborted:
                    return None
                self._handle.fetch_spec()
            return getattr(ArrayDescription(self.name, self._handle.get_spec()), name)


def _broadcast_values(values: np.ndarray, shape: tuple[int, ...]) -> np.ndarray:
    # NumPy assignment also ignores extra leading axes of length 1.
    squeezed = values
    while squeezed.ndim > len(shape) and len(squeezed) == 1:
        squeezed = squeezed[0, ...]
    try:
        return np.broadcast_to(squeezed, shape)
    except ValueError:
        raise InvalidArgumentError(
            f"values of shape {values.shape} cannot be broadcast to the selection's shape {shape}"
        ) from None


def _is_in_memory(pairs: object) -> bool:
    """Any other iterable, even a Collection, may read on demand, reuse a buffer or block."""
    return type(pairs) in (list, tuple, set, frozenset) or isinstance(pairs, type({}.items()))


def _count_value_bytes(value: "ReadableBuffer") -> int:
    if type(value) is bytes:
        return len(value)
    return value.nbytes if isinstance(value, np.ndarray) else memoryview(value).nbytes


def _check_and_order_pairs(
    object_name: str, pairs: "Iterable[tuple[str, ReadableBuffer]]"
) -> "list[tuple[str, ReadableBuffer]]":
    """Puts the largest value first, so that the host budget refuses the first pair or none."""
    values = {}  # Of equal keys, the last remains.
    for key, value in pairs:
        check_pair(object_name, key, value)
        values[key] = value
    items = list(values.items())
    sizes = list(map(_count_value_bytes, values.values()))
    if items:
        items.insert(0, items.pop(sizes.index(max(sizes))))
    return items


class KeyValueWriter(_core.KeyValueSetter):
    """Puts and deletes keys. Deleting an absent key is not an error."""

    def __init__(self, epoch: "Epoch", name: str, handle: _core.KeyValueWriter) -> None:
        super().__init__(handle)
        self.name = name
        self._epoch = epoch
        self._handle = handle
        self._put = handle.put
        self.attrs = AttributeWriter(epoch, name)

    def __delitem__(self, key: str) -> None:
        self.delete_keys((key,))

    def update(
        self, pairs: "Mapping[str, ReadableBuffer] | Iterable[tuple[str, ReadableBuffer]]"
    ) -> None:
        """Puts all of `pairs`, or none if one is refused.

        A dict, list, tuple or set is checked in advance. Any other mapping or iterable is streamed:
        a failure after its first pair aborts the epoch.
        """
        items = pairs.items() if isinstance(pairs, Mapping) else pairs
        # An iterator may wait for threads that write to the epoch, so it runs without the lock.
        lock: contextlib.AbstractContextManager[Any] = contextlib.nullcontext()
        if _is_in_memory(items):
            lock = self._epoch._lock
            items = _check_and_order_pairs(self.name, items)
        with lock:
            self._epoch._apply_updates(
                f"update() of object {self.name!r}",
                self._put,
                itertools.starmap(self._encode_pair, items),
            )

    def delete_keys(self, keys: Iterable[str]) -> None:
        self._epoch._apply_update(self._handle.delete_keys, encode_keys(keys))

    def _convert_and_put(self, key: str, value: "ReadableBuffer") -> None:
        """The base class's __setitem__() calls this unless it gets a `str` and `bytes`."""
        self._epoch._apply_update(self._put, *self._encode_pair(key, value))

    def _encode_pair(self, key: str, value: "ReadableBuffer") -> "tuple[bytes, ReadableBuffer]":
        if isinstance(value, np.ndarray):
            check_pair(self.name, key, value)
        return encode_key(key), value


class Epoch:
    """One rank's handle on an open epoch; threads may share it.

    Leaving a `with` block commits and waits for the decision; an exception aborts.
    """

    def __init__(
        self, container: ContainerHandle, number: int, handle: _core.Epoch, writer_count: int
    ) -> None:
        self._container = container
        self.number = number
        self._writer_count = writer_count
        self._handle = handle
        self._lock = threading.RLock()
        self._resize_count = 0
        self._dataset_attributes: dict[str, dict[str, Any]] = {}  # By variable name.
        # One rank of several cannot know which of the other arrays its peers replace.
        self._array_log: ArrayLog | None = None
        if writer_count == 1:
            self._start_array_log()
        self._is_aborted = False  # By abort(). Leaving the `with` block reports any other abort.
        self._is_finished = False
        # The running operations: a lock that each holds until it ends, and its thread.
        self._operations: dict[threading.Lock, int] = {}
        self._is_updating = False  # The holder of `_lock` is in _apply_update().
        self._abort_reason: str | None = None  # Set if an operation was applied in part.
        register_handle(self)

    @property
    def attrs(self) -> AttributeWriter:
        """The attributes of the container."""
        return AttributeWriter(self, "")

    def require_array(
        self,
        name: str,
        shape: ShapeLike,
        dtype: DTypeLike = "float64",
        *,
        chunk_shape: ShapeLike | None = None,
        fill_value: Any = None,
        dimension_names: Sequence[str] | None = None,
        compression: bool | None = None,
    ) -> ArrayWriter:
        """Creates the array, or opens it if it exists with the same specification.

        An omitted `chunk_shape` or `fill_value` is the stored one; for a new array it is an
        automatic chunk shape, or 0. For xarray and NetCDF, a nonzero `fill_value` marks missing
        values. An omitted `compression`, which is lossless, is the stored one, or on.
        """
        if not isinstance(compression, bool | None):
            raise TypeError(f"compression is {compression!r}; expected True, False or None")
        data_type, native_dtype = encode_dtype(f"array {name!r}", dtype)
        if fill_value is not None:
            fill_value = cast_scalar(f"fill_value of array {name!r}", fill_value, native_dtype)
        with self._lock:
            handle = self._apply_update(
                self._handle.require_array,
                name,
                data_type,
                native_dtype.itemsize,
                encode_shape("shape", shape),
                () if chunk_shape is None else encode_shape("chunk_shape", chunk_shape),
                b"" if fill_value is None else fill_value.tobytes(),
                () if dimension_names is None else dimension_names,
                compression,
            )
            if not handle.is_spec_assumed():
                return ArrayWriter(self, name, handle)
            values = chunk_shape, fill_value, dimension_names, compression
            fields = zip(_OPTIONAL_FIELDS, values, strict=True)
            omitted_fields = [field for field, value in fields if value is None]
            return _AssumedArrayWriter(self, name, handle, omitted_fields)

    def open_array(self, name: str) -> ArrayWriter:
        """Opens an existing array with its stored specification."""
        with self._lock:
            handle = self._apply_update(self._handle.open_array, name)
            if handle.is_spec_assumed():
                return _AssumedArrayWriter(self, name, handle, _OPTIONAL_FIELDS)
            return ArrayWriter(self, name, handle)

    def require_key_value(self, name: str) -> KeyValueWriter:
        with self._lock:
            return KeyValueWriter(
                self, name, self._apply_update(self._handle.require_key_value, name)
            )

    def delete_object(self, name: str) -> None:
        """Removes what earlier epochs and this rank wrote to the object."""
        with self._lock:
            self._apply_update(self._handle.delete_object, name)
            if self._array_log:
                self._array_log.add_deletion(name)

    def add_files(
        self,
        directory: FilePath,
        paths: FilePath | Iterable[FilePath] = ".",
        *,
        mode: Literal["copy", "shared", "move"] = "copy",
    ) -> None:
        """Adds the closed files that `paths`, relative paths or patterns, select in `directory`.

        The files of all ranks replace those of earlier epochs. Any failure aborts the epoch, as do
        different contents under one path. A Checkpoint has two more modes than "copy". "shared" is
        collective: all ranks see the same files, and each reads a share. "move" only renames them;
        the library uploads them after this rank has finished, and deletes them after the decision.
        """
        try:
            if mode not in _FILE_MODES:
                raise ValueError(f"mode is {mode!r}; expected one of {_FILE_MODES}")
            arguments = os.fsencode(directory), encode_paths(paths), _FILE_MODES.index(mode)
        except BaseException as error:
            # The library refuses an empty list, aborts, and ends the other ranks' collective call.
            with self._lock, contextlib.suppress(Error):
                self._handle.discard_updates(f"add_files() failed with {type(error).__name__}")
            with contextlib.suppress(Error):
                self._apply_update(_core.add_files, self._handle, b".", [], int(mode == "shared"))
            raise
        self._apply_update(_core.add_files, self._handle, *arguments)

    def commit(self) -> CommitResult:
        """Finishes this rank and waits for the decision on the whole epoch.

        EpochAbortedError is definite. After TimeoutError or KeyboardInterrupt the outcome is
        unknown, and another call waits for it again.
        """
        try:
            result = self._finish_rank(self._handle.commit)
        except EpochAbortedError:
            self._drop_array_log()
            raise
        self._drop_array_log()
        return CommitResult(result.epoch, result.min_copy_count)

    def commit_async(self) -> Future[CommitResult]:
        """Finishes this rank. The interpreter waits for the decision before it exits."""
        handle = self._finish_rank(self._handle.commit_async)
        drop_log = partial(self._container._dataset_state.drop_log, self.number, self._array_log)
        return CommitFuture(handle, self._container._identity, self.number, drop_log)

    def abort(self, reason: str = "abort() was called") -> None:
        """Aborts the epoch for all ranks. Raises EpochClosedError if it has committed."""
        with self._lock:
            self._handle.abort(reason, None)
            self._is_aborted = True
            self._drop_array_log()

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self,
        exception_type: type[BaseException] | None,
        exception: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        if exception_type is not None:
            self._abort_quietly(f"{exception_type.__name__} was raised")
        elif not self._is_aborted:
            try:
                self._finish_block()
            except BaseException as error:
                if not self._is_finished:
                    self._abort_quietly(f"commit() failed with {type(error).__name__}")
                raise

    def __del__(self) -> None:
        if not getattr(self, "_is_finished", True):  # The native handle aborts the epoch.
            self._drop_array_log()

    def __repr__(self) -> str:
        return f"<epochstore.Epoch {self.number}>"

    def _finish_rank(self, commit: Callable[[], _Result]) -> _Result:
        """Returns `commit()`, which it calls once no operation is running."""
        while True:
            with self._lock:
                operations = self._operations.copy()
                is_nested = (
                    self._is_updating
                    or threading.get_ident() in operations.values()
                    or any(setter._epoch is self for setter in _core.list_active_setters())
                )
                if not operations and not is_nested:
                    self._finish_updates()
                    return commit()
            if is_nested:
                raise InvalidArgumentError(
                    f"epoch {self.number} cannot commit during one of its updates, such as from a "
                    "signal handler"
                )
            with next(iter(operations)):
                pass

    def _finish_updates(self) -> None:
        if self._abort_reason is not None and not self._is_finished:
            self._handle.abort(self._abort_reason, None)  # A signal can prevent the first attempt.
        if not self._is_finished:
            self._check_datasets()
        self._is_finished = True

    def _start_array_log(self) -> None:
        """Requires that this rank declares all arrays of the epoch."""
        logs = self._container._dataset_state.array_logs
        for number in logs.copy():
            if number <= self._container._handle.get_observed_epoch():
                logs.pop(number, None)
        self._array_log = logs[self.number] = ArrayLog()

    def _drop_array_log(self) -> None:
        self._container._dataset_state.drop_log(self.number, self._array_log)

    def _check_datasets(self) -> None:
        if check_epoch := self._container._dataset_state.check_epoch:
            self._read_stored_state(partial(check_epoch, self))

    def _read_stored_state(self, read: Callable[[], _Result]) -> _Result | None:
        """Returns None in a checkpoint that has aborted, or that a timeout of `read` aborts."""
        try:
            result = None if self._handle.is_discarding_updates() else read()
        except TimeoutError as error:
            if not self._handle.discard_updates(f"timeout: {error}"):
                raise
            return None
        # A listing that times out aborts the checkpoint, and returns the last known objects.
        return None if self._handle.is_discarding_updates() else result

    def _run_operation(
        self, operation: str, function: Callable[[], object], has_changes: object = True
    ) -> None:
        """Calls `function`, whose updates commit whole or not at all.

        A commit waits for it. If it raises while `has_changes` is true, the epoch aborts.
        """
        with (operation_lock := threading.Lock()):
            try:
                with self._lock:
                    self._operations[operation_lock] = threading.get_ident()
                function()
            except BaseException as error:
                # After commit() the function has changed nothing, and the commit must go on.
                if has_changes and not self._is_finished:
                    self._abort_reason = f"{operation} failed with {error.__class__.__name__}"
                    self._abort_quietly(self._abort_reason)
                raise
            finally:
                self._operations.pop(operation_lock, None)

    def _apply_updates(
        self, operation: str, update: Callable[..., _Result], arguments: Iterable[tuple[Any, ...]]
    ) -> Sequence[_Result]:
        """Calls the native `update` with each of `arguments`. Returns at most the last result."""
        # Python raises a signal's exception right after a native call. extend() stores each result
        # before that can happen, so `results` is empty only if nothing has changed.
        results: deque[_Result] = deque((), 1)
        apply_all = partial(results.extend, itertools.starmap(update, arguments))
        self._run_operation(operation, apply_all, has_changes=results)
        return results

    def _apply_update(self, update: Callable[..., _Result], *arguments: Any) -> _Result:
        """Like _apply_updates() for one call, during which `_lock` delays a commit."""
        results: list[_Result] = []
        with self._lock:
            was_updating = self._is_updating
            try:
                self._is_updating = True
                results += itertools.starmap(update, (arguments,))
                return results[0]
            except BaseException as error:
                # No call precedes the assignment, since a second signal could interrupt it.
                if results and not self._is_finished:
                    self._abort_reason = f"an update failed with {error.__class__.__name__}"
                    self._abort_quietly(self._abort_reason)
                raise
            finally:
                self._is_updating = was_updating

    def _finish_block(self) -> None:
        self.commit()

    def _abort_quietly(self, reason: str) -> None:
        self._drop_array_log()
        # If the abort is not delivered, the epoch still aborts after writer_timeout.
        if self._lock.acquire(timeout=CLEANUP_TIMEOUT_SECONDS):
            try:
                abort = partial(self._handle.abort, reason)
                run_cleanup(self._container._cluster_identity, abort, CLEANUP_TIMEOUT_SECONDS)
            finally:
                self._lock.release()

    def _close_at_exit(self) -> None:
        if not self._is_finished and not self._is_aborted:
            self._abort_quietly("the interpreter exited before commit()")

    def _abort_if_blocking(self, epoch_numbers: Mapping[str, int]) -> None:
        """`epoch_numbers` has the highest pending commit of each container."""
        if self.number <= epoch_numbers.get(self._container._identity, 0):
            self._close_at_exit()

    def _reset_after_fork(self) -> None:
        # Another thread of the parent may have held the lock.
        self._lock = threading.RLock()
        self._operations = {}
        self._is_updating = False
