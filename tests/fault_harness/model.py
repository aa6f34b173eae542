"""The expected contents of the container: committed epochs applied in order, in memory."""

from array import array
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Sequence
from typing import Any

Event = dict[str, Any]
Operation = list[Any]


def describe_stamp(stamp: int) -> str:
    if stamp == 0:
        return "the fill value"
    return f"epoch {stamp >> 32} rank {stamp >> 8 & 0xFFFFFF} operation {stamp & 0xFF}"


def describe_difference(actual: Sequence[Any], expected: Sequence[Any]) -> str | None:
    if actual == expected:
        return None
    for index, (actual_item, expected_item) in enumerate(zip(actual, expected, strict=False)):
        if actual_item == expected_item:
            continue
        if isinstance(expected, array):
            actual_item, expected_item = describe_stamp(actual_item), describe_stamp(expected_item)
        return f"item {index} is {actual_item}; expected {expected_item}"
    return f"{len(actual)} items; expected {len(expected)}"


def make_run(stamp: int, length: int) -> array:
    return array("Q", [stamp]) * length


class Model:
    def __init__(self, row_counts: dict[str, int], column_count: int) -> None:
        self.column_count = column_count
        self.arrays = {name: make_run(0, rows * column_count) for name, rows in row_counts.items()}
        self.tables: dict[str, dict[str, str]] = defaultdict(dict)
        self.sorted_keys: dict[str, list[str]] = {}

    def apply_epoch(self, operations: list[Operation]) -> None:
        """`operations` are in rank order, then call order.

        A rank deletes an object before it writes to it, and other ranks' writes in the same epoch
        count as later than the deletion, so deletions go first.
        """
        self.sorted_keys.clear()
        for operation in sorted(operations, key=lambda item: item[0] != "delete_object"):
            self.apply_operation(operation)

    def apply_operation(self, operation: Operation) -> None:
        match operation:
            case ["box", name, start, count, step, stamp]:
                row = make_run(stamp, count[1])
                for row_slice in self.list_row_slices(start, count, step):
                    self.arrays[name][row_slice] = row
            case ["put", name, key, digest]:
                self.tables[name][key] = digest
            case ["delete", name, key]:
                self.tables[name].pop(key, None)
            case ["put_range", name, first_number, count, prefix]:
                for number in range(first_number, first_number + count):
                    self.tables[name][f"record/{number:07}"] = f"{prefix}{number}"
            case ["delete_range", name, first_number, count]:
                for number in range(first_number, first_number + count):
                    self.tables[name].pop(f"record/{number:07}", None)
            case ["points", name, indexes, stamp]:
                for index in indexes:
                    self.arrays[name][index] = stamp
            case ["resize", name, row_count]:
                elements = self.arrays[name][: row_count * self.column_count]
                padding = make_run(0, row_count * self.column_count - len(elements))
                self.arrays[name] = elements + padding
            case ["delete_object", name] if name in self.arrays:
                self.arrays[name] = make_run(0, len(self.arrays[name]))
            case ["delete_object", name]:
                self.tables[name].clear()
            case _:
                raise ValueError(f"unknown operation {operation}")

    def list_row_slices(self, start: list[int], count: list[int], step: list[int]) -> list[slice]:
        first = start[0] * self.column_count + start[1]
        stride = step[0] * self.column_count
        extent = (count[1] - 1) * step[1] + 1
        offsets = range(first, first + count[0] * stride, stride)
        return [slice(offset, offset + extent, step[1]) for offset in offsets]

    def list_entries(self, name: str, prefix: str) -> list[list[str]]:
        if name not in self.sorted_keys:
            self.sorted_keys[name] = sorted(self.tables[name])
        keys = self.sorted_keys[name]
        matching_keys = keys[bisect_left(keys, prefix) : bisect_left(keys, prefix + "\x7f")]
        return [[key, self.tables[name][key]] for key in matching_keys]

    def compare_read(self, read: Event) -> str | None:
        """Describes the first difference between the result of `read` and the model, if any."""
        result = read["result"]
        if read["kind"] == "list":
            return describe_difference(result, self.list_entries(read["object"], read["prefix"]))
        if read["kind"] == "get":
            table = self.tables[read["object"]]
            return describe_difference(result, [table.get(key) for key in read["keys"]])
        elements = self.arrays[read["object"]]
        shape = [len(elements) // self.column_count, self.column_count]
        if read["shape"] != shape:
            return f"the shape is {read['shape']}; expected {shape}"
        actual, expected = array("Q"), array("Q")
        for stamp, length in zip(result[::2], result[1::2], strict=True):
            actual += make_run(stamp, length)
        if read["kind"] == "points":
            expected.extend(elements[index] for index in read["indexes"])
        else:
            for row_slice in self.list_row_slices(read["start"], read["count"], read["step"]):
                expected += elements[row_slice]
        return describe_difference(actual, expected)
