"""`epochstore ls` shows the attributes that the Python package writes."""

import json

import numpy as np
import xarray
from harness import EXECUTABLE, run_command

from epochstore.dataset import write_dataset


def list_entries(container, *arguments):
    return json.loads(run_command(EXECUTABLE, "ls", container.name, *arguments, "--json"))


def test_attributes_of_every_type(container):
    # name: (stored value, expected dtype, expected JSON value)
    cases = {
        "bool": (True, "bool", True),
        "complex": (1 + 2j, "complex128", [1, 2]),
        "count": (np.uint64(2**64 - 1), "uint64", 2**64 - 1),
        "half": (np.float16([-1.5, 2**-24, np.inf]), "float16", [-1.5, 2**-24, "Infinity"]),
        "missing": (np.float32("nan"), "float32", "NaN"),
        "sources": (["model", "", "buoys"], "bytes", ["model", "", "buoys"]),
        "units": ("°C", "text", "°C"),
        "vector": (np.int8([-3]), "int8", [-3]),
    }
    with container.open_epoch(1) as epoch:
        epoch.require_array("field", 3).attrs.update({key: item[0] for key, item in cases.items()})
        epoch.require_key_value("table").attrs["owner"] = "model"
    expected = [{"name": key, "dtype": item[1], "value": item[2]} for key, item in cases.items()]
    assert list_entries(container)[0]["attributes"] == list_entries(container, "field") == expected
    assert list_entries(container, "field", "--prefix", "co", "--limit", 1) == expected[1:2]
    assert list_entries(container, "table", "--attributes")[0]["value"] == "model"
    assert "units=°C" in run_command(EXECUTABLE, "ls", container.name)


def test_text_is_escaped_and_reserved_attributes_are_omitted(container):
    attributes = {"history": "\x1b[2J\n" + "ü" * 500}
    dataset = xarray.Dataset({"field": ("time", [1], attributes)}, attrs=attributes)
    dataset.encoding["unlimited_dims"] = ["time"]
    write_dataset(container, dataset)
    entries = list_entries(container, "--attributes")
    assert {entry["name"]: entry["value"] for entry in entries} == attributes
    for arguments, character_count in ((), 17), (("field",), 500):
        output = run_command(EXECUTABLE, "ls", container.name, *arguments)
        assert "\x1b" not in output
        assert (output.count("\n"), output.count("ü")) == (2, character_count)


def test_bytes_that_are_not_utf8_are_escaped(container):
    with container.open_epoch(1) as epoch:
        epoch.attrs.update({"code": b"sEM=", "units": b"\xb0C"})
    assert list_entries(container, "--attributes") == [
        {"name": "code", "dtype": "bytes", "value": "sEM="},
        {"name": "units", "dtype": "bytes", "value": "\ufffdC", "value_hex": "b043"},
    ]
    assert run_command(EXECUTABLE, "ls", container.name, "--attributes").count("sEM=") == 1
