"""The xarray engine and both exports return the times and the missing values that were written."""

import contextlib
import shutil

import cftime
import dask.array
import netCDF4
import numpy as np
import pytest
import xarray
from copy_support import run_cli
from numpy.testing import assert_array_equal

import epochstore
from epochstore.dataset import export_netcdf, import_netcdf, write_dataset

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning", "ignore::UserWarning")


def load_all_ways(container, directory):
    """Returns the engine's dataset, the same from Dask chunks, and the NetCDF and Zarr exports."""
    shutil.rmtree(directory / "output.zarr", ignore_errors=True)
    run_cli("export", container.name, directory / "output.zarr")
    with container.acquire_snapshot() as snapshot:
        export_netcdf(snapshot, directory / "output.nc")
        return [
            xarray.load_dataset(snapshot),
            xarray.open_dataset(snapshot, chunks=2).compute(),
            xarray.load_dataset(directory / "output.nc"),
            xarray.open_zarr(directory / "output.zarr", chunks=None).load(),
        ]


def format_times(values):
    """Returns texts that are equal for equal dates of any resolution or type."""
    if values.dtype.kind == "O":
        texts = [item.isoformat(timespec="microseconds") for item in values]
    else:
        texts = np.datetime_as_string(values, "ns").tolist()
    return [text.rstrip("0") for text in texts]


def draw_item(generator, *items):
    return items[generator.integers(len(items))]


def draw_time_variable(generator):
    resolution = draw_item(generator, "s", "ms", "us", "ns")
    calendar = draw_item(generator, None, None, None, "standard", "noleap", "360_day", "julian")
    has_missing_time = calendar is None and generator.random() < 0.5
    year_count = draw_item(
        generator, 30, 280, 280 if has_missing_time or resolution == "ns" else 380
    )
    step_seconds = draw_item(generator, 1, 3600, 86400)
    seconds = generator.integers(-year_count * 365 * 86400, year_count * 365 * 86400, 4)
    seconds -= seconds % step_seconds
    if calendar:
        values = cftime.num2date(seconds, "seconds since 1970-01-01", calendar)
    else:
        values = seconds.astype("M8[s]").astype(f"M8[{resolution}]")
        if year_count == 30 and step_seconds == 1:
            values += generator.integers(1000, size=4).astype(f"m8[{resolution}]")
        if has_missing_time:
            values[generator.integers(4)] = "NaT"
    encoding = {}
    if unit := draw_item(generator, None, "days", "days", "seconds"):
        encoding["units"] = f"{unit} since {draw_item(generator, '0001', '1850', '2000')}-01-01"
        encoding |= draw_item(
            generator, {}, {"dtype": "f8"}, {"dtype": "f4"}, {"dtype": "i4", "_FillValue": -1}
        )
    return xarray.Variable("x", values, encoding=encoding)


@pytest.mark.parametrize("seed", range(4))
def test_random_times_are_exact(container, output_directory, seed):
    generator = np.random.default_rng(seed)
    expected = xarray.Dataset({f"v{index}": draw_time_variable(generator) for index in range(60)})
    write_dataset(container, expected)
    for actual in load_all_ways(container, output_directory):
        for name, variable in expected.items():
            assert format_times(actual[name].values) == format_times(variable.values), (
                variable.encoding
            )


@pytest.mark.parametrize("seed", range(2))
def test_random_markers_are_missing(container, output_directory, seed):
    generator = np.random.default_rng(seed)
    markers = {
        "i2": [-999, -999.0],
        "i8": [-1, 1 - 2**63],
        "u1": [255, 255.0],
        "f2": [-99.9, 9999],
        "f4": [1e20, -99999999, 2**31 - 1, np.nan],
        "f8": [1e20, -999, np.float32(-99.9)],
        "S4": ["NA", b"NA"],
    }
    with container.open_epoch(1) as epoch:
        for index in range(60):
            dtype = draw_item(generator, *markers)
            marker = draw_item(generator, *markers[dtype])
            array = epoch.require_array(f"v{index}", 4, dtype, dimension_names=["x"])
            array.attrs[draw_item(generator, "_FillValue", "missing_value")] = marker
            if generator.random() < 0.5:
                array.attrs.update({"_Encoding": "utf-8"} if dtype == "S4" else {"units": "days"})
            array[:2] = np.array([0, 10]).astype(dtype)
            array[2] = np.array(marker).astype(dtype)
    for actual in load_all_ways(container, output_directory):
        for variable in actual.values():
            assert_array_equal(
                variable.astype("f8"), [0, 10, np.nan, np.nan], str(variable.encoding)
            )


def test_unsigned_marker_of_signed_elements_is_missing(container, output_directory):
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("flags", 3, "i1")
        array.attrs.update({"_Unsigned": "true", "_FillValue": np.uint8(255)})
        array[:2] = [-2, -1]
    for actual in load_all_ways(container, output_directory):
        assert_array_equal(actual["flags"], [254, np.nan, np.nan])


@pytest.mark.parametrize("dtype", ["f8", "i4"])
@pytest.mark.parametrize(
    ("calendar", "date"), [("noleap", "2151-05-16"), ("standard", "2151-03-04")]
)
def test_missing_time_is_not_a_date(container, dtype, calendar, date):
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("onset", 3, dtype, fill_value=-999)
        array.attrs.update({"units": "days since 1850-01-01", "calendar": calendar})
        array[:2] = [110_000, -999]
    actual = xarray.load_dataset(container)["onset"]
    assert actual.isnull().values.tolist() == [False, True, True]
    assert str(actual.values[0]).startswith(date)


@pytest.mark.parametrize("missing_index", range(3))
@pytest.mark.parametrize("calendar", ["noleap", "standard"])
def test_dataset_with_a_missing_cftime_is_written_back(container, calendar, missing_index):
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("onset", 3, "f8", fill_value=1e20)
        array.attrs.update({"units": "days since 1850-01-01", "calendar": calendar})
        array[:] = np.roll([1e20, 15.5, 160_000.25], missing_index)
    expected = xarray.load_dataset(container)
    with xarray.open_dataset(container, chunks={}) as dataset:
        write_dataset(container, dataset)
    xarray.testing.assert_identical(xarray.load_dataset(container), expected)


def test_missing_time_beside_a_late_date_is_kept(container):
    values = np.array(["NaT", "2300-01-01T00:00:01"], "M8[s]")
    write_dataset(container, xarray.Dataset({"onset": ("x", values)}))
    actual = xarray.load_dataset(container)["onset"].values
    assert np.isnan(actual[0]) and format_times(actual[1:]) == format_times(values[1:])


def test_late_date_inside_a_large_variable_is_an_error(container, monkeypatch):
    values = np.array(["2040", "2300", "2080"], "M8[s]")
    write_dataset(container, xarray.Dataset({"onset": ("x", values)}))
    monkeypatch.setattr("epochstore._schema.time_decoding._MAX_SCANNED_ELEMENT_COUNT", 2)
    with pytest.raises(epochstore.InvalidArgumentError, match="'onset'.*use_cftime"):
        xarray.load_dataset(container, chunks=1)
    coder = xarray.coders.CFDatetimeCoder(use_cftime=True)
    actual = xarray.load_dataset(container, chunks=1, decode_times=coder)
    assert format_times(actual["onset"].values) == format_times(values)


@pytest.mark.parametrize("attributes", [{"_FillValue": np.int16(-999)}, {"missing_value": 2.5}])
def test_packing_that_moves_a_value_to_or_from_a_marker_is_refused(container, attributes):
    variable = "x", [1.5, -9.99, 2.5], attributes, {"dtype": "i2", "scale_factor": 0.01}
    with pytest.raises(epochstore.InvalidArgumentError, match="'sst'"):
        write_dataset(container, xarray.Dataset({"sst": variable}))


def test_integer_that_rounds_to_the_marker_is_not_masked(container):
    with container.open_epoch(1) as epoch:
        epoch.require_array("cell_id", 2, "i8", fill_value=2**60 + 1)[0] = 2**60
    with pytest.raises(epochstore.InvalidArgumentError, match="mask_and_scale.*'cell_id'"):
        xarray.load_dataset(container)


@pytest.mark.parametrize("is_same_epoch", [False, True])
def test_stored_bounds_keep_their_values_if_the_time_units_change(
    container, output_directory, is_same_epoch
):
    path = output_directory / "input.nc"
    with netCDF4.Dataset(path, "w") as file:
        file.createDimension("time", 1)
        file.createDimension("side", 2)
        time = file.createVariable("time", "f8", ("time",))
        time.setncatts({"units": "days since 1850-01-01", "bounds": "time_bnds"})
        time[:] = [54801.5]
        file.createVariable("time_bnds", "f8", ("time", "side"))[:] = [[54786, 54817]]
    expected = xarray.load_dataset(path)
    result = expected[["time"]].drop_encoding()
    with container.open_epoch(1) as epoch:
        import_netcdf(epoch, path)
        if is_same_epoch:
            write_dataset(epoch, result)
    if not is_same_epoch:
        rank = container.open_epoch(2, run_id="ranks", writer_count=2)
        with pytest.raises(epochstore.InvalidArgumentError, match="'time_bnds'"):
            write_dataset(rank, result)
        rank.abort()
        write_dataset(container, result)
    for actual in load_all_ways(container, output_directory):
        xarray.testing.assert_equal(actual, expected)


@pytest.mark.parametrize("fill_value", [-999.0, np.nan])
def test_infinite_missing_value_is_masked_beside_a_fill_value(
    container, output_directory, fill_value
):
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("depth", 4, "f4", fill_value=fill_value)
        array.attrs["missing_value"] = np.inf
        array[:3] = [1, np.inf, fill_value]
    for actual in load_all_ways(container, output_directory):
        assert_array_equal(actual["depth"], [1, np.nan, np.nan, np.nan])


@pytest.mark.parametrize(("dtype", "value"), [("u1", 255), ("i1", -127)])
def test_unmarked_byte_is_data_in_the_netcdf_export(container, output_directory, dtype, value):
    with container.open_epoch(1) as epoch:
        epoch.require_array("brightness", 2, dtype)[0] = value
    with container.acquire_snapshot() as snapshot:
        export_netcdf(snapshot, output_directory / "output.nc")
    with netCDF4.Dataset(output_directory / "output.nc") as file:
        assert file["brightness"][:].tolist() == [value, 0]


@pytest.mark.parametrize("is_same_epoch", [False, True])
def test_reordered_coordinate_does_not_relabel_other_variables(container, is_same_epoch):
    variables = {"sst": ("lat", [28.0, 2.0]), "salinity": ("lat", [35.0, 33.0])}
    expected = xarray.Dataset(variables, {"lat": [0.0, 70.0]})
    reordered = expected.isel(lat=slice(None, None, -1))
    if not is_same_epoch:
        write_dataset(container, expected)
    epoch = container.open_epoch(container.get_next_epoch())
    if is_same_epoch:
        write_dataset(epoch, expected)
    write_dataset(epoch, reordered[["salinity"]])
    with pytest.raises(epochstore.InvalidArgumentError, match="'lat'.*'sst'"):
        epoch.commit()
    write_dataset(epoch, reordered[["sst"]])
    epoch.commit()
    xarray.testing.assert_equal(xarray.load_dataset(container), reordered)
    write_dataset(container, expected[["lat"]])  # The caller only corrects the labels.


@pytest.mark.parametrize(
    "coordinate",
    [
        ("time", np.array(["2000-01-01", "2000-02-01"], "M8[ns]")),
        ("time", cftime.num2date([0, 31], "days since 2000-01-01", "noleap")),
        ("time", np.array([1, 2], "m8[D]").astype("m8[s]"), {}, {"units": "hours"}),
        ("time", [0.5, 1.5], {}, {"dtype": "i2", "scale_factor": 0.5, "_FillValue": -1}),
    ],
    ids=["datetime64", "cftime", "duration", "packed"],
)
def test_reordered_coordinate_is_found_in_another_encoding(container, coordinate):
    variables = {"sst": ("time", [28.0, 2.0]), "salinity": ("time", [35.0, 33.0])}
    expected = xarray.Dataset(variables, {"time": coordinate})
    write_dataset(container, expected)
    update = expected[["salinity"]].drop_encoding()
    with pytest.raises(epochstore.InvalidArgumentError, match="'time'.*'sst'"):
        write_dataset(container, update.isel(time=[1, 0]))
    write_dataset(container, update)
    xarray.testing.assert_equal(xarray.load_dataset(container), expected)


@pytest.mark.parametrize("is_pipelined", [False, True])
@pytest.mark.parametrize(
    ("name", "coordinate"),
    [
        ("lat", (("y", "x"), [[60.0, 61.0], [0.0, np.nan]])),
        ("name", ("y", ["Sylt", "Brest"])),
        ("ocean/y", ("y", [30, 20])),
        ("y", ("y", [np.nan, 20])),
    ],
)
def test_any_reordered_coordinate_is_refused(container, name, coordinate, is_pipelined):
    field = ("y", "x"), [[1, 2], [3, 4]]
    variables = {"sst": field, "salinity": field, "width": ("x", [5, 6])}
    dataset = xarray.Dataset(variables, {name: coordinate})
    first = container.open_epoch(1)
    write_dataset(first, dataset)
    if not is_pipelined:
        first.commit()
    second = container.open_epoch(2)
    write_dataset(second, dataset[["sst"]].isel(y=[1, 0]))
    first.commit()
    with pytest.raises(epochstore.InvalidArgumentError, match=f"'{name}'.*'salinity'"):
        second.commit()
    write_dataset(second, dataset[["salinity"]].isel(y=[1, 0]))
    second.commit()


@pytest.mark.parametrize(
    ("change", "is_refused"),
    [
        (lambda item: item.isel(y=[1, 0]).transpose(), True),
        (lambda item: item.isel(y=[1, 0]).chunk(), True),
        (lambda item: item.isel(x=[1, 0]).set_coords("sst"), True),
        (lambda item: item.transpose(), False),
        (lambda item: item.assign_coords(has_ice=("x", [False, True])), False),
    ],
)
def test_only_a_change_of_the_order_is_refused(container, change, is_refused):
    field = ("y", "x"), [[1, 2], [3, 4]]
    coordinates = {"lat": field, "x": [0, 1], "has_ice": ("x", [True, False])}
    dataset = xarray.Dataset({"sst": field, "depth": field}, coordinates)
    refusal = pytest.raises(epochstore.InvalidArgumentError, match="'depth'")
    with refusal if is_refused else contextlib.nullcontext(), container.open_epoch(1) as epoch:
        write_dataset(epoch, dataset.chunk())
        write_dataset(epoch, change(dataset[["sst"]]))


def test_order_of_an_aborted_checkpoint_does_not_count_as_stored(container):
    dataset = xarray.Dataset({"sst": ("x", [1, 2]), "depth": ("x", [3, 4])}, {"x": [0, 1]})
    write_dataset(container, dataset)
    with container.start_checkpointer() as checkpointer:
        with checkpointer.open_checkpoint() as epoch:
            write_dataset(epoch, dataset.isel(x=[1, 0]))
            run_cli("epoch", "abort", container.name, epoch.number)
        assert checkpointer.wait_for_checkpoint().is_aborted
        with (
            pytest.raises(epochstore.InvalidArgumentError, match="'depth'"),
            checkpointer.open_checkpoint() as epoch,
        ):
            write_dataset(epoch, dataset[["sst"]].isel(x=[1, 0]))
        assert checkpointer.wait_for_checkpoint().is_aborted


@pytest.mark.parametrize("options", [{}, {"read_epoch": 1}])
def test_repeated_coordinate_keeps_its_definition(container, options):
    spec = {"shape": 4, "chunk_shape": 2, "fill_value": 0, "dimension_names": ["x"]}
    with epochstore.connect().open_container(container.name).open_epoch(1) as epoch:
        epoch.require_array("x", **spec)[:] = [1, 2, 3, 4]
    dataset = xarray.load_dataset(container)
    write_dataset(container, dataset.assign(anomaly=dataset["x"] - 1), **options)
    with container.open_epoch(3, read_epoch=2) as epoch:
        epoch.require_array("x", **spec)
    assert dict(container.acquire_snapshot().open_array("x").attrs) == {}


def test_calendar_that_changes_a_date_is_no_repetition(container):
    with epochstore.connect().open_container(container.name).open_epoch(1) as epoch:
        time = epoch.require_array("time", 2, "i4", dimension_names=["time"])
        time[:] = [-100_000, 0]
        time.attrs.update({"units": "days since 1700-01-01", "calendar": "standard"})
    dataset = xarray.load_dataset(container, decode_times=False)
    dataset["time"].attrs["calendar"] = "proleptic_gregorian"
    with pytest.raises(epochstore.EpochAbortedError, match="time"):
        write_dataset(container, dataset)


@pytest.mark.parametrize("is_committed", [False, True])
def test_write_dataset_takes_another_number_after_a_race(container, monkeypatch, is_committed):
    other = epochstore.connect().open_container(container.name).open_epoch(1)
    if is_committed:
        other.commit()

    def get_number_after_refusal():
        other.commit()
        return 2

    answers = iter([lambda: 1, get_number_after_refusal])
    monkeypatch.setattr(container, "get_next_epoch", lambda: next(answers)())
    assert write_dataset(container, xarray.Dataset({"mean": 1})).epoch == 2


def test_short_dask_block_is_refused(container):
    block = dask.array.from_delayed(dask.delayed(np.ones)((1, 3)), (4, 3), float)
    with pytest.raises(epochstore.InvalidArgumentError, match=r"'sst'.*\(1, 3\)"):
        write_dataset(container, xarray.Dataset({"sst": (("time", "x"), block)}))


@pytest.mark.parametrize("marker", ["NA", "\u00e9tendu", b"NA"])
def test_missing_text_gets_the_marker_of_its_variable(container, marker):
    values = np.array([marker[:1], marker, None], object)
    write_dataset(container, xarray.Dataset({"name": ("x", values, {"_FillValue": marker})}))
    assert xarray.load_dataset(container)["name"].isnull().values.tolist() == [False, True, True]
