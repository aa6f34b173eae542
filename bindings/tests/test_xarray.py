"""The xarray back end, Dask, and NetCDF import and export."""

import copy
import gc
import math
import pickle
import tracemalloc
import weakref
from pathlib import Path

import distributed
import numpy as np
import pytest
import xarray
from harness import list_pins, wait_until
from hypothesis import given, settings
from hypothesis import strategies as st
from xarray.testing import assert_identical

import epochstore
from epochstore.dataset import export_netcdf, import_netcdf, write_dataset

# From Debian's package ferret-datasets.
LEVITUS_PATH = Path("/usr/share/ferret-vis/data/levitus_climatology.cdf")


def make_dataset():
    temperature = np.random.default_rng(1).random((3, 4, 5))
    temperature[0, 1, 2] = np.nan
    dataset = xarray.Dataset(
        {
            "temperature": (("time", "y", "x"), temperature, {"units": "°C", "range": [0, 1]}),
            "packed": ("x", [0.5, 1.0, np.nan, 2.0, 2.5]),
            "is_ocean": ("y", [True, False, True, True]),
            "letter": ("station", ["a", "b"]),
            "scalar": 7,
        },
        coords={
            "time": np.array(["2000-01-01", "2000-01-02", "2001-06-01"], "datetime64[ns]"),
            "x": np.arange(5.0),
            "basin": ("y", ["Südsee", "", "Arctic", "Indian"]),
        },
        attrs={"title": "test", "sources": ["model", "buoys"]},
    )
    dataset["packed"].encoding = {"dtype": "int16", "scale_factor": 0.5, "_FillValue": -1}
    return dataset


def commit_dataset(container, dataset):
    with container.open_epoch(container.get_next_epoch()) as epoch:
        write_dataset(epoch, dataset)


def open_dataset(container, **options):
    return xarray.open_dataset(container.acquire_snapshot(), engine="epochstore", **options)


def start_dask_cluster(output_directory, worker_count, **options):
    return distributed.Client(
        n_workers=worker_count,
        threads_per_worker=2,
        host="tcp://127.0.0.1",
        dashboard_address=None,
        scheduler_kwargs={"dashboard_address": "127.0.0.1:0"},
        local_directory=output_directory,
        **options,
    )


@pytest.mark.parametrize("is_chunked", [False, True])
def test_dataset_round_trip(container, is_chunked, monkeypatch):
    monkeypatch.setattr("epochstore.dataset._SLAB_BYTES", 128)
    commit_dataset(container, make_dataset().chunk(x=2) if is_chunked else make_dataset())
    assert_identical(open_dataset(container), make_dataset())
    assert "packed" not in open_dataset(container, drop_variables="packed")


def test_variable_replaces_shape_and_attributes_of_its_predecessor(container):
    commit_dataset(container, make_dataset()[["packed"]].drop_vars("x"))
    replacement = xarray.DataArray([1, -1, 3], dims="z", name="packed")
    commit_dataset(container, replacement.to_dataset())
    assert_identical(open_dataset(container)["packed"], replacement)


def test_lazy_indexing_matches_xarray(container):
    expected = make_dataset()["temperature"]
    commit_dataset(container, make_dataset())
    stored = open_dataset(container, cache=False)["temperature"]

    def make_indexer(length):
        integers = st.integers(-length, length - 1)
        return integers | st.slices(length) | st.lists(integers, min_size=1, max_size=3)

    @given(st.tuples(*map(make_indexer, expected.shape)))
    def check_indexing(index):
        assert_identical(stored[index], expected[index])

    check_indexing()


def test_open_reads_no_data_and_names_dimensions(container):
    with container.open_epoch(1) as epoch:
        epoch.require_array("ocean", (10**6, 10**6))[5, 7] = 1
        epoch.require_key_value("metadata")
    dataset = xarray.open_dataset(container.acquire_snapshot())
    assert list(dataset) == ["ocean"]
    assert dataset["ocean"].isel(ocean_dim_0=5, ocean_dim_1=[0, 7]).values.tolist() == [0, 1]


def test_deep_copy_keeps_the_pin(container):
    commit_dataset(container, make_dataset())
    dataset = copy.deepcopy(open_dataset(container))
    assert len(list_pins(container)) == 1
    restored = pickle.loads(pickle.dumps(dataset))
    assert_identical(restored, make_dataset())


@pytest.mark.filterwarnings("ignore:The specified chunks separate")
@pytest.mark.parametrize("scheduler", ["processes", "distributed"])
def test_dask_processes_read_the_pinned_epoch(container, scheduler, output_directory):
    values = np.arange(4000.0).reshape(40, 100)
    commit_dataset(container, xarray.Dataset({"field": (("y", "x"), values)}))
    dataset = open_dataset(container, chunks={"y": 5})
    for _ in range(4):
        commit_dataset(container, xarray.Dataset({"field": (("y", "x"), -values)}))
    sums = xarray.concat([dataset, open_dataset(container, chunks={"y": 5})], "epoch").sum("x")

    if scheduler == "processes":
        result = sums.compute(scheduler="processes", num_workers=3)
    else:
        with start_dask_cluster(output_directory, worker_count=2):
            result = sums.compute()
    np.testing.assert_array_equal(result["field"], [values.sum(1), -values.sum(1)])


def check_netcdf_round_trip(container, source_path, output_path):
    with container.open_epoch(1) as epoch:
        import_netcdf(epoch, source_path)
    with container.acquire_snapshot() as snapshot, xarray.open_dataset(source_path) as expected:
        assert_identical(xarray.open_dataset(snapshot, engine="epochstore"), expected)
        export_netcdf(snapshot, output_path)
        assert_identical(xarray.load_dataset(output_path), expected)


def test_netcdf_round_trip(container, output_directory):
    make_dataset().to_netcdf(output_directory / "source.nc")
    check_netcdf_round_trip(container, output_directory / "source.nc", output_directory / "copy.nc")


def test_levitus_climatology_round_trip(container, output_directory, monkeypatch):
    monkeypatch.setattr("epochstore.dataset._SLAB_BYTES", 1 << 20)
    check_netcdf_round_trip(container, LEVITUS_PATH, output_directory / "copy.nc")
    assert_identical(
        xarray.load_dataset(output_directory / "copy.nc", decode_cf=False),
        xarray.load_dataset(LEVITUS_PATH, decode_cf=False),
    )


def test_container_opens_by_name_and_is_pinned_until_close(client, container):
    for value in 1, 2:
        write_dataset(container, xarray.Dataset({"field": ("x", [value])}))
    container.create_named_snapshot("first", 1)
    named_snapshots = list_pins(container)
    for source, options, expected in [
        (container.name, {}, 2),
        (container.name, {"epoch": 1, "config_path": client.config_path}, 1),
        (container, {"snapshot_name": "first", "time_to_live": 600}, 1),
    ]:
        with xarray.open_dataset(source, engine="epochstore", **options) as dataset:
            pickle.loads(pickle.dumps(dataset)).close()
            assert len(list_pins(container)) == len(named_snapshots) + 1
            assert dataset.load()["field"].item() == dataset.encoding["epoch"] == expected
            assert dataset.encoding["source"] == container.name
        assert [entry["name"] for entry in list_pins(container)] == ["first"]
        assert_identical(pickle.loads(pickle.dumps(dataset)), dataset)


def test_failed_open_leaves_no_pin(container):
    write_dataset(container, xarray.Dataset({"time": ("time", [1], {"units": "days since never"})}))
    with pytest.raises(ValueError, match="never") as failure:
        xarray.open_dataset(container.name, engine="epochstore")
    assert list_pins(container) == [], failure
    with pytest.raises(epochstore.NotFoundError, match="absent"):
        xarray.open_dataset("absent", engine="epochstore")
    with pytest.raises(epochstore.InvalidArgumentError, match="expected a Snapshot"):
        xarray.open_dataset(Path(container.name), engine="epochstore")
    with pytest.raises(epochstore.InvalidArgumentError, match="epoch is 1"):
        open_dataset(container, epoch=1)


@pytest.mark.parametrize("opens_by_name", [False, True])
def test_dask_distinguishes_epochs_of_one_container(container, opens_by_name):
    source = container.name if opens_by_name else container
    datasets = []
    for value in 1, 5:
        write_dataset(container, xarray.Dataset({"field": ("x", [value])}, {"x": [0]}))
        datasets.append(xarray.open_dataset(source, engine="epochstore", chunks={}))
    assert (datasets[1] - datasets[0])["field"].values.tolist() == [4]


def test_pointwise_indexing_matches_xarray(container):
    expected = xarray.DataArray(np.arange(360).reshape(3, 4, 5, 6), dims=[*"tzyx"], name="field")
    write_dataset(container, expected.to_dataset())
    stored = open_dataset(container, cache=False)["field"]

    def make_indexer(length):
        integers = st.integers(-length, length - 1)
        vectors = st.lists(integers, min_size=2, max_size=2)
        matrices = st.lists(vectors, min_size=2, max_size=2)
        return st.one_of(
            integers,
            st.slices(length).filter(lambda item: range(length)[item]),
            st.builds(xarray.Variable, st.sampled_from("ab"), vectors),
            st.builds(xarray.Variable, st.permutations("ab"), matrices),
        )

    @settings(max_examples=300)
    @given(st.tuples(*map(make_indexer, expected.shape)), st.permutations(expected.dims))
    def check_indexing(index, order):
        indexers = dict(zip(expected.dims, index, strict=True))
        assert_identical(stored[index].T, expected[index].T)
        # xarray cannot select a scalar from a lazily transposed array of any back end.
        if expected[index].ndim > 0:
            actual = stored.transpose(*order)[indexers]
            assert_identical(actual, expected.transpose(*order)[indexers])

    check_indexing()


def test_pointwise_indexing_needs_no_outer_product(container):
    shape = (50, 3600, 7200)
    indexes = tuple(np.random.default_rng(length).integers(0, length, 500) for length in shape)
    with container.open_epoch(1) as epoch:
        epoch.require_array("field", shape)[indexes] = np.arange(500)
    stored = open_dataset(container)["field"]
    tracemalloc.start()
    try:
        values = stored[tuple(xarray.Variable("point", index) for index in indexes)].values
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    np.testing.assert_array_equal(values, np.arange(500))
    assert peak_bytes < 10 << 20


def test_dask_chunks_merge_stored_chunks(container):
    shapes = {"ocean": (50, 3600, 7200), "series": (10**9,), "small": (30, 40), "empty": (0, 5)}
    with container.open_epoch(1) as epoch:
        arrays = {name: epoch.require_array(name, shape) for name, shape in shapes.items()}
    dataset = open_dataset(container, chunks={})
    assert dataset["small"].data.npartitions == dataset["empty"].data.npartitions == 1
    for name in "ocean", "series":
        data = dataset[name].data
        assert 16 << 20 <= 8 * math.prod(data.chunksize) <= 32 << 20
        for lengths, stored_length in zip(data.chunks, arrays[name].chunk_shape, strict=True):
            assert all(length % stored_length == 0 for length in lengths[:-1])


def test_object_array_of_numbers_is_exact_or_refused(container):
    def write_objects(*items):
        write_dataset(container, xarray.Dataset({"field": ("x", np.array(items, object))}))
        return open_dataset(container)["field"].values

    assert write_objects(2**62 + 1, 3).tolist() == [2**62 + 1, 3]
    np.testing.assert_array_equal(write_objects(1, None, 2.5), [1, np.nan, 2.5])
    for items in (2**62 + 1, 0.5), (np.int64(2**62 + 1), None), (2**70,):
        with pytest.raises(epochstore.InvalidArgumentError, match="'field'.*no numeric dtype"):
            write_objects(*items)


def test_multiindex_is_refused_with_advice(container):
    dataset = make_dataset()[["temperature"]].stack(point=["y", "x"])
    with pytest.raises(epochstore.InvalidArgumentError, match=r"reset_index\('point'\)"):
        write_dataset(container, dataset)
    write_dataset(container, dataset.reset_index("point"))
    assert_identical(open_dataset(container), dataset.reset_index("point"))


@pytest.mark.parametrize("chunks", [None, {}])
def test_loaded_selection_of_a_closed_dataset_keeps_no_client(container, chunks):
    commit_dataset(container, xarray.Dataset({"sst": (("y", "x"), [[1, 2]])}))
    source = epochstore.connect().open_container(container.name)
    reference = weakref.ref(source._client)
    with xarray.open_dataset(source, chunks=chunks) as dataset:
        selection = dataset.isel(y=0).load()
    del source, dataset
    wait_until(lambda: gc.collect() >= 0 and reference() is None)
    assert selection["sst"].values.tolist() == [1, 2]
