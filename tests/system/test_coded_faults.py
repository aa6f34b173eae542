"""Coded containers on real processes, while servers lose, damage and move their fragments."""

import contextlib
import itertools
import json
import os
import select
import shutil
import signal
import subprocess
import time

import numpy as np
import pytest
from copy_support import run_cli
from harness import (
    EXECUTABLE,
    has_exited,
    make_python_command,
    run_command,
    start_process,
    wait_until,
)

import epochstore

SHAPE = (256, 4096)
CHUNK_ROW_COUNT = 64
EXIT_CODE_DAMAGE = 6


def read_report(*arguments):
    """Returns the JSON result of a command, whatever its exit code is."""
    command = [EXECUTABLE, *arguments, "--json"]
    return json.loads(subprocess.run(command, capture_output=True, check=False).stdout or "{}")


class CodedCluster:
    """Each server is a failure domain. `states` has the expected contents of each epoch."""

    def __init__(self, directory, code, spare_count, group_count):
        self.directory = directory
        self.server_count = int(code.split("+")[0]) + 2 + spare_count
        options = ["--servers", self.server_count, "--coordinators", 1, "--group-count", 1]
        self.start_nodes(*options, "--set", "lag_timeout_ms=2000")
        run_cli("cluster", "add-layout", "--code", code, "--group-count", group_count)
        self.container = epochstore.connect().create_container("ocean", code=code)
        self.random = np.random.default_rng(1)
        self.states = {}
        self.processes = []  # Of run_servers().

    def start_nodes(self, *options):
        run_command(EXECUTABLE, "cluster", "up", "--directory", self.directory, *options)

    def stop_nodes(self):
        run_command(EXECUTABLE, "cluster", "down", "--directory", self.directory)

    def get_data_directory(self, server):
        return self.directory / f"data/server-{server}"

    def kill_servers(self, servers):
        nodes = {node["name"]: node for node in read_report("cluster", "status")["nodes"]}
        pids = [nodes[f"server-{server}"]["pid"] for server in servers]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: all(map(has_exited, pids)))

    @contextlib.contextmanager
    def run_servers(self, servers):
        """Unlike `cluster up`, it does not wait for a healthy cluster."""
        with contextlib.ExitStack() as stack:
            self.processes += [
                stack.enter_context(start_process(EXECUTABLE, "server", "--id", server))
                for server in servers
            ]
            yield

    def erase_servers(self, servers):
        self.kill_servers(servers)
        for server in servers:
            shutil.rmtree(self.get_data_directory(server))

    def damage_bytes(self, marker):
        """Flips a bit of `marker` in the segments of a stopped cluster. Returns their servers."""
        servers = set()
        for server in range(self.server_count):
            for path in self.get_data_directory(server).glob("*.segment"):
                if marker in (contents := path.read_bytes()):
                    path.write_bytes(contents.replace(marker, bytes([marker[0] ^ 1]) + marker[1:]))
                    servers.add(server)
        return servers

    def commit_box(self, box=np.s_[:, :]):
        values, table = (
            self.states[max(self.states)] if self.states else (np.zeros(SHAPE, "u1"), {})
        )
        values = values.copy()
        values[box] = self.random.integers(0, 256, values[box].shape, dtype="u1")
        number = self.container.get_next_epoch()
        updates = {f"large/{number}": self.random.bytes(100_000), "step": b"%d" % number}
        with self.container.open_epoch(number, independent=True) as epoch:
            chunk_shape = (CHUNK_ROW_COUNT, SHAPE[1])
            epoch.require_array("field", SHAPE, "u1", chunk_shape=chunk_shape)[box] = values[box]
            for key, value in updates.items():
                epoch.require_key_value("table")[key] = value
        self.states[number] = values, table | updates
        return values

    def check_snapshot(self, snapshot):
        values, table = self.states[snapshot.epoch]
        assert np.array_equal(snapshot.open_array("field")[...], values)
        assert dict(snapshot.open_key_value("table")) == table

    def check_newest_epoch(self):
        with self.container.acquire_snapshot() as snapshot:
            assert snapshot.epoch == max(self.states)
            self.check_snapshot(snapshot)

    def wait_until_intact(self):
        def is_verified():
            return (
                subprocess.run([EXECUTABLE, "verify", "ocean"], capture_output=True).returncode == 0
            )

        wait_until(lambda: is_verified() and read_report("cluster", "status").get("healthy"))

    def sum_counter(self, name):
        lines = run_command(EXECUTABLE, "metrics").splitlines()
        return sum(
            float(line.split()[-1]) for line in lines if line.startswith(f"epochstore_{name}")
        )

    def accept_loss(self):
        def has_loss():
            for process in self.processes:
                assert process.poll() is None, process.stderr.read()
            problems = read_report("cluster", "status")["problem_details"]
            return any(problem["kind"] == "data_lost" for problem in problems)

        wait_until(has_loss)
        objects = run_cli("loss", "show", "ocean")["objects"]
        run_cli("loss", "accept", "ocean")
        return objects


@pytest.fixture
def start_coded_cluster(output_directory, monkeypatch):
    directory = output_directory / "cluster"
    monkeypatch.setenv("EPOCHSTORE_CONFIG", str(directory / "cluster.toml"))
    yield lambda code, spare_count=0, group_count=4: CodedCluster(
        directory, code, spare_count, group_count
    )
    epochstore._lifetime._close_handles()
    run_command(EXECUTABLE, "cluster", "down", "--directory", directory)


@pytest.mark.parametrize("code", ["2+2", "4+2", "8+2"])
def test_any_two_domains_can_be_erased_after_a_healthy_commit(start_coded_cluster, code):
    """Each rebuild uses the fragments that the earlier ones have reconstructed."""
    cluster = start_coded_cluster(code)
    cluster.commit_box()
    held_snapshot = cluster.container.acquire_snapshot()
    for servers in itertools.combinations(range(cluster.server_count), 2):
        cluster.commit_box(np.s_[servers[0] * 10 : -servers[1] * 10, servers[1] :])
        cluster.wait_until_intact()
        cluster.erase_servers(servers)
        cluster.check_newest_epoch()
        cluster.check_snapshot(held_snapshot)
        cluster.start_nodes()
        cluster.wait_until_intact()
    assert cluster.sum_counter("detected_losses_total") == 0


def test_coded_read_times_out_without_enough_members(start_coded_cluster):
    cluster = start_coded_cluster("4+2", spare_count=2, group_count=16)
    values = np.random.default_rng(1).random((512, 4096))
    with cluster.container.open_epoch(1) as epoch:
        epoch.require_array("state", values.shape, chunk_shape=(8, 4096))[...] = values
    source = """
        reader = epochstore.connect(unreachable_timeout=4).open_container("ocean")
        array = reader.acquire_snapshot().open_array("state")
        input("ready\\n")
        try:
            array[...]
        except epochstore.TimeoutError:
            print("timeout", flush=True)
    """
    nodes = {node["name"]: node for node in read_report("cluster", "status")["nodes"]}
    with start_process(*make_python_command(cluster.container, source)) as process:
        assert process.stdout.readline() == "ready\n"
        cluster.kill_servers([0, 1])
        os.kill(nodes["server-2"]["pid"], signal.SIGSTOP)
        try:
            print(file=process.stdin, flush=True)
            assert select.select([process.stdout], [], [], 25)[0], "the read took over 25 s"
            assert process.stdout.readline() == "timeout\n"
        finally:
            os.kill(nodes["server-2"]["pid"], signal.SIGKILL)


def test_server_with_an_old_disk_gets_its_own_fragments(start_coded_cluster):
    cluster = start_coded_cluster("4+2")
    cluster.commit_box()
    cluster.wait_until_intact()
    cluster.kill_servers([0])
    old_directory = shutil.copytree(cluster.get_data_directory(0), cluster.directory / "old")
    cluster.commit_box(np.s_[10:200])
    for counter in "commit_fetches_total", "incremental_transfers_total":
        cluster.start_nodes()
        cluster.wait_until_intact()
        assert cluster.sum_counter(counter) > 0
        cluster.kill_servers([1, 2])
        cluster.check_newest_epoch()
        cluster.erase_servers([0])
        shutil.copytree(old_directory, cluster.get_data_directory(0))


def test_every_member_expands_a_mostly_overwritten_record(start_coded_cluster):
    """After the third member, too few fragments remain, and the others need its plain data."""
    cluster = start_coded_cluster("4+2")
    cluster.commit_box()
    cluster.commit_box(np.s_[:, 100:])
    cluster.commit_box(np.s_[0, -1:])  # Releases the first epoch.
    expected_count = cluster.server_count * SHAPE[0] // CHUNK_ROW_COUNT
    wait_until(lambda: cluster.sum_counter("storage_expanded_records_total") == expected_count)
    cluster.erase_servers([0, 1])
    cluster.check_newest_epoch()
    cluster.start_nodes()
    cluster.wait_until_intact()


def test_drain_copies_fragments_without_decoding(start_coded_cluster):
    cluster = start_coded_cluster("4+2", spare_count=1, group_count=7)
    cluster.commit_box()
    wait_until(lambda: read_report("cluster", "status")["healthy"])
    run_cli("node", "drain", 0)
    assert cluster.sum_counter("transferred_bytes_total") > 0
    assert cluster.sum_counter("fetched_fragment_bytes_total") == 0
    cluster.erase_servers([0, 1, 2])
    cluster.check_newest_epoch()


def test_two_damaged_fragments_of_each_record_are_repaired_without_a_salvage(start_coded_cluster):
    cluster = start_coded_cluster("4+2", group_count=1)
    values = cluster.commit_box()
    cluster.wait_until_intact()
    cluster.stop_nodes()
    damaged_servers = set()
    for index, chunk in enumerate(values.reshape(-1, CHUNK_ROW_COUNT, SHAPE[1])):
        for row in chunk[index : index + 2]:
            damaged_servers |= cluster.damage_bytes(row[:32].tobytes())
    assert len(damaged_servers) > 3
    cluster.start_nodes()
    assert read_report("verify", "ocean")["corrupt_replica_count"] > 0
    cluster.check_newest_epoch()
    cluster.wait_until_intact()
    assert cluster.sum_counter("salvaged_replicas_total") == 0
    cluster.erase_servers(sorted(damaged_servers)[:2])
    cluster.check_newest_epoch()


def test_loss_is_accepted_while_empty_epochs_commit(start_coded_cluster):
    cluster = start_coded_cluster("4+2", group_count=1)
    cluster.commit_box()
    cluster.commit_box(np.s_[:, 100:])
    values = cluster.commit_box(np.s_[:, 200:])
    cluster.wait_until_intact()
    cluster.stop_nodes()
    for row in values[:3]:
        assert len(cluster.damage_bytes(row[-32:].tobytes())) == 1
    cluster.start_nodes()
    run_cli("verify", "ocean", exit_code=EXIT_CODE_DAMAGE)
    source = """
        while True:
            container.open_epoch(container.get_next_epoch(), independent=True).commit()
    """
    with start_process(*make_python_command(cluster.container, source)):
        wait_until(lambda: cluster.container.get_committed_epoch() > 6)
        command = "timeout", 100, EXECUTABLE, "loss", "accept", "ocean"
        wait_until(lambda: "data_lost" in str(read_report("cluster", "status")["problem_details"]))
        run_command(*command)
    with cluster.container.acquire_snapshot() as snapshot:
        field = snapshot.open_array("field")
        assert np.array_equal(field[CHUNK_ROW_COUNT:], values[CHUNK_ROW_COUNT:])


def test_three_damaged_fragments_lose_only_their_record(start_coded_cluster):
    cluster = start_coded_cluster("4+2", group_count=1)
    cluster.commit_box()
    values = cluster.commit_box()
    cluster.wait_until_intact()
    cluster.stop_nodes()
    for row in values[:3]:
        assert len(cluster.damage_bytes(row[:32].tobytes())) == 1
    cluster.start_nodes()
    run_cli("verify", "ocean", exit_code=EXIT_CODE_DAMAGE)
    [loss] = cluster.accept_loss()
    assert (loss["object"], loss["first_epoch"]) == ("field", 2)
    assert loss["chunk_bytes"] == CHUNK_ROW_COUNT * SHAPE[1]
    # The three members with intact fragments have the loss marker too.
    assert read_report("verify", "ocean")["corrupt_replica_count"] == 0
    with cluster.container.acquire_snapshot() as snapshot:
        field = snapshot.open_array("field")
        assert np.array_equal(field[CHUNK_ROW_COUNT:], values[CHUNK_ROW_COUNT:])
        for row_index in range(3):
            with pytest.raises(epochstore.DataLostError):
                field[row_index]
    with cluster.container.acquire_snapshot(1) as snapshot:
        cluster.check_snapshot(snapshot)
    wait_until(lambda: read_report("cluster", "status")["healthy"])
    cluster.commit_box(np.s_[:CHUNK_ROW_COUNT])
    cluster.wait_until_intact()
    cluster.check_newest_epoch()


def test_silent_members_are_no_loss_but_three_empty_ones_are(start_coded_cluster):
    cluster = start_coded_cluster("4+2", group_count=1)
    cluster.commit_box()
    cluster.wait_until_intact()
    cluster.kill_servers([2])
    cluster.erase_servers([0, 1])
    with cluster.run_servers([0, 1]), contextlib.ExitStack() as stack:
        wait_until(lambda: cluster.sum_counter("failed_transfers_total") > 100)
        assert run_cli("loss", "show", "ocean")["objects"] == []
        assert cluster.sum_counter("storage_damaged_replicas_total") == 0

        shutil.rmtree(cluster.get_data_directory(2))
        stack.enter_context(cluster.run_servers([2]))
        assert {loss["object"] for loss in cluster.accept_loss()} == {"field", "table"}
        with cluster.container.acquire_snapshot() as snapshot:
            assert snapshot.open_key_value("table")["step"] == b"1"
            with pytest.raises(epochstore.DataLostError):
                snapshot.open_array("field")[...]
        wait_until(lambda: read_report("cluster", "status")["healthy"])
        values = cluster.commit_box()
        with cluster.container.acquire_snapshot() as snapshot:
            assert np.array_equal(snapshot.open_array("field")[...], values)


def test_two_erasures_after_a_commit_without_one_slot_spare_the_earlier_epoch(start_coded_cluster):
    cluster = start_coded_cluster("4+2", group_count=2)
    cluster.commit_box()
    cluster.wait_until_intact()
    cluster.kill_servers([0])
    values = cluster.commit_box(np.s_[:CHUNK_ROW_COUNT])
    cluster.erase_servers([1, 2])
    with cluster.run_servers(range(3)):
        assert {loss["first_epoch"] for loss in cluster.accept_loss()} == {2}
        wait_until(lambda: read_report("cluster", "status")["healthy"])
        with cluster.container.acquire_snapshot(1) as snapshot:
            cluster.check_snapshot(snapshot)
        with cluster.container.acquire_snapshot() as snapshot:
            field = snapshot.open_array("field")
            assert np.array_equal(field[CHUNK_ROW_COUNT:], values[CHUNK_ROW_COUNT:])
            with pytest.raises(epochstore.DataLostError):
                field[:CHUNK_ROW_COUNT]
        run_cli("container", "rollback", "ocean", "--epoch", 1, "--force")
        cluster.states[cluster.container.get_committed_epoch()] = cluster.states[1]
        cluster.wait_until_intact()
        cluster.check_newest_epoch()


def test_loss_of_three_removed_servers_can_be_accepted(start_coded_cluster):
    cluster = start_coded_cluster("2+2", spare_count=3, group_count=1)
    cluster.commit_box()
    cluster.wait_until_intact()
    servers = [
        server
        for server in range(cluster.server_count)
        if any(cluster.get_data_directory(server).glob("*.segment"))
    ][-3:]
    cluster.erase_servers(servers)
    for server in servers:
        # The removal ends only once the group is rebuilt.
        read_report("node", "remove", str(server), "--timeout-seconds", "2")
    assert {loss["object"] for loss in cluster.accept_loss()} == {"field", "table"}
    wait_until(lambda: read_report("cluster", "status")["healthy"])
    values = cluster.commit_box()
    with cluster.container.acquire_snapshot() as snapshot:
        assert np.array_equal(snapshot.open_array("field")[...], values)


@pytest.mark.parametrize("has_space", [True, False])
def test_salvage_needs_space_only_for_a_members_fragments(start_coded_cluster, has_space):
    """Without that space, `loss accept` must not report a success."""
    cluster = start_coded_cluster("4+2", group_count=1)
    values = cluster.commit_box()
    cluster.wait_until_intact()
    cluster.stop_nodes()
    for row in values[:3]:
        assert cluster.damage_bytes(row.tobytes()[:32])
    config_path = cluster.directory / "cluster.toml"
    settings = f"[settings]\nserver_capacity_bytes = {values.nbytes * 3 // 4 if has_space else 1}"
    config_path.write_text(config_path.read_text().replace("[settings]", settings))
    cluster.start_nodes("--no-wait")
    wait_until(
        lambda: read_report("verify", "ocean") and read_report("loss", "show", "ocean")["objects"]
    )
    if not has_space:
        with start_process(EXECUTABLE, "loss", "accept", "ocean") as process:
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(timeout=10)
            assert process.poll() != 0
        return
    run_cli("loss", "accept", "ocean")
    wait_until(lambda: cluster.sum_counter("full_transfers_total") >= 3)
    cluster.kill_servers([0, 1])
    with cluster.container.acquire_snapshot() as snapshot:
        field = snapshot.open_array("field")
        assert np.array_equal(field[CHUNK_ROW_COUNT:], values[CHUNK_ROW_COUNT:])
        assert dict(snapshot.open_key_value("table")) == cluster.states[1][1]


def test_coded_rebuild_does_not_wait_for_a_silent_member(start_coded_cluster):
    """Three members have expanded each record, so its rebuild asks the silent one first."""
    cluster = start_coded_cluster("4+2", spare_count=1)
    # With this many planes, a row is one cell, so only three of its fragments have any bytes.
    values = cluster.random.random((16384, 2, 256), np.float32)
    with cluster.container.open_epoch(1) as epoch:
        array = epoch.require_array("field", values.shape, "f4", chunk_shape=(128, 2, 256))
        for index in np.ndindex(values.shape[:2]):
            array[index] = values[index]
    run_cli("container", "set", "ocean", "--retain-count", 1)
    with cluster.container.open_epoch(2) as epoch:
        epoch.open_array("field")[..., :175] = values[..., :175]
    wait_until(lambda: cluster.sum_counter("storage_expanded_records_total") >= 2.5 * 32768, 1)
    pid = next(n["pid"] for n in read_report("cluster", "status")["nodes"] if n["role"] == "server")
    os.kill(pid, signal.SIGSTOP)
    try:
        start_time = time.monotonic()
        run_command(EXECUTABLE, "node", "remove", 0, "--timeout-seconds", 100)
        wait_until(lambda: read_report("cluster", "status").get("healthy"))
        assert time.monotonic() - start_time < 15
        assert cluster.sum_counter("peer_call_timeouts_total") < 150  # One per part would be 380.
    finally:
        os.kill(pid, signal.SIGKILL)
    with cluster.container.acquire_snapshot() as snapshot:
        assert np.array_equal(snapshot.open_array("field")[...], values)
