"""Containers whose object names had colliding ids before 0.3.0, and a model of their contents.

As a program, run with an older release's library, it fills a running cluster:
    upgrade_model.py EXECUTABLE CLUSTER_DIRECTORY
"""

import copy
import json
import os
import random
import sys
from pathlib import Path

from harness import run_command

import epochstore

CONTAINER_NAMES = ("sequential", "pipelined", "deleted", "concurrent")
# The data of each "u...1" had the id of the attributes of "v...2", and the reverse; likewise for
# "u...2" and "v...1". Only the upgraded cluster creates "vbt2".
ARRAY_NAMES = ("vvel2", "uvel2", "vvel1", "ubt1", "temperature")
KEY_VALUE_NAMES = ("uvel1", "uflux1", "vflux2", "vbt2")
OBJECT_NAMES = ARRAY_NAMES + KEY_VALUE_NAMES
ATTRIBUTE_NAMES = [f"attribute{index}" for index in range(12)]
KEYS = [f"key{index}" for index in range(30)]
ELEMENT_COUNT = 32
DAMAGED_TEXT = "A test finds this value in the segment files, and overwrites it."


def require_object(epoch, model, name):
    """Returns the writer of `name` and its entry in `model`. The empty name is the container."""
    if name in ARRAY_NAMES:
        writer = epoch.require_array(name, ELEMENT_COUNT, "int32", chunk_shape=1)
        contents = [0] * ELEMENT_COUNT
    else:
        writer, contents = epoch.require_key_value(name) if name else epoch, {}
    return writer, model.setdefault(name, {"attributes": {}, "contents": contents})


def delete_object(epoch, model, name):
    epoch.delete_object(name)
    model.pop(name, None)


def put_values(epoch, model, name, values):
    writer, entry = require_object(epoch, model, name)
    writer.update({key: value.encode() for key, value in values.items()})
    entry["contents"].update(values)


def update_object(epoch, model, name, generator, keys):
    writer, entry = require_object(epoch, model, name)
    deleted, *changed = generator.sample(ATTRIBUTE_NAMES, 5)
    del writer.attrs[deleted]
    entry["attributes"].pop(deleted, None)
    for attribute in changed:
        value = generator.choice([f"{name} in {epoch.number}", epoch.number])
        writer.attrs[attribute] = entry["attributes"][attribute] = value
    if name in ARRAY_NAMES:
        for index in generator.sample(range(ELEMENT_COUNT), 12):
            writer[index] = entry["contents"][index] = generator.randrange(1, 1000)
    elif name:
        deleted, *changed = generator.sample(keys, 9)
        del writer[deleted]
        entry["contents"].pop(deleted, None)
        values = {key: str(epoch.number) * generator.randrange(3) for key in changed}
        put_values(epoch, model, name, values)


def read_model(snapshot):
    model = {"": {"attributes": dict(snapshot.attrs), "contents": {}}}
    for name, is_array in snapshot.list_objects():
        if is_array:
            reader = snapshot.open_array(name)
            contents = reader[...].tolist()
        else:
            reader = snapshot.open_key_value(name)
            items = list(reader.items())
            found = [(key, reader.get(key)) for key in sorted(ATTRIBUTE_NAMES + KEYS)]
            assert items == [item for item in found if item[1] is not None], name
            contents = {key: value.decode() for key, value in items}
        model[name] = {"attributes": dict(reader.attrs), "contents": contents}
    return model


def write_old_epochs(container, pinned_container):
    """Returns the models of the retained epochs, and handles that must stay open."""
    generator = random.Random(container.name)
    model, models = {}, {}
    for number in range(1, 9):
        with container.open_epoch(number) as epoch:
            # The old release destroys data when a name with a colliding id is deleted.
            delete_object(epoch, model, "temperature")
            for name in ["", *OBJECT_NAMES[:-1]]:
                update_object(epoch, model, name, generator, KEYS)
        models[number] = copy.deepcopy(model)
        if number == 2:
            container.create_named_snapshot("second")
        if number == 4:
            pin = pinned_container.acquire_snapshot()

    # A key can have the name of a colliding object's attribute if the two are in different groups.
    with container.acquire_snapshot() as snapshot, container.open_epoch(9) as epoch:
        reader = snapshot.open_key_value("uvel1")
        keys = [key for key in model["vvel2"]["attributes"] if reader.get(key) is None]
        put_values(epoch, model, "uvel1", dict.fromkeys(keys[::2], "a key"))
    models[9] = model

    undecided = container.open_epoch(10)
    undecided.delete_object("uvel1")
    return {number: models[number] for number in [2, 4, 8, 9]}, [pin, undecided]


def describe_cluster_state(executable, directory):
    def list_rows(command, *fields):
        options = ("--json", "--config", directory / "cluster.toml")
        rows = json.loads(run_command(executable, command, "list", *options))
        return sorted(str([row[field] for field in fields]) for row in rows)

    return {
        "pins": list_rows("snapshot", "container", "epoch", "name", "pin", "pid"),
        "credentials": list_rows("credential", "id", "container", "access", "label", "is_revoked"),
        "containers": list_rows("container", "id", "name", "retained_epochs", "retain_count"),
    }


def fill_cluster(executable, directory):
    options = ("--config", directory / "cluster.toml")

    def issue_credential(container_name, label, access):
        path = directory / f"{container_name}-{label}.toml"
        arguments = ("--access", access, "--label", label, "--output", path, "--json", *options)
        output = run_command(executable, "credential", "issue", container_name, *arguments)
        return path, json.loads(output)["id"]

    client = epochstore.connect(directory / "cluster.toml")
    with client.create_container("damaged").open_epoch(1) as epoch:
        for owner in [epoch, epoch.require_key_value("table")]:
            owner.attrs.update({"history": DAMAGED_TEXT, "units": "m"})
    models, handles = {}, {}
    for name in CONTAINER_NAMES:
        container = client.create_container(name, retain_count=2, writer_timeout=3600)
        issue_credential(name, "writer", "read-write")
        _, revoked_id = issue_credential(name, "revoked", "read-write")
        run_command(executable, "credential", "revoke", revoked_id, *options)
        # No later client uses this credential, since it would release the pin of an exited process.
        reader_path, _ = issue_credential(name, "reader", "read-only")
        pinned_container = epochstore.connect(reader_path).open_container(name)
        models[name], handles[name] = write_old_epochs(container, pinned_container)
    expected = {"models": models, "state": describe_cluster_state(executable, directory)}
    (directory / "expected.json").write_text(json.dumps(expected))
    os._exit(0)  # Leaves the pins and the undecided epochs in the log.


if __name__ == "__main__":
    fill_cluster(sys.argv[1], Path(sys.argv[2]))
