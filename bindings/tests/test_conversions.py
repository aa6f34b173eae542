"""Values and attributes are stored exactly or refused, and a failed call commits nothing."""

import cmath
from decimal import Decimal

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra import numpy as numpy_strategies
from numpy.testing import assert_array_equal

import epochstore
from epochstore._casting import cast_values

NUMERIC_DTYPES = [np.dtype(order + code) for code in "?bhilBHILefdFD" for order in "<>"]


def read_array(container, name="sst"):
    with container.acquire_snapshot() as snapshot:
        return snapshot.open_array(name)[...]


def check_cast(value, dtype):
    """Python compares int, float and complex values exactly, which makes it the reference."""
    number, expected = value.item(), value.astype(dtype)
    if value.dtype.kind == "c" and dtype.kind != "c" and number.imag != 0:
        is_representable = False
    elif value.dtype.kind in "fc" and dtype.kind in "fc":
        is_representable = cmath.isfinite(number) == cmath.isfinite(expected.item())
    else:
        is_representable = expected.item() == number
    if is_representable:
        assert_array_equal(cast_values("sst", value, dtype), expected, strict=True)
    else:
        with pytest.raises(epochstore.InvalidArgumentError, match="sst"):
            cast_values("sst", value, dtype)


@pytest.mark.filterwarnings("ignore::RuntimeWarning:test_conversions")
@settings(max_examples=1000)
@given(
    numpy_strategies.arrays(st.sampled_from(NUMERIC_DTYPES), ()), st.sampled_from(NUMERIC_DTYPES)
)
def test_number_is_exact_or_refused(value, dtype):
    check_cast(value, dtype)


@pytest.mark.filterwarnings("ignore::RuntimeWarning:test_conversions")
def test_number_at_dtype_limit_is_exact_or_refused():
    powers = np.uint64([2**exponent for exponent in (0, 7, 8, 11, 15, 16, 24, 31, 32, 53, 63)])
    numbers = np.concatenate([powers - 1, powers, powers + 1, -powers, -powers - 1])
    for source_dtype in "lLefd":
        for values in numbers.astype(source_dtype), numbers.astype("l").astype(source_dtype):
            for dtype in NUMERIC_DTYPES[::2]:
                for value in values:
                    check_cast(np.asarray(value), dtype)


@pytest.mark.parametrize(
    ("dtype", "value"),
    [
        ("i4", np.int64(2**40)),
        ("i4", np.float64("nan")),
        ("i4", 7.9),
        ("u1", np.array([1, -1])),
        ("i8", 2**70),
        ("i8", np.datetime64("2000-01-01")),
        ("f4", 1e39),
        ("f8", [2**53 + 1, 0.5]),
        ("f8", 10**400),
        ("f8", Decimal("0.1")),
        ("f8", 1j),
        ("f8", "1.5"),
        ("f8", [None, 1]),
        ("f8", [[1], 2]),
        ("f8", np.ma.masked),
        ("f8", np.ma.masked_equal([1.0, 2.0], 2.0)),
        ("?", 2),
        ("S3", b"four"),
        ("S3", "üü"),
        ("S3", [b"a", 1]),
    ],
    ids=lambda value: repr(value)[:30],
)
def test_unrepresentable_value_is_refused(container, dtype, value):
    with container.open_epoch(1) as epoch:
        with pytest.raises(epochstore.InvalidArgumentError, match="array 'sst'"):
            epoch.require_array("sst", 2, dtype)[:] = value
        with pytest.raises(epochstore.InvalidArgumentError, match="fill_value of array 'other'"):
            epoch.require_array("other", 2, dtype, fill_value=value)
    assert_array_equal(read_array(container), np.zeros(2, dtype))


@pytest.mark.parametrize(
    ("dtype", "value", "expected"),
    [
        ("i8", [2**62 + 1, 2.0], [2**62 + 1, 2]),
        ("u8", [np.uint64(2**64 - 1), np.int8(0)], [2**64 - 1, 0]),
        ("f8", [2**70, Decimal("0.5")], [2**70, 0.5]),
        ("S3", ["ü", b"\xff"], ["ü".encode(), b"\xff"]),
        ("S3", np.array([b"abc", b""], "S9"), [b"abc", b""]),
    ],
)
def test_representable_value_is_stored(container, dtype, value, expected):
    with container.open_epoch(1) as epoch:
        epoch.require_array("sst", 2, dtype)[:] = value
    assert read_array(container).tolist() == expected


def test_masked_elements_become_the_fill_value(container):
    row = np.ma.masked_invalid([1.0, np.nan])
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("sst", (5, 2), "i2", fill_value=-9)
        array[0] = row
        array[1:3] = [row, [np.ma.masked, 4]]
        array[3] = np.ma.masked
        array[[4, 4], [1, 0]] = row
    assert read_array(container).tolist() == [[1, -9], [1, -9], [-9, 4], [-9, -9], [-9, 1]]


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("range", [2**63 + 1, -1]),
        ("range", np.ma.masked_equal([1, 2], 2)),
        ("range", np.longdouble(1)),
        ("range", ["a", 1]),
        ("range", ["a\0"]),
        ("text", "\udcff"),
        ("text", "x" * (2**20 + 1)),
        ("x" * 1025, 1),
        ("", 1),
        ("_FillValue", 1e20),
    ],
    ids=lambda value: repr(value)[:20],
)
def test_refused_attribute_update_sets_no_attribute(container, name, value):
    with container.open_epoch(1) as epoch, pytest.raises(ValueError, match=f"'{name}' of 'sst'"):
        epoch.require_array("sst", 2, fill_value=-9).attrs.update({"units": "K", name: value})
    assert not container.acquire_snapshot().open_array("sst").attrs


@pytest.mark.parametrize(
    ("key", "value"),
    [
        ("text", "not bytes"),
        ("k" * 4097, b""),
        (1, b""),
        ("masked", np.ma.masked_equal([1, 2], 2)),
        ("objects", np.array([None])),
        ("strided", memoryview(b"abcd")[::2]),
    ],
    ids=lambda value: type(value).__name__,
)
def test_refused_key_value_update_puts_no_key(container, key, value):
    with container.open_epoch(1) as epoch, pytest.raises((TypeError, ValueError)):
        epoch.require_key_value("table").update({"first": b"1", key: value})
    assert not container.acquire_snapshot().open_key_value("table")


def test_partly_applied_update_aborts_the_epoch(container):
    with (
        pytest.raises(epochstore.EpochAbortedError, match="update.* of object 'table' failed"),
        container.open_epoch(1) as epoch,
        pytest.raises(TypeError),
    ):
        epoch.require_key_value("table").update(iter([("first", b"1"), ("second", None)]))
    assert container.get_committed_epoch() == 0


def test_update_after_commit_async_does_not_abort_the_epoch(container):
    epochs = [container.open_epoch(1, run_id="run", rank=rank, writer_count=2) for rank in (0, 1)]
    future = epochs[0].commit_async()
    with pytest.raises(epochstore.EpochClosedError):
        epochs[0].attrs.update({"title": "late"})
    assert epochs[1].commit().epoch == future.result().epoch == 1
