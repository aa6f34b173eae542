"""Every interface shows random datasets as the engine shows their single epochs, or refuses."""

import uuid

import dask
import dask.array
import numpy as np
import pytest
import xarray
from mount_support import mount_snapshot
from test_dataset_round_trips import draw_item, load_all_ways

import epochstore
from epochstore.dataset import write_dataset

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning", "ignore::UserWarning")

LENGTH = 3  # Of all dimensions, so that no shape reveals a transposition.
EPOCH_COUNT = 3
VARIABLE_COUNT = 24
KINDS = ["float", "packed", "integer", "text", "time", "duration", "boolean"]


def draw_variable(generator, kind, dimensions):
    shape = (LENGTH,) * len(dimensions)
    numbers = generator.integers(0, 100, shape)
    is_missing = (generator.random(shape) < 0.3) & (kind != "boolean")
    is_missing.flat[0] = False
    attributes, encoding = {}, {}
    if kind == "text":
        values = np.char.add("é", numbers.astype("U2"))
    elif kind == "boolean":
        values = numbers < 50
    elif kind == "duration":
        values = numbers.astype("m8[h]").astype("m8[ns]")
    elif kind == "time":
        values = (np.datetime64("2000-01-01") + numbers).astype("M8[ns]")
        encoding = draw_item(generator, {}, {"units": "hours since 1990-01-01", "dtype": "f8"})
    else:
        values, attributes = numbers.astype("f8"), {"units": draw_item(generator, *"mmmmmK")}
        if kind != "float":
            marker = draw_item(generator, "_FillValue", "missing_value")
            encoding = {"dtype": draw_item(generator, "i2", "i4"), marker: -999}
        if kind == "packed":
            encoding |= {"scale_factor": draw_item(generator, 0.5, 0.25), "add_offset": 8.0}
    data = np.ma.MaskedArray(values, is_missing)
    if generator.random() < 0.3:
        data = dask.array.from_delayed(dask.delayed(data.copy)(), shape, data.dtype)
    variable = xarray.Variable(dimensions, data, attributes, encoding)
    return variable.transpose() if generator.random() < 0.2 else variable


def draw_epochs(generator):
    choices = [("x",), ("y",), ("y", "x"), ("z", "y", "x")]
    types = [
        (draw_item(generator, *KINDS), draw_item(generator, *choices))
        for _ in range(VARIABLE_COUNT)
    ]
    for _ in range(EPOCH_COUNT):
        coordinates = {
            "y": ("y", np.arange(LENGTH)[:: draw_item(generator, 1, 1, -1)]),
            "z": ("z", np.arange(LENGTH), {"units": draw_item(generator, "m", "m", "km")}),
        }
        variables = {f"v{n}": draw_variable(generator, *item) for n, item in enumerate(types)}
        yield xarray.Dataset(variables, coordinates)


def describe_array(array, attribute_names=("units",)):
    """Lists the labels and the values, with None for the missing ones."""
    variable = array.variable.compute()
    values = variable.values
    if values.dtype.kind in "mM":
        values = values.astype(f"{values.dtype.kind}8[s]")
    return {
        "dimensions": array.dims,
        "values": np.where(variable.isnull(), None, values.astype(object)).tolist(),
        "attributes": {
            name: np.asarray(array.attrs.get(name)).tolist() for name in attribute_names
        },
        "coordinates": {
            name: (array[name].values.tolist(), array[name].attrs.get("units"))
            for name in array.dims
            if name in array.coords
        },
    }


def write_epochs(client, generator):
    container = client.create_container(uuid.uuid4().hex, retain_count=EPOCH_COUNT)
    for dataset in draw_epochs(generator):
        write_dataset(container, dataset)
        stored = xarray.load_dataset(container)
        for name, array in dataset.compute().items():
            assert describe_array(stored[name]) == describe_array(array), name
    return container


@pytest.mark.parametrize("seed", range(3))
def test_exports_and_mount_equal_the_engine(client, output_directory, seed):
    container = write_epochs(client, np.random.default_rng(seed))
    expected, *others = load_all_ways(container, output_directory)
    with mount_snapshot(container.name, output_directory / "mount") as mount:
        others.append(xarray.load_dataset(mount.path / "arrays.nc"))
    for index, actual in enumerate(others):
        for name, array in expected.items():
            assert describe_array(actual[name]) == describe_array(array), (index, name)


@pytest.mark.parametrize("options", [{}, {"mask_and_scale": False}, {"decode_cf": False}])
@pytest.mark.parametrize("seed", range(3))
def test_history_equals_each_epoch_or_refuses_it(client, seed, options):
    container = write_epochs(client, np.random.default_rng(seed))
    names = ("units", "calendar", "scale_factor", "add_offset", "missing_value")
    accepted_counts = dict.fromkeys(range(1, EPOCH_COUNT + 1), 0)
    with xarray.open_dataset(container, epochs=slice(None), **options) as history:
        for epoch in accepted_counts:
            single = xarray.load_dataset(container, epoch=epoch, **options)
            for name, array in single.items():
                try:
                    actual = describe_array(history[name].sel(epoch=epoch), names)
                except epochstore.ConflictError as error:
                    assert f"epoch {epoch}" in str(error)
                    continue
                assert actual == describe_array(array, names), (epoch, name)
                accepted_counts[epoch] += 1
    assert accepted_counts[EPOCH_COUNT] == VARIABLE_COUNT and all(accepted_counts.values())


@pytest.mark.parametrize("seed", range(2))
def test_selections_of_a_history_equal_those_in_memory(client, seed):
    generator = np.random.default_rng(seed)
    container = client.create_container(uuid.uuid4().hex, retain_count=LENGTH)
    values = generator.random((LENGTH,) * 4)
    expected = xarray.Variable(("epoch", "z", "y", "x"), values)
    for field in values:
        write_dataset(container, xarray.Dataset({"field": (expected.dims[1:], field)}))

    def draw_index(length):
        indexes = generator.integers(0, length, (2, 2)) if length else np.zeros((2, 0), int)
        slices = slice(None), slice(None, None, -1), slice(1, None), slice(2, 1)
        if length == 0:
            return draw_item(generator, *slices)
        points = xarray.Variable("point", indexes[0]), xarray.Variable(("row", "point"), indexes)
        return draw_item(generator, *slices, indexes[0, 0], indexes[1], *points)

    with xarray.open_dataset(container, epochs=slice(None)) as history:
        for _ in range(150):
            pair, keys = (history["field"].variable, expected), []
            for _ in range(2):
                sizes = {name: pair[1].sizes.get(name) for name in expected.dims}
                keys.append({name: draw_index(n) for name, n in sizes.items() if n is not None})
                pair = [variable.isel(keys[-1]) for variable in pair]
            if generator.random() < 0.3:
                pair = [variable.transpose() for variable in pair]
            assert pair[0].equals(pair[1]), keys
