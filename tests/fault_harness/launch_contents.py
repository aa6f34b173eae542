"""The values that launches write, and the contents of a snapshot in terms of them.

Every value is derived from a *tag* that names its launch, step and item, so a value that is read
back identifies its write. An item is OBJECT/PART: a row of an array, a key of `table`, one of the
container's `attributes`, or a file of the `tree`.
"""

import json
import random
import time
from pathlib import Path
from typing import Any

import numpy as np

import epochstore

CONTAINER = "launches"
VALUE_BYTES = 2048
ROW_COUNT = 2
ARRAY_SHAPE = (ROW_COUNT + 1, VALUE_BYTES)  # The last row stays unwritten.


def make_value(tag: str) -> bytes:
    return f"{tag}\n".encode() + random.Random(tag).randbytes(VALUE_BYTES - len(tag) - 1)


def find_tag(value: bytes) -> str:
    tag = value.partition(b"\n")[0][:64].decode("ascii", "ignore")
    return tag if value == make_value(tag) else f"invalid value {value[:32]!r}"


def read_object(snapshot: epochstore.Snapshot, name: str) -> dict[str, Any]:
    if name == "attributes":
        return dict(snapshot.attrs)
    if name == "table":
        return dict(snapshot.open_key_value(name).items())
    # With another fill value, a row of written zeros differs from an unwritten one.
    rows = enumerate(snapshot.open_array(name)._override_fill_value(np.ones((), "uint8"))[...])
    return {str(index): row.tobytes() for index, row in rows if (row != 1).any()}


def read_contents(snapshot: epochstore.Snapshot) -> dict[str, Any]:
    """Returns the tag of each item outside the tree, and the objects whose read fails."""
    names = [entry.name for entry in snapshot.list_objects()]
    items, lost_objects = {}, []
    for name in ["attributes", *(name for name in names if not name.startswith("_epochstore/"))]:
        try:
            parts = read_object(snapshot, name)
        except epochstore.DataLostError:
            lost_objects.append(name)
        else:
            items |= {f"{name}/{part}": find_tag(value) for part, value in parts.items()}
    return {"items": items, "lost_objects": lost_objects}


class History:
    """Appends one process's events to its file."""

    def __init__(self, directory: Path, name: str) -> None:
        self.path = directory / f"{name}.jsonl"

    def record_event(self, event_type: str, **fields: object) -> None:
        with self.path.open("a") as file:
            file.write(
                json.dumps({"type": event_type, "time": time.monotonic_ns()} | fields) + "\n"
            )
