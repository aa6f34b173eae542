"""Several epochs and groups through the xarray engine."""

import pickle
import sys
import uuid

import netCDF4
import numpy as np
import pytest
import xarray
from harness import REPOSITORY, list_pins, run_command

import epochstore
from epochstore.dataset import import_netcdf, write_dataset


def make_state(step):
    """Each step has other units for its time, and another packing."""
    temperature = np.arange(12.0).reshape(1, 3, 4) * step
    temperature[0, 0, 0] = np.nan
    encoding = {"dtype": "int16", "scale_factor": float(step), "_FillValue": -step}
    return xarray.Dataset(
        {"temperature": (("time", "y", "x"), temperature, {"units": "K"}, encoding), "step": step},
        {"time": [np.datetime64(f"2000-01-{step:02}", "ns")], "x": [0.5, 1.5, 2.5, 3.5]},
    )


@pytest.fixture
def history(client):
    container = client.create_container(uuid.uuid4().hex, retain_count=5)
    for step in range(1, 7):
        write_dataset(container, make_state(step))
    return container


@pytest.mark.parametrize("chunks", [None, {}])
def test_epochs_are_a_dimension(history, chunks):
    with xarray.open_dataset(history, epochs=slice(1, 5), chunks=chunks) as dataset:
        commit_times = [time.replace(tzinfo=None) for _, time in history.list_retained_epochs()]
        for step in range(7, 13):
            write_dataset(history, make_state(step))
        assert dataset["epoch"].values.tolist() == [2, 3, 4, 5]
        assert dataset["commit_time"].values.tolist() == commit_times[:4]
        assert dataset["x"].dims == ("x",) and dataset["time"].dims == ("epoch", "time")
        expected = np.stack([make_state(step)["temperature"] for step in range(2, 6)])
        expected = xarray.Variable(("epoch", "time", "y", "x"), expected, {"units": "K"})
        points = xarray.Variable("point", [2, 0])
        for key in (
            {"epoch": 1, "y": 2, "x": 3, "time": 0},
            {"epoch": [3, 0], "x": slice(None, None, -2)},
            {"epoch": points, "y": points},
            {"epoch": slice(0)},
            {},
        ):
            assert dataset["temperature"].variable.isel(key).identical(expected.isel(key))
        for step in range(2, 6):
            state = pickle.loads(pickle.dumps(dataset.sel(epoch=step)))
            assert state["step"] == step and state["time"].values == make_state(step)["time"].values
    assert list_pins(history) == []


def test_listed_epochs_must_be_retained(history):
    assert xarray.load_dataset(history, epochs=[6, 2])["step"].values.tolist() == [6, 2]
    assert xarray.load_dataset(history, epochs=slice(3, None, 2))["step"].values.tolist() == [3, 5]
    with pytest.raises(epochstore.SnapshotReleasedError):
        xarray.open_dataset(history, epochs=range(1, 7))
    with pytest.raises(epochstore.NotFoundError, match="selects no retained epoch"):
        xarray.open_dataset(history, epochs=slice(7, None))
    assert list_pins(history) == []


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (lambda state: state.assign_coords(x=state["x"] + 1), "coordinate 'x' of epoch 2"),
        (lambda state: state.assign(u=state["u"].assign_attrs(units="cm/s")), "units 'cm/s'"),
        (lambda state: state.assign(u=state["u"].astype("f8") + 0.1), "dtype float64"),
        (lambda state: state.isel(y=[0]), r"shape \(1, 2\) in epoch 2"),
    ],
)
def test_epoch_that_differs_fails_only_its_reads(client, change, message):
    container = client.create_container(uuid.uuid4().hex, retain_count=3)
    velocity = ("y", "x"), np.ones((2, 2), "f4"), {"units": "m/s"}
    state = xarray.Dataset({"u": velocity}, {"x": [0, 1]})
    for dataset in state, change(state), state:
        write_dataset(container, dataset)
    with xarray.open_dataset(container, epochs=slice(None)) as dataset:
        assert dataset["u"].sel(epoch=[1, 3]).sum() == 8
        with pytest.raises(epochstore.ConflictError, match=message):
            dataset["u"].load()


def test_bounds_inherit_the_units_of_their_own_epoch(container):
    for number in 1, 2:
        with container.open_epoch(number) as epoch:
            time = epoch.require_array("time", 1, dimension_names=["time"])
            time.attrs.update({"units": f"days since 200{number}-01-01", "bounds": "limits"})
            epoch.require_array("limits", (1, 2), dimension_names=["time", "side"])[:] = [[0, 1]]
    limits = xarray.load_dataset(container, epochs=slice(None))["limits"].values[:, 0, 1]
    assert limits.astype("M8[D]").astype(str).tolist() == ["2001-01-02", "2002-01-02"]


def test_groups_equal_those_of_the_netcdf_engine(container, output_directory):
    path = output_directory / "groups.nc"
    with netCDF4.Dataset(path, "w") as file:
        file.title = "root"
        file.createDimension("x", 3)
        file.createVariable("x", "f8", "x")[:] = [1, 2, 3]
        for name, length in ("ocean", 2), ("ocean/ice", 2), ("land", 5):
            group = file.createGroup(name)
            group.title = name
            group.createDimension("z", length)
            group.createVariable("depth", "i4", "z")[:] = range(length)
            field = group.createVariable("field", "f4", ("z", "x"))
            field[:], field.coordinates = len(name), "depth"
        file.createGroup("empty")
    for number in 1, 2:
        with container.open_epoch(number) as epoch:
            import_netcdf(epoch, path)

    for group in None, "/ocean":
        with (
            xarray.open_datatree(path, group=group) as expected,
            xarray.open_datatree(container.name, engine="epochstore", group=group) as actual,
        ):
            xarray.testing.assert_identical(actual, expected)
    for group in "/", "ocean/ice":
        actual = xarray.load_dataset(container, group=group, drop_variables="field")
        expected = xarray.load_dataset(path, group=group, drop_variables="field")
        xarray.testing.assert_identical(actual, expected)
    with xarray.open_datatree(container, epochs=slice(None), chunks={}) as tree:
        assert tree["land/field"].sum(["z", "x"]).values.tolist() == [60, 60]
    with pytest.raises(epochstore.NotFoundError, match="group 'sea'"):
        xarray.open_dataset(container, group="sea")
    assert list_pins(container) == []


def test_veros_example_is_a_tree_with_coordinates_and_units(container, output_directory):
    script = REPOSITORY / "examples/veros/run_acc.py"
    options = "--step-count", 4, "--checkpoint-interval", 2
    run_command(sys.executable, script, container.name, *options, cwd=output_directory)
    with xarray.open_datatree(container, epochs=slice(None)) as tree:
        assert tree["time"].dt.day.values.tolist() == [2, 3]
        temperature = tree["averages/temp"]
        assert temperature.dims == ("epoch", "zt", "yt", "xt")
        assert (temperature.units, temperature["xt"].units) == ("degC", "degrees_east")
        assert all(temperature.indexes[name].is_monotonic_increasing for name in temperature.dims)
