"""A cluster of release 0.2.0 in which a later release has since written, and has lost data.

To create the archive, run this program with the library of a release from 0.3.0 to 0.8.0:
    continued_cluster.py EXECUTABLE ARCHIVE.tar.xz
The archive records that release's answer to every read, errors included.
"""

import json
import random
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import numpy as np
from harness import run_command, wait_until
from upgrade_model import (
    ATTRIBUTE_NAMES,
    DAMAGED_TEXT,
    KEYS,
    OBJECT_NAMES,
    delete_object,
    update_object,
)

import epochstore

FIRST_ARCHIVE = Path(__file__).parent / "released_formats/upgrade/0.2.0.tar.xz"
# These have the same XXH3 hash, and so the same data id in a container of release 0.2.0.
COLLIDING_NAMES = [
    f"{'x' * 136}{first}xxx222@{'x' * 120}{second}xxxI~'~{'x' * 128}"
    for first, second in ["01", "10"]
]
LARGE_ELEMENT_COUNT = 1 << 16  # In one chunk, of which damage affects a part.
OBSERVED_NAMES = [*OBJECT_NAMES, *COLLIDING_NAMES, "table", "large", "series", "absent"]


def observe_read(read):
    try:
        return read()
    except (epochstore.DataLostError, epochstore.ConflictError, epochstore.NotFoundError) as error:
        return type(error).__name__


def observe_object(snapshot, name):
    try:
        reader = snapshot.open_array(name)
    except epochstore.ConflictError:
        reader = snapshot.open_key_value(name)
        contents = {
            key: observe_read(lambda key=key: repr(reader.get(key)))
            for key in [*KEYS, *ATTRIBUTE_NAMES, "key"]
        }
        contents["listing"] = observe_read(lambda: repr(list(reader.items())))
    else:
        reader = reader._override_fill_value(99)  # Tells unwritten elements from zeros.
        indexes = range(0, reader.shape[0], 1 + reader.shape[0] // 100)
        contents = {str(i): observe_read(lambda i=i: int(reader[i])) for i in indexes}
        contents["sum"] = observe_read(lambda: int(reader[...].sum()))
    return {"attributes": observe_read(lambda: repr(dict(reader.attrs))), **contents}


def observe_snapshot(snapshot):
    return {
        "": {
            "attributes": observe_read(lambda: repr(dict(snapshot.attrs))),
            "listing": observe_read(lambda: repr([name for name, _ in snapshot.list_objects()])),
        },
        **{
            name: observe_read(lambda name=name: observe_object(snapshot, name))
            for name in OBSERVED_NAMES
        },
    }


def observe_cluster(client):
    observations = {}
    for name in client.list_containers():
        container = client.open_container(name)
        for retained in container.list_retained_epochs():
            with container.acquire_snapshot(epoch=retained.epoch) as snapshot:
                observations[f"{name}/{retained.epoch}"] = {
                    "commit_time": str(retained.commit_time),
                    **observe_snapshot(snapshot),
                }
    return observations


def open_next_epoch(container):
    return container.open_epoch(container.get_next_epoch(), independent=True)


def write_later_epochs(directory):
    def open_container(name):
        return epochstore.connect(directory / "cluster.toml").open_container(name)

    container, generator = open_container("sequential"), random.Random(1)
    for step in range(1, 7):
        with open_next_epoch(container) as epoch:
            delete_object(epoch, {}, generator.choice(OBJECT_NAMES))
            for name in ["", *generator.sample(OBJECT_NAMES, 2)]:
                update_object(epoch, {}, name, generator, KEYS + ATTRIBUTE_NAMES)
            if step == 1:
                series = epoch.require_array("series", 0, "int32", chunk_shape=8)
            else:
                series = epoch.open_array("series")
            length = 3 if step == 5 else 5 * step
            series.resize((length,))
            series[length - 2 :] = step
            if step == 3:
                series.punch(slice(8, 9))

    # Neither client knows the other one's name, so both creations commit.
    epochs = [open_container("pipelined").open_epoch(n, independent=True) for n in (100, 101)]
    for epoch, name in zip(epochs, COLLIDING_NAMES, strict=True):
        epoch.require_key_value(name)["key"] = b"mixed"
    for epoch in epochs:
        epoch.commit()

    elements = np.arange(LARGE_ELEMENT_COUNT, dtype="uint8")
    elements[30_000 : 30_000 + len(DAMAGED_TEXT)] = list(DAMAGED_TEXT.encode())
    with open_next_epoch(open_container("deleted")) as epoch:
        array = epoch.require_array(
            "large", elements.shape, "uint8", chunk_shape=elements.shape, compression=False
        )
        array[...] = elements
        epoch.require_key_value("table").update({"key": DAMAGED_TEXT.encode(), "key1": b"intact"})


def write_epochs_after_losses(client, run_cli):
    with open_next_epoch(client.open_container("damaged")) as epoch:
        epoch.require_key_value("table")["key"] = b"after the loss"
    with open_next_epoch(client.open_container("damaged")) as epoch:
        epoch.attrs["history"] = "new"
    with open_next_epoch(client.open_container("deleted")) as epoch:
        epoch.open_array("large")[29_000:31_000] = 7
    run_cli("put", "concurrent", "table", "key", "declared after the loss")
    run_cli("loss", "discard", "concurrent")


def create_archive(executable, archive_path, directory):
    def run_cli(*arguments):
        return run_command(executable, *arguments, "--config", directory / "cluster.toml")

    def is_loss_accepted(name, epoch):
        options = (name, "--config", directory / "cluster.toml")
        subprocess.run([executable, "loss", "accept", *options], capture_output=True)
        command = [executable, "verify", *options, "--json", f"--epoch={epoch}"]
        counts = json.loads(subprocess.run(command, capture_output=True).stdout or "{}")
        return counts.get("data_lost_group_count") and counts["verified_replica_count"] == 12

    with tarfile.open(FIRST_ARCHIVE) as archive:
        archive.extractall(directory, filter="data")
    try:
        for path in directory.glob("data/*/*-5-4.segment"):  # Epoch 4 of "concurrent".
            path.unlink()
        run_cli("cluster", "up", "--no-wait")
        wait_until(lambda: is_loss_accepted("concurrent", 4))
        for name in epochstore.connect(directory / "cluster.toml").list_containers():
            run_cli("container", "set", name, "--retain-count", 20)
        write_later_epochs(directory)
        run_cli("cluster", "down")
        for path in directory.glob("data/*/*.segment"):
            text = DAMAGED_TEXT.encode()
            path.write_bytes(path.read_bytes().replace(text, bytes(len(text))))
        run_cli("cluster", "up", "--no-wait")
        for name, epoch in [("damaged", 1), ("deleted", 11)]:
            wait_until(lambda name=name, epoch=epoch: is_loss_accepted(name, epoch))
        client = epochstore.connect(directory / "cluster.toml")
        write_epochs_after_losses(client, run_cli)
        (directory / "expected.json").write_text(json.dumps(observe_cluster(client)))
    finally:
        run_cli("cluster", "down")
    with tarfile.open(archive_path, "x:xz") as archive:
        for name in ["cluster.toml", "cluster.key", "expected.json", "data"]:
            archive.add(directory / name, name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        create_archive(sys.argv[1], sys.argv[2], Path(temporary_directory))
