"""What array readers and writers have in common."""

import math
from typing import TYPE_CHECKING, Any

import numpy as np

from ._conversion import decode_dtype

if TYPE_CHECKING:
    from ._core import ArraySpec


class ArrayDescription:
    """The specification of a stored array, under NumPy's names where NumPy has one."""

    def __init__(self, name: str, spec: "ArraySpec") -> None:
        data_type, element_bytes, shape, chunk_shape, fill_value, dimension_names, compression = (
            spec
        )
        self.name = name
        self.dtype: np.dtype[Any] = decode_dtype(data_type, element_bytes)
        self.chunk_shape = tuple(chunk_shape)
        self.fill_value: Any = np.frombuffer(fill_value, self.dtype)[0]
        self.dimension_names = tuple(dimension_names)
        self.compression = compression
        self._shape = tuple(shape)

    @property
    def shape(self) -> tuple[int, ...]:
        return self._shape

    @property
    def ndim(self) -> int:
        return len(self.shape)

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    @property
    def nbytes(self) -> int:
        return self.size * self.dtype.itemsize

    def __len__(self) -> int:
        if not self.shape:
            raise TypeError(f"array {self.name!r} is a scalar and has no len()")
        return self.shape[0]

    def __repr__(self) -> str:
        return f"<epochstore.{type(self).__name__} {self.name!r} {self.shape} {self.dtype}>"
