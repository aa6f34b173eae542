"""Detects truncated files of the classic NetCDF formats, whose missing part reads as zeros.

The library does not expose the offsets of variables, so this module reads them from the header.
"""

import math
import os
from typing import BinaryIO

from ..errors import InvalidArgumentError
from .libnetcdf import ATOMIC_DTYPES


def check_classic_file_size(path: str) -> None:
    """`path` is a file that the library has opened, so the part that exists is well-formed."""
    file_bytes = os.path.getsize(path)
    prefix = f"the file {path!r} is truncated at {file_bytes} bytes"
    with open(path, "rb") as file:
        try:
            end_offsets = _HeaderReader(file).read_end_offsets()
        except EOFError:
            raise InvalidArgumentError(f"{prefix}, within its header") from None
    for name, end_offset in end_offsets.items():
        if end_offset > file_bytes:
            raise InvalidArgumentError(f"{prefix}; variable {name!r} ends at {end_offset}")


def _add_padding(byte_count: int) -> int:
    return byte_count + -byte_count % 4


class _HeaderReader:
    def __init__(self, file: BinaryIO) -> None:
        self._file = file
        version = self._read_integer(4) & 0xFF
        self._count_bytes = 8 if version == 5 else 4
        self._offset_bytes = 4 if version == 1 else 8

    def read_end_offsets(self) -> dict[str, int]:
        """Returns the offset after the last value of each variable that has values."""
        record_count = self._read_count()
        lengths = []  # 0 for the record dimension.
        for _ in range(self._read_list_length()):
            self._read_name()
            lengths.append(self._read_count())
        self._skip_attributes()

        end_offsets, record_sizes = {}, {}
        for _ in range(self._read_list_length()):
            name = self._read_name()
            shape = [lengths[self._read_count()] for _ in range(self._read_count())]
            self._skip_attributes()
            byte_count = self._read_element_bytes() * math.prod(filter(None, shape))
            self._read_count()  # The padded size, which saturates for large variables.
            end_offsets[name] = self._read_integer(self._offset_bytes) + byte_count
            if 0 in shape:
                record_sizes[name] = byte_count

        # Records are padded unless they consist of one variable.
        sizes = record_sizes.values()
        record_bytes = sum(sizes if len(sizes) == 1 else map(_add_padding, sizes))
        for name in record_sizes:
            end_offsets[name] += (record_count - 1) * record_bytes
            if record_count == 0:
                del end_offsets[name]
        return end_offsets

    def _read_bytes(self, byte_count: int) -> bytes:
        data = self._file.read(_add_padding(byte_count))
        if len(data) < byte_count:
            raise EOFError
        return data[:byte_count]

    def _read_integer(self, byte_count: int) -> int:
        return int.from_bytes(self._read_bytes(byte_count), "big")

    def _read_count(self) -> int:
        return self._read_integer(self._count_bytes)

    def _read_name(self) -> str:
        return self._read_bytes(self._read_count()).decode()

    def _read_element_bytes(self) -> int:
        return ATOMIC_DTYPES[self._read_integer(4)].itemsize

    def _read_list_length(self) -> int:
        self._read_integer(4)  # The tag of the list.
        return self._read_count()

    def _skip_attributes(self) -> None:
        for _ in range(self._read_list_length()):
            self._read_name()
            self._read_bytes(self._read_element_bytes() * self._read_count())
