"""Replaying an epoch's log gives the values that its commit stores."""

import contextlib
import gc
import itertools

import numpy as np
import pytest
import xarray
from copy_support import run_cli

from epochstore import InvalidArgumentError
from epochstore._array_state import select_sample
from epochstore._schema import coordinate_order
from epochstore.dataset import write_dataset


def draw_key(generator, shape):
    def draw_item(length):
        if length == 0:
            return slice(None)
        first, second = map(int, generator.integers(length, size=2))
        indexes = generator.permutation(length)[:2] if len(shape) == 1 else slice(1, None)
        items = first, indexes, slice(first, second), slice(first, None, -1), slice(None, None, -2)
        return items[generator.integers(len(items))]

    if generator.random() < 0.1:
        return generator.random(shape) < 0.5
    return (None,) * generator.integers(2) + tuple(map(draw_item, shape))


def apply_random_update(generator, array):
    key, kind = draw_key(generator, array.shape), generator.integers(10)
    if kind == 0:
        array.resize(tuple(generator.integers(0, 6, array.ndim)))
    elif kind == 1:
        array.clear()
    elif kind == 2:
        array.punch(key)
    else:
        array[key] = 5 if kind == 3 else generator.random(np.empty(array.shape)[key].shape)


@pytest.mark.parametrize("dimensions", [("x",), ("y", "x")])
def test_replay_equals_the_committed_array(container, dimensions):
    generator, shape = np.random.default_rng(1), (4,) * len(dimensions)
    for number in range(1, 30):
        with container.open_epoch(number) as epoch:
            array = epoch.require_array("x", shape, dimension_names=dimensions, fill_value=-1)
            for _ in range(8):
                apply_random_update(generator, array)
            shape = array.shape
            [stored] = coordinate_order._list_base_states(epoch, {}, number, "x", True)
            state = coordinate_order._apply_changes(stored, epoch._array_log.changes["x"])
        with container.acquire_snapshot() as snapshot:
            np.testing.assert_array_equal(state.encoded, snapshot.open_array("x")[...])


def test_sample_follows_the_tiles_of_a_large_array(container):
    values = np.random.default_rng(1).random((1501, 1700))
    epoch = container.open_epoch(1)
    array = epoch.require_array("lat", values.shape, dimension_names=("y", "x"))
    for row, column in itertools.product(range(0, 1501, 390), range(0, 1700, 333)):
        tile = np.s_[row : row + 390, column : column + 333]
        array[tile] = values[tile]
    state = coordinate_order._apply_changes(None, epoch._array_log.changes["lat"])
    np.testing.assert_array_equal(state.get_sample(), values[select_sample(values.shape)])
    array[0, 0] = 1
    assert coordinate_order._apply_changes(None, epoch._array_log.changes["lat"]).sample is None


def test_huge_sparse_array_can_be_updated_and_replaced(container):
    with container.open_epoch(1) as epoch:
        spec = {"chunk_shape": (64, 64), "dimension_names": ("y", "x")}
        epoch.require_array("lat", (2**30, 2**30), **spec)[0, 0] = 1
        epoch.require_array("growing", (1, 1), **spec).resize((2**30, 2**30))
    dataset = xarray.Dataset({"sst": ("z", [1.0])}, {"lat": ("z", [2.0])})
    with pytest.raises(InvalidArgumentError, match="'lat'.*'growing'"):
        write_dataset(container, dataset)


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize("shape", [(2, 2, 2), (3, 1000, 1000)])
@pytest.mark.parametrize("is_dask", [False, True])
def test_uncommitted_coordinate_of_any_size_can_be_repeated(container, is_dask, shape, step):
    field = ("z", "y", "x"), np.arange(np.prod(shape), dtype="f8").reshape(shape)
    grid = xarray.Dataset({"depth": field, "lat": field})
    epoch = container.open_epoch(1)
    write_dataset(epoch, grid.chunk() if is_dask else grid)
    write_dataset(epoch, grid.set_coords("lat").rename(depth="sst").isel(y=slice(None, None, step)))
    with pytest.raises(InvalidArgumentError) if step < 0 else contextlib.nullcontext(), epoch:
        pass


@pytest.mark.parametrize("step", [1, -1])
def test_commit_does_not_compute_a_dask_coordinate(container, output_directory, step):
    labels, path = np.arange(1500.0**2).reshape(1500, -1), output_directory / "input.nc"
    epoch = container.open_epoch(1)
    for name, values in ("sst", labels), ("depth", labels[::step]):
        xarray.Dataset({name: (("y", "x"), values)}, {"lat": (("y", "x"), values)}).to_netcdf(path)
        with xarray.open_dataset(path, chunks={"y": 500}) as dataset:
            write_dataset(epoch, dataset)
        path.unlink()
    with pytest.raises(InvalidArgumentError) if step < 0 else contextlib.nullcontext(), epoch:
        pass


@pytest.mark.parametrize("ending", ["checkpoint", "future", "destructor"])
def test_aborted_epoch_leaves_no_log(container, ending):
    dataset = xarray.Dataset({"depth": ("lat", [4, 5])}, {"lat": [1, 2]})
    write_dataset(container, dataset)
    checkpointer = container.start_checkpointer() if ending == "checkpoint" else None
    epoch = checkpointer.open_checkpoint() if checkpointer else container.open_epoch(2)
    write_dataset(epoch, dataset.isel(lat=[1, 0]))
    run_cli("epoch", "abort", container.name, epoch.number)
    if checkpointer:
        with epoch:
            pass
        assert checkpointer.wait_for_checkpoint().is_aborted
    elif ending == "future":
        epoch._array_log.datasets.clear()  # The check would notice the abort first.
        assert epoch.commit_async().exception()
    del epoch
    gc.collect()
    assert not container._dataset_state.array_logs


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/bugs/datasets/sample-misses-exchanged-labels.md",
)
def test_exchange_of_two_labels_of_a_large_uncommitted_coordinate_is_refused(container):
    labels, epoch = np.arange(3e6), container.open_epoch(1)
    for name in "lat", "depth":
        epoch.require_array(name, labels.shape, dimension_names=["lat"])[:] = labels
    labels[[1, 2]] = labels[[2, 1]]
    write_dataset(epoch, xarray.Dataset({"sst": ("lat", labels)}, {"lat": labels}))
    with pytest.raises(InvalidArgumentError), epoch:
        pass
