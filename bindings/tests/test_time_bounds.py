"""Time bounds have the units of their own time variable, and no write changes their values."""

import netCDF4
import numpy as np
import pytest
import xarray
from numpy.testing import assert_array_equal
from test_dataset_round_trips import load_all_ways

import epochstore
from epochstore.dataset import import_netcdf, write_dataset

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning", "ignore::UserWarning")

TIME_ATTRIBUTES = {
    "/": {"units": "days since 1850-01-01"},
    "ocean": {"units": "hours since 2000-01-01", "calendar": "noleap"},
}


@pytest.fixture
def import_groups(container, output_directory):
    def import_file(*group_names, has_bounds=True):
        """Returns each group as xarray reads it from the file."""
        path = output_directory / "input.nc"
        with netCDF4.Dataset(path, "w") as file:
            for name in group_names:
                group = file if name == "/" else file.createGroup(name)
                group.createDimension("time", 1)
                group.createDimension("side", 2)
                time = group.createVariable("time", "f8", ("time",))
                time.setncatts(TIME_ATTRIBUTES[name] | {"bounds": "time_bnds"})
                time[:] = [54801.5]
                if has_bounds:
                    group.createVariable("time_bnds", "f8", ("time", "side"))[:] = [[54786, 54817]]
        with container.open_epoch(container.get_next_epoch()) as epoch:
            import_netcdf(epoch, path)
        return [xarray.load_dataset(path, group=name) for name in group_names]

    return import_file


def test_bounds_inherit_the_units_of_their_own_group(container, import_groups, output_directory):
    root, ocean = import_groups("/", "ocean")
    datasets = load_all_ways(container, output_directory)
    for actual in datasets:
        assert_array_equal(actual["time_bnds"], root["time_bnds"])
    assert_array_equal(datasets[0]["ocean/time_bnds"], ocean["time_bnds"])
    assert_array_equal(datasets[-1]["ocean%2Ftime_bnds"], ocean["time_bnds"])
    assert datasets[0]["ocean/time"].attrs == ocean["time"].attrs
    actual = xarray.load_dataset(container, decode_coords="all")
    assert not actual.data_vars and actual["ocean/time"].encoding["bounds"] == "time_bnds"


@pytest.mark.parametrize("has_bounds", [True, False])
def test_import_of_a_group_keeps_the_root_bounds(
    container, import_groups, output_directory, has_bounds
):
    (root,) = import_groups("/")
    import_groups("ocean", has_bounds=has_bounds)
    for actual in load_all_ways(container, output_directory):
        assert_array_equal(actual["time_bnds"], root["time_bnds"])


def test_rewritten_time_of_a_group_keeps_all_bounds(container, import_groups):
    root, ocean = import_groups("/", "ocean")
    write_dataset(container, xarray.load_dataset(container)[["ocean/time"]].drop_encoding())
    for _ in range(2):
        actual = xarray.load_dataset(container)
        assert_array_equal(actual["time_bnds"], root["time_bnds"])
        assert_array_equal(actual["ocean/time_bnds"], ocean["time_bnds"])
        write_dataset(container, actual.drop_encoding())


def test_copy_of_the_bounds_attribute_keeps_the_bounds(container, import_groups, output_directory):
    (root,) = import_groups("/")
    deadline = "time", root["time"].values + np.timedelta64(1, "D"), root["time"].attrs
    write_dataset(container, xarray.Dataset({"deadline": deadline}))
    for actual in load_all_ways(container, output_directory):
        assert_array_equal(actual["time_bnds"], root["time_bnds"])


def test_time_without_units_keeps_the_stored_bounds(container, import_groups):
    (root,) = import_groups("/")
    write_dataset(container, xarray.Dataset(coords={"time": [0]}))
    assert_array_equal(xarray.load_dataset(container)["time_bnds"], root["time_bnds"])


def test_undecoded_bounds_follow_corrected_time_units(container, import_groups):
    import_groups("/")
    check_bounds_follow_corrected_units(container)


def check_bounds_follow_corrected_units(container):
    dataset = xarray.load_dataset(container, decode_times=False)
    dataset["time"].attrs["units"] = "days since 1900-01-01"
    write_dataset(container, dataset)
    expected = np.datetime64("1900-01-01") + np.array([[54786, 54817]], "m8[D]")
    assert_array_equal(xarray.load_dataset(container)["time_bnds"], expected)


def test_undecoded_bounds_keep_the_encoding_of_a_decoded_time(container):
    encoding = {"units": "days since 1850-01-01", "dtype": "f4"}  # Too coarse for this time.
    time = "time", np.array(["2000-01-16T00:00:01"], "M8[ns]"), {"bounds": "time_bnds"}, encoding
    dataset = xarray.Dataset({"time_bnds": (("time", "side"), [[54786, 54817]]), "time": time})
    write_dataset(container, dataset)
    expected = np.array([["2000-01-01", "2000-02-01"]], "M8[ns]")
    assert_array_equal(xarray.load_dataset(container)["time_bnds"], expected)
    with pytest.raises(epochstore.InvalidArgumentError, match="'time_bnds'.*'time'"):
        write_dataset(container, dataset.drop_encoding())


def test_nanosecond_bounds_are_exact(container, output_directory):
    times = np.datetime64("2020-01-01", "ns") + np.array([1, 1002], "m8[ns]")
    expected = xarray.Dataset(
        {"time_bnds": (("time", "side"), times[:, None] + np.array([-1, 1], "m8[ns]"))},
        {"time": ("time", times, {"bounds": "time_bnds"})},
    )
    write_dataset(container, expected)
    for actual in load_all_ways(container, output_directory):
        xarray.testing.assert_equal(actual, expected)


def test_bounds_inherit_from_a_dropped_time(container, import_groups):
    root, ocean = import_groups("/", "ocean")
    with container.open_epoch(2) as epoch:
        epoch.require_key_value("table")
    names = ["time", "ocean/time", "table", "absent"]
    actual = xarray.load_dataset(container, drop_variables=iter(names))
    assert set(actual.variables) == {"time_bnds", "ocean/time_bnds"}
    assert actual["time_bnds"].values.tolist() == root["time_bnds"].values.tolist()
    assert_array_equal(actual["ocean/time_bnds"], ocean["time_bnds"])
    undecoded = xarray.load_dataset(container, drop_variables="time", decode_times=False)
    assert "units" not in undecoded["time_bnds"].attrs


def test_bounds_that_write_dataset_encoded_follow_corrected_time_units(container, import_groups):
    import_groups("/")
    write_dataset(container, xarray.load_dataset(container))
    check_bounds_follow_corrected_units(container)


def test_bounds_of_earlier_releases_need_the_same_correction(container, import_groups):
    import_groups("/")
    with container.open_epoch(2) as epoch:  # Up to 0.5.0, the copy of the units had no layout.
        epoch.delete_object("time_bnds")
        bounds = epoch.require_array("time_bnds", (1, 2), "f8", dimension_names=("time", "side"))
        bounds[:] = [[54786, 54817]]
        bounds.attrs.update(TIME_ATTRIBUTES["/"] | {"calendar": "standard"})
    for correction in {"calendar": "noleap"}, {"units": "days since 1900-01-01"}:
        dataset = xarray.load_dataset(container, decode_times=False)
        dataset["time"].attrs.update(correction)
        with pytest.raises(epochstore.InvalidArgumentError, match="'time_bnds'.*'time'"):
            write_dataset(container, dataset)
    dataset["time_bnds"].attrs.update(correction)
    write_dataset(container, dataset)
    expected = np.datetime64("1900-01-01") + np.array([[54786, 54817]], "m8[D]")
    assert_array_equal(xarray.load_dataset(container)["time_bnds"], expected)


def test_bounds_that_kept_their_units_are_written_back_once_decoded(container, import_groups):
    (root,) = import_groups("/")
    write_dataset(container, xarray.load_dataset(container)[["time"]].drop_encoding())
    dataset = xarray.load_dataset(container, decode_times=False)
    with pytest.raises(epochstore.InvalidArgumentError, match="decode the times"):
        write_dataset(container, dataset)
    write_dataset(container, xarray.decode_cf(dataset))
    assert_array_equal(xarray.load_dataset(container)["time_bnds"], root["time_bnds"])
