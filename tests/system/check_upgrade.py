"""Upgrades a cluster on which Veros checkpoints, from an older release to this checkout's build.

Usage: scripts/python.sh tests/system/check_upgrade.py OLD_CHECKOUT
OLD_CHECKOUT has been built with scripts/build.sh, and its Python package with scripts/python.sh.
"""

import argparse
import contextlib
import json
import os
import random
import select
import shutil
import signal
import sys
import tarfile
import tempfile
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path

import pytest
import upgrade_model
from harness import EXECUTABLE, REPOSITORY, run_command, start_process, wait_until

import epochstore

DESCRIBE_EPOCHS = """
import json, sys, epochstore
from test_released_formats import describe_snapshot
container = epochstore.connect().open_container(sys.argv[1])
for epoch in json.loads(sys.argv[2]):
    with container.acquire_snapshot(epoch=epoch) as snapshot:
        print(json.dumps(describe_snapshot(snapshot)))
"""


@dataclass(frozen=True)
class Build:
    """Runs the programs of `checkout` against the cluster in `directory`."""

    checkout: Path
    directory: Path

    @property
    def executable(self):
        return self.checkout / "build/release/bin/epochstore"

    def run_program(self, *arguments, **options):
        environment = dict(
            os.environ,
            EPOCHSTORE_CONFIG=str(self.directory / "cluster.toml"),
            PYTHONPATH=f"{self.checkout}/build/release/python:{REPOSITORY}/tests/system:"
            f"{REPOSITORY}/tests/support",
            PYTHONDONTWRITEBYTECODE="1",
            OMP_NUM_THREADS="1",
        )
        return run_command(*arguments, env=environment, cwd=self.directory.parent, **options)

    def run_cli(self, *arguments, **options):
        return self.run_program(self.executable, *arguments, **options)

    def list_nodes(self):
        return json.loads(self.run_cli("cluster", "status", "--json"))["nodes"]

    def run_veros(self, example_checkout, container_name, step_count, *arguments, **options):
        return self.run_program(
            *(Path(sys.executable).with_name("mpiexec"), "-n", 2, sys.executable, "-m", "mpi4py"),
            *(example_checkout / "examples/veros/run_acc.py", container_name),
            *("--step-count", step_count, "--checkpoint-interval", 3, *arguments),
            **options,
        )

    def describe_epochs(self, container_name):
        """Returns the specifications, attributes and SHA-256 of each retained epoch's arrays."""
        container = json.loads(self.run_cli("container", "show", container_name, "--json"))
        arguments = (DESCRIBE_EPOCHS, container_name, container["retained_epochs"])
        return list(
            map(json.loads, self.run_program(sys.executable, "-c", *arguments).splitlines())
        )

    def fill_cluster(self):
        self.run_program(sys.executable, upgrade_model.__file__, self.executable, self.directory)

    def check_is_refused(self):
        connect = (sys.executable, "-c", "import epochstore; epochstore.connect()")
        for command in [connect, (self.executable, "container", "list")]:
            output = self.run_program(*command, should_succeed=False)
            assert "the peer has" in output and "version" in output, output
        print(f"  {output.strip()}")


def wait_for_message(processes, message):
    """Returns the first of the node processes that logs `message`."""
    logs = dict.fromkeys(processes, b"")
    while True:
        streams, _, _ = select.select([process.stderr for process in processes], [], [], 120)
        assert streams, f"no node logged {message!r} within 120 s: {logs}"
        for process in processes:
            if process.stderr in streams:
                output = os.read(process.stderr.fileno(), 1 << 16)
                assert output, f"a node exited: {logs[process]}"
                logs[process] += output
                if message.encode() in logs[process]:
                    return process


@contextlib.contextmanager
def start_nodes(directory, role):
    """Yields the processes of all nodes of `role`, and finally kills them."""
    config_path = directory / "cluster.toml"
    with contextlib.ExitStack() as stack:
        yield [
            stack.enter_context(
                start_process(EXECUTABLE, role, "--config", config_path, "--id", node["id"])
            )
            for node in tomllib.loads(config_path.read_text())[f"{role}s"]
            if not node.get("removed")
        ]


def crash_during_start(directory, delay_seconds, is_after_election):
    """Starts all nodes and kills them. The first leader's first entries upgrade the log."""
    with (
        start_nodes(directory, "server") as servers,
        start_nodes(directory, "coordinator") as coordinators,
    ):
        if is_after_election:
            wait_for_message(coordinators, "gained leadership")
        time.sleep(delay_seconds)
        for process in coordinators + servers:
            assert process.poll() is None, process.stderr.read()
            process.kill()


def read_expected(directory):
    return json.loads((directory / "expected.json").read_text())


def check_filled_cluster(directory):
    """Checks the epochs, pins and credentials that upgrade_model.fill_cluster() left."""
    expected = read_expected(directory)
    state = upgrade_model.describe_cluster_state(EXECUTABLE, directory)
    for description in (state, expected["state"]):  # `epochstore upgrade` changes the ids.
        rows = description["containers"]
        description["containers"] = sorted(row.partition(", ")[2] for row in rows)
    assert state == expected["state"]
    for name, models in expected["models"].items():
        container = epochstore.connect(directory / f"{name}-writer.toml").open_container(name)
        for epoch, model in models.items():
            with container.acquire_snapshot(epoch=int(epoch)) as snapshot:
                assert upgrade_model.read_model(snapshot) == model, f"{name} at epoch {epoch}"
        run_command(EXECUTABLE, "verify", name, "--config", directory / "cluster.toml")
        with pytest.raises(epochstore.PermissionDeniedError, match="revoked"):
            epochstore.connect(directory / f"{name}-revoked.toml").open_container(name)


def upgrade_one_node(old, new, name):
    """A step of a rolling upgrade. The other nodes must refuse the node, and keep running."""

    def get_node():
        return next(node for node in old.list_nodes() if node["name"] == name)

    os.kill(get_node()["pid"], signal.SIGKILL)
    wait_until(lambda: get_node()["pid"] is None)
    new.run_cli("cluster", "up", "--no-wait")
    wait_until(lambda: "version" in get_node()["detail"])


def check_upgrade(old, new, crash_count):
    print(f"Upgrade with crash_count {crash_count}")
    directory = old.directory
    old.run_cli("cluster", "up", "--directory", directory, "--servers", 5, "--group-count", 16)
    for name in ["reference", "veros"]:
        old.run_cli("container", "create", name, "--retain-count", 10)
    old.run_veros(old.checkout, "reference", 21)
    old.run_veros(old.checkout, "veros", 6)
    new.check_is_refused()
    if crash_count > 0:
        upgrade_one_node(old, new, "server-0")
        old.run_veros(old.checkout, "veros", 21, "--kill-step", 12, should_succeed=False)
    else:
        old.run_veros(old.checkout, "veros", 9)
    expected = {name: old.describe_epochs(name) for name in ["reference", "veros"]}
    assert len(expected["veros"]) == 3
    old.fill_cluster()
    if crash_count > 0:
        upgrade_one_node(old, new, "coordinator-0")
    assert all(node["state"] == "up" for node in old.list_nodes() if node["id"] != 0)
    new.run_cli("cluster", "down")

    backup = shutil.copytree(directory, directory.with_name("backup"))
    generator = random.Random(1)
    for _ in range(crash_count):
        shutil.rmtree(directory)
        shutil.copytree(backup, directory)
        crash_during_start(directory, generator.uniform(0, 0.05), is_after_election=False)
        crash_during_start(directory, 0.3 * generator.random() ** 3, is_after_election=True)
        new.run_cli("cluster", "up")
        new.run_cli("upgrade", "--assume-current-log")
        check_filled_cluster(directory)
        new.run_cli("cluster", "down")

    new.run_cli("cluster", "up")
    new.run_cli("upgrade", "--assume-current-log")
    version = new.run_cli("--version").split()[0]
    assert {node["version"] for node in new.list_nodes()} == {version}
    old.check_is_refused()
    check_filled_cluster(directory)
    assert {name: new.describe_epochs(name) for name in expected} == expected
    print("  every retained epoch, pin and credential is unchanged")

    # The old release's program needs only the new library.
    assert "Resuming after step 9" in new.run_veros(old.checkout, "veros", 15)
    assert "Resuming after step 15" in new.run_veros(old.checkout, "veros", 21)
    actual = new.describe_epochs("veros")
    assert actual[:3] == expected["veros"]
    assert [epoch["objects"] for epoch in actual] == [
        epoch["objects"] for epoch in expected["reference"]
    ]
    new.run_cli("verify", "veros")
    print(f"  all {len(actual)} checkpoints equal those of the uninterrupted run bit for bit")


def create_archive(old, archive_path):
    # The log records the addresses, so they are ones that no other test cluster uses.
    hosts_path = old.directory.with_name("hosts")
    hosts_path.write_text("127.83.2.1\n127.83.2.2\n127.83.2.3\n")
    old.run_cli(
        *("cluster", "init", "--directory", old.directory, "--hosts", hosts_path),
        *("--data-directory", "data", "--group-count", 4, "--set", "log_snapshot_entry_count=100"),
    )
    old.run_cli("cluster", "up")
    old.fill_cluster()
    old.run_cli("cluster", "down")
    with tarfile.open(archive_path, "x:xz") as archive:
        for pattern in ["*.toml", "cluster.key", "expected.json", "data"]:
            for path in old.directory.glob(pattern):
                archive.add(path, path.name)


@contextlib.contextmanager
def prepare_builds(old_checkout):
    with tempfile.TemporaryDirectory(prefix="epochstore-upgrade-") as parent:
        directory = Path(parent) / "cluster"
        new = Build(REPOSITORY, directory)
        try:
            yield Build(old_checkout.resolve(), directory), new
        finally:
            new.run_cli("cluster", "down")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_checkout", type=Path)
    parser.add_argument("--crash-count", type=int, default=20, help="interrupted upgrades")
    parser.add_argument("--create-archive", type=Path, help="only write test_upgrade.py's fixture")
    arguments = parser.parse_args()
    if arguments.create_archive:
        with prepare_builds(arguments.old_checkout) as (old, _):
            create_archive(old, arguments.create_archive)
        return
    for crash_count in [0, arguments.crash_count]:
        with prepare_builds(arguments.old_checkout) as (old, new):
            check_upgrade(old, new, crash_count)


if __name__ == "__main__":
    main()
