"""The part of a released-format archive that exists since 0.9.0.

It has a container of each code with file checkpoints, a locked snapshot and one that a credential
created; a layout of few groups; each kind of credential; and a Zarr export of format 3.
"""

import json
import os
import signal
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from harness import EXECUTABLE, run_command, wait_until
from released_job import describe_epoch, describe_tree, run_tool, write_checkpoint, write_tree

import epochstore

FEATURE_FILES = ["features.json", "shared.toml", "expired.toml", "monitor.toml", "packed.zarr"]
HOST_COUNT = 10  # The widest code needs as many failure domains.
CONTAINER_OPTIONS: dict[str, dict[str, Any]] = {
    "copies": {"group_count": 2},
    "code-2-2": {"code": "2+2"},
    "code-4-2": {"code": "4+2"},
    "code-8-2": {"code": "8+2"},
}
RETAINED_EPOCHS = [1, 2, 4]
FILE_EPOCHS = [1, 2]
OBJECT_NAMES = ["smooth", "random", "metadata"]


def write_container(container: epochstore.Container, tree: Path) -> None:
    random = np.random.default_rng(3)
    with container.start_checkpointer() as checkpointer:
        for number in range(1, 5):
            with checkpointer.open_checkpoint(incremental=number > 1) as epoch:
                if number == 1:
                    write_checkpoint(epoch, random)
                epoch.open_array("smooth")[number::7, 5:80] = -number
                if number in FILE_EPOCHS:
                    (tree / "step").write_text(str(number))
                    epoch.add_files(tree)
                if number == 3:
                    epoch.open_array("plain").punch((slice(10, 30), slice(None)))
                    epoch.require_key_value("metadata")["large"] = random.bytes(1500)
            checkpointer.wait_for_checkpoint()
            if name := {1: "locked", 2: "own"}.get(number):
                container.create_named_snapshot(name)


def describe_container(container: epochstore.Container, output_directory: Path) -> dict[str, Any]:
    trees = []
    for number in FILE_EPOCHS:
        with container.acquire_snapshot(number) as snapshot:
            snapshot.restore_files(output_directory / str(number))
        trees.append(describe_tree(output_directory / str(number)))
    with container.acquire_snapshot() as snapshot:
        write_epochs = [snapshot.get_write_epoch(name) for name in OBJECT_NAMES]
    return {
        "epochs": [describe_epoch(container, number) for number in RETAINED_EPOCHS],
        "write_epochs": write_epochs,
        # A restore gives its directories the modes of the process's umask.
        "files": [{path: row for path, row in tree.items() if len(row) > 1} for tree in trees],
    }


def describe_containers(client: epochstore.Client, output_directory: Path) -> dict[str, Any]:
    return {
        name: describe_container(client.open_container(name), output_directory / name)
        for name in CONTAINER_OPTIONS
    }


def write_features(directory: Path, client: epochstore.Client) -> None:
    def issue_credential(label: str, *arguments: str) -> None:
        options = "--label", label, "--output", directory / f"{label}.toml"
        run_tool(directory, "credential", "issue", *arguments, *options)

    for name, options in CONTAINER_OPTIONS.items():
        client.create_container(name, retain_count=1, **options)
    issue_credential("shared", *CONTAINER_OPTIONS, "--access", "read-write", "--lifetime", "36500d")
    issue_credential("expired", "copies", "--lifetime", "1s")
    issue_credential("monitor", "--access", "monitor")
    write_tree(directory / "checkpoint_files", np.random.default_rng(4))
    writer = epochstore.connect(directory / "shared.toml")
    for name in CONTAINER_OPTIONS:
        write_container(writer.open_container(name), directory / "checkpoint_files")
        duration = ("--duration", "36500d") if name == "copies" else ()
        run_tool(directory, "snapshot", "lock", name, "locked", *duration)

    packed = client.create_container("packed")
    with packed.open_epoch(1) as epoch:
        array = epoch.require_array("wave", (3,), "complex64", dimension_names=("x",))
        array[...] = [1 + 2j, 3 - 4j, 5j]
        array.attrs["scale_factor"] = 0.5
    run_tool(directory, "export", "packed", directory / "packed.zarr")
    manifest = json.loads((directory / "packed.zarr/_epochstore/manifest.json").read_text())
    assert manifest["format_version"] == 3

    expected = {
        "containers": describe_containers(client, directory / "original_files"),
        "packed": describe_epoch(packed),
    }
    (directory / "features.json").write_text(json.dumps(expected))


def check_credentials(directory: Path) -> None:
    with pytest.raises(epochstore.PermissionDeniedError, match="has expired"):
        epochstore.connect(directory / "expired.toml").open_container("copies")
    run_command(EXECUTABLE, "cluster", "status", "--config", directory / "monitor.toml")
    with pytest.raises(epochstore.PermissionDeniedError):
        describe_epoch(epochstore.connect(directory / "monitor.toml").open_container("copies"))
    with pytest.raises(epochstore.PermissionDeniedError, match="valid only for"):
        epochstore.connect(directory / "shared.toml").open_container("packed")


def get_status(directory: Path) -> Any:
    return json.loads(run_tool(directory, "cluster", "status", "--json"))


def check_degraded_reads(directory: Path, expected: dict[str, Any]) -> None:
    """Reads without each pair of servers, which decodes the archived parity fragments."""
    for first_index in range(0, HOST_COUNT, 2):
        names = [f"server-{index}" for index in (first_index, first_index + 1)]
        for node in get_status(directory)["nodes"]:
            if node["name"] in names:
                os.kill(node["pid"], signal.SIGKILL)
        client = epochstore.connect(directory / "cluster.toml")
        assert describe_containers(client, directory / f"without_{names[0]}") == expected
        run_command(EXECUTABLE, "cluster", "up", "--directory", directory)
        wait_until(lambda: get_status(directory)["healthy"])


def check_features(directory: Path, client: epochstore.Client) -> None:
    expected = json.loads((directory / "features.json").read_text())
    check_credentials(directory)
    writer = epochstore.connect(directory / "shared.toml")
    assert describe_containers(writer, directory / "restored_files") == expected["containers"]
    check_degraded_reads(directory, expected["containers"])
    for name in CONTAINER_OPTIONS:
        for number in RETAINED_EPOCHS:
            run_tool(directory, "verify", name, "--epoch", number)
        container = writer.open_container(name)
        with pytest.raises(epochstore.PermissionDeniedError, match="is locked"):
            container.delete_named_snapshot("locked")
        container.delete_named_snapshot("own")
        with container.start_checkpointer() as checkpointer:
            assert checkpointer.restart_epoch == RETAINED_EPOCHS[-1]
            with checkpointer.open_checkpoint(incremental=True) as epoch:
                epoch.open_array("constant")[...] = 1  # The values that it already has.
        newest = expected["containers"][name]["epochs"][-1]
        assert describe_epoch(container) == newest | {"epoch": newest["epoch"] + 1}

    run_tool(directory, "import", "unpacked", directory / "packed.zarr")
    assert describe_epoch(client.open_container("unpacked")) == expected["packed"]
