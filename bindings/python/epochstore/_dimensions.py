"""The lengths of the named dimensions that arrays share."""

from collections.abc import Collection, Iterable

from ._array import ArrayDescription
from .errors import InvalidArgumentError


def check_dimension_lengths(arrays: Iterable[ArrayDescription], names: Collection[str]) -> None:
    """Raises InvalidArgumentError if `arrays` give one of the dimensions `names` two lengths."""
    first_uses: dict[str, tuple[str, int]] = {}
    for array in arrays:
        for name, length in zip(array.dimension_names, array.shape, strict=False):
            first_array_name, first_length = first_uses.setdefault(name, (array.name, length))
            if length != first_length and name in names:
                raise InvalidArgumentError(
                    f"dimension {name!r} has length {first_length} in variable "
                    f"{first_array_name!r} and length {length} in variable {array.name!r}; "
                    "replace, resize or delete one of them in the same epoch"
                )


def make_unique_name(name: str, used_names: Collection[str]) -> str:
    while name in used_names:
        name += "_"
    return name
