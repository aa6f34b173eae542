"""NetCDF conversions with a full disk, a file that changes, or types that the library misreads."""

import os
import shutil

import h5py
import netCDF4
import numpy as np
import pytest
import scipy.io
import xarray
from harness import make_python_command, run_command
from numpy.testing import assert_array_equal

import epochstore
from epochstore._netcdf import reader as netcdf_reader
from epochstore._netcdf import writer as netcdf_writer
from epochstore.dataset import export_netcdf, import_netcdf, write_dataset


def commit_file(container, path):
    with container.open_epoch(container.get_next_epoch()) as epoch:
        import_netcdf(epoch, path)


def write_classic_file(path):
    with netCDF4.Dataset(path, "w", format="NETCDF3_CLASSIC") as file:
        file.createDimension("time", None)
        file.createDimension("x", 3000)
        file.createVariable("sst", "f8", ("time", "x"))[:] = np.full((4, 3000), 280.0)
        file.createVariable("depth", "f8", ("x",))[:] = np.arange(1.0, 3001)
    return path


def test_failure_of_any_write_leaves_the_existing_file(
    container, output_directory, make_fault_environment
):
    path = write_classic_file(output_directory / "ocean.nc")
    commit_file(container, path)
    source = f"""
        import ctypes, itertools, pathlib
        from epochstore.dataset import export_netcdf
        path = pathlib.Path({str(path)!r})
        expected = path.read_bytes()
        for write_count in itertools.count():
            ctypes.c_int.in_dll(ctypes.CDLL(None), "remaining_write_count").value = write_count
            try:
                export_netcdf(container.acquire_snapshot(), path)
                break
            except OSError:
                assert path.read_bytes() == expected
        assert write_count > 0 and path.read_bytes() == expected
    """
    environment = make_fault_environment(FULL_DISK_PATH=str(output_directory))
    run_command(*make_python_command(container, source), env=environment)


def test_failed_export_frees_its_space(container, output_directory):
    dataset = xarray.Dataset({"sst": ("x", np.ones(2 << 20))})
    dataset.encoding["unlimited_dims"] = {"x"}
    write_dataset(container, dataset)
    source = f"""
        import os, pathlib, pytest, resource
        from epochstore.dataset import export_netcdf
        snapshot = container.acquire_snapshot()
        snapshot.open_array("sst")[:]
        resource.setrlimit(resource.RLIMIT_FSIZE, (8 << 20, 8 << 20))
        with pytest.raises(epochstore.IoError):
            export_netcdf(snapshot, {str(output_directory / "ocean.nc")!r})
        for link in pathlib.Path("/proc/self/fd").iterdir():
            if {str(output_directory)!r} in os.path.realpath(link):
                assert link.stat().st_size == 0
    """
    run_command(*make_python_command(container, source))


def test_variable_above_the_classic_limit_selects_netcdf4(container, output_directory, monkeypatch):
    path = write_classic_file(output_directory / "ocean.nc")
    with container.open_epoch(1) as epoch:
        import_netcdf(epoch, path)
        epoch.require_array("temperature", (270, 1000, 1000))
    monkeypatch.setattr(netcdf_writer, "list_slabs", lambda *_: [])  # Saves 2 GB of values.
    export_netcdf(container.acquire_snapshot(), path)
    with netCDF4.Dataset(path) as file:
        assert (file.file_format, file["temperature"].shape) == ("NETCDF4", (270, 1000, 1000))


def test_file_that_is_truncated_during_the_import_aborts_the_epoch(
    container, output_directory, monkeypatch
):
    path = write_classic_file(output_directory / "ocean.nc")
    monkeypatch.setattr(netcdf_reader, "check_classic_file_size", lambda _: os.truncate(path, 0))
    with (
        pytest.raises(epochstore.EpochAbortedError),
        container.open_epoch(1) as epoch,
        pytest.raises(epochstore.ConflictError, match="changed during the import"),
    ):
        import_netcdf(epoch, path)


def test_file_that_was_rewritten_while_xarray_has_it_open(container, output_directory):
    paths = output_directory / "a.nc", output_directory / "b.nc"
    for path, value in zip(paths, [10, 20], strict=True):
        xarray.Dataset({"sst": ("x", [value], {"version": value})}).to_netcdf(
            path, engine="netcdf4"
        )
    with xarray.open_dataset(paths[0], engine="netcdf4"):
        shutil.copyfile(paths[1], paths[0])
        commit_file(container, paths[0])
    xarray.testing.assert_identical(xarray.load_dataset(container), xarray.load_dataset(paths[1]))


def test_file_that_this_process_is_writing_is_read_with_its_cached_values(
    container, output_directory
):
    path = output_directory / "history.nc"
    with netCDF4.Dataset(path, "w") as file:
        file.createDimension("x", 1000)
        file.createVariable("sst", "f8", ("x",), chunksizes=(100,))[:] = 1
    with netCDF4.Dataset(path, "a") as file:
        file["sst"][:] = 2
        commit_file(container, path)
    assert set(xarray.load_dataset(container)["sst"].values) == {2}


def test_virtual_dataset_is_not_read_from_a_copy(container, output_directory):
    path, layout = output_directory / "joined.nc", h5py.VirtualLayout((2,), "f8")
    with h5py.File(output_directory / "tile.nc", "w") as file:
        file["sst"] = [5.0, 6.0]
    layout[:] = h5py.VirtualSource("tile.nc", "sst", (2,))
    with h5py.File(path, "w") as file:
        file.create_virtual_dataset("sst", layout)
    with netCDF4.Dataset(path), pytest.raises(epochstore.ConflictError, match="'sst'.*close"):
        commit_file(container, path)
    commit_file(container, path)
    assert xarray.load_dataset(container)["sst"].values.tolist() == [5, 6]


def check_import_is_refused(container, path, name):
    """Uses another process, which a wrong import can crash."""
    source = f"""
        import pytest
        from epochstore.dataset import import_netcdf
        with container.open_epoch(1) as epoch:
            with pytest.raises(epochstore.InvalidArgumentError, match={name!r}):
                import_netcdf(epoch, {str(path)!r})
    """
    run_command(*make_python_command(container, source))


def test_compound_of_arrays_is_not_a_complex_number(container, output_directory):
    path = output_directory / "spectrum.nc"
    with netCDF4.Dataset(path, "w") as file:
        dtype = np.dtype([("r", "f4", 8), ("i", "f4", 8)])
        file.createDimension("x", 1000)
        variable = file.createVariable("waves", file.createCompoundType(dtype, "pair"), ("x",))
        variable[:] = np.ones(1000, dtype)
    check_import_is_refused(container, path, "waves")


@pytest.mark.parametrize(
    ("dtype", "attribute_owner"),
    [("f2", None), ("f2", "/"), ("f2", "depth"), ("?", "depth"), ("c8", "depth"), ("c16", "/")],
)
def test_hdf5_type_that_netcdf_lacks_is_refused(
    container, output_directory, dtype, attribute_owner
):
    path = output_directory / "ocean.nc"
    with h5py.File(path, "w") as file:
        file["depth"] = [1.0, 2.0]
        if attribute_owner:
            file[attribute_owner].attrs["sst"] = np.ones(8, dtype)
        else:
            file.create_dataset("sst", data=np.ones(8, dtype), fillvalue=np.nan)
    if dtype == "f2" and attribute_owner and not netCDF4.__hdf5libversion__.startswith("1."):
        commit_file(container, path)  # HDF5 2 presents the attribute as float32.
        dataset = xarray.load_dataset(container)
        owner = dataset if attribute_owner == "/" else dataset[attribute_owner]
        assert_array_equal(owner.attrs["sst"], np.ones(8, "f4"), strict=True)
    else:
        check_import_is_refused(container, path, "sst")


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("fill_value", [np.float64("nan"), np.float64(1e37), np.int16([-1, -2])])
def test_fill_value_that_is_no_element_beside_a_missing_value(
    container, output_directory, fill_value
):
    path = output_directory / "packed.nc"
    with scipy.io.netcdf_file(path, "w") as file:
        file.createDimension("x", 2)
        variable = file.createVariable("sst", "i2", ("x",))
        variable[:] = [1, -32767]
        variable._FillValue = fill_value
        variable.missing_value = np.int16(-32767)
    commit_file(container, path)
    assert_array_equal(xarray.load_dataset(container)["sst"], [1, np.nan])
    assert_array_equal(
        container.acquire_snapshot().open_array("sst").attrs["_FillValue"], fill_value
    )


@pytest.mark.parametrize("scale_lengths", [(2, 4), (2,)])
def test_dataset_that_exceeds_its_dimension_scales_is_refused(
    container, output_directory, scale_lengths
):
    path = output_directory / "ocean.h5"
    with h5py.File(path, "w") as file:
        file["velocity"] = np.ones((2, 5))
        for axis, length in enumerate(scale_lengths):
            scale = file.create_dataset(f"scale{axis}", data=np.arange(length))
            scale.make_scale()
            file["velocity"].dims[axis].attach_scale(scale)
    check_import_is_refused(container, path, "velocity")


def test_scalar_dimension_scale_is_refused(container, output_directory):
    path = output_directory / "ocean.h5"
    with h5py.File(path, "w") as file:
        file.create_dataset("grid/depth", data=1.0).make_scale()
    check_import_is_refused(container, path, "grid/depth")


@pytest.mark.parametrize(("is_attribute", "shape"), [(False, ()), (False, (2, 3)), (True, (2,))])
def test_fixed_length_string_with_nul_is_refused(container, output_directory, is_attribute, shape):
    path, strings = output_directory / "ocean.h5", np.full(shape, b"ab", "S4")
    with h5py.File(path, "w") as file:
        (file.attrs if is_attribute else file)["names"] = strings
    with container.open_epoch(1) as epoch:
        import_netcdf(epoch, path)
    strings.flat[-1] = b"a\0cd"
    with h5py.File(path, "w") as file:
        (file.attrs if is_attribute else file)["names"] = strings
    with pytest.raises(epochstore.InvalidArgumentError, match="names.*NUL"):
        commit_file(container, path)


def test_attributes_with_the_names_of_a_dimension_scale_are_imported(container, output_directory):
    path = output_directory / "ocean.h5"
    with h5py.File(path, "w") as file:
        file.create_dataset("x", data=[0]).make_scale("x")
        file["sst"] = [1.0]
        file["sst"].attrs.update(NAME="température", CLASS=np.bytes_("prognostic"))
        file.attrs["NAME"] = "ocean"
    commit_file(container, path)
    with container.acquire_snapshot() as snapshot:
        assert dict(snapshot.open_array("sst").attrs) == {
            "NAME": "température",
            "CLASS": "prognostic",
        }
        assert dict(snapshot.attrs) == {"NAME": "ocean"}
        assert not snapshot.open_array("x").attrs


def test_attributes_with_one_path_are_refused(container, output_directory):
    path = output_directory / "ocean.h5"
    with h5py.File(path, "w") as file:
        file.attrs["grid/step"] = 1
        file.create_group("grid").attrs["step"] = 2
    check_import_is_refused(container, path, "grid/step")


@pytest.mark.filterwarnings("ignore:.*multiple fill values")
@pytest.mark.parametrize("attribute_name", ["missing_value", "_FillValue"])
def test_rounded_marker_is_converted_once_its_variable_changes(
    container, output_directory, attribute_name
):
    path = output_directory / "ocean.nc"
    with scipy.io.netcdf_file(path, "w") as file:
        file.createDimension("x", 2)
        for name in "unchanged", "punched":
            variable = file.createVariable(name, "f4", ("x",))
            variable[:] = [4, 1e20]
            setattr(variable, attribute_name, np.float64(1e20))
        variable = file.createVariable("marked", "f4", ("x",))
        variable[:] = [4, 1e20]
        variable.missing_value = np.float64(-9)
    commit_file(container, path)
    with container.open_epoch(2) as epoch:
        epoch.open_array("punched").punch(0)
        epoch.open_array("marked").attrs["missing_value"] = 1e20
    with container.acquire_snapshot() as snapshot:
        export_netcdf(snapshot, path)
    dataset = xarray.load_dataset(path)
    assert_array_equal(dataset["punched"], [np.nan, np.nan])
    assert_array_equal(dataset["marked"], [4, np.nan])
    assert dataset["unchanged"].encoding[attribute_name].dtype == "f8"


@pytest.mark.parametrize("other_attribute_count", [0, 20])  # HDF5 stores many in a B-tree.
def test_attributes_with_the_names_of_a_dimension_scale_are_exported(
    container, output_directory, other_attribute_count
):
    path = output_directory / "ocean.h5"
    expected = {f"a{index}": "text" for index in range(other_attribute_count)}
    expected |= {"CLASS": "GROUP", "NAME": "ocean"}
    with h5py.File(path, "w") as file:
        file.create_dataset("sst", data=[1.0]).attrs.update(expected)
        file.attrs.update(expected)
    commit_file(container, path)
    with container.acquire_snapshot() as snapshot:
        export_netcdf(snapshot, path)
    assert xarray.load_dataset(path)["sst"].values.tolist() == [1]
    with h5py.File(path) as file:
        for owner in file, file["sst"]:
            assert (owner.attrs["CLASS"], owner.attrs["NAME"]) == (b"GROUP", b"ocean")
    commit_file(container, path)
    with container.acquire_snapshot() as snapshot:
        assert dict(snapshot.open_array("sst").attrs) == expected


def test_classic_file_may_contain_the_signature_of_hdf5(container, output_directory):
    path = write_classic_file(output_directory / "ocean.nc")
    with path.open("r+b") as file:
        file.seek(512)
        file.write(b"\x89HDF\r\n\x1a\n")
    commit_file(container, path)
    assert xarray.load_dataset(container).identical(xarray.load_dataset(path))
