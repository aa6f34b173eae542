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


def assign_dimension_names(arrays: Collection[ArrayDescription]) -> dict[str, tuple[str, ...]]:
    """Returns the dimension names of each array, such that every name has one length.

    The store does not relate the shapes of different arrays, but xarray and NetCDF do. A name keeps
    the length of its coordinate variable, or else of the first array; another length gets the name
    `<name>_<length>`.
    """
    declared_names = {
        array.name: array.dimension_names or [f"{array.name}_dim_{i}" for i in range(array.ndim)]
        for array in arrays
    }
    used_names = set(declared_names).union(*declared_names.values())
    first_lengths: dict[str, int] = {}
    replacements: dict[tuple[str, int], str] = {}

    def assign_name(name: str, length: int) -> str:
        if first_lengths.setdefault(name, length) == length:
            return name
        if (name, length) not in replacements:
            replacements[name, length] = make_unique_name(f"{name}_{length}", used_names)
            used_names.add(replacements[name, length])
        return replacements[name, length]

    return {
        array.name: tuple(map(assign_name, declared_names[array.name], array.shape))
        for array in sorted(arrays, key=lambda array: array.dimension_names != (array.name,))
    }


def make_unique_name(name: str, used_names: Collection[str]) -> str:
    while name in used_names:
        name += "_"
    return name
