"""Masks are kept if they appear only when a value is converted to an array."""

import collections

import dask
import dask.array
import numpy as np
import pandas
import pytest
import xarray

import epochstore
from epochstore.dataset import write_dataset

MASKED = np.ma.masked_equal([10.0, -999.0], -999.0)


class MaskedSource:
    """Like a netCDF4 variable."""

    def __array__(self, dtype=None, copy=None):
        return MASKED


def make_lazy_array():
    return dask.array.from_delayed(dask.delayed(lambda: MASKED)(), (2,), float)


SOURCES = {
    "dask": make_lazy_array,
    "list of dask arrays": lambda: [make_lazy_array()],
    "list of variables": lambda: [MaskedSource()],
    "deque": lambda: collections.deque([MASKED]),
}


@pytest.mark.parametrize("source", SOURCES)
def test_assignment_keeps_the_mask(container, source):
    with container.open_epoch(1) as epoch:
        epoch.require_array("sst", (1, 2), fill_value=-1)[:] = SOURCES[source]()
        with pytest.raises(epochstore.InvalidArgumentError, match="masked"):
            epoch.require_array("count", (1, 2))[:] = SOURCES[source]()
    with container.acquire_snapshot() as snapshot:
        assert snapshot.open_array("sst")[:].tolist() == [[10, -1]]


@pytest.mark.parametrize(
    "encoding",
    [{"_FillValue": 1e20}, {"dtype": "int16", "scale_factor": 0.5, "_FillValue": -32767}],
)
def test_write_dataset_keeps_the_masks_of_dask_blocks(container, encoding):
    variable = xarray.Variable("x", make_lazy_array(), encoding=encoding)
    write_dataset(container, xarray.Dataset({"sst": variable}))
    actual = xarray.load_dataset(container, engine="epochstore")["sst"].values
    np.testing.assert_array_equal(actual, [10, np.nan])


@pytest.mark.parametrize("dtype", ["U4", "O", "S4"])
def test_write_dataset_keeps_or_refuses_the_masks_of_text_blocks(container, dtype):
    block = dask.delayed(np.ma.MaskedArray)(np.array(["argo", "bad"], dtype), [False, True])
    dataset = xarray.Dataset({"platform": ("x", dask.array.from_delayed(block, (2,), dtype))})
    if dtype == "S4":
        with pytest.raises(epochstore.InvalidArgumentError, match="'platform' has masked"):
            write_dataset(container, dataset)
        return
    write_dataset(container, dataset)
    actual = xarray.load_dataset(container, engine="epochstore")["platform"]
    assert actual.isnull().values.tolist() == [False, True]


def test_data_frame_with_mixed_columns_keeps_its_integers(container):
    frame = pandas.DataFrame({"cell_id": [2**60 + 1], "depth": [4.0]})
    with container.open_epoch(1) as epoch:
        epoch.require_array("cells", (1, 2), "i8")[:] = frame
        with pytest.raises(epochstore.InvalidArgumentError, match=str(2**60 + 1)):
            epoch.require_array("rounded", (1, 2), "f8")[:] = frame
    with container.acquire_snapshot() as snapshot:
        assert snapshot.open_array("cells")[:].tolist() == [[2**60 + 1, 4]]
