"""write_dataset() and the xarray back end keep every value, or refuse it by the variable's name."""

import os
import pickle

import dask.array
import numpy as np
import pytest
import xarray
from hypothesis import given, settings
from hypothesis import strategies as st
from numpy.testing import assert_allclose, assert_array_equal
from test_xarray import commit_dataset, open_dataset, start_dask_cluster
from xarray.testing import assert_identical

import epochstore
from epochstore.dataset import export_netcdf, write_dataset

PACKED_ENCODING = {"dtype": "i2", "scale_factor": 0.01, "add_offset": 10.0, "_FillValue": -1}


def load_both_ways(container, output_directory):
    """Returns the newest epoch as the back end reads it, and as its NetCDF export reads."""
    with container.acquire_snapshot() as snapshot:
        export_netcdf(snapshot, output_directory / "output.nc")
        return xarray.load_dataset(snapshot), xarray.load_dataset(output_directory / "output.nc")


@pytest.mark.filterwarnings("ignore::xarray.SerializationWarning", "ignore::RuntimeWarning")
def test_encoded_numbers_are_kept_or_refused(container):
    outcomes = set()
    encodings = st.fixed_dictionaries(
        {"dtype": st.sampled_from(["i1", "u1", ">i2", "i4", "f4", "f8"])},
        optional={
            "scale_factor": st.sampled_from([0.01, -2.0]),
            "_FillValue": st.sampled_from([0, 127, -999, 1e20]),
        },
    )
    numbers = st.integers(-300, 300).map(float) | st.floats(-2, 2) | st.floats()

    @settings(max_examples=150)
    @given(st.lists(numbers, min_size=1, max_size=3), encodings, st.booleans())
    def check_encoding(values, encoding, is_chunked):
        dataset = xarray.Dataset({"sst": ("x", values, {}, encoding)})
        try:
            commit_dataset(container, dataset.chunk(x=2) if is_chunked else dataset)
        except epochstore.InvalidArgumentError as error:
            assert "'sst'" in str(error)
            outcomes.add(("refused", is_chunked))
            return
        outcomes.add(("kept", is_chunked))
        tolerance = 1e-44 if "f" in encoding["dtype"] else abs(encoding.get("scale_factor", 0)) / 2
        assert_allclose(open_dataset(container)["sst"], values, rtol=2e-7, atol=tolerance)

    check_encoding()
    assert len(outcomes) == 4


@pytest.mark.parametrize("dtype", ["f4", "f8"])
@pytest.mark.parametrize("encoding", [PACKED_ENCODING, {"dtype": "f4", "missing_value": 1e20}])
def test_values_are_rounded_to_the_declared_precision(container, dtype, encoding):
    values = np.append(np.random.default_rng(1).uniform(10, 330, 10000), np.nan).astype(dtype)
    commit_dataset(container, xarray.Dataset({"sst": ("x", values, {}, encoding)}))
    actual = open_dataset(container)["sst"]
    assert actual.encoding["dtype"] == encoding["dtype"]
    assert_allclose(actual, values, atol=0.0051)


@pytest.mark.filterwarnings("ignore::xarray.SerializationWarning")
@pytest.mark.parametrize(
    "variable",
    [
        ("x", [1.0, 400.0], {}, PACKED_ENCODING),
        ("x", [1.0, 9.99], {}, PACKED_ENCODING),
        ("x", [1.0, np.nan], {}, {"dtype": "i4"}),
        ("x", [1.0, 1.5], {}, {"dtype": "i4", "_FillValue": -1}),
        ("x", [1, 2**53 + 1], {}, {"_FillValue": -1}),
        ("x", [1, 2], {"comment": None}),
        ("x", np.array(["a", 1], object)),
        ("x", np.array(["a", "b\0"], object)),
        ("x", ["a", "b" * 4097]),
        ("x", np.zeros(2, "f4,f4")),
        ((7,), [1, 2]),
    ],
)
def test_refused_dataset_changes_nothing(container, variable):
    expected = xarray.Dataset({"first": ("x", [1.0, 2.0]), "sst": ("x", [18.0, 20.0])})
    commit_dataset(container, expected)
    with container.open_epoch(2) as epoch, pytest.raises(epochstore.Error, match="'sst'"):
        write_dataset(epoch, xarray.Dataset({"first": ("x", [3.0, 4.0]), "sst": variable}))
    assert container.get_committed_epoch() == 2
    assert_identical(open_dataset(container), expected)


def test_failed_computation_aborts_the_epoch(container):
    values = dask.array.ones(2).map_blocks(lambda block: 1 // 0, meta=np.ones(0))
    with (
        pytest.raises(epochstore.EpochAbortedError, match="ZeroDivisionError"),
        container.open_epoch(1) as epoch,
        pytest.raises(ZeroDivisionError),
    ):
        write_dataset(epoch, xarray.Dataset({"sst": ("x", values)}))
    assert container.get_committed_epoch() == 0


@pytest.mark.filterwarnings("ignore:Time.* can't be serialized faithfully")
@pytest.mark.parametrize("is_chunked", [False, True])
@pytest.mark.parametrize(
    "values",
    [
        np.array(["a", "Tromsø", ""], object),
        np.array(["", "_", np.nan], object),
        np.array([np.nan, "", "run10"], object),
        np.array([b"ab", b"", b"\xff\0c"]),
        np.array([True, False, True]),
        np.array([1, -2, 3], ">i4"),
        np.array(["2000-01-01", "2000-01-01T00:00:00.000000001", "NaT"], "M8[ns]"),
        np.array(["2000-01-01", "2000-01-01T00:00:01", "NaT"], "M8[s]"),
        np.array([86400, 1, "NaT"], "m8[s]"),
        xarray.date_range("0001-01-01", periods=3, freq="7s", calendar="noleap").values,
    ],
    ids=lambda values: str(values.dtype),
)
def test_appended_values_do_not_inherit_a_narrow_encoding(
    container, output_directory, values, is_chunked
):
    expected = xarray.Dataset({"field": ("x", values), "other": ("x", [1, 2, 3])})
    commit_dataset(container, expected.isel(x=[0]))
    dataset = xarray.concat([open_dataset(container).load(), expected.isel(x=[1, 2])], "x")
    commit_dataset(container, dataset.chunk(x=2) if is_chunked else dataset)
    for actual in load_both_ways(container, output_directory):
        assert_identical(actual, expected)


def test_times_and_bounds_are_exact_despite_a_float32_encoding(container, output_directory):
    times = np.array(["2020-01-01T00:00:01", "2020-01-01T00:00:03"], "M8[ns]")
    encoding = {"units": "days since 1850-01-01", "dtype": "f4"}
    expected = xarray.Dataset(
        {"bounds": (("time", "side"), times[:, None] + [0, 10**9], {"long_name": "time"})},
        {"time": ("time", times, {"bounds": "bounds", "long_name": "time"}, encoding)},
    )
    commit_dataset(container, expected)
    for actual in load_both_ways(container, output_directory):
        assert_identical(actual, expected)
        assert actual["bounds"].encoding["units"] == actual["time"].encoding["units"]


def test_separate_calls_keep_coordinates_dimensions_and_types(container, output_directory):
    dtype = np.dtype("u1", metadata={"enum": {"sea": 0, "land": 1}, "enum_name": "surface"})
    first = xarray.Dataset({"mask": ("time", np.uint8([0, 1]), {}, {"dtype": dtype})})
    first.coords["depth"] = "z", [5.0]
    first.encoding["unlimited_dims"] = {"time"}
    second = xarray.Dataset(coords={"latitude": ("y", [60.0])})
    commit_dataset(container, first)
    commit_dataset(container, second)
    for actual in load_both_ways(container, output_directory):
        assert_identical(actual, first.merge(second))
        assert actual.encoding["unlimited_dims"] == {"time"}
        assert actual["mask"].encoding["dtype"].metadata == dtype.metadata


def test_single_bytes_keep_their_shape(container):
    expected = xarray.Dataset({"quality": ("level", np.array([b"1", b"4"]))})
    commit_dataset(container, expected)
    assert_array_equal(open_dataset(container)["quality"], expected["quality"], strict=True)


@pytest.mark.parametrize(
    ("dtype", "fill_value", "attributes"),
    [
        ("f4", 1e20, {}),
        ("i2", -999, {}),
        ("f4", 1e20, {"_FillValue": 1e20}),
        # Earlier versions stored every dataset with fill_value 0.
        ("f4", 0, {"_FillValue": 1e20}),
        ("f8", 0, {"_FillValue": np.nan}),
        ("i2", 0, {"missing_value": -999}),
    ],
)
def test_unwritten_elements_are_missing(container, output_directory, dtype, fill_value, attributes):
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("sst", 5, dtype, chunk_shape=4, fill_value=fill_value)
        array.attrs.update(attributes)
        array[:3] = [0, 10, 20]
        array.punch(2)
    dataset = open_dataset(container)
    unpickled = pickle.loads(pickle.dumps(dataset))
    for actual in unpickled, *load_both_ways(container, output_directory):
        assert_array_equal(actual["sst"], [0, 10, np.nan, np.nan, np.nan])


def test_masking_does_not_round_large_integers(container):
    with container.open_epoch(1) as epoch:
        epoch.require_array("cell_id", 3, "i8", fill_value=1 - 2**63)[:2] = [2**53 + 1, 7]
    assert_array_equal(open_dataset(container)["cell_id"][1:], [7, np.nan])
    with pytest.raises(epochstore.InvalidArgumentError, match="mask_and_scale.*'cell_id'"):
        open_dataset(container)["cell_id"][0].load()
    assert open_dataset(container, mask_and_scale=False)["cell_id"][0].item() == 2**53 + 1


def test_conflicting_dimension_lengths_do_not_commit(container):
    expected = xarray.Dataset({"heat": ("time", [1.0]), "salt": ("time", [2.0])})
    commit_dataset(container, expected)
    longer = expected.pad(time=1)
    with pytest.raises(epochstore.InvalidArgumentError, match="'time'.* 3 .*'heat'.* 1 .*'salt'"):
        commit_dataset(container, longer[["heat"]])
    assert_identical(open_dataset(container), expected)

    epoch = container.open_epoch(3)
    write_dataset(epoch, longer[["heat"]])
    with pytest.raises(epochstore.InvalidArgumentError, match="'time'"):
        epoch.commit()
    write_dataset(epoch, longer[["salt"]])
    # Epoch 4 is checked against epoch 3, which is still undecided.
    next_epoch = container.open_epoch(4)
    write_dataset(next_epoch, longer[["heat"]])
    future = next_epoch.commit_async()
    epoch.commit()
    assert future.result().epoch == 4
    assert_identical(open_dataset(container), longer)


def test_snapshot_with_conflicting_dimension_lengths_opens(container, output_directory):
    with container.open_epoch(1) as epoch:
        for name, length in ("heat", 3), ("salt", 3), ("time", 2), ("wind", 2):
            epoch.require_array(name, length, dimension_names=["time"])[:] = range(length)
    for actual in load_both_ways(container, output_directory):
        assert actual.sizes == {"time": 2, "time_3": 3}
        assert actual["salt"].values.tolist() == [0, 1, 2]


def test_dimension_with_the_name_of_a_scalar_opens(container):
    with container.open_epoch(1) as epoch:
        epoch.require_array("time", ())
        epoch.require_array("heat", 3, dimension_names=["time"])
    assert open_dataset(container).sizes == {"time_dim": 3}


def test_loaded_dataset_does_not_need_its_snapshot(container):
    expected = xarray.Dataset({"sst": ("x", [1.0])})
    commit_dataset(container, expected)
    pickled = pickle.dumps(open_dataset(container).load())
    assert container.name.encode() not in pickled
    assert_identical(pickle.loads(pickled), expected)


def test_dask_workers_compute_the_dataset(container, output_directory, monkeypatch):
    monkeypatch.setattr("epochstore.dataset._SLAB_BYTES", 4)
    with start_dask_cluster(output_directory, worker_count=1):
        process_ids = dask.array.zeros(5, chunks=2).map_blocks(lambda block: block + os.getpid())
        indexes = dask.array.arange(5, chunks=2).persist()
        commit_dataset(container, xarray.Dataset({"pid": ("x", process_ids), "i": ("x", indexes)}))
    actual = open_dataset(container)
    assert actual["i"].values.tolist() == [0, 1, 2, 3, 4]
    assert not {0, os.getpid()} & set(actual["pid"].values)


def test_reversed_slice_that_starts_before_the_array_is_empty(container):
    values = np.ones((7, 3))
    variables = {
        "plain": (("y", "x"), values),
        "scaled": (("y", "x"), values, {}, {"scale_factor": 2.0}),
    }
    write_dataset(container, xarray.Dataset(variables))
    with xarray.open_dataset(container, cache=False) as dataset:
        for variable in dataset.values():
            for columns in slice(None), 1, [0, 2]:
                assert variable[-8::-1, columns].values.shape == values[-8::-1, columns].shape


@pytest.mark.parametrize("key", ["_FillValue", "missing_value"])
@pytest.mark.parametrize(
    ("dtype", "marker"), [("i4", 1 - 2**31), ("i4", -(2**31)), ("u4", 2**32 - 2), ("i8", 2 - 2**63)]
)
@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_integers_that_unpack_to_float32_are_masked_exactly(container, dtype, marker, key):
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("sst", 3, dtype)
        array.attrs.update({"scale_factor": np.float32(0.5), key: np.dtype(dtype).type(marker)})
        array[:] = [5, marker, marker + 1]
    expected = np.array([2.5, np.nan, marker / 2], "f4")
    for chunks in 1, None:
        actual = xarray.load_dataset(container, chunks=chunks)["sst"]
        np.testing.assert_array_equal(actual.values, expected, strict=True)
    for variable in actual[:2], actual[:2].chunk(1):
        write_dataset(container, variable.to_dataset())
        with xarray.open_dataset(container) as dataset:
            assert np.isnan(dataset["sst"][1].values)
            np.testing.assert_array_equal(dataset["sst"].values, expected[:2], strict=True)


@pytest.mark.filterwarnings("ignore:variable 'sst' has multiple fill values")
@pytest.mark.parametrize(
    ("dtype", "marker", "attributes"),
    [
        ("i4", -9, {"_FillValue": np.int32(-9), "missing_value": "-9"}),
        ("i4", -(2**31), {"_Unsigned": "true", "missing_value": np.uint32(2**31)}),
        ("u4", 2**32 - 1, {"_Unsigned": "false", "missing_value": np.int32(-1)}),
    ],
)
def test_packed_integers_are_masked_in_their_stored_dtype(container, dtype, marker, attributes):
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("sst", 2, dtype)
        array.attrs.update(attributes | {"scale_factor": np.float32(0.5)})
        array[:] = [5, marker]
    np.testing.assert_array_equal(xarray.load_dataset(container)["sst"], [2.5, np.nan])
