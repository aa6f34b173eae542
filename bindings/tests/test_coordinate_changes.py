"""A dataset cannot change the labels of the stored variables that it omits."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray

from epochstore import InvalidArgumentError
from epochstore.dataset import import_netcdf, write_dataset


def make_dataset(labels=(10.0, 20.0, 30.0)):
    field = "lat", np.arange(len(labels))
    return xarray.Dataset({"sst": field, "depth": field}, {"lat": np.array(labels)})


def test_concurrent_datasets_of_one_client_have_one_order(client, container):
    dataset, barrier = make_dataset(), threading.Barrier(2)

    def write_part(part):
        handle = client.open_container(container.name)
        barrier.wait()
        with contextlib.suppress(InvalidArgumentError):
            return write_dataset(handle, part)

    with ThreadPoolExecutor(2) as executor:
        parts = dataset[["sst"]], dataset[["depth"]].isel(lat=[2, 1, 0])
        assert list(executor.map(write_part, parts)).count(None) == 1


def test_second_handle_knows_the_order_of_an_undecided_epoch(client, container):
    dataset = make_dataset()
    first, second = container.open_epoch(1), client.open_container(container.name).open_epoch(2)
    write_dataset(first, dataset)
    write_dataset(second, dataset[["sst"]].isel(lat=[2, 1, 0]))
    first.commit()
    with pytest.raises(InvalidArgumentError, match="'lat'.*'depth'"), second:
        pass


@pytest.mark.parametrize("is_imported", [False, True])
def test_reordered_character_coordinate_is_refused(container, output_directory, is_imported):
    def import_dataset(dataset):
        dataset.to_netcdf(output_directory / "input.nc", format="NETCDF3_CLASSIC")
        with container.open_epoch(container.get_next_epoch()) as epoch:
            import_netcdf(epoch, output_directory / "input.nc")

    write_part = import_dataset if is_imported else lambda part: write_dataset(container, part)
    dataset = make_dataset(["Oslo", "Bergen", "Tromso"])
    import_dataset(dataset)
    with pytest.raises(InvalidArgumentError, match="'lat'.*'depth'"):
        write_part(dataset[["sst"]].sortby("lat"))
    write_part(dataset[["sst"]])


def test_reversed_grid_with_rounding_errors_is_refused(container):
    write_dataset(container, make_dataset(np.linspace(-89.95, 89.95, 1800)))
    reversed_labels = np.linspace(89.95, -89.95, 1800)
    for labels in reversed_labels, reversed_labels.astype("f4").astype("f8"):
        with pytest.raises(InvalidArgumentError, match="'lat'.*'depth'"):
            write_dataset(container, make_dataset(labels)[["sst"]])
    write_dataset(container, make_dataset(reversed_labels[::-1])[["sst"]])


@pytest.mark.parametrize("indexer", [0, xarray.DataArray([2, 0], dims="station")])
def test_selection_does_not_replace_the_coordinate_of_other_variables(container, indexer):
    dataset = make_dataset()
    write_dataset(container, dataset)
    selection = dataset["sst"].isel(lat=indexer).to_dataset(name="selection")
    with pytest.raises(InvalidArgumentError, match="'lat'.*'depth'"):
        write_dataset(container, selection)
    write_dataset(container, selection.drop_vars("lat"))
    write_dataset(container, dataset.isel(lat=indexer))


def test_section_does_not_replace_a_curvilinear_coordinate(container):
    field = ("y", "x"), [[1, 2], [3, 4]]
    dataset = xarray.Dataset({"sst": field, "width": ("x", [5, 6])}, {"lat": field})
    write_dataset(container, dataset)
    section = dataset[["sst"]].isel(y=0)
    with pytest.raises(InvalidArgumentError, match="'lat'.*'sst'"):
        write_dataset(container, section.rename(sst="section"))
    write_dataset(container, section)


UNSEEN_ORDER_BUG = pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/bugs/datasets/order-check-misses-own-epoch.md",
)


@UNSEEN_ORDER_BUG
def test_order_of_a_later_open_epoch_is_checked(container):
    first, second, dataset = container.open_epoch(1), container.open_epoch(2), make_dataset()
    write_dataset(second, dataset[["sst"]].isel(lat=[2, 1, 0]))
    with pytest.raises(InvalidArgumentError), second, first:
        write_dataset(first, dataset)


@UNSEEN_ORDER_BUG
def test_order_of_an_array_of_the_same_epoch_is_checked(container):
    epoch = container.open_epoch(1)
    for name in "lat", "depth":
        epoch.require_array(name, 3, dimension_names=["lat"])[:] = [10, 20, 30]
    with pytest.raises(InvalidArgumentError), epoch:
        write_dataset(epoch, make_dataset()[["sst"]].isel(lat=[2, 1, 0]))
