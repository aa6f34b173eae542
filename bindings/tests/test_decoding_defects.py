"""Without the engine, xarray reads no wrong value from an export."""

import cftime
import netCDF4
import numpy as np
import pytest
import xarray
from copy_support import run_cli
from numpy.testing import assert_array_equal
from test_zarr_decoding import load_export

import epochstore
from epochstore import InvalidArgumentError
from epochstore._schema.model import Variable
from epochstore.dataset import export_netcdf, import_netcdf, write_dataset

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning", "ignore::UserWarning")


def export_file(container, path, **options):
    with container.acquire_snapshot() as snapshot:
        export_netcdf(snapshot, path, **options)
    return path


def import_file(container, path):
    with container.open_epoch(container.get_next_epoch()) as epoch:
        import_netcdf(epoch, path)


def load_with_reader(container, output_directory, reader):
    if reader == "zarr":
        return load_export(container, output_directory)
    if reader == "netcdf":
        path = export_file(container, output_directory / "output.nc")
        return xarray.load_dataset(path, auto_complex=True)
    return xarray.load_dataset(container)


@pytest.fixture(
    params=[
        ("i8", -(2**53) - 1, {"_FillValue": -1}),
        ("i8", 2**60, {"missing_value": 2**60 + 1}),
        ("i8", 2**60 + 1, {"_FillValue": -1, "units": "nanoseconds"}),
        ("u8", 2**64 - 3, {"_FillValue": np.uint64(2**64 - 1)}),
    ]
)
def large_integer(request, container):
    dtype, value, attributes = request.param
    with container.open_epoch(1) as epoch:
        for name, values in ("complete", [7, value, 7]), ("partial", [7, value]), ("small", [7]):
            array = epoch.require_array(name, 3, dtype, chunk_shape=(2,))
            array.attrs.update(attributes)
            array[: len(values)] = np.array(values, dtype)
    return value


def test_masked_integers_are_exact_in_zarr(container, output_directory, large_integer):
    actual = load_export(container, output_directory)
    assert actual["complete"].values.tolist() == [7, large_integer, 7]
    assert actual["partial"].values.tolist()[:2] == [7, large_integer]
    assert actual["partial"].isnull().values.tolist() == [False, False, True]
    assert_array_equal(actual["small"].values, [7, np.nan, np.nan], strict=True)


SAVING_BUG = pytest.mark.xfail(
    strict=True, raises=TypeError, reason="journal/bugs/datasets/exports-decoded-differently.md"
)


@pytest.mark.parametrize("mask_and_scale", [False, pytest.param(True, marks=SAVING_BUG)])
def test_masked_integers_of_zarr_are_saved_exactly(
    container, output_directory, large_integer, mask_and_scale
):
    path = output_directory / "saved.zarr"
    load_export(container, output_directory, mask_and_scale=mask_and_scale).to_zarr(path)
    actual = xarray.open_zarr(path)["partial"]
    assert actual.values.tolist()[:2] == [7, large_integer]
    assert actual.isnull().values.tolist() == [False, False, True]


def test_masked_integers_are_not_rounded_in_netcdf(container, output_directory, large_integer):
    path = output_directory / "output.nc"
    with pytest.raises(InvalidArgumentError, match="'partial'.*scale_factor"):
        export_file(container, path)
    actual = xarray.load_dataset(export_file(container, path, drop_variables="partial"))
    assert actual["complete"].values.tolist() == [7, large_integer, 7]
    assert_array_equal(actual["small"], [7, np.nan, np.nan])
    expected = xarray.load_dataset(container, mask_and_scale=False)["complete"]
    import_file(container, path)
    assert xarray.load_dataset(container, mask_and_scale=False)["complete"].identical(expected)
    with container.open_epoch(3) as epoch:
        assert epoch.open_array("complete").fill_value != 0
        epoch.open_array("partial").attrs["scale_factor"] = 1.0
    with netCDF4.Dataset(export_file(container, path)) as file:
        assert file["partial"][:].tolist() == [7, large_integer, None]
    assert xarray.load_dataset(path)["complete"].values.tolist() == [7, large_integer, 7]


@pytest.mark.parametrize("dtype", ["i8", "u8"])
@pytest.mark.parametrize("key", ["_FillValue", "missing_value"])
@pytest.mark.parametrize("element", [None, 9], ids=["masked", "omitted_marker"])
def test_edited_export_keeps_its_mask(container, output_directory, dtype, key, element):
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("original", 2, dtype)
        array.attrs[key] = 9
        array[:] = np.array([2**60 + 1, 7], dtype)
    path = export_file(container, output_directory / "output.nc")
    with netCDF4.Dataset(path, "a") as file:
        file["original"][1] = np.ma.masked if element is None else element
        file.renameVariable("original", "edited")
    import_file(container, path)
    expected = [2**60 + 1, element]
    with container.acquire_snapshot() as snapshot:
        array = snapshot.open_array("edited")
        assert np.ma.masked_equal(array[:], array.fill_value).tolist() == expected
    with netCDF4.Dataset(export_file(container, path)) as file:
        assert file["edited"][:].tolist() == expected
    assert xarray.load_dataset(path)["edited"][0].item() == expected[0]


@pytest.mark.parametrize("dtype", ["f8", "i4"])
@pytest.mark.parametrize(
    ("calendar", "year", "day_count"),
    [("noleap", 2000, 180), ("standard", 1, 730_000), ("standard", 2000, 100_000)],
)
def test_missing_cftime_element_is_not_a_date_in_netcdf(
    container, output_directory, dtype, calendar, year, day_count
):
    units = f"days since {year:04}-01-01"
    with container.open_epoch(1) as epoch:
        for name, count in ("complete", 3), ("partial", 2):
            array = epoch.require_array(name, 3, dtype, fill_value=-999)
            array.attrs.update({"units": units, "calendar": calendar, "bounds": f"{name}_bounds"})
            array[:count] = day_count
            bounds = epoch.require_array(f"{name}_bounds", (3, 2), dtype, fill_value=-999)
            bounds[: 5 - count] = day_count
        array = epoch.require_array("ordinary", 2, dtype, fill_value=-999)
        array.attrs["units"] = "days since 1850-01-01"
        array[0] = 60_000
    expected = xarray.load_dataset(container)
    for _ in range(2):
        path = export_file(container, output_directory / "output.nc")
        actual = xarray.load_dataset(path)
        for name in "complete", "ordinary":
            xarray.testing.assert_identical(actual[name], expected[name])
        for name in "partial", "complete_bounds":
            array = actual[name]
            assert_array_equal(array.isnull(), expected[name].isnull())
            dates = cftime.num2date(array.values[:2], array.units, array.calendar)
            assert (dates == cftime.num2date(day_count, units, calendar)).all()
        import_file(container, path)
        xarray.testing.assert_identical(xarray.load_dataset(container), expected)
        assert "units" not in container.acquire_snapshot().open_array("complete_bounds").attrs


def test_imported_variable_is_reproduced_until_it_changes(container, output_directory):
    path = output_directory / "ocean.nc"
    attributes = {"units": "days since 2000-01-01", "calendar": "noleap"}
    variable = "x", [1, 2, np.nan], attributes
    xarray.Dataset({"unchanged": variable, "punched": variable}).to_netcdf(path)
    expected = xarray.load_dataset(path, decode_cf=False)["unchanged"]
    import_file(container, path)
    with container.open_epoch(2) as epoch:
        epoch.open_array("punched").punch(1)
    export_file(container, path)
    assert xarray.load_dataset(path, decode_cf=False)["unchanged"].identical(expected)
    assert xarray.load_dataset(path)["punched"].isnull().values.tolist() == [False, True, True]


def test_rounded_marker_of_an_import_without_a_digest_masks_its_elements(
    container, output_directory, monkeypatch
):
    path = output_directory / "ocean.nc"
    variable = "x", np.float32([4, 5]), {"missing_value": np.float64(1e20)}, {"_FillValue": None}
    xarray.Dataset({"complete": variable, "punched": variable}).to_netcdf(path)
    with monkeypatch.context() as patch:  # Release 0.5.0 stored no digest.
        patch.setattr(Variable, "compute_rounding_digest", lambda *_: None)
        import_file(container, path)
    with container.open_epoch(2) as epoch:
        epoch.open_array("punched").punch(0)
    actual = xarray.load_dataset(export_file(container, path))
    assert_array_equal(actual["punched"], [np.nan, 5])
    assert actual["complete"].encoding["missing_value"].dtype == "f8"


@pytest.mark.parametrize("reader", ["engine", "netcdf", "zarr"])
def test_integer_scale_factor_changes_no_value(container, output_directory, reader):
    cases = {
        "fraction": (np.float64([0.25, 35.125]), np.int32(1), None, [0.25, 35.125]),
        "masked_fraction": (np.float32([0.25, -9]), 2, -9, [0.5, np.nan]),
        "masked": (np.int16([35, -9]), np.int16(10000), -9, [350000, np.nan]),
        "overflow": (np.int16([35, -35]), np.int16(10000), None, np.int64([350000, -350000])),
        "narrower": (np.int64([2**60 + 1, 0]), np.int32(1), None, np.int64([2**60 + 1, 0])),
        "unsigned": (np.uint8([200, 0]), np.int8(1), None, np.int64([200, 0])),
    }
    with container.open_epoch(1) as epoch:
        for name, (values, factor, marker, _) in cases.items():
            array = epoch.require_array(name, 2, values.dtype, fill_value=marker)
            array.attrs["scale_factor"] = factor
            array[:] = values
    actual = load_with_reader(container, output_directory, reader)
    if reader == "engine":
        write_dataset(container, actual[["fraction", "masked_fraction", "masked"]])
        assert xarray.load_dataset(container).identical(actual)
    for name, (*_, expected) in cases.items():
        assert_array_equal(actual[name].values, expected, name, strict=True)


@pytest.mark.parametrize(
    ("dtype", "value", "factor", "fits_64_bits"),
    [
        ("i8", 2**62, np.int64(1000), False),
        ("i8", -(2**63), np.int8(-1), False),
        ("i4", -(2**31), np.int64(2**40), False),
        ("u8", 2**63, np.uint8(2), False),
        ("u8", 2**63 - 1, np.uint8(2), True),
        ("i8", -(2**62), np.int8(2), True),
    ],
)
def test_integer_product_is_exact_or_refused(
    container, output_directory, dtype, value, factor, fits_64_bits
):
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("count", 3, dtype, chunk_shape=(2,))
        array.attrs["scale_factor"] = factor
        array[:] = np.array([1, 0, value], dtype)
    expected = [int(factor), 0, value * int(factor)]
    assert load_export(container, output_directory / "zarr")["count"].values.tolist() == expected
    for reader in "engine", "netcdf":
        if fits_64_bits:
            actual = load_with_reader(container, output_directory, reader)
            assert actual["count"].values.tolist() == expected
            continue
        with pytest.raises(InvalidArgumentError, match=r"count.*whose product"):
            load_with_reader(container, output_directory, reader)


@pytest.mark.parametrize(
    ("dtype", "markers", "packing"),
    [
        *((dtype, (np.inf, -np.inf), {}) for dtype in ("f2", "f4", "f8", "c8")),
        ("f8", (np.inf, -np.inf), {"scale_factor": 0.1, "add_offset": 3.0}),
        ("c16", (1j, 2j), {}),
    ],
)
def test_two_infinite_markers_are_masked_in_zarr(
    client, container, output_directory, dtype, markers, packing
):
    stored = np.array([1, *markers], dtype)
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("depth", 7, dtype, chunk_shape=(2,))
        array.attrs.update(packing | {"_FillValue": stored[1], "missing_value": stored[2]})
        array[:3] = stored
    actual = load_export(container, output_directory)["depth"]
    assert actual.isnull().values.tolist() == [False] + [True] * 6
    assert actual[0] == xarray.load_dataset(container)["depth"][0]
    run_cli("import", f"{container.name}-restored", output_directory)
    with client.open_container(f"{container.name}-restored").acquire_snapshot() as snapshot:
        assert_array_equal(snapshot.open_array("depth")[:3], stored)


@pytest.mark.parametrize("dtype", ["i8", "u8"])
@pytest.mark.parametrize("reader", ["engine", "netcdf", "zarr"])
def test_masked_64_bit_integers_with_an_integer_scale_factor(
    container, output_directory, dtype, reader
):
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("count", 3, dtype, fill_value=7)
        array.attrs["scale_factor"] = 3
        array[:2] = [2, 3]
    actual = load_with_reader(container, output_directory, reader)["count"]
    assert_array_equal(actual, [6, 9, np.nan])
    with container.open_epoch(2) as epoch:
        epoch.open_array("count")[0] = 2**52 + 1  # Only its product is rounded in float64.
    if reader == "zarr":
        actual = load_export(container, output_directory / "large")["count"]
        assert actual.values[0] == 3 * (2**52 + 1) and actual.isnull()[2]
        return
    with pytest.raises(InvalidArgumentError, match="count"):
        load_with_reader(container, output_directory, reader)


@pytest.mark.parametrize(
    ("dtype", "attributes"),
    [
        ("?", {"_FillValue": False}),
        ("i2", {"scale_factor": 10}),
        ("i2", {"scale_factor": np.int16(10)}),
        ("u1", {"scale_factor": np.int8(-3)}),
        ("i2", {"missing_value": [0, 2]}),
        ("f4", {"missing_value": [0, 2]}),
        ("f4", {"_FillValue": 0, "missing_value": 2}),
        ("i2", {"_FillValue": 0, "missing_value": [2, 3], "scale_factor": 0.5}),
    ],
)
@pytest.mark.parametrize("chunks", [None, {}])
def test_dataset_of_the_engine_can_be_written_again(container, dtype, attributes, chunks):
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("field", 3, dtype)
        array.attrs.update(attributes)
        array[:] = np.arange(3).astype(dtype)
    expected = xarray.load_dataset(container)
    with xarray.open_dataset(container, chunks=chunks) as dataset:
        write_dataset(container, dataset)
    assert xarray.load_dataset(container).equals(expected)


def test_markers_that_round_to_one_element_are_both_kept(container):
    encoding = {"dtype": "f4", "_FillValue": np.float32(1e20), "missing_value": 1e20}
    variable = xarray.Variable("x", np.float32([280, np.nan]), encoding=encoding)
    write_dataset(container, xarray.Dataset({"tas": variable}))
    assert {"_FillValue", "missing_value"} <= set(
        container.acquire_snapshot().open_array("tas").attrs
    )


def test_categorical_variable_is_refused_by_name(container):
    means = xarray.Dataset({"sst": ("x", [1.0, 2.0])}, {"x": [1, 2]}).groupby_bins("x", 2).mean()
    with pytest.raises(InvalidArgumentError, match="'x_bins'"):
        write_dataset(container, means)


@pytest.mark.parametrize(
    ("dtype", "marker", "factor_type"), [("i2", -32767, np.float16), ("f8", 1e20, np.float32)]
)
def test_marker_is_masked_under_a_narrow_scale_factor(container, dtype, marker, factor_type):
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("sst", 3, dtype, fill_value=marker)
        array.attrs["scale_factor"] = factor_type(0.5)
        array[:2] = [4, -32768]
    assert_array_equal(xarray.load_dataset(container)["sst"], [2, -16384, np.nan])


def test_integer_scale_factor_that_holds_all_products_keeps_its_type(container):
    with container.open_epoch(1) as epoch:
        for name, factor in ("equal", np.int16(1)), ("wider", np.int32(10)):
            epoch.require_array(name, 1, "i2").attrs["scale_factor"] = factor
    actual = xarray.load_dataset(container)
    assert (actual["equal"].dtype, actual["wider"].dtype) == ("i2", "i4")


@pytest.mark.parametrize("dtype", ["c8", "c16"])
@pytest.mark.parametrize("marker", [np.nan, complex(np.nan, np.nan), -999])
@pytest.mark.parametrize("key", ["fill_value", "_FillValue", "missing_value"])
def test_masked_complex_numbers_open_from_netcdf(container, output_directory, dtype, marker, key):
    with container.open_epoch(1) as epoch:
        array = epoch.require_array(
            "tide", 2, dtype, fill_value=marker if key == "fill_value" else None
        )
        if key != "fill_value":
            array.attrs[key] = np.dtype(dtype).type(marker)
        array[0] = 1 + 2j
    for _ in range(2):
        path = export_file(container, output_directory / "output.nc")
        for dataset in xarray.load_dataset(container), xarray.load_dataset(path, auto_complex=True):
            assert dataset["tide"][0].item() == 1 + 2j
            assert dataset["tide"].isnull().values.tolist() == [False, True]
        import_file(container, path)


def test_scale_factor_list_changes_no_value_in_netcdf(container, output_directory):
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("sst", 1)
        array.attrs["scale_factor"] = [2]
        array[:] = 1.25
    path = export_file(container, output_directory / "output.nc")
    assert xarray.load_dataset(path)["sst"].item() == 2.5


@pytest.mark.parametrize(
    ("reader", "factor", "offset"),
    [
        *((reader, 1, None) for reader in ("engine", "netcdf", "zarr")),
        *((reader, 1.0, 0.0) for reader in ("engine", "netcdf", "zarr")),
        ("engine", np.float32(2), 3.0),
        ("zarr", 2.0, None),
    ],
)
def test_packed_complex_numbers_keep_their_imaginary_part(
    container, output_directory, reader, factor, offset
):
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("tide", 2, "c8", fill_value=-999)
        array.attrs["scale_factor"] = factor
        array.attrs.update({} if offset is None else {"add_offset": offset})
        array[0] = 1.5 + 2j
    actual = load_with_reader(container, output_directory, reader)["tide"]
    assert actual.values[0] == (1.5 + 2j) * factor + (offset or 0)
    assert actual.isnull().values.tolist() == [False, True]


@pytest.mark.parametrize("dtype", ["c8", "c16"])
@pytest.mark.parametrize(
    "packing",
    [
        {"scale_factor": 0.1},
        {"scale_factor": 3},
        {"add_offset": 0.3},
        {"scale_factor": np.float32(0.1)},
        {"scale_factor": np.float32(0.1), "add_offset": np.float32(0.3)},
        {"scale_factor": np.float32(0.1), "add_offset": 0.3},
    ],
)
def test_packed_complex_numbers_are_unpacked_in_zarr_and_refused_in_netcdf(
    client, container, output_directory, dtype, packing
):
    stored = np.array([1.1 + 2.3j, -999, -7j], dtype)
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("tide", 5, dtype, fill_value=-999, chunk_shape=(2,))
        array.attrs.update(packing)
        array[:3] = stored
    with pytest.raises(epochstore.InvalidArgumentError, match="'tide'.*drop_variables"):
        export_file(container, output_directory / "output.nc")
    archive = output_directory / "archive"
    run_cli("export", container.name, archive)
    expected, actual = xarray.load_dataset(container)["tide"], xarray.open_zarr(archive)["tide"]
    assert actual.dtype == expected.dtype and actual.values[0].imag != 0
    np.testing.assert_array_equal(actual, expected)
    run_cli("import", f"{container.name}-restored", archive)
    with client.open_container(f"{container.name}-restored").acquire_snapshot() as snapshot:
        np.testing.assert_array_equal(snapshot.open_array("tide")[:3], stored)
