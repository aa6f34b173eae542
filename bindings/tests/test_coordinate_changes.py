"""A dataset cannot change the labels of the stored variables that it omits."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray
from harness import wait_until

import epochstore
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


@pytest.mark.parametrize("indexer", [[2, 1, 0], [0, 1], 0])
@pytest.mark.parametrize("is_finished_first", [False, True])
def test_later_open_epoch_that_was_written_first_is_checked(container, indexer, is_finished_first):
    first, second, dataset = container.open_epoch(1), container.open_epoch(2), make_dataset()
    write_dataset(second, dataset[["sst"]].isel(lat=indexer))
    if is_finished_first:
        second.commit_async()
    write_dataset(first, dataset)
    with pytest.raises(InvalidArgumentError, match="'lat'.*'depth'"), second, first:
        pass


def test_overlapping_epochs_with_one_order_commit(container):
    first, second, dataset = container.open_epoch(1), container.open_epoch(2), make_dataset()
    write_dataset(second, dataset[["sst"]])
    future = second.commit_async()
    with first:
        write_dataset(first, dataset)
    assert future.result().epoch == 2


def assign_whole(array):
    array[:] = [10, 20, 30]


def assign_in_parts(array):
    array[:0:-1] = [30, 99]
    array[[1, 0]] = [20, 10]


def assign_and_resize(array):
    array[:] = [10, 99, 99]
    array.resize(1)
    array.resize(3)
    array[1:] = [20, 30]


def assign_packed(array):
    array[:] = [1, 2, 3]
    array.attrs["scale_factor"] = 10.0


@pytest.mark.parametrize("is_same_epoch", [True, False])
@pytest.mark.parametrize(
    "assign", [assign_whole, assign_in_parts, assign_and_resize, assign_packed]
)
def test_order_of_an_uncommitted_array_is_checked(container, assign, is_same_epoch):
    first = container.open_epoch(1)
    first.require_array("depth", 3, dimension_names=["lat"])[:] = 1
    assign(first.require_array("lat", 3, dimension_names=["lat"]))
    epoch = first if is_same_epoch else container.open_epoch(2)
    write_dataset(epoch, make_dataset()[["sst"]].isel(lat=[2, 1, 0]))
    with pytest.raises(InvalidArgumentError, match="reordered.*'lat'.*'depth'"):
        epoch.commit_async()


def test_dataset_can_repeat_a_coordinate_that_its_epoch_has_extended(container):
    write_dataset(container, make_dataset([10.0, 20.0]))
    dataset = make_dataset()[["sst"]]
    epoch = container.open_epoch(2)
    for name in "lat", "depth":
        array = epoch.open_array(name)
        array.resize(3)
        array[2] = 30
    write_dataset(epoch, dataset)
    epoch.commit()


@pytest.mark.parametrize(("row_count", "message"), [(2, "reordered"), (3000, "cannot be compared")])
def test_order_of_an_uncommitted_grid_is_checked(container, row_count, message):
    labels = np.arange(row_count * 1000.0).reshape(row_count, -1)
    epoch = container.open_epoch(1)
    for name in "lat", "depth":
        epoch.require_array(name, labels.shape, dimension_names=["y", "x"])[:] = labels
    field = ("y", "x"), labels[::-1]
    write_dataset(epoch, xarray.Dataset({"sst": field}, {"lat": field}))
    with pytest.raises(InvalidArgumentError, match=message), epoch:
        pass


def test_labels_of_an_earlier_dataset_do_not_hide_the_stored_order(container):
    write_dataset(container, make_dataset())
    reversed_dataset = make_dataset().isel(lat=[2, 1, 0])
    epoch = container.open_epoch(2)
    for name in "lat", "sst":
        write_dataset(epoch, reversed_dataset[[name]])
    with pytest.raises(InvalidArgumentError, match="'lat'.*'depth'"):
        epoch.commit()
    write_dataset(epoch, reversed_dataset[["depth"]])
    epoch.commit()


def test_reversed_curvilinear_grid_with_noise_is_refused(container):
    def make_grid(seed):
        noise = np.random.default_rng(seed).normal(0, 1e-6, (20, 30))
        field = ("y", "x"), np.linspace(-80, 80, 20)[:, None] + noise
        return xarray.Dataset({"sst": field, "depth": field}, {"lat": field})

    write_dataset(container, make_grid(1))
    with pytest.raises(InvalidArgumentError, match="'lat'.*'depth'"):
        write_dataset(container, make_grid(2)[["sst"]].isel(y=slice(None, None, -1)))
    write_dataset(container, make_grid(2)[["sst"]])


@pytest.mark.parametrize(
    "select",
    [
        lambda dataset: dataset.isel(lat=0).reset_coords()[["sst", "lat"]],
        lambda dataset: dataset.isel(lat=0).reset_coords()[["sst", "area"]],
        lambda dataset: dataset.isel(lat=[2, 1, 0]).drop_vars("lat").reset_coords(),
    ],
)
def test_data_variable_does_not_replace_a_coordinate(container, select):
    dataset = make_dataset().assign_coords(area=("lat", [4.0, 5.0, 6.0]))
    write_dataset(container, dataset)
    with pytest.raises(InvalidArgumentError, match="'(lat|area)'.*relabel"):
        write_dataset(container, select(dataset.drop_vars("depth")))
    write_dataset(container, dataset[["sst"]].reset_coords())


def test_data_variable_can_change_its_order_and_dimensions(container):
    dataset = make_dataset().drop_vars("lat").assign(wind=("lat", [1, 2, 3]))
    write_dataset(container, dataset)
    for indexer in [2, 1, 0], 0:
        write_dataset(container, dataset[["sst", "wind"]].isel(lat=indexer))


def test_dataset_skips_a_number_that_another_writer_has_aborted(container, monkeypatch):
    get_next_epoch, other = container.get_next_epoch, epochstore.connect()

    def lose_number():
        monkeypatch.undo()
        number = get_next_epoch()
        other.open_container(container.name).open_epoch(number).abort()
        return number

    monkeypatch.setattr(container, "get_next_epoch", lose_number)
    assert write_dataset(container, make_dataset()).epoch == 2


def test_dataset_reports_the_unobserved_abort_of_its_dependency(container):
    epoch = container.open_epoch(1)
    second = container.open_epoch(2)
    future = second.commit_async()
    epoch.abort()
    wait_until(future.done)
    with pytest.raises(epochstore.EpochAbortedError, match="has not observed"):
        write_dataset(container, make_dataset())
    assert future.exception()
