"""The file of `epochstore mount` equals that of export_netcdf(), except for its storage layout."""

import contextlib
import uuid

import netCDF4
import numpy as np
import pytest
import xarray
from copy_support import DTYPES, run_cli
from harness import run_command
from hypothesis import Phase, given, settings
from hypothesis import strategies as st
from mount_support import mount_snapshot
from numpy.testing import assert_array_equal
from test_dataset_round_trips import draw_item, draw_time_variable
from test_netcdf import describe_attributes, export_file, generate_group, import_file

import epochstore
from epochstore.dataset import write_dataset

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning", "ignore::UserWarning")


def describe_variable(variable):
    variable.set_auto_maskandscale(False)
    variable.set_auto_chartostring(False)
    values = np.asarray(variable[...])
    values = values.astype(values.dtype.newbyteorder("="))
    return {
        "name": variable.name,
        "type": (type(variable.datatype), getattr(variable.datatype, "name", None), values.dtype),
        "dimensions": (variable.dimensions, variable.shape),
        **{f"attribute {name}": value for name, *value in describe_attributes(variable)},
        "values": values.tolist() if variable.dtype is str else values.tobytes(),
        # netCDF4 masks the default fill value of bytes only in fill mode.
        "has_fill_mode": values.dtype in ("i1", "u1") and variable.get_fill_value() is not None,
    }


def list_descriptions(group):
    yield {
        "path": group.path,
        "dimensions": [(name, len(item)) for name, item in group.dimensions.items()],
        "types": list(map(repr, (group.enumtypes | group.cmptypes).values())),
        "attributes": sorted(describe_attributes(group)),
    }
    yield from map(describe_variable, group.variables.values())
    for child in group.groups.values():
        yield from list_descriptions(child)


def assert_mount_equals_export(container, directory):
    export_file(container, directory / "export.nc")
    with mount_snapshot(container.name, directory / "mount") as mount:
        with (
            netCDF4.Dataset(mount.path / "arrays.nc") as mounted,
            netCDF4.Dataset(directory / "export.nc") as exported,
        ):
            for actual, expected in zip(*map(list_descriptions, (mounted, exported)), strict=True):
                assert actual == expected, str((actual, expected)).replace("\\x00", "")
        run_command("ncdump", "-h", mount.path / "arrays.nc", errors="replace")
        assert mount.stop() == ""


def test_imported_files(client, output_directory):
    @settings(max_examples=60, phases=[Phase.generate])
    @given(st.data())
    def check_file(data):
        with netCDF4.Dataset(output_directory / "input.nc", "w") as file:
            generate_group(data.draw, file, {}, [], 0)
        container = client.create_container(uuid.uuid4().hex)
        import_file(container, output_directory / "input.nc")
        assert_mount_equals_export(container, output_directory)

    check_file()


@pytest.mark.parametrize("hiding_length", [2, 4, 6])
def test_dimension_that_would_hide_another_is_renamed(
    client, container, output_directory, hiding_length
):
    arrays = {
        "g/u": (np.arange(4), "x"),
        "g/x": (np.arange(hiding_length) + 10, "g/x"),
        "g/h/u": (np.arange(hiding_length) + 20, "g/x"),
        "g/h/v": (np.arange(3) + 30, "g/h/x"),
        "g/text": (np.array([b"abcde"] * 4), "x"),
        "g/w": (np.arange(2), "g/string5"),
        "other/v": (np.arange(5), "other/x"),
    }
    with container.open_epoch(1) as epoch:
        for name, (values, dimension) in arrays.items():
            array = epoch.require_array(
                name, values.shape, values.dtype, dimension_names=[dimension]
            )
            array[:] = values
    assert_mount_equals_export(container, output_directory)
    for name, (values, _) in arrays.items():
        group, _, base_name = name.rpartition("/")
        with xarray.open_dataset(output_directory / "export.nc", group=group) as dataset:
            assert_array_equal(dataset[base_name], values, strict=True)
            assert name != "g/u" or not dataset["u"].coords
            assert name != "other/v" or dataset["v"].dims == ("x",)
    imported = client.create_container(uuid.uuid4().hex)
    import_file(imported, output_directory / "export.nc")
    with imported.acquire_snapshot() as snapshot:
        assert not snapshot.attrs
        for name, (_, dimension) in arrays.items():
            assert snapshot.open_array(name).dimension_names[0] == dimension


ATTRIBUTE_VALUES = {
    "_FillValue": [-1, 7, 255, 1e20, np.nan, np.float32(0.1), 2j, "NA", b"", np.int8([3]), 2**60],
    "missing_value": [-1, 7.0, 0.1, np.nan, np.inf, [1, 2], "é", b"N", ["a", "b"], True, 1 + 0j],
    "scale_factor": [1, 2, np.int8(-3), np.uint8([200]), np.uint64(2), 0.5, np.float16(1), "x"],
    "add_offset": [0, 0.0, 273.15],
    "_Unsigned": ["true", "false"],
    "_Encoding": ["utf-8"],
    "dtype": ["bool", "timedelta64[ns]"],
    "units": ["days", "K", "days since 1850-01-01", "hours since 0001-01-01", 1],
    "calendar": ["noleap", "standard"],
    "bounds": ["v1", "v2", "v3"],
    "note": ["", "°C", b"\xff\0", [], ["a", ""], np.float16([1, 2]), np.bool_([1, 0]), 1j],
}


def write_random_array(epoch, name, generator):
    dtype = np.dtype(draw_item(generator, *DTYPES, "S1", "i8", "f4"))
    shape = [draw_item(generator, 0, 1, 2, 3, 3, 3, 5) for _ in range(generator.integers(4))]
    group = name[: name.rfind("/") + 1]
    names = ["x", "y", "v1", f"{group}v2{len(group)}", name]
    array = epoch.require_array(
        name,
        shape,
        dtype,
        fill_value=draw_item(generator, None, None, np.array(9).astype(dtype)[()]),
        dimension_names=draw_item(generator, None, [draw_item(generator, *names) for _ in shape]),
    )
    if generator.random() < 0.9:
        largest = 2**60 + 1 if dtype in ("i8", "u8") and generator.random() < 0.3 else 100
        box = tuple(slice(draw_item(generator, 0, 0, 1), None) for _ in shape)
        array[box] = generator.choice([0, 1, 7, largest], np.empty(shape)[box].shape).astype(dtype)
    for key, values in ATTRIBUTE_VALUES.items():
        if generator.random() < 0.25:
            with contextlib.suppress(epochstore.InvalidArgumentError):  # It contradicts fill_value.
                array.attrs[key] = draw_item(generator, *values)


def list_variable_paths(group):
    paths = [f"{group.path}/{name}".lstrip("/") for name in group.variables]
    return paths + [path for child in group.groups.values() for path in list_variable_paths(child)]


@pytest.mark.parametrize("seed", range(8))
def test_random_arrays(container, output_directory, seed):
    generator = np.random.default_rng(seed)
    names = [f"{draw_item(generator, '', '', 'a/', 'a/b/')}v{index}" for index in range(120)]
    with container.open_epoch(1) as epoch:
        for name in names:
            write_random_array(epoch, name, generator)
        for path in "title", "a/title", "c/d/title":
            epoch.attrs[path] = draw_item(generator, *ATTRIBUTE_VALUES["note"])
    with mount_snapshot(container.name, output_directory / "mount") as mount:
        with netCDF4.Dataset(mount.path / "arrays.nc") as file:
            shown_names = list_variable_paths(file)
        warnings = mount.stop()
    omitted_names = set(names) - set(shown_names)
    assert len(omitted_names) < 40
    for name in omitted_names:
        assert f'omitting the array "{name}"' in warnings
        with pytest.raises(epochstore.InvalidArgumentError):
            export_file(container, output_directory / "one.nc", drop_variables=set(names) - {name})
    with container.open_epoch(2) as epoch:
        for name in omitted_names:
            epoch.delete_object(name)
    assert_mount_equals_export(container, output_directory)


def test_xarray_dataset(container, output_directory):
    generator = np.random.default_rng(0)
    variables = {f"time{index}": draw_time_variable(generator) for index in range(60)}
    variables["name"] = "x", ["a", "", "é", "long name"]
    variables["is_sea"] = "x", [True, False, True, True]
    write_dataset(container, xarray.Dataset(variables, {"x": [1, 2, 3, 4], "height": 2.0}))
    assert_mount_equals_export(container, output_directory)


def test_variable_whose_products_would_wrap_is_omitted(container, output_directory):
    with container.open_epoch(1) as epoch:
        for name, dtype, value in (
            ("wide", "i8", 2**62),
            ("unsigned", "u8", 2**62),
            ("low", "i8", 4),
        ):
            array = epoch.require_array(name, 1, dtype)
            array.attrs["scale_factor"] = np.int8(3)
            array[:] = value
    with mount_snapshot(container.name, output_directory / "mount") as mount:
        actual = xarray.load_dataset(mount.path / "arrays.nc")
        assert "wide" in mount.stop()
    assert {name: item.item() for name, item in actual.items()} == {
        "unsigned": 3 * 2**62,
        "low": 12,
    }


def test_imported_marker_is_rounded_to_its_variable(container, output_directory):
    with netCDF4.Dataset(output_directory / "input.nc", "w") as file:
        file.createDimension("x", 2)
        file.createVariable("sst", "f4", "x")[:] = [1, 1e20]
        file["sst"].setncatts({"missing_value": 1e20})
    import_file(container, output_directory / "input.nc")
    with mount_snapshot(container.name, output_directory / "mount") as mount:
        assert_array_equal(xarray.load_dataset(mount.path / "arrays.nc")["sst"], [1, np.nan])


@pytest.mark.parametrize(("length", "text"), [(3, "a\0é"), (2**40, "é")])
def test_text_that_cannot_be_strings_is_characters(container, output_directory, length, text):
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("label", length, "S4")
        array.attrs["_Encoding"] = "utf-8"
        array[-1] = text.encode()
    with (
        mount_snapshot(container.name, output_directory / "mount") as mount,
        netCDF4.Dataset(mount.path / "arrays.nc") as file,
    ):
        assert file["label"][-2:].tolist() == ["", text]


def write_marked_array(container, values, dtype, attributes):
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("v", len(values), dtype, dimension_names=["x"])
        array[:] = np.array(values, dtype)
        array.attrs.update(attributes)


def read_converted_values(container, directory):
    """Returns the variable `v` of the mount, the NetCDF export and the Zarr export."""
    export_file(container, directory / "export.nc")
    run_cli("export", container.name, directory / "export.zarr")
    with mount_snapshot(container.name, directory / "mount") as mount:
        paths = mount.path / "arrays.nc", directory / "export.nc"
        datasets = [xarray.load_dataset(path) for path in paths]
    datasets.append(xarray.load_dataset(directory / "export.zarr", engine="zarr"))
    return [dataset["v"] for dataset in datasets]


FACTOR = {"scale_factor": np.float32(1e-4)}


@pytest.mark.parametrize(
    ("values", "dtype", "attributes"),
    [
        ([5000, 1 - 2**31], "i4", FACTOR | {"_FillValue": 1 - 2**31}),
        ([2**32 - 2, 2**32 - 1], "u4", FACTOR | {"missing_value": 2**32 - 1}),
        ([2**40 + 1, 2**40], "i8", FACTOR | {"add_offset": np.float32(1), "_FillValue": 2**40}),
        ([15, 1e20], "f8", FACTOR | {"_FillValue": 1e20}),
        ([True, False], "?", {"_FillValue": False}),
        ([False, True], "?", {"missing_value": True}),
        ([b"ok", b"NA"], "S2", {"missing_value": ["NA"]}),
        ([b"ok", b"NA"], "S2", {"missing_value": ["--", "NA"]}),
        ([b"ok", b"\xe9"], "S2", {"_FillValue": b"--", "missing_value": b"\xe9"}),
        ([b"ok", b"NA"], "S2", {"_FillValue": "NA", "_Encoding": "latin-1"}),
        ([b"ok", "é".encode()], "S2", {"_FillValue": "é", "_Encoding": "UTF-8"}),
        ([b"ok", b"\xe9"], "S2", {"_FillValue": b"\xe9", "_Encoding": "latin_1"}),
        ([b"ok", b"\x80"], "S2", {"missing_value": b"\x80", "_Encoding": "cp1252"}),
        ([b"ok", b"\xc1"], "S2", {"_FillValue": b"\xc1", "_Encoding": "koi8_r"}),
        ([b"ok", b"\x82\xa0"], "S2", {"_FillValue": b"\x82\xa0", "_Encoding": "shift_jis"}),
    ],
)
def test_marked_element_stays_missing(container, output_directory, values, dtype, attributes):
    write_marked_array(container, values, dtype, attributes)
    for variable in read_converted_values(container, output_directory):
        assert variable.isnull().values.tolist() == [False, True]


@pytest.mark.parametrize(
    ("reference", "is_decoded"),
    [
        ("2000-01-01", True),
        ("2000-1-1 0:0:0.0 -6:00", True),
        ("2000-01-01T00:00:00Z", True),
        ("2000-01-01 00:00:00 UTC", True),
        ("2000-01-01_00:00:00", False),
        ("2000-01-01 00:00:00 utc", False),
        ("2000-01-01 00:00:00 TAI", False),
        ("1950-01-01 GMT", False),
    ],
)
def test_missing_time_stays_missing(container, output_directory, reference, is_decoded):
    write_marked_array(container, [10, np.nan], "f8", {"units": f"days since {reference}"})
    for variable in read_converted_values(container, output_directory):
        assert variable.isnull().values.tolist() == [False, True]
        assert variable.dtype.kind == ("M" if is_decoded else "f")


@pytest.mark.parametrize("labels", [["ok", None, ""], ["ok", None, "no"]])
def test_missing_text_stays_missing_as_characters(container, output_directory, labels):
    write_dataset(container, xarray.Dataset({"v": ("x", np.array([*labels, "a\0b"], object))}))
    with mount_snapshot(container.name, output_directory / "mount") as mount:
        variable = xarray.load_dataset(mount.path / "arrays.nc")["v"]
    assert variable.isnull().values.tolist() == [False, True, False, False]


def test_zarr_export_masks_a_latin1_marker(container, output_directory):
    attributes = {"missing_value": b"\xe9", "_Encoding": "latin-1"}
    write_marked_array(container, [b"ok", b"\xe9"], "S2", attributes)
    run_cli("export", container.name, output_directory / "export.zarr")
    variable = xarray.load_dataset(output_directory / "export.zarr", engine="zarr")["v"]
    assert variable.isnull().values.tolist() == [False, True]


def test_marker_under_an_imported_float32_factor_is_masked(container, output_directory):
    with netCDF4.Dataset(output_directory / "input.nc", "w") as file:
        file.createDimension("x", 2)
        file.createVariable("v", "i4", "x", fill_value=1 - 2**31)[:] = [5000, 6000]
        file["v"].setncatts(FACTOR)
    import_file(container, output_directory / "input.nc")
    with container.open_epoch(container.get_next_epoch()) as epoch:
        epoch.open_array("v").punch(1)
    for variable in read_converted_values(container, output_directory):
        assert variable.isnull().values.tolist() == [False, True]


@pytest.mark.parametrize("value", ["three", [1, 2, 3]])
def test_malformed_quantization_attribute_is_refused_or_omitted(container, output_directory, value):
    name = "_QuantizeBitRoundNumberOfSignificantBits"
    write_marked_array(container, [1, 2], "f4", {name: value})
    with pytest.raises(epochstore.InvalidArgumentError, match=name):
        export_file(container, output_directory / "export.nc")
    with mount_snapshot(container.name, output_directory / "mount") as mount:
        assert_array_equal(xarray.load_dataset(mount.path / "arrays.nc")["v"], [1, 2])
        assert name in mount.stop()


@pytest.mark.parametrize("name", ["v/source", "v/input/source"])
def test_container_attribute_hides_no_array(container, output_directory, name):
    write_marked_array(container, [1, 2], "f4", {})
    with container.open_epoch(2) as epoch:
        epoch.attrs[name] = "model"
    with mount_snapshot(container.name, output_directory / "mount") as mount:
        assert_array_equal(xarray.load_dataset(mount.path / "arrays.nc")["v"], [1, 2])
        assert f'omitting the attribute "{name}"' in mount.stop()
