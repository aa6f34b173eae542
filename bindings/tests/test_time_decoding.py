"""A time or a duration reads the same whatever the other elements and the Dask chunks are."""

import netCDF4
import numpy as np
import pytest
import xarray
from numpy.testing import assert_array_equal
from test_dataset_round_trips import load_all_ways
from xarray.coders import CFDatetimeCoder

import epochstore
from epochstore.dataset import import_netcdf, write_dataset

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning", "ignore::UserWarning")

DATE_ATTRIBUTES = {"units": "seconds since 1970-01-01"}
DURATION_ATTRIBUTES = {"units": "seconds", "dtype": "timedelta64[s]"}


def write_numbers(container, numbers, attributes):
    write_dataset(container, xarray.Dataset({"onset": ("x", numbers, attributes)}))


@pytest.mark.parametrize("milliseconds", [[7500, 250], [7500, 134_219_000], [100, "NaT"]])
def test_float32_durations_are_exact(container, output_directory, milliseconds):
    values = np.array(milliseconds, "m8[ms]").astype("m8[ns]")
    expected = xarray.Dataset({"period": ("x", values, {}, {"units": "seconds", "dtype": "f4"})})
    write_dataset(container, expected)
    for actual in load_all_ways(container, output_directory):
        xarray.testing.assert_equal(actual, expected)


@pytest.mark.parametrize("dtype", ["f4", "f8"])
@pytest.mark.parametrize("attributes", [DATE_ATTRIBUTES, DURATION_ATTRIBUTES])
def test_chunks_keep_the_resolution(container, monkeypatch, attributes, dtype):
    write_numbers(container, np.array([0, 7.5, 134_219], dtype), attributes)
    expected = np.array([0, 7500, 134_219_000], "m8[ms]" if "dtype" in attributes else "M8[ms]")
    coder = CFDatetimeCoder(time_unit="s")
    for chunks in 1, None:
        with xarray.open_dataset(container, chunks=chunks, decode_times=coder) as actual:
            assert_array_equal(actual["onset"].values, expected)
            assert actual["onset"].dtype == expected.dtype
    monkeypatch.setattr("epochstore._schema.time_decoding._MAX_SCANNED_ELEMENT_COUNT", 2)
    with pytest.raises(epochstore.InvalidArgumentError, match="'onset'.*time_unit='ms'"):
        xarray.load_dataset(container, chunks=1, decode_times=coder)


def test_chunks_round_like_the_whole_variable(container):
    expected = np.array(["2000-01-01T00:00:01", "2200-01-01"], "M8[ns]")
    numbers = (expected.astype("M8[s]") - np.datetime64("1850-01-01")) / np.timedelta64(1, "D")
    write_numbers(container, numbers, {"units": "days since 1850-01-01"})
    assert_array_equal(xarray.load_dataset(container, chunks=1)["onset"], expected)


def test_microseconds_far_from_the_reference_date_are_exact(container):
    expected = np.array(["2140-01-01T00:00:00.000001", "2200-01-01T00:00:00.000001"], "M8[us]")
    numbers = (expected - np.datetime64("1850-01-01")).astype("i8")
    write_numbers(container, numbers, {"units": "microseconds since 1850-01-01"})
    for chunks in 1, None:
        assert_array_equal(xarray.load_dataset(container, chunks=chunks)["onset"], expected)


@pytest.mark.parametrize("dtype", ["f4", "f8", "i4", "i8"])
@pytest.mark.parametrize(
    "attributes", [DATE_ATTRIBUTES, DATE_ATTRIBUTES | {"calendar": "noleap"}, DURATION_ATTRIBUTES]
)
def test_unwritten_time_of_a_netcdf_file_is_missing(container, output_directory, attributes, dtype):
    path = output_directory / "input.nc"
    with netCDF4.Dataset(path, "w") as file:
        file.createDimension("time", 4)
        for name in "time", "onset":
            file.createVariable(name, dtype, ("time",)).setncatts(attributes)
            file[name][1::2] = [60, 120]
    with container.open_epoch(1) as epoch:
        import_netcdf(epoch, path)
    expected = xarray.decode_cf(xarray.load_dataset(path, decode_cf=False).isel(time=[1, 3]))
    for chunks in 1, None:  # The second iteration reads what the first has written back.
        actual = xarray.load_dataset(container, chunks=chunks)
        for name in "time", "onset":
            assert actual[name].isnull().values.tolist() == [True, False, True, False]
            assert_array_equal(actual[name].values[1::2], expected[name])
        write_dataset(container, actual)


@pytest.mark.parametrize("attributes", [DATE_ATTRIBUTES, DURATION_ATTRIBUTES])
def test_undecodable_time_fails_only_its_own_read(container, attributes):
    write_numbers(container, [0, 1e20, 60, 1e20], attributes)
    with xarray.open_dataset(container) as actual:
        assert np.diff(actual["onset"][::2].values) == np.timedelta64(60, "s")
        with pytest.raises(epochstore.InvalidArgumentError, match="'onset'"):
            actual.load()


@pytest.mark.filterwarnings("error:.*time_unit")
def test_time_unit_does_not_change_the_rounding_of_nanoseconds(container):
    write_numbers(container, 100 + np.arange(20) / 7_919, {"units": "days since 1850-01-01"})
    coder = CFDatetimeCoder(time_unit="s")
    for chunks in 1, None:
        actual = xarray.load_dataset(container, chunks=chunks, decode_times=coder)
        assert_array_equal(actual["onset"], xarray.load_dataset(container)["onset"])


@pytest.mark.filterwarnings("error:.*time_unit")
@pytest.mark.parametrize(
    ("numbers", "unit_name"),
    [(54_786 + np.arange(20) / 86_400, "days"), (4_733_510_401 + np.arange(2.0), "seconds")],
)
def test_time_unit_that_changes_the_rounding_warns(container, numbers, unit_name):
    attributes = {"units": f"{unit_name} since 1850-01-01"}
    write_numbers(container, numbers, attributes)
    encoded = xarray.Dataset({"onset": ("index", numbers, attributes)})
    assert_array_equal(xarray.load_dataset(container)["onset"], xarray.decode_cf(encoded)["onset"])
    coder = CFDatetimeCoder(time_unit="s")
    with pytest.warns(xarray.SerializationWarning, match="'onset'.*time_unit"):
        actual = xarray.load_dataset(container, chunks=1, decode_times=coder)
    assert_array_equal(actual["onset"], xarray.decode_cf(encoded, decode_times=coder)["onset"])
