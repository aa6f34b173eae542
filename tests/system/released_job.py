"""The part of a released-format archive that a killed job and the archive commands leave.

Archives have it since 0.3.0: compressed and incompressible arrays, pins, credentials, an owner,
a fenced run, an undecided epoch, a Zarr export and a file tree.
"""

import hashlib
import json
import os
import stat
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from harness import EXECUTABLE, get_compression_ratio, run_command, wait_until
from upgrade_model import describe_cluster_state

import epochstore

JOB_FILES = ["job.json", "reader.toml", "writer.toml", "revoked.toml", "model.zarr"]
PINNED_EPOCH = 2
SHAPE = (64, 96)


def run_tool(directory: Path, *arguments: object) -> str:
    return str(run_command(EXECUTABLE, *arguments, "--config", directory / "cluster.toml"))


def describe_snapshot(snapshot: epochstore.Snapshot) -> dict[str, Any]:
    objects = {}
    for name, is_array in snapshot.list_objects():
        if is_array:
            array = snapshot.open_array(name)
            details = [array.dtype.str, array.shape, array.dimension_names, dict(array.attrs)]
            contents = array[...].tobytes()
        else:
            table = snapshot.open_key_value(name)
            details = [len(table), dict(table.attrs)]
            contents = json.dumps({key: value.hex() for key, value in table.items()}).encode()
        objects[name] = [str(details), hashlib.sha256(contents).hexdigest()]
    return {"epoch": snapshot.epoch, "attributes": str(dict(snapshot.attrs)), "objects": objects}


def describe_epoch(container: epochstore.Container, epoch: int | None = None) -> dict[str, Any]:
    with container.acquire_snapshot(epoch) as snapshot:
        return describe_snapshot(snapshot)


def describe_tree(root: Path) -> dict[str, list[Any]]:
    description = {}
    for path in root.rglob("*"):
        status = path.lstat()
        details: list[Any] = [stat.filemode(status.st_mode)]
        if path.is_symlink():
            details.append(str(path.readlink()))
        elif path.is_file():
            details += [status.st_mtime_ns, hashlib.sha256(path.read_bytes()).hexdigest()]
        description[str(path.relative_to(root))] = details
    return description


def write_checkpoint(epoch: epochstore.Epoch, random: np.random.Generator) -> None:
    smooth = np.add.outer(np.arange(SHAPE[0]), np.arange(SHAPE[1])) * 0.25 + epoch.number
    epoch.require_array("smooth", SHAPE, chunk_shape=(32, 96))[...] = smooth
    epoch.require_array("plain", SHAPE, "float32", compression=False)[...] = smooth
    epoch.require_array("constant", SHAPE, "int32")[...] = epoch.number
    epoch.require_array("random", (2048,), "uint8")[...] = random.integers(0, 256, 2048)
    partial = epoch.require_array("partial/é", SHAPE, "int16", chunk_shape=(16, 16), fill_value=-1)
    partial[epoch.number, ::5] = epoch.number
    partial.attrs["units"] = "m"
    epoch.require_key_value("metadata").update({"step": b"%d" % epoch.number, "empty": b""})
    epoch.attrs["levels"] = [1.5, float(epoch.number)]


def write_tree(root: Path, random: np.random.Generator) -> None:
    (root / "restart/empty_directory").mkdir(parents=True)
    # The file has two blocks of 1 MiB, which differ.
    (root / "restart/ocean.nc").write_bytes(b"ocean" * 300_000 + random.bytes(1000))
    (root / "empty_file").touch()
    (root / "run.sh").write_text("#!/bin/sh\n")
    (root / "run.sh").chmod(0o750)
    (root / "latest").symlink_to("restart/ocean.nc")


def write_job(directory: Path) -> None:
    """Ends the process without releasing its pins, its ownership and its undecided epoch."""
    random = np.random.default_rng(2)
    client = epochstore.connect(directory / "cluster.toml")
    client.create_container("model", retain_count=2)
    for label in ["reader", "writer", "revoked"]:
        access = "read-only" if label == "reader" else "read-write"
        options = ("--access", access, "--label", label, "--output", directory / f"{label}.toml")
        output = run_tool(directory, "credential", "issue", "model", *options, "--json")
    run_tool(directory, "credential", "revoke", json.loads(output)["id"])

    def open_model(label: str) -> epochstore.Container:
        return epochstore.connect(directory / f"{label}.toml").open_container("model")

    first_run = open_model("writer")
    handles: list[object] = [first_run.take_over("fenced")]
    for number in range(1, 6):
        with first_run.open_epoch(number, run_id="fenced") as epoch:
            write_checkpoint(epoch, random)
        if number == PINNED_EPOCH:
            handles.append(open_model("reader").acquire_snapshot())
    second_run = open_model("writer")
    checkpointer = second_run.start_checkpointer(force=True)
    with checkpointer.open_checkpoint() as epoch:
        write_checkpoint(epoch, random)
    checkpointer.wait_for_checkpoint()
    handles.append(second_run.acquire_snapshot())
    wait_until(lambda: get_compression_ratio(second_run) > 1.2)

    run_tool(directory, "export", "model", directory / "model.zarr")
    write_tree(directory / "tree", random)
    client.create_container("files")
    run_tool(directory, "put-files", "files", directory / "tree")

    expected = {
        "epochs": [describe_epoch(second_run, number) for number in [PINNED_EPOCH, 5, 6]],
        "tree": describe_tree(directory / "tree"),
        "state": describe_cluster_state(EXECUTABLE, directory),
    }
    (directory / "job.json").write_text(json.dumps(expected))
    undecided = checkpointer.open_checkpoint()
    write_checkpoint(undecided, random)
    os._exit(0)


def check_job(directory: Path, client: epochstore.Client) -> None:
    """Must precede other uses of the cluster, which change the pins and the retained epochs."""
    expected = json.loads((directory / "job.json").read_text())
    assert describe_cluster_state(EXECUTABLE, directory) == expected["state"]
    model = client.open_container("model")
    for description in expected["epochs"]:
        assert describe_epoch(model, description["epoch"]) == description
    run_tool(directory, "verify", "model")
    newest = expected["epochs"][-1]

    with pytest.raises(epochstore.PermissionDeniedError):
        epochstore.connect(directory / "revoked.toml").open_container("model")
    reader = epochstore.connect(directory / "reader.toml").open_container("model")
    assert describe_epoch(reader) == newest
    with pytest.raises(epochstore.PermissionDeniedError):
        reader.take_over(force=True)

    writer = epochstore.connect(directory / "writer.toml").open_container("model")
    with pytest.raises(epochstore.FencedError):
        writer.open_epoch(writer.get_next_epoch(), run_id="fenced")
    checkpointer = writer.start_checkpointer(force=True)
    assert checkpointer.restart_epoch == newest["epoch"]
    with checkpointer.open_checkpoint(incremental=True) as epoch:
        epoch.require_key_value("metadata")["step"] = b"%d" % newest["epoch"]
    checkpointer.finish_run()
    # The undecided epoch keeps its number, and nothing of it is visible.
    assert describe_epoch(model) == newest | {"epoch": newest["epoch"] + 2}

    run_tool(directory, "import", "imported", directory / "model.zarr")
    assert describe_epoch(client.open_container("imported")) == newest | {"epoch": 1}
    run_tool(directory, "get-files", "files", directory / "restored")
    assert describe_tree(directory / "restored") == expected["tree"]


if __name__ == "__main__":
    os.environ["EPOCHSTORE_CONFIG"] = str(Path(sys.argv[1]) / "cluster.toml")
    write_job(Path(sys.argv[1]))
