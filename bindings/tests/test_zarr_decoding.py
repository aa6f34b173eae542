"""Packed values and missing times of a Zarr export, as xarray reads them without the engine."""

import itertools
import json

import cftime
import numpy as np
import pytest
import xarray
from copy_support import read_contents, run_cli
from numpy.testing import assert_array_equal

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning", "ignore::UserWarning")

PACKING = {"scale_factor": np.float32(0.01), "add_offset": np.float32(273.15)}


def load_export(container, path, **options):
    run_cli("export", container.name, path)
    return xarray.open_zarr(path, chunks=None, **options).load()


def test_packed_values_equal_those_of_the_engine_and_import_exactly(
    client, container, output_directory
):
    packings = [
        PACKING,
        {"scale_factor": np.float32(-0.3)},
        {"add_offset": np.float32(0.3)},
        PACKING | {"add_offset": 273.15},
        {"scale_factor": 0.01, "add_offset": 273.15},
    ]
    markers = [{}, {"_FillValue": 7}, {"missing_value": [5, 6]}]
    cases = list(itertools.product(["i1", "u1", "i2", "u2", "i4", "u4", "i8", "f4", "f8"], markers))
    cases += [
        ("i1", {"_Unsigned": "true", "_FillValue": np.int8(-1)}),
        ("i1", {"_Unsigned": "true", "_FillValue": np.uint8(255)}),
        ("i1", {"_Unsigned": "true", "missing_value": np.uint8(255)}),
        ("u1", {"_Unsigned": "false", "_FillValue": np.uint8(3)}),
    ]
    with container.open_epoch(1) as epoch:
        for index, ((dtype, marker), packing) in enumerate(itertools.product(cases, packings)):
            array = epoch.require_array(f"field_{index}", 610, dtype)
            array.attrs.update(marker | packing)
            array[:600] = np.arange(-300, 300).astype(dtype)
        epoch.require_array("unwritten", 2, "i2").attrs.update(PACKING)
        epoch.require_array("missing", 2, "i2", fill_value=-999).attrs.update(PACKING)
        array = epoch.require_array("all_values", 1 << 16, "i2", fill_value=-999)
        array.attrs.update(PACKING)
        array[:] = np.arange(1 << 16).astype("i2")
    path = output_directory / "output.zarr"
    actual = load_export(container, path)
    for name, expected in xarray.load_dataset(container).items():
        assert_array_equal(
            actual[name].values, expected.values, str(expected.encoding), strict=True
        )
        assert actual[name].attrs == expected.attrs
    run_cli("import", f"{container.name}-restored", path)
    restored = client.open_container(f"{container.name}-restored")
    assert read_contents(restored) == read_contents(container)


@pytest.mark.parametrize("file_name", ["field/c/0", "_epochstore/packed/0/0"])
def test_damage_to_an_unpacked_array_is_found_and_repaired(container, output_directory, file_name):
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("field", 2, "i2")
        array.attrs.update(PACKING)
        array[:] = 180
    path = output_directory / "output.zarr"
    run_cli("export", container.name, path)
    manifest_path = path / "_epochstore/manifest.json"
    assert json.loads(manifest_path.read_text())["format_version"] == 2
    expected = (path / file_name).read_bytes()
    (path / file_name).write_bytes(bytes(len(expected)))
    assert file_name in run_cli("import", f"{container.name}-restored", path, exit_code=6)
    manifest_path.unlink()
    run_cli("export", container.name, path)
    assert (path / file_name).read_bytes() == expected


@pytest.mark.parametrize("dtype", ["f8", "i4"])
@pytest.mark.parametrize(
    ("calendar", "year", "day_count"),
    [("noleap", 2000, 180), ("standard", 1, 180), ("standard", 2000, 100_000)],
)
def test_missing_cftime_element_is_not_read_as_a_date(
    container, output_directory, dtype, calendar, year, day_count
):
    with container.open_epoch(1) as epoch:
        for name, count in ("complete", 3), ("partial", 2):
            array = epoch.require_array(name, 3, dtype, fill_value=-999, chunk_shape=(2,))
            units = f"days since {year:04}-01-01"
            array.attrs.update({"units": units, "calendar": calendar, "bounds": f"{name}_bounds"})
            array[:count] = day_count
            bounds = epoch.require_array(f"{name}_bounds", (3, 2), dtype, fill_value=-999)
            bounds[: 5 - count] = day_count
    expected = xarray.load_dataset(container)
    actual = load_export(container, output_directory / "output.zarr")
    for name in "complete", "partial_bounds":
        xarray.testing.assert_identical(actual[name], expected[name])
    for name in "partial", "complete_bounds":
        array = actual[name]
        assert_array_equal(array.isnull(), expected[name].isnull())
        dates = cftime.num2date(array.values[:2], array.units, array.calendar)
        assert_array_equal(dates, expected[name].values[:2])


@pytest.mark.parametrize("marker", [-999, np.nan])
def test_missing_float16_time_is_not_read_as_a_date(container, output_directory, marker):
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("field", 2, "f2", fill_value=marker)
        array.attrs.update({"units": "days since 2000-01-01", "calendar": "noleap"})
        array[0] = 180
    actual = load_export(container, output_directory / "output.zarr")
    assert_array_equal(actual["field"], [180, np.nan])


def test_missing_datetime64_element_is_decoded(container, output_directory):
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("field", 2, "f8", fill_value=-999)
        array.attrs["units"] = "hours since 1850-01-01T00:00:00"
        array[0] = 180
    actual = load_export(container, output_directory / "output.zarr")
    xarray.testing.assert_identical(actual, xarray.load_dataset(container))


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/datasets/exports-decoded-differently.md",
)
def test_dates_beside_a_missing_cftime_element_are_decoded(container, output_directory):
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("field", 2, "f8", fill_value=-999)
        array.attrs.update({"units": "days since 2000-01-01", "calendar": "noleap"})
        array[0] = 180
    actual = load_export(container, output_directory / "output.zarr")
    assert actual.equals(xarray.load_dataset(container))
