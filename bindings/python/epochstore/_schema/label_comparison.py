"""Compares two versions of a coordinate variable."""

import contextlib
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .._array_state import ArrayState
from .time_decoding import decode_like_engine, unify_date_types

# Far less than the offset of a staggered grid, which has other labels.
_MAX_ERROR_PER_SPACING = 0.05
_DECODING_ERRORS = (ArithmeticError, LookupError, TypeError, ValueError)


def has_characters(data: Any) -> bool:
    """A NetCDF `char` variable has the characters of each label along its last dimension."""
    return bool(data.dtype == "S1" and len(data.shape) > 1 and data.shape[-1] > 0)


def list_reordered_dimensions(
    name: str, first: ArrayState, second: ArrayState, dimensions: tuple[str, ...]
) -> set[str] | None:
    """Returns those of the labels' `dimensions` along which they moved, or None if unknown."""
    shape = second.encoded.shape[: len(dimensions)]
    ndim = first.encoded.ndim
    ndim -= has_characters(first.encoded) and ndim > len(dimensions)
    axes = list(range(ndim))
    if sorted(first.dimensions[:ndim]) == sorted(dimensions) == sorted(set(dimensions)):
        axes = [first.dimensions.index(item) for item in dimensions]
    if tuple(first.encoded.shape[axis] for axis in axes) != shape:
        return set()
    if not (first.has_values and second.has_values):
        return set() if _are_samples_equal(name, first, second) else None
    encoded = _join_characters(first, ndim).transpose(axes), _join_characters(second, len(shape))
    return {dimensions[axis] for axis in _list_reordered_axes(name, first, second, encoded)}


def _are_samples_equal(name: str, first: ArrayState, second: ArrayState) -> bool:
    samples = first.get_sample(), second.get_sample()
    if samples[0] is None or samples[1] is None or first.dimensions != second.dimensions:
        return False
    with contextlib.suppress(*_DECODING_ERRORS):
        labels = _decode_labels(name, first, second, (samples[0], samples[1]))
        if labels[0].dtype.kind == labels[1].dtype.kind == "f":
            dtype = min(labels[0].dtype, labels[1].dtype, key=lambda item: item.itemsize)
            return _are_close(labels[0].astype(dtype), labels[1].astype(dtype), 0)
        return _are_close(labels[0], labels[1], 0)
    return _are_close(samples[0], samples[1], 0)


def _decode_labels(
    name: str, first: ArrayState, second: ArrayState, encoded: tuple[NDArray[Any], NDArray[Any]]
) -> Sequence[NDArray[Any]]:
    return unify_date_types(
        decode_like_engine(name, dict(first.attributes), encoded[0].ravel()),
        decode_like_engine(name, dict(second.attributes), encoded[1].ravel()),
    )


def _join_characters(state: ArrayState, ndim: int) -> NDArray[Any]:
    encoded = np.asarray(state.encoded)
    if encoded.ndim == ndim:
        return encoded
    return np.ascontiguousarray(encoded).view(f"S{encoded.shape[-1]}")[..., 0]


def _list_reordered_axes(
    name: str, first: ArrayState, second: ArrayState, encoded: tuple[NDArray[Any], NDArray[Any]]
) -> list[int]:
    """Equal labels can be stored as different numbers, such as times since another date."""
    # Labels that cannot be decoded or compared are still found if their encoding is unchanged.
    with contextlib.suppress(*_DECODING_ERRORS):
        labels = _decode_labels(name, first, second, encoded)
        if _are_close(labels[0], labels[1], 0):
            return []
        shape = encoded[0].shape
        if axes := _list_permuted_axes(labels[0].reshape(shape), labels[1].reshape(shape)):
            return axes
    return _list_permuted_axes(*encoded)


def _list_permuted_axes(first: NDArray[Any], second: NDArray[Any]) -> list[int]:
    """If both have the same values in different orders, returns the axes along which they moved."""
    if not first.dtype.kind == second.dtype.kind == "f":
        return _list_moved_axes(first, second, 0)
    dtype = min(first.dtype, second.dtype, key=lambda item: item.itemsize)
    first, second = first.astype(dtype), second.astype(dtype)
    # The distinct labels of a curvilinear grid can differ by rounding errors, unlike its cells.
    for spaced_labels in np.unique(first), first:
        tolerance = _MAX_ERROR_PER_SPACING * _compute_spacing(spaced_labels)
        if axes := _list_moved_axes(first, second, tolerance):
            return axes
    return []


def _list_moved_axes(first: NDArray[Any], second: NDArray[Any], tolerance: float) -> list[int]:
    if _are_close(first, second, tolerance) or not _are_close(
        np.sort(first, None), np.sort(second, None), tolerance
    ):
        return []

    def sort_slices(array: NDArray[Any], axis: int) -> NDArray[Any]:
        return np.sort(np.moveaxis(array, axis, 0).reshape(array.shape[axis], -1))

    axes = range(first.ndim)
    moved = [
        axis
        for axis in axes
        if not _are_close(sort_slices(first, axis), sort_slices(second, axis), tolerance)
    ]
    return moved or list(axes)


def _compute_spacing(labels: NDArray[Any]) -> float:
    """Returns the smallest step between neighbors, along the axis where that is largest."""
    with np.errstate(all="ignore"):
        steps = [np.abs(np.diff(labels, axis=axis)) for axis in range(labels.ndim)]
    steps = [item[np.isfinite(item) & (item > 0)] for item in steps]
    return max((float(item.min()) for item in steps if item.size), default=0)


def _are_close(first: NDArray[Any], second: NDArray[Any], tolerance: float) -> bool:
    if tolerance:
        return np.allclose(first, second, rtol=0, atol=tolerance, equal_nan=True)
    kinds = {first.dtype.kind, second.dtype.kind}
    return np.array_equal(first, second, equal_nan=kinds <= set("fc") or kinds in ({"M"}, {"m"}))
