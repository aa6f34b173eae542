"""Describes all that users can observe of an archived cluster in released_formats/killed.

The release that wrote the archive and the build under test both run this code.
"""

import fcntl
import functools
import json
import struct
import subprocess
import tarfile

from harness import EXECUTABLE, wait_until
from released_job import describe_epoch, run_tool
from test_released_formats import lock_archived_addresses

import epochstore

# Its last change is in one coordinator's log only, so a restart may keep or drop it.
UNACKNOWLEDGED_CONTAINER = "unacknowledged"
# These depend on the time of the query, or on the progress of aggregation.
VOLATILE_FIELDS = {
    *("age_seconds", "commit_age_seconds", "decision_age_seconds", "last_contact_seconds"),
    *("held_bytes", "used_bytes"),
}
FILE_LOCK = struct.Struct("hhqqi4x")  # struct flock
NODE_FIELDS = ["name", "address", "state", "failure_domain", "is_draining"]


def extract_archive(archive_path, directory):
    """Returns a context manager that reserves the cluster's addresses."""
    with tarfile.open(archive_path) as archive:
        archive.extractall(directory, filter="data")
    return lock_archived_addresses((directory / "hosts").read_text().split()[0])


def list_node_pids(directory, *names):
    """Returns those of the named or of all nodes. Unlike `cluster status`, it asks no node."""
    pids = []
    for path in directory.glob("run/*.lock"):
        if not names or path.stem in names:
            with path.open() as file:
                request = FILE_LOCK.pack(fcntl.F_WRLCK, 0, 0, 0, 0)
                kind, *_, pid = FILE_LOCK.unpack(fcntl.fcntl(file, fcntl.F_GETLK, request))
            pids += [pid] * (kind != fcntl.F_UNLCK)
    return pids


def query_tool(directory, *arguments):
    def drop_volatile_fields(row):
        return {field: value for field, value in row.items() if field not in VOLATILE_FIELDS}

    return json.loads(run_tool(directory, *arguments, "--json"), object_hook=drop_volatile_fields)


def get_outcome(function, *arguments):
    """Returns the result of `function`, or the name of the error that it raises."""
    try:
        return function(*arguments)
    except epochstore.Error as error:
        return type(error).__name__


def is_converged(directory):
    """Whether the moves and the deferred copies that the kill interrupted are complete."""
    status = query_tool(directory, "cluster", "status")
    return (
        status["healthy"]
        and status["moving_group_count"] == 0
        and not any(node.get("is_draining") and node["group_count"] for node in status["nodes"])
        and all(
            row["replicated_epoch"] is None for row in query_tool(directory, "container", "list")
        )
    )


def describe_container(directory, client, name, undecided_epochs):
    epochs = {}
    for row in query_tool(directory, "epoch", "list", name):
        if row["epoch"] in undecided_epochs:  # The time and the reason of their aborts differ.
            epochs[row["epoch"]] = {field: row[field] for field in ["state", "run_id"]}
        else:
            epochs[row["epoch"]] = query_tool(directory, "epoch", "show", name, row["epoch"])
    container = client.open_container(name)
    retained = query_tool(directory, "epoch", "list", name, "--retained")
    verify = [EXECUTABLE, "verify", name, "--config", directory / "cluster.toml"]
    return {
        "epochs": sorted(epochs.items()),
        "retained": retained,
        "contents": [get_outcome(describe_epoch, container, row["epoch"]) for row in retained],
        "verify_exit_code": subprocess.run(verify, capture_output=True).returncode,
    }


def describe_state(directory, client):
    """Changes nothing, so it also describes the cluster after a further restart."""
    wait_until(lambda: is_converged(directory))
    undecided_epochs = json.loads((directory / "undecided.json").read_text())
    status = query_tool(directory, "cluster", "status")
    containers = query_tool(directory, "container", "list")
    for node in status["nodes"]:
        if node["role"] == "coordinator":
            node.pop("failure_domain", None)  # It is not stored, and 0.8.0 did not derive it.
    return {
        "placement": status["placement"],
        "nodes": [[node.get(field) for field in NODE_FIELDS] for node in status["nodes"]],
        "pins": query_tool(directory, "snapshot", "list"),
        "credentials": query_tool(directory, "credential", "list"),
        "containers": [
            row | describe_container(directory, client, name, undecided_epochs.get(name, []))
            for row in containers
            if (name := row["name"]) != UNACKNOWLEDGED_CONTAINER
        ],
    }


def probe_state(directory, client):
    """Returns the outcomes of requests that depend on state which no listing shows."""

    def open_with_credential(path):
        name = path.stem.rpartition("-")[0]
        return epochstore.connect(path).open_container(name).get_committed_epoch()

    def commit_key(container, run_id, key, **options):
        with container.open_epoch(container.get_next_epoch(), run_id=run_id, **options) as epoch:
            epoch.require_key_value("table")[key] = b"probe"
        return describe_epoch(container), [row.epoch for row in container.list_retained_epochs()]

    def take_over(container):
        takeover = container.take_over("probe", force=True)
        takeover.snapshot.release()
        container.release_ownership(takeover)
        return takeover.owner_generation, takeover.snapshot.epoch, takeover.next_epoch

    outcomes = {}
    for name in client.list_containers():
        container = client.open_container(name)
        if name.endswith("-owned"):
            commit = functools.partial(commit_key, independent=True)
            outcomes[f"{name} fenced run"] = get_outcome(commit, container, "fenced", "key")
            outcomes[f"{name} takeover"] = get_outcome(take_over, container)
        if name.endswith("-history"):
            for base_epoch in [11, 12]:  # Only the highest committed epoch has no conflict.
                commit = functools.partial(commit_key, base_epoch=base_epoch)
                outcomes[f"{name} {base_epoch}"] = get_outcome(commit, container, "probe", "hot")
    for path in (directory / "credentials").iterdir():
        outcomes[path.name] = get_outcome(open_with_credential, path)
    client.create_container("probe")
    outcomes["container_id"] = query_tool(directory, "container", "show", "probe")["id"]
    options = ("--output", directory / "probe.toml")
    outcomes["credential_id"] = query_tool(directory, "credential", "issue", "probe", *options)[
        "id"
    ]
    return outcomes


def list_differences(actual, expected, path=""):
    """Compares JSON values. A later release may add fields to `actual`."""
    if isinstance(expected, dict) and isinstance(actual, dict) and not path.endswith("/objects"):
        pairs = {key: (actual.get(key, "(absent)"), value) for key, value in expected.items()}
    elif isinstance(expected, list) and isinstance(actual, list | tuple):
        if len(actual) != len(expected):
            return [f"{path}: {actual}; expected {expected}"]
        pairs = dict(enumerate(zip(actual, expected, strict=True)))
    else:
        is_equal = json.loads(json.dumps(actual)) == json.loads(json.dumps(expected))
        return [] if is_equal else [f"{path}: {actual}; expected {expected}"]
    return [
        line for key, pair in pairs.items() for line in list_differences(*pair, f"{path}/{key}")
    ]
