"""What an undecided epoch has done to its arrays, which the servers cannot return yet.

Only _schema/coordinate_order.py replays the changes, and only those of a dataset's coordinates.
"""

import threading
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial
from typing import Any, TypeAlias

import numpy as np

from . import _array_state
from ._array import ArrayDescription
from ._array_state import ArrayState, SampleUpdate, make_filled_state

# Of one epoch's copies. Dimension coordinates have this budget a second time.
MAX_COPIED_BYTES = 16 << 20
_CHANGE_OVERHEAD_BYTES = 512

Change: TypeAlias = Callable[[ArrayState | None], ArrayState | None]


class ArrayLog:
    """The epoch's lock serializes the updates. A `step` is the number of datasets so far."""

    def __init__(self) -> None:
        self.datasets: list[Any] = []
        self.last_steps: dict[str, int] = {}  # When each array was last declared or deleted.
        self.changes: dict[str, list[tuple[int, Change]]] = {}
        # The epoch's arrays, once it has passed the check before its commit.
        self.final_arrays: list[ArrayDescription] | None = None
        self.check_lock = threading.RLock()
        self.declared_names: set[str] = set()  # Only arrays with dimension names can be labels.
        self._uncopied_names: set[str] = set()  # The log has only samples of their writes.
        self._copied_bytes = {False: 0, True: 0}  # By is_dimension_coordinate().

    def add_declaration(self, array: ArrayDescription) -> None:
        self.last_steps[array.name] = len(self.datasets)
        if array.name in self.declared_names or not array.dimension_names:
            return
        self.declared_names.add(array.name)
        self._add_change(array.name, partial(_array_state.declare_array, make_filled_state(array)))
        if array.nbytes > MAX_COPIED_BYTES:
            self._uncopied_names.add(array.name)

    def add_deletion(self, name: str) -> None:
        self.last_steps[name] = len(self.datasets)
        self.declared_names.discard(name)
        self._uncopied_names.discard(name)
        self._add_change(name, lambda _: None)

    def set_state(self, name: str, state: ArrayState) -> None:
        self._add_change(name, lambda _: state)

    def forget_values(self, name: str) -> None:
        self._require_sample_update(name).is_valid = False

    def update_attributes(self, name: str, attributes: Mapping[str, Any]) -> None:
        if name in self.declared_names:
            self._add_change(name, partial(_array_state.update_attributes, dict(attributes)))

    def add_resize(self, array: ArrayDescription) -> None:
        if array.name not in self.declared_names:
            return
        if array.nbytes > MAX_COPIED_BYTES:
            self.forget_values(array.name)
        filled = make_filled_state(array).encoded
        self._add_change(array.name, partial(_array_state.resize_array, filled))

    def add_clear(self, array: ArrayDescription) -> None:
        if array.name in self.declared_names:
            self._add_change(
                array.name, partial(_array_state.clear_array, make_filled_state(array))
            )

    def add_parts(
        self, array: ArrayDescription, parts: Iterable[tuple[Any, ...]]
    ) -> Iterator[tuple[Any, ...]]:
        """Yields the parts of a write or punch, and logs each once it has been applied."""
        name = array.name
        for part in parts:
            yield part
            selection, values, *_ = *part, array.fill_value
            if name not in self._uncopied_names:
                budget = is_dimension_coordinate(name, array.dimension_names[:1])
                size = getattr(selection, "nbytes", 0) + values.nbytes + _CHANGE_OVERHEAD_BYTES
                if self._copied_bytes[budget] + size <= MAX_COPIED_BYTES:
                    self._copied_bytes[budget] += size
                    copy = np.array(values)
                    self._add_change(name, partial(_array_state.assign_values, selection, copy))
                    continue
            self._require_sample_update(name).add_write(array, selection, np.asarray(values))

    def _require_sample_update(self, name: str) -> SampleUpdate:
        self._uncopied_names.add(name)
        step, change = self.changes.get(name, [(0, None)])[-1]
        if step != len(self.datasets) or not isinstance(change, SampleUpdate):
            self._add_change(name, change := SampleUpdate())
        return change

    def _add_change(self, name: str, change: Change) -> None:
        self.changes.setdefault(name, []).append((len(self.datasets), change))


def is_dimension_coordinate(name: str, dimensions: tuple[str, ...]) -> bool:
    return [path.rpartition("/")[2] for path in dimensions] == [name.rpartition("/")[2]]
