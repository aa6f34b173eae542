"""NetCDF import and export, checked with the netCDF4 package and on generated schemas."""

import math
import os
import uuid

import h5py
import netCDF4
import numpy as np
import pytest
import scipy.io
import xarray
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra import numpy as numpy_strategies
from numpy.testing import assert_array_equal

import epochstore
from epochstore._netcdf import libnetcdf
from epochstore.dataset import export_netcdf, import_netcdf

CLASSIC_DTYPES = ["f4", "f8", "i1", "i2", "i4", "S1"]
EXTENDED_DTYPES = [*CLASSIC_DTYPES, "u1", "u2", "u4", "i8", "u8"]
DTYPES_BY_FORMAT = {
    "NETCDF4": EXTENDED_DTYPES,
    "NETCDF4_CLASSIC": CLASSIC_DTYPES,
    "NETCDF3_CLASSIC": CLASSIC_DTYPES,
    "NETCDF3_64BIT_OFFSET": CLASSIC_DTYPES,
    "NETCDF3_64BIT_DATA": EXTENDED_DTYPES,
}
VARIABLE_NAMES = ["uvel1", "vvel2", "time", "x", "Temp", "temp", "θ 2m", "1%"]
ATTRIBUTE_NAMES = ["units", "missing_value", "scale_factor", "coordinates", "dtype", "é", "_x"]


def draw_names(draw, names, min_size=0, max_size=3):
    return draw(st.lists(st.sampled_from(names), unique=True, min_size=min_size, max_size=max_size))


def generate_attributes(draw, owner, file_format):
    numeric_dtypes = st.sampled_from(
        [name for name in DTYPES_BY_FORMAT[file_format] if name != "S1"]
    )
    numbers = numpy_strategies.arrays(numeric_dtypes, st.integers(0, 3))
    for name in draw_names(draw, ATTRIBUTE_NAMES):
        if file_format == "NETCDF4" and draw(st.booleans()):
            strings = draw(st.lists(st.text("aü ", max_size=3), min_size=1, max_size=3))
            owner.setncattr_string(name, strings)
        else:
            owner.setncattr(name, draw(numbers | st.binary(max_size=4) | st.just("°C".encode())))


def generate_variable(draw, group, name, lengths, enum_types):
    file_format = group.data_model
    dimensions = draw_names(draw, list(lengths)) if lengths else []
    if file_format != "NETCDF4":
        dimensions.sort(key=lambda dimension: not group.dimensions[dimension].isunlimited())
    shape = [lengths[dimension] for dimension in dimensions]
    data_types = st.sampled_from(DTYPES_BY_FORMAT[file_format])
    if file_format == "NETCDF4":
        data_types |= st.sampled_from([str, *enum_types])
    data_type, options = draw(data_types), {}
    if data_type is str:
        dtype, elements = object, st.text("aü ", max_size=5)
    elif isinstance(data_type, netCDF4.EnumType):
        dtype, elements = data_type.dtype, st.sampled_from(list(data_type.enum_dict.values()))
    else:
        dtype, elements = data_type, numpy_strategies.from_dtype(np.dtype(data_type))
        if file_format.startswith("NETCDF4") and dtype != "S1" and draw(st.booleans()):
            data_type = f">{dtype}"
            options = {"endian": "big"} if np.dtype(dtype).itemsize > 1 else {}
            if dimensions:
                options |= {key: draw(st.booleans()) for key in ("zlib", "shuffle", "fletcher32")}
                options["chunksizes"] = [draw(st.integers(1, max(1, length))) for length in shape]
    fill_value = draw(st.none() | elements)
    variable = group.createVariable(name, data_type, dimensions, fill_value=fill_value, **options)
    variable.set_auto_maskandscale(False)
    if math.prod(shape) > 0 and draw(st.integers(0, 4)) < 4:
        values = draw(st.lists(elements, min_size=1, max_size=5))
        values = np.resize(np.array(values, dtype), shape)
        variable[tuple(map(slice, shape)) or ...] = values
    generate_attributes(draw, variable, file_format)


def generate_group(draw, group, lengths, enum_types, depth):
    """`lengths` and `enum_types` are those that the ancestors of `group` define."""
    is_extended, lengths = group.data_model == "NETCDF4", dict(lengths)
    for index, name in enumerate(draw_names(draw, ["time", "x", "string2", "λ"], max_size=4)):
        is_unlimited = (is_extended or index == 0) and draw(st.booleans())
        lengths[name] = draw(st.sampled_from([2, 3, 1, 0] if is_unlimited else [2, 3, 1]))
        group.createDimension(name, None if is_unlimited else lengths[name])
    if is_extended and draw(st.booleans()):
        members = {"sea": depth, "land": draw(st.integers(3, 127))}
        dtype = draw(st.sampled_from(["u1", "i2", "i8"]))
        enum_types = [*enum_types, group.createEnumType(dtype, "surface", members)]
    generate_attributes(draw, group, group.data_model)
    for name in draw_names(draw, VARIABLE_NAMES, min_size=int(depth == 0), max_size=4):
        generate_variable(draw, group, name, lengths, enum_types)
    if is_extended and depth < 2:
        for name in draw_names(draw, ["ocean", "ice"], max_size=2):
            generate_group(draw, group.createGroup(name), lengths, enum_types, depth + 1)


def describe_attributes(owner):
    """Latin-1 keeps every byte but NUL. The netCDF4 package exposes neither type nor length."""
    ids = owner._grpid, owner._varid if isinstance(owner, netCDF4.Variable) else -1
    return [
        (
            name,
            libnetcdf.query_int("nc_inq_atttype", *ids, name),
            libnetcdf.query_size("nc_inq_attlen", *ids, name),
            np.asarray(owner.getncattr(name, encoding="latin-1")).tobytes(),
        )
        for name in owner.ncattrs()
    ]


def describe_variable(variable):
    variable.set_auto_maskandscale(False)
    variable.set_auto_chartostring(False)
    values = np.asarray(variable[...])
    return {
        "name": variable.name,
        "type": repr(variable.datatype),
        "dimensions": (variable.dimensions, variable.shape),
        "storage": (variable.chunking(), variable.filters(), variable.endian()),
        "attributes": describe_attributes(variable),
        "values": values.tolist() if variable.dtype is str else values.tobytes(),
    }


def describe_group(group):
    return {
        "name": (group.name, group.data_model),
        "dimensions": list(map(repr, group.dimensions.values())),
        "types": list(map(repr, (group.enumtypes | group.cmptypes).values())),
        "attributes": describe_attributes(group),
        "variables": list(map(describe_variable, group.variables.values())),
        "groups": list(map(describe_group, group.groups.values())),
    }


def describe_file(path):
    with netCDF4.Dataset(path) as file:
        return describe_group(file)


def import_file(container, path):
    with container.open_epoch(container.get_next_epoch()) as epoch:
        import_netcdf(epoch, path)


def export_file(container, path, **options):
    with container.acquire_snapshot() as snapshot:
        export_netcdf(snapshot, path, **options)


@pytest.fixture
def input_path(output_directory):
    return output_directory / "input.nc"


@pytest.fixture
def output_path(output_directory):
    return output_directory / "output.nc"


@pytest.mark.parametrize("file_format", DTYPES_BY_FORMAT)
def test_export_reproduces_generated_file(
    client, input_path, output_path, file_format, monkeypatch
):
    @settings(max_examples=60 if file_format == "NETCDF4" else 15)
    @given(st.data(), st.sampled_from([1 << 20, 16, 1]))
    def check_round_trip(data, slab_bytes):
        monkeypatch.setattr("epochstore.dataset._SLAB_BYTES", slab_bytes)
        with netCDF4.Dataset(input_path, "w", format=file_format) as file:
            generate_group(data.draw, file, {}, [], 0)
        container = client.create_container(uuid.uuid4().hex)
        import_file(container, input_path)
        export_file(container, output_path)
        client.delete_container(container.name)
        assert describe_file(output_path) == describe_file(input_path)

    check_round_trip()


def test_variable_that_is_shorter_than_its_dimensions_is_padded(client, input_path, monkeypatch):
    shapes = st.lists(st.integers(0, 4), min_size=3, max_size=3)

    @settings(max_examples=80)
    @given(st.data(), shapes, st.sampled_from(["i4", ">f8", "S1", str]), st.booleans())
    def check_import(data, stored_shape, data_type, has_fill_value):
        monkeypatch.setattr("epochstore.dataset._SLAB_BYTES", data.draw(st.sampled_from([9, 9999])))
        dtype = np.dtype("S2" if data_type is str else data_type)
        fill_value = np.array(9).astype(dtype)[()] if has_fill_value else None
        # The name of a dimension has another name in HDF5.
        name = data.draw(st.sampled_from(["age", "b", "ocean/age", "ocean/b"]))
        with netCDF4.Dataset(input_path, "w") as file:
            group = file.createGroup("ocean") if "/" in name else file
            for axis, dimension in enumerate("abc"):
                is_unlimited = data.draw(st.booleans())
                group.createDimension(dimension, None if is_unlimited else 4)
                group.createVariable(f"{dimension}_index", "i1", dimension)[:4] = range(4)
                stored_shape[axis] = stored_shape[axis] if is_unlimited else 4
            variable = group.createVariable(
                name.removeprefix("ocean/"),
                data_type,
                tuple("abc"),
                fill_value=fill_value.decode() if fill_value and data_type is str else fill_value,
                endian="big" if data_type == ">f8" else "native",
            )
            values = (np.arange(math.prod(stored_shape)) % 9).astype(dtype).reshape(stored_shape)
            box = tuple(map(slice, stored_shape))
            if values.size > 0:
                variable[box] = values.astype(str).astype(object) if data_type is str else values
        if fill_value is None:
            fill_value = netCDF4.default_fillvals.get(dtype.str[1:], b"")
        expected = np.full((4, 4, 4), fill_value, dtype)
        expected[box] = values
        container = client.create_container(uuid.uuid4().hex)
        import_file(container, input_path)
        with container.acquire_snapshot() as snapshot:
            assert_array_equal(snapshot.open_array(name)[...], expected)

    check_import()


def test_unwritten_elements_without_fill_mode_are_not_uninitialized(container, input_path):
    with netCDF4.Dataset(input_path, "w") as file:
        file.createDimension("x", 100)
        file.createVariable("depth", "i4", "x", fill_value=False, chunksizes=[2])[:2] = [1, 2]
    import_file(container, input_path)
    expected = [1, 2] + [netCDF4.default_fillvals["i4"]] * 98
    assert container.acquire_snapshot().open_array("depth")[...].tolist() == expected


@pytest.mark.parametrize("file_format", DTYPES_BY_FORMAT)
def test_format_does_not_depend_on_earlier_files(container, input_path, output_path, file_format):
    netCDF4.Dataset(input_path, "w", format=file_format).close()
    import_file(container, input_path)
    for other_format in DTYPES_BY_FORMAT:
        netCDF4.Dataset(input_path, "w", format=other_format).close()
        export_file(container, output_path)
        assert describe_file(output_path)["name"] == ("/", file_format)


@pytest.mark.parametrize("version", [1, 2, "hdf5"])
@pytest.mark.parametrize(
    "dtype, fill_value",
    [
        ("f4", np.float64(1e20)),
        ("i2", np.float32("nan")),
        ("f8", np.bytes_("-999")),
        ("S1", np.int32(0)),
    ],
)
def test_fill_value_of_another_type_is_reproduced(
    container, input_path, output_path, version, dtype, fill_value
):
    values = np.arange(3).astype(dtype)
    attributes = {"units": b"m", "_FillValue": fill_value, "comment": b"last"}
    if version == "hdf5":
        with netCDF4.Dataset(input_path, "w") as file:
            file.createDimension("x", 3)
            file.createVariable("height", dtype, "x")[:] = values
        with h5py.File(input_path, "a") as file:
            for name, value in attributes.items():
                file["height"].attrs[name] = np.array(value)
    else:
        with scipy.io.netcdf_file(input_path, "w", version=version) as file:
            file.createDimension("x", 3)
            variable = file.createVariable("height", "c" if dtype == "S1" else dtype, ["x"])
            variable[:] = values
            for name, value in attributes.items():
                setattr(variable, name, bytes(value) if isinstance(value, bytes) else value)
    import_file(container, input_path)
    export_file(container, output_path)
    assert describe_file(output_path) == describe_file(input_path)


def test_fill_value_that_is_set_after_the_import_is_cast(container, input_path, output_path):
    with netCDF4.Dataset(input_path, "w", format="NETCDF3_CLASSIC") as file:
        file.createVariable("height", "f4", fill_value=1e20)
    import_file(container, input_path)
    with container.open_epoch(2) as epoch:
        epoch.open_array("height").attrs["_FillValue"] = 1e20
    export_file(container, output_path)
    assert describe_file(output_path) == describe_file(input_path)


def test_groups_become_name_prefixes(container, input_path):
    with netCDF4.Dataset(input_path, "w") as file:
        file.createDimension("time", None)
        for name, length in ("ocean", 2), ("ice", 3):
            group = file.createGroup(name)
            group.title = name
            group.createDimension("x", length)
            group.createVariable("mass", "f4", ("time", "x"), fill_value=1e20)[0, 1] = length
    import_file(container, input_path)
    with container.acquire_snapshot() as snapshot:
        assert snapshot.attrs == {"ice/title": "ice", "ocean/title": "ocean"}
        array = snapshot.open_array("ice/mass")
        assert array.attrs == {"_FillValue": array.fill_value} and array.fill_value > 0
        dataset = xarray.load_dataset(snapshot, engine="epochstore")
    assert dataset.sizes == {"time": 1, "ocean/x": 2, "ice/x": 3}
    assert dataset.encoding["unlimited_dims"] == {"time"}
    assert_array_equal(dataset["ocean/mass"], [[np.nan, 2]])


def test_export_follows_changes_after_the_import(container, input_path, output_path):
    with netCDF4.Dataset(input_path, "w", format="NETCDF4_CLASSIC") as file:
        for name in "kept", "deleted":
            file.createDimension(f"{name}_x", 4)
            file.createVariable(name, "i2", f"{name}_x", chunksizes=[4])[:] = [1, 2, 3, 4]
        file["kept"].setncatts({"units": "m", "comment": "old"})
    import_file(container, input_path)
    with container.open_epoch(2) as epoch:
        epoch.delete_object("deleted")
        array = epoch.open_array("kept")
        array.resize(2)
        array.attrs["units"] = 2**40  # The classic data model has no int64.
        del array.attrs["comment"]
    export_file(container, output_path)
    with netCDF4.Dataset(output_path) as file:
        assert (file.data_model, list(file.dimensions)) == ("NETCDF4", ["kept_x"])
        assert (file["kept"][:].tolist(), file["kept"].__dict__) == ([1, 2], {"units": 2**40})


@pytest.mark.parametrize("dtype", [*"bhilBHILefdFD?", "S5"])
def test_export_keeps_the_values_of_every_dtype(container, output_path, dtype):
    expected = np.arange(3).astype(dtype)
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("ocean/sst", 3, dtype)
        array[:] = expected
        array.attrs["sample"] = expected[1]
    export_file(container, output_path)
    actual = xarray.load_dataset(output_path, group="ocean", auto_complex=True)["sst"]
    assert actual.dtype.kind == expected.dtype.kind
    assert_array_equal(actual, expected)
    import_file(container, output_path)
    restored = xarray.load_dataset(container.acquire_snapshot())["ocean/sst"]
    assert_array_equal(restored, expected)
    assert restored.attrs["sample"] in (1, "1")


def test_key_value_objects_survive_export_and_import(client, container, output_path, monkeypatch):
    monkeypatch.setattr("epochstore.dataset._SLAB_BYTES", 300)
    pairs = {f"rank/{i}": bytes(range(i)) for i in range(20)} | {"\udcff\0": b"\0", "ü": b""}
    with container.open_epoch(1) as epoch:
        epoch.require_key_value("run/metadata").update(pairs)
        epoch.require_key_value("run").attrs["version"] = 3
    export_file(container, output_path)
    copy = client.create_container(uuid.uuid4().hex)
    import_file(copy, output_path)
    with copy.acquire_snapshot() as snapshot:
        assert snapshot.list_objects() == [("run", False), ("run/metadata", False)]
        assert snapshot.open_key_value("run/metadata") == pairs
        assert snapshot.open_key_value("run") == {}
        assert snapshot.open_key_value("run").attrs == {"version": 3}


@pytest.mark.parametrize("kind", ["compound", "variable_length", "long_string", "long_attribute"])
def test_refused_import_changes_nothing(container, input_path, kind):
    with netCDF4.Dataset(input_path, "w") as file:
        file.createVariable("valid", "f4")
        group = file.createGroup("ocean")
        if kind == "compound":
            group.createVariable("casts", file.createCompoundType(np.dtype("f4,i4"), "record"))
        elif kind == "variable_length":
            group.createVariable("casts", file.createVLType("f4", "profile"))
        elif kind == "long_string":
            group.createVariable("casts", str)[0] = "x" * 4097
        else:
            group.createVariable("casts", "f4").history = np.zeros(2**17 + 1)
    with container.open_epoch(1) as epoch, pytest.raises(ValueError, match="'ocean/casts'"):
        import_netcdf(epoch, input_path)
    assert container.acquire_snapshot().list_objects() == []


@pytest.mark.parametrize("file_format", [name for name in DTYPES_BY_FORMAT if "NETCDF3" in name])
@pytest.mark.parametrize("fixed_length", [None, 3])
def test_truncated_file_is_refused(container, input_path, file_format, fixed_length):
    with netCDF4.Dataset(input_path, "w", format=file_format) as file:
        file.createDimension("time", fixed_length)
        for name, dtype in ("mask", "i1"), ("sst", "f4"):
            file.createVariable(name, dtype, "time")[:] = [1, 2, 3]
    os.truncate(input_path, input_path.read_bytes().rindex(np.array(3, ">f4").tobytes()) + 3)
    with pytest.raises(epochstore.InvalidArgumentError, match="input.nc' is truncated.*'sst'"):
        import_file(container, input_path)


@pytest.mark.parametrize("name", ["-sst", "sst ", "/sst", "a//b", "e\u0301", "x" * 256, "text"])
def test_failed_export_keeps_the_existing_file(container, output_path, name):
    output_path.write_bytes(b"previous")
    with container.open_epoch(1) as epoch:
        epoch.require_array("valid", 2)
        array = epoch.require_array(name, 1, "S3")
        array.attrs["_Encoding"] = "utf-8"
        array[0] = b"a\0b" if name == "text" else b"abc"
    with pytest.raises(epochstore.InvalidArgumentError, match=f"variable '{name}'"):
        export_file(container, output_path)
    assert list(output_path.parent.iterdir()) == [output_path]
    assert output_path.read_bytes() == b"previous"
    export_file(container, output_path, drop_variables=name)
    assert list(xarray.load_dataset(output_path)) == ["valid"]


def test_export_replaces_an_open_file_through_a_symbolic_link(container, input_path, output_path):
    xarray.Dataset({"old": 1.0}).to_netcdf(input_path)
    input_path.chmod(0o640)
    output_path.symlink_to(input_path)
    with container.open_epoch(1) as epoch:
        epoch.require_array("new", ())
    with netCDF4.Dataset(input_path) as previous_file:
        export_file(container, output_path)
        assert previous_file["old"][...] == 1.0
    assert output_path.is_symlink() and input_path.stat().st_mode & 0o777 == 0o640
    assert list(xarray.load_dataset(input_path)) == ["new"]
