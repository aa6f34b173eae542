"""Writes the archives of test_killed_clusters.py with a built checkout of a release.

Usage: scripts/python.sh tests/system/create_killed_clusters.py CHECKOUT OUTPUT_DIRECTORY

It fails unless the entries after the snapshots have every command type and every logged request.
"""

import concurrent.futures
import contextlib
import dataclasses
import functools
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
import traceback
from pathlib import Path

import numpy as np
from coordinator_log import list_schema_command_types, read_log
from harness import (
    EXECUTABLE,
    REPOSITORY,
    has_exited,
    make_python_command,
    pause_nodes,
    run_command,
    run_without_logs,
    start_process,
    wait_until,
)
from killed_cluster import (
    UNACKNOWLEDGED_CONTAINER,
    describe_state,
    extract_archive,
    list_differences,
    list_node_pids,
    probe_state,
)
from test_losses import lose_blocks, write_state
from test_released_formats import run_cluster, write_epoch

import epochstore

DAY_SECONDS = 86400
NO_SNAPSHOTS = 1_000_000  # As log_snapshot_entry_count.
MAX_ARCHIVE_BYTES = 1_000_000


@dataclasses.dataclass
class Variant:
    name: str
    subnet: str  # The log records the addresses, so no other test cluster may use them.
    coordinator_count: int
    # log_snapshot_entry_count in the first and in the second half of the history.
    snapshot_entry_counts: tuple[int, int]
    should_rebuild_log: bool = False


VARIANTS = [
    Variant("no-snapshot", "127.83.11", 1, (NO_SNAPSHOTS, NO_SNAPSHOTS)),
    Variant("long-tails", "127.83.12", 3, (16, NO_SNAPSHOTS)),
    Variant("short-tails", "127.83.13", 3, (16, 16)),
    Variant("rebuilt-log", "127.83.14", 3, (16, NO_SNAPSHOTS), should_rebuild_log=True),
]


def run_tool(*arguments):
    return run_command(EXECUTABLE, *arguments)


def query_tool(*arguments):
    return json.loads(run_tool(*arguments, "--json"))


def issue_credential(container, label, access):
    path = Path(f"credentials/{container.name}-{label}.toml")
    options = ("--access", access, "--label", label, "--output", path)
    return path, query_tool("credential", "issue", container.name, *options)["id"]


def run_killed_client(container, source, config_path="cluster.toml"):
    """Runs `source` in a process that exits without releasing its pins, epochs and ownership."""
    *command, program = make_python_command(container, source)
    environment = os.environ | {"EPOCHSTORE_CONFIG": str(config_path)}
    run_command(*command, program + "\nimport os; os._exit(0)", env=environment)


def commit_values(container, run_id):
    with container.open_epoch(container.get_next_epoch(), run_id=run_id) as epoch:
        # The keys cover every group, and so every server.
        values = {f"key/{index}": b"%d" % epoch.number for index in range(100)}
        epoch.require_key_value("table").update(values)


def write_history(client, prefix):
    """Leaves age rules, named snapshots, pins, credentials and aborted epochs."""
    container = client.create_container(f"{prefix}-history", retain_by_age=[(0.5, 1800)])
    # No later client opens the container with this credential before it has listed the pins.
    reader_path, reader_id = issue_credential(container, "reader", "read-only")
    run_tool("credential", "renew", reader_id, "--output", reader_path)
    run_tool("credential", "revoke", issue_credential(container, "revoked", "read-write")[1])
    random = np.random.default_rng(1)
    for number in range(1, 13):
        with container.open_epoch(number, run_id="history") as epoch:
            write_epoch(epoch, random)
        if number in (2, 3, 5):
            container.create_named_snapshot(f"époque {number}")
        if number == 7:
            container.set_retention(6, [(0.5, 1800), (3600, 7 * DAY_SECONDS)])
        time.sleep(0.1)
    container.delete_named_snapshot("époque 5")
    container.set_quota(10**9)
    run_killed_client(container, "pin = container.acquire_snapshot()")
    run_tool("snapshot", "prune", container.name)
    source = f"""
        pins = [container.acquire_snapshot(epoch) for epoch in (8, 9)]
        pins += [container.acquire_snapshot(10, time_to_live=limit) for limit in (3600, 0.2)]
        pins[2].renew({DAY_SECONDS})
        pins[1].release()
    """
    run_killed_client(container, source, reader_path)
    container.set_retention(1, [(0.5, 1800), (3600, 7 * DAY_SECONDS)])

    container.open_epoch(13, run_id="history").abort()
    run_killed_client(container, "epoch = container.open_epoch(14, writer_timeout=1)")
    wait_until(lambda: query_tool("epoch", "show", container.name, 14)["state"] == "aborted")
    run_killed_client(container, "epoch = container.open_epoch(15)")
    run_tool("epoch", "abort", container.name, 15, "--reason", "by the operator")
    client.create_container(f"{prefix}-deleted")
    client.delete_container(f"{prefix}-deleted")


def write_owned_container(client, prefix):
    """Leaves a fenced run, an owner, an open epoch, and a finished epoch that waits for it."""
    timeouts = dict.fromkeys(["writer_timeout", "stall_timeout", "epoch_timeout"], DAY_SECONDS)
    container = client.create_container(f"{prefix}-owned", **timeouts)
    source = """
        import time
        def write_epoch(number, run_id, **options):
            epoch = container.open_epoch(number, run_id=run_id, **options)
            epoch.require_key_value("table")[f"key/{number}"] = run_id.encode()
            return epoch
        container.release_ownership(container.take_over("released"))
        takeovers = []
        for number, run_id in [(1, "fenced"), (3, "owner")]:
            takeovers.append(container.take_over(run_id, force=True))
            write_epoch(number, run_id, independent=True).commit()
            write_epoch(number + 1, run_id).commit()
        futures = [
            write_epoch(5, "owner", writer_count=2).commit_async(),
            write_epoch(6, "owner", independent=True).commit_async(),
        ]
        time.sleep(1)
    """
    run_killed_client(container, source, issue_credential(container, "writer", "read-write")[0])


def suspend_owner(client):
    """An owner is displaced while it is paused, resumes, and is killed."""
    container = client.create_container("displaced", writer_timeout=1)
    source = "takeover = container.take_over('paused'); print(flush=True); input()"
    config_path, _ = issue_credential(container, "writer", "read-write")
    environment = os.environ | {"EPOCHSTORE_CONFIG": str(config_path)}
    with start_process(*make_python_command(container, source), env=environment) as owner:
        owner.stdout.readline()
        owner.send_signal(signal.SIGSTOP)
        commit_values(container, "displacing")
        owner.send_signal(signal.SIGCONT)
        wait_for_run(container, "paused")
    wait_for_run(container, "displacing")


def wait_for_run(container, run_id):
    wait_until(lambda: query_tool("container", "show", container.name)["last_run_id"] == run_id)


def abandon_call(container):
    """The call after a timeout logs `end_calls`."""
    container = epochstore.connect(unreachable_timeout=3).open_container(container.name)
    container.set_quota(10**9)
    with pause_nodes("coordinator"), contextlib.suppress(epochstore.TimeoutError):
        container.set_quota(10**9)
    run_tool("cluster", "up")
    container.set_quota(None)


def accept_loss(client):
    container = client.create_container("ocean", retain_count=4)
    with container.start_checkpointer() as checkpointer:
        for step in (1, 2):
            write_state(checkpointer, step)
    lose_blocks(Path.cwd(), {2: 2})
    run_tool("cluster", "up")


def kill_nodes(*names):
    pids = list_node_pids(Path.cwd(), *names)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: all(map(has_exited, pids)))


def end_refusal():
    """Server 0 refuses a restored log, and accepts it on an empty disk."""
    run_tool("cluster", "down")
    shutil.copytree("data", "backup")
    run_tool("cluster", "up")
    run_tool("container", "create", "forgotten")
    run_tool("cluster", "restart")
    run_tool("cluster", "down")
    shutil.rmtree("backup/server-0")
    Path("data/server-0").rename("backup/server-0")
    shutil.rmtree("data")
    Path("backup").rename("data")
    run_tool("cluster", "up", "--no-wait")
    wait_until(lambda: "log_stale" in run_tool("cluster", "status", "--json"))
    kill_nodes("server-0")
    shutil.rmtree("data/server-0")
    run_tool("cluster", "up", "--no-wait")
    wait_until(lambda: query_tool("cluster", "status")["healthy"])


def replace_server(variant):
    # A member cannot leave its group before the epochs that were open at its departure are decided.
    for epoch in reversed(query_tool("container", "show", "early-owned")["open_epochs"]):
        run_tool("epoch", "abort", "early-owned", epoch)
    for server in (4, 5):
        options = ("--address", f"{variant.subnet}.{server + 1}:7401")
        run_tool("node", "add", *options, "--failure-domain", f"rack{server}")
    run_tool("node", "remove", 2)
    run_tool("cluster", "set-placement", "equal")


def count_additions():
    text = "".join(path.read_text() for path in Path("logs").glob("coordinator-*.log"))
    return sum(map(int, re.findall(r"(\d+) additions", text)))


def kill_during_changes(client):
    """Kills the cluster with unequal logs, outstanding deferred copies and learners."""
    unacknowledged = client.create_container(UNACKNOWLEDGED_CONTAINER)
    deferred = client.create_container("deferred", retain_count=1, replication="deferred")
    commit_values(deferred, "deferred")
    wait_until(lambda: query_tool("container", "show", "deferred")["replicated_epoch"] is None)
    status = query_tool("cluster", "status")
    followers = [node["name"] for node in status["nodes"] if node.get("is_leader") is False]
    kill_nodes("server-1", *followers[:1])
    for _ in range(8):
        commit_values(deferred, "deferred")
    deferred.create_named_snapshot("acknowledged by a majority", 9)
    assert query_tool("container", "show", "deferred")["replicated_epoch"] is not None

    # The leader assigns the drained server's groups before it suspects the paused servers.
    for pid in list_node_pids(Path.cwd(), "server-3", "server-4", "server-5"):
        os.kill(pid, signal.SIGSTOP)
    addition_count = count_additions()
    with start_process(EXECUTABLE, "node", "drain", 0):
        wait_until(lambda: count_additions() > addition_count)
        time.sleep(0.1)
        if followers:
            kill_nodes(followers[1])
            threading.Thread(target=unacknowledged.set_quota, args=[1000], daemon=True).start()
            time.sleep(0.1)
        kill_nodes()


def run_scenario(variant):
    Path("credentials").mkdir()
    Path("hosts").write_text("".join(f"{variant.subnet}.{host}\n" for host in range(1, 5)))
    first_count, second_count = variant.snapshot_entry_counts
    run_tool(
        *("cluster", "init", "--directory", ".", "--hosts", "hosts", "--data-directory", "data"),
        *("--coordinators", variant.coordinator_count, "--group-count", 8),
        *("--set", f"log_snapshot_entry_count={first_count}"),
    )
    run_tool("cluster", "up")
    client = epochstore.connect()
    write_history(client, "early")
    write_owned_container(client, "early")
    run_tool("cluster", "down")
    config = Path("cluster.toml")
    config.write_text(re.sub(r"(?<=entry_count = )\d+", str(second_count), config.read_text()))
    if variant.should_rebuild_log:
        with run_without_logs(Path.cwd()):
            run_tool("cluster", "rebuild-log", "--force")
    run_tool("cluster", "up")
    end_refusal()

    client = epochstore.connect()
    accept_loss(client)
    replace_server(variant)
    abandon_call(client.open_container("ocean"))
    suspend_owner(client)
    write_history(client, "late")
    write_owned_container(client, "late")
    undecided = {row["name"]: row["open_epochs"] for row in query_tool("container", "list")}
    assert undecided["late-owned"] == [5, 6]
    Path("undecided.json").write_text(json.dumps(undecided))
    kill_during_changes(client)


def write_archive(archive_path, *extra_names):
    with tarfile.open(archive_path, "w:xz") as archive:
        for name in ["hosts", "cluster.toml", "cluster.key", "credentials", "undecided.json"]:
            archive.add(name)
        for name in ["data", *extra_names]:
            archive.add(name)
    assert archive_path.stat().st_size < MAX_ARCHIVE_BYTES


def describe_copy(archive_path):
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        with extract_archive(archive_path, directory), run_cluster(directory) as client:
            # An upgrade aborts these epochs, and a restart of the release does not.
            for container, epochs in json.loads(Path("undecided.json").read_text()).items():
                for epoch in reversed(epochs):
                    run_tool("epoch", "abort", container, epoch, "--config", f"{name}/cluster.toml")
            state = describe_state(directory, client)
            return {"state": state, "outcomes": probe_state(directory, client)}


def create_archive(variant, archive_path):
    """Runs in an empty working directory."""
    os.environ["EPOCHSTORE_CONFIG"] = str(Path("cluster.toml").resolve())
    try:
        run_scenario(variant)
    finally:
        kill_nodes()
    logs = [read_log(path) for path in Path("data").glob("coordinator-*/raft.log")]
    assert len({log.get_last_index() for log in logs}) == variant.coordinator_count
    longest_log = max(logs, key=lambda log: log.get_last_index())
    assert longest_log.entries
    has_snapshots = variant.snapshot_entry_counts[0] != NO_SNAPSHOTS
    assert all((log.snapshot_index > 1) == has_snapshots for log in logs)
    if variant.snapshot_entry_counts[1] == NO_SNAPSHOTS:
        missing_types = list_schema_command_types() - longest_log.list_command_types()
        assert missing_types == ({"format"} if has_snapshots else set()), missing_types
    print(variant.name, [(log.snapshot_index, log.get_last_index()) for log in logs], flush=True)
    write_archive(archive_path)


def create_described_archive(checkout, output_directory, variant):
    """Runs each step in a new process of the release, since clients outlive the killed cluster."""
    environment = os.environ | {
        "EPOCHSTORE_TEST_CHECKOUT": str(checkout),
        "PYTHONPATH": f"{checkout}/build/release/python:{os.environ['PYTHONPATH']}",
    }
    with tempfile.TemporaryDirectory() as directory:
        for step in ["create", "describe"]:
            command = [sys.executable, __file__, step, variant.name, output_directory]
            subprocess.run(command, cwd=directory, env=environment, check=True)


def run_step(step, variant_name, output_directory):
    version = run_tool("--version").split()[0]
    archive_path = Path(output_directory, f"{version}-{variant_name}.tar.xz")
    if step == "create":
        # At a normal exit, the clients would wait for the killed cluster.
        try:
            create_archive(next(row for row in VARIANTS if row.name == variant_name), archive_path)
        except Exception:
            traceback.print_exc()
            os._exit(1)
        os._exit(0)
    expected = describe_copy(archive_path)
    differences = list_differences(describe_copy(archive_path), json.loads(json.dumps(expected)))
    assert not differences, f"two starts of {REPOSITORY} differ: {differences}"
    Path("expected.json").write_text(json.dumps(expected))
    write_archive(archive_path, "expected.json")


if __name__ == "__main__":
    if len(sys.argv) == 4:
        run_step(*sys.argv[1:])
    else:
        paths = [Path(argument).resolve() for argument in sys.argv[1:]]
        with concurrent.futures.ThreadPoolExecutor() as pool:
            list(pool.map(functools.partial(create_described_archive, *paths), VARIANTS))
