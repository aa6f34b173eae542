"""NumPy indexing on stored arrays, compared with NumPy itself."""

import tracemalloc
import uuid

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra import numpy as numpy_strategies
from numpy.testing import assert_array_equal

import epochstore

SHAPE = (5, 4, 6)
VALUES = np.arange(120, dtype="int32").reshape(SHAPE)


@st.composite
def draw_mixed_index(draw):
    """Draws index arrays and masks, mixed with integers, slices, None and an ellipsis."""
    items = []
    for length in SHAPE:
        integers = st.integers(-length, length - 1)
        array_shapes = st.sampled_from([(2,), (1,), (3, 1), (3, 2)])
        mask = st.permutations([True, True] + [False] * (length - 2))
        arrays = numpy_strategies.arrays("int16", array_shapes, elements=integers)
        items.append(draw(integers | st.slices(length) | arrays | mask))
    if draw(st.booleans()):
        start = draw(st.integers(0, 3))
        items[start : draw(st.integers(start, 3))] = [...]
    for _ in range(draw(st.integers(0, 2))):
        items.insert(draw(st.integers(0, len(items))), None)
    return tuple(items)


INDEXES = (
    numpy_strategies.basic_indices(SHAPE, allow_newaxis=True)
    | draw_mixed_index()
    | numpy_strategies.arrays(bool, st.sampled_from([SHAPE, SHAPE[:2]]))
)


def write_array(container, values, **options):
    with container.open_epoch(container.get_next_epoch()) as epoch:
        epoch.require_array("array", values.shape, values.dtype, **options)[...] = values


def read_array(container, name="array"):
    with container.acquire_snapshot() as snapshot:
        return snapshot.open_array(name)[...]


@pytest.fixture(params=[1, 1000], ids=["hyperslabs", "index_list"])
def selection_kind(request, monkeypatch):
    monkeypatch.setattr("epochstore._indexing._MIN_HYPERSLAB_ELEMENT_COUNT", request.param)


def test_reads_match_numpy(container, selection_kind):
    write_array(container, VALUES, chunk_shape=(2, 3, 4))
    array = container.acquire_snapshot().open_array("array")

    @settings(max_examples=500)
    @given(INDEXES)
    def check_read(index):
        result = array[index]
        assert type(result) is type(VALUES[index])
        assert_array_equal(result, VALUES[index], strict=True)

    check_read()


def test_assignments_and_punches_match_numpy(container, selection_kind):
    expected_arrays = {}
    epoch = container.open_epoch(1)

    @settings(max_examples=150)
    @given(st.lists(st.tuples(INDEXES, st.sampled_from("CFRSBP")), min_size=1, max_size=4))
    def apply_updates(updates):
        array = epoch.require_array(
            uuid.uuid4().hex, SHAPE, "int32", chunk_shape=(2, 3, 4), fill_value=-1
        )
        expected = expected_arrays[array.name] = VALUES.copy()
        array[...] = VALUES
        for update_number, (index, layout) in enumerate(updates, start=1):
            shape = np.shape(expected[index])
            values = np.arange(np.prod(shape), dtype="int32").reshape(shape) + 1000 * update_number
            if layout == "P":
                array.punch(index)
                expected[index] = -1
                continue
            if shape:
                values = {
                    "C": values,
                    "F": np.asfortranarray(values),
                    "R": values[::-1],
                    "S": 7.0,
                    "B": np.arange(shape[-1]),
                }[layout]
            array[index] = values
            # A contiguous copy makes NumPy assign repeated indexes in selection order.
            expected[index] = np.broadcast_to(values, shape).copy()

    apply_updates()
    epoch.commit()
    with container.acquire_snapshot() as snapshot:
        for name, expected in expected_arrays.items():
            assert_array_equal(snapshot.open_array(name)[...], expected)


@pytest.mark.parametrize(
    "index",
    [5, -6, (0, 0, 0, 0), (..., ...), 1.0, "a", [0, 5], [True], ([0, 1], [0, 1, 2]), True, 2**70],
    ids=repr,
)
def test_invalid_index_raises_index_error(container, index):
    write_array(container, VALUES)
    with pytest.raises(IndexError):
        container.acquire_snapshot().open_array("array")[index]


@pytest.mark.parametrize("dtype", [*"bhilBHILefdFD?", "S5", ">f8", ">i2"])
def test_dtype_round_trip(container, dtype):
    write_array(container, VALUES.astype(dtype))
    expected = VALUES.astype(np.dtype(dtype).newbyteorder("="))
    assert_array_equal(read_array(container), expected, strict=True)


@pytest.mark.parametrize("shape", [(), (0,), (3, 0, 2)])
def test_scalar_and_empty_arrays(container, shape):
    write_array(container, np.full(shape, 2.5))
    assert_array_equal(read_array(container), np.full(shape, 2.5), strict=True)


def test_huge_sparse_array(container):
    with container.open_epoch(1) as epoch:
        epoch.require_array("array", (2**40, 2**20), "int8")[[-1, 5], [-1, 7]] = [1, 2]
    array = container.acquire_snapshot().open_array("array")
    assert_array_equal(array[[5, 0, -1], [7, 0, -1]], [2, 0, 1])


def test_strided_values_are_not_copied(container):
    values = np.asfortranarray(np.random.default_rng(1).random((1002, 502)))
    destination = np.zeros_like(values)
    tracemalloc.start()
    with container.open_epoch(1) as epoch:
        epoch.require_array("array", (1000, 500))[::-1] = values[1:-1, 1:-1]
        epoch.require_array("constant", (1000, 500))[...] = 3.0
    with container.acquire_snapshot() as snapshot:
        snapshot.open_array("array").read_into(destination[1:-1, 1:-1], np.s_[::-1])
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak_bytes < values.nbytes / 10
    assert_array_equal(destination, np.pad(values[1:-1, 1:-1], 1))
    assert_array_equal(read_array(container, "constant"), np.full((1000, 500), 3.0))


def test_resize_discards_old_elements_and_is_seen_by_every_writer(container):
    write_array(container, np.arange(1, 7), fill_value=-1)
    with container.open_epoch(2) as epoch:
        epoch.open_array("array").resize(2)
    with container.open_epoch(3) as epoch:
        first_writer = epoch.open_array("array")
        epoch.open_array("array").resize((5,))
        first_writer[-1] = 9
    assert_array_equal(read_array(container), [1, 2, -1, -1, 9])


def test_deleted_array_can_be_created_with_another_specification(container):
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("array", 4, "int8")
        array[:] = 1
        array.attrs["units"] = "m"
    with container.open_epoch(2) as epoch:
        epoch.delete_object("array")
        epoch.require_array("array", (2, 2), "float32", dimension_names=("y", "x"))[0] = 2
    array = container.acquire_snapshot().open_array("array")
    assert_array_equal(np.asarray(array), np.float32([[2, 2], [0, 0]]), strict=True)
    assert (array.dimension_names, dict(array.attrs)) == (("y", "x"), {})


def test_refused_calls_change_nothing(container):
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("array", 3)
        array[:] = 1
        with pytest.raises(ValueError, match=r"shape \(2,\)"):
            array[:] = [5, 6]
        with pytest.raises(IndexError):
            array[[0, 3]] = 5
        with pytest.raises(epochstore.InvalidArgumentError, match=r"shape\[1\] is -2"):
            epoch.require_array("other", (1, -2))
        with pytest.raises(epochstore.InvalidArgumentError, match="dtype object"):
            epoch.require_array("other", 1, object)
        with pytest.raises(epochstore.ConflictError):
            epoch.require_array("array", 3, "int8")
    assert_array_equal(read_array(container), [1, 1, 1])
    assert container.acquire_snapshot().list_objects() == [("array", True)]


def test_large_punches_compete_with_writes_by_rank_and_order(container):
    generator = np.random.default_rng(1)
    expected = np.full((61, 47), -1, "int32")
    for number in range(1, 9):
        epochs = [
            container.open_epoch(number, run_id="run", rank=rank, writer_count=3)
            for rank in range(3)
        ]
        for epoch in epochs:
            array = epoch.require_array(
                "field", expected.shape, "int32", chunk_shape=(3, 4), fill_value=-1
            )
            for is_punch in generator.integers(2, size=3):
                top, bottom, left, right = map(int, generator.integers(1, 15, size=4))
                box = np.s_[top:-bottom, left:-right]
                expected[box] = -1 if is_punch else generator.integers(1000)
                if is_punch:
                    array.punch(box)
                else:
                    array[box] = expected[box]
        for future in [epoch.commit_async() for epoch in epochs]:
            future.result()
        with container.acquire_snapshot() as snapshot:
            assert_array_equal(snapshot.open_array("field")[...], expected)


def test_punch_of_a_sparse_array_does_not_visit_its_chunks(container):
    with container.open_epoch(1) as epoch:
        epoch.require_array("sparse", (10**8, 10**8), chunk_shape=(8, 8))[4:6, 5] = 1
    with container.open_epoch(2) as epoch:
        epoch.open_array("sparse").punch(np.s_[5:])
    with container.acquire_snapshot() as snapshot:
        assert_array_equal(snapshot.open_array("sparse")[4:6, 5], [1, 0])
