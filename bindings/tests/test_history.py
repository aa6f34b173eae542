"""Several epochs and groups through the xarray engine."""

import pickle
import select
import signal
import sys
import time
import uuid

import netCDF4
import numpy as np
import pytest
import xarray
from harness import (
    REPOSITORY,
    TIMEOUT_SECONDS,
    list_pins,
    make_python_command,
    pause_nodes,
    run_command,
    start_process,
)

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
        commit_times = [item.replace(tzinfo=None) for _, item in history.list_retained_epochs()]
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
        (lambda state: state.transpose(), r"dimension names \('x', 'y'\)"),
        (lambda state: state.assign_coords(x=state["x"].assign_attrs(units="km")), "units 'km'"),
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


def test_raw_values_of_another_packing_are_refused(history):
    with xarray.open_dataset(history, epochs=[5, 6], mask_and_scale=False) as dataset:
        assert dataset["temperature"].sel(epoch=6).values.flat[1] == 1
        with pytest.raises(epochstore.ConflictError, match="of epoch 5 has _FillValue -5"):
            dataset["temperature"].load()


def test_undecoded_times_of_other_units_are_not_shared(history):
    with xarray.open_dataset(history, epochs=[5, 6], decode_times=False) as dataset:
        assert dataset["temperature"].sum() == 66 * (5 + 6)
        with pytest.raises(epochstore.ConflictError, match="of epoch 5 has units"):
            dataset["time"].load()


@pytest.mark.parametrize(("path", "changed_epoch"), [("y", 2), ("nest/y", 1)])
def test_tree_does_not_label_an_epoch_by_another_epochs_index(client, path, changed_epoch):
    container = client.create_container(uuid.uuid4().hex, retain_count=3)
    for number in 1, 2, 3:
        with container.open_epoch(number) as epoch:
            for name in {"y", "nest/sst", path}:
                labels = (
                    [2, 1] if number == changed_epoch and name in (path, "nest/sst") else [1, 2]
                )
                epoch.require_array(name, 2, dimension_names=["y"])[:] = labels
    with xarray.open_datatree(container, epochs=slice(None)) as tree:
        assert tree["nest/sst"].sel(epoch=3, y=1) == 1
        with pytest.raises(epochstore.ConflictError, match=f"'{path}' of epoch {changed_epoch}"):
            tree["nest/sst"].load()


def test_new_coordinate_fails_only_its_own_reads(container):
    write_dataset(container, xarray.Dataset({"sst": 1.0}))
    write_dataset(container, xarray.Dataset({"sst": 2.0}, {"depth": [5, 15]}))
    with xarray.open_dataset(container, epochs=slice(None)) as dataset:
        assert dataset["sst"].values.tolist() == [1, 2]
        assert dataset["depth"].sel(epoch=2).values.tolist() == [5, 15]


def test_characters_that_share_a_dimension_stay_single(container):
    with container.open_epoch(1) as epoch:
        epoch.require_array("flag", 2, "S1", dimension_names=["level"])[:] = [b"1", b"4"]
        epoch.require_array("salinity", 2, dimension_names=["level"])
    assert xarray.load_dataset(container, epochs=[1])["flag"].values.tolist() == [[b"1", b"4"]]


def test_undecoded_bounds_are_compared_by_their_inherited_units(client):
    container = client.create_container(uuid.uuid4().hex, retain_count=3)
    for year in 2000, 2001, 2001:
        limits = np.array([[f"{year}-01-01", f"{year}-01-02"]], "M8[ns]")
        time = "time", limits[:, 0], {"bounds": "limits"}
        dataset = xarray.Dataset({"limits": (("time", "side"), limits)}, {"time": time})
        write_dataset(container, dataset)
    with xarray.open_dataset(container, epochs=slice(None), decode_times=False) as dataset:
        assert dataset["limits"][1:].values.tolist() == [[[0, 1]]] * 2
        with pytest.raises(epochstore.ConflictError, match="days since 2000"):
            dataset["limits"].load()


def test_stations_do_not_read_their_outer_product(container):
    with container.open_epoch(1) as epoch:
        epoch.require_array("field", (2**15,) * 3, dimension_names=["z", "y", "x"])[7, 7, 7] = 1
    stations = xarray.Variable("station", np.arange(3000))
    with xarray.open_dataset(container, epochs=[1]) as dataset:
        values = dataset["field"].isel(z=stations, y=stations, x=stations).values
    assert np.argwhere(values).tolist() == [[0, 7]]


def test_groups_of_a_snapshot_have_their_own_dask_blocks(container):
    with container.open_epoch(1) as epoch:
        for group, value in ("control", 1), ("warming", 5):
            epoch.require_array(f"{group}/sst", 2, dimension_names=["x"])[:] = value
    with container.acquire_snapshot() as snapshot:
        groups = xarray.open_groups(snapshot, engine="epochstore", chunks={})
        assert (groups["/warming"]["sst"] - groups["/control"]["sst"]).values.tolist() == [4, 4]


def test_ctrl_c_interrupts_a_read_of_several_epochs(history):
    source = """
        import xarray
        dataset = xarray.open_dataset(container, epochs=slice(None))
        try:
            input("ready\\n")
            print("reading", flush=True)
            dataset.load()
        except KeyboardInterrupt:
            print("interrupted", flush=True)
    """
    with start_process(*make_python_command(history, source)) as process:
        assert process.stdout.readline() == "ready\n"
        with pause_nodes("server"):
            print(file=process.stdin, flush=True)
            assert process.stdout.readline() == "reading\n"
            time.sleep(1)
            process.send_signal(signal.SIGINT)
            assert select.select([process.stdout], [], [], 20)[0]
            assert process.stdout.readline() == "interrupted\n"
        assert process.wait(TIMEOUT_SECONDS) == 0


def test_group_keeps_its_auxiliary_coordinates(container):
    dataset = xarray.Dataset({"nest/sst": ("x", [1, 2])}, {"nest/lat": ("x", [50, 60])})
    write_dataset(container, dataset)
    assert list(xarray.load_dataset(container, group="nest").coords) == ["lat"]


@pytest.mark.parametrize("epochs", [None, slice(None)])
@pytest.mark.parametrize("dimension_names", [None, ["x"]])
def test_tree_opens_with_a_nested_grid_of_another_length(container, dimension_names, epochs):
    lengths = {"sst": 4, "nest/sst": 2, "nest/inner/sst": 2, "nest/other/sst": 4}
    with container.open_epoch(1) as epoch:
        for path, length in lengths.items():
            epoch.require_array(path, length, dimension_names=dimension_names)[:] = length
    with xarray.open_datatree(container, epochs=epochs) as tree:
        name = tree["sst"].dims[-1]
        for path, length in lengths.items():
            assert tree[path].dims[-1] == (name if length == 4 else f"{name}_2")
            assert tree[path].values.ravel().tolist() == [length] * length
    assert list_pins(container) == []


@pytest.mark.parametrize("root_length", [2, 4])
def test_nested_grid_keeps_its_coordinate(container, root_length):
    with container.open_epoch(1) as epoch:
        for path, labels in ("x", range(root_length)), ("nest/x", [2, 3]):
            epoch.require_array(path, len(labels), dimension_names=[path])[:] = labels
        epoch.require_array("nest/sst", 2, dimension_names=["nest/x"])[:] = [20, 30]
    with xarray.open_datatree(container) as tree:
        assert tree["nest/sst"].sel(x_2=3) == 30


@pytest.mark.parametrize("epochs", [None, slice(None)])
@pytest.mark.parametrize("root_length", [2, 4])
def test_subgroup_has_the_coordinate_of_its_stored_dimension(container, root_length, epochs):
    labels = {"x": np.arange(root_length), "nest/x": np.array([7, 8])}
    dimensions = {"x": "x", "nest/x": "nest/x", "nest/ice/own": "nest/x", "nest/land/root": "x"}
    with container.open_epoch(1) as epoch:
        for path, dimension in dimensions.items():
            values = labels[dimension]
            epoch.require_array(path, len(values), dimension_names=[dimension])[:] = values
    with xarray.open_datatree(container, epochs=epochs) as tree:
        for path in "nest/ice/own", "nest/land/root":
            array = tree[path]
            assert array[array.dims[-1]].values.tolist() == array.values.ravel().tolist()


def test_group_opens_with_a_scalar_that_has_the_name_of_a_dimension(container):
    with container.open_epoch(1) as epoch:
        epoch.require_array("nest/sst", 2, dimension_names=["time"])
        epoch.require_array("nest/time", ())
    assert xarray.load_dataset(container, group="nest")["sst"].dims == ("time_dim",)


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


@pytest.mark.parametrize("epochs", [slice(-1, None), slice(None, -1)])
def test_negative_epoch_is_refused(container, epochs):
    container.open_epoch(1).commit()
    with pytest.raises(epochstore.InvalidArgumentError, match="epochs.*-1"):
        xarray.open_dataset(container, epochs=epochs)
