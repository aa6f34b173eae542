"""Faults of a node's host: its log sink, file system, directory modes and name server."""

import contextlib
import fcntl
import json
import os
import re
import signal
import subprocess
import sys

import pytest
from harness import EXECUTABLE, TIMEOUT_SECONDS, run_command, start_cluster
from test_operator_commands import run_isolated_script

START_CLUSTER = "epochstore cluster up --directory site --coordinators 1 --group-count 16"

NAME_SERVER_SOURCE = """
import socket, struct, threading

endpoint = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
endpoint.bind(("127.0.0.2", 53))
open("is_bound", "w").close()
while True:
    query, sender = endpoint.recvfrom(512)
    question = query[12 : query.index(0, 12) + 5]
    has_record = question[-3] == 1
    record = struct.pack(">HHHIH4B", 0xC00C, 1, 1, 60, 4, 127, 0, 0, 1) if has_record else b""
    answer = query[:2] + struct.pack(">5H", 0x8180, 1, has_record, 0, 0) + question + record
    threading.Timer(3, endpoint.sendto, (answer, sender)).start()
"""

CHECKPOINT_SOURCE = """
import os, epochstore

with epochstore.connect().open_container("ocean").start_checkpointer() as checkpointer:
    with checkpointer.open_checkpoint() as epoch:
        epoch.require_key_value("state")["block"] = os.urandom(100_000)
    print(checkpointer.wait_for_checkpoint().abort_reason or "committed")
"""


@contextlib.contextmanager
def start_coordinator_with_full_log_pipe(directory):
    """Yields the config path, the only coordinator's process, and the read end of its log pipe."""
    with start_cluster(directory) as config:
        options = ("--config", config)
        nodes = json.loads(run_command(EXECUTABLE, "cluster", "status", "--json", *options))[
            "nodes"
        ]
        pid = next(node["pid"] for node in nodes if node["role"] == "coordinator")
        os.kill(pid, signal.SIGKILL)
        run_command("flock", directory / "data/coordinator-0", "true")
        read_descriptor, write_descriptor = os.pipe()
        os.write(write_descriptor, b"\n" * fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ))
        command = [EXECUTABLE, "coordinator", "--id", "0", *options]
        with (
            open(read_descriptor) as log,
            subprocess.Popen(command, stderr=write_descriptor) as coordinator,
        ):
            os.close(write_descriptor)
            try:
                yield config, coordinator, log
            finally:
                coordinator.kill()


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGABRT, signal.SIGSEGV])
def test_blocked_log_stops_no_commit_and_is_flushed_at_the_exit(output_directory, signal_number):
    with start_coordinator_with_full_log_pipe(output_directory) as (config, coordinator, log):
        run_command(EXECUTABLE, "container", "create", "ocean", "--config", config)
        run_command(EXECUTABLE, "put", "ocean", "metadata", "title", "spin-up", "--config", config)
        coordinator.send_signal(signal_number)
        assert "info coordinator-0: " in log.read()
        expected_code = 0 if signal_number == signal.SIGTERM else -signal_number
        assert coordinator.wait(TIMEOUT_SECONDS) == expected_code


def test_nodes_start_below_a_directory_that_they_cannot_list(output_directory):
    source = f"""
        {START_CLUSTER}
        epochstore cluster down
        chmod 311 site/data
        launcher="setpriv --bounding-set=-dac_override,-dac_read_search"
        $launcher ls site/data && exit 1
        $launcher epochstore cluster up
    """
    assert "the cluster is healthy" in run_isolated_script(output_directory, source)


@pytest.mark.parametrize("full_server_ids", ["0 1", "0 1 2"])
def test_drives_without_inodes_are_reported_as_full(output_directory, full_server_ids):
    (output_directory / "checkpoint.py").write_text(CHECKPOINT_SOURCE)
    source = f"""
        for id in 0 1 2; do
          mkdir -p site/data/server-$id
          mount -t tmpfs -o size=1g,nr_inodes=200 drive site/data/server-$id
        done
        {START_CLUSTER}
        epochstore container create ocean
        for id in {full_server_ids}; do
          mkdir site/data/server-$id/other
          touch site/data/server-$id/other/{{1..200}} 2> /dev/null || true
        done
        {sys.executable} checkpoint.py > abort_reason
        timeout 30 bash -c 'while epochstore cluster status --check; do sleep 0.2; done'
        epochstore cluster status > status
        rm -r site/data/server-*/other
        timeout 60 bash -c 'until epochstore cluster status --check; do sleep 0.2; done'
        {sys.executable} checkpoint.py
    """
    assert run_isolated_script(output_directory, source) == "committed"
    assert re.search("no.space.*inodes", (output_directory / "abort_reason").read_text())
    assert re.search("no room.*inodes", (output_directory / "status").read_text(), re.DOTALL)


def test_status_does_not_count_name_lookups_toward_its_timeout(output_directory):
    (output_directory / "name_server.py").write_text(NAME_SERVER_SOURCE)
    (output_directory / "resolv.conf").write_text("nameserver 127.0.0.2\noptions timeout:30\n")
    source = f"""
        {START_CLUSTER}
        {sys.executable} name_server.py &
        until test -e is_bound; do sleep 0.1; done
        mount --bind resolv.conf /etc/resolv.conf
        epochstore cluster down
        sed -i -E 's/^address = "127.0.0.1:([0-9]+)"/address = "node\\1.test:\\1"\\n\
listen_address = "127.0.0.1:\\1"/' site/cluster.toml
        epochstore coordinator --id 0 &
        for id in 0 1 2; do epochstore server --id $id & done
        timeout 60 bash -c 'until epochstore cluster status --check; do sleep 0.2; done'
        epochstore cluster status --all --json > status.json
    """
    run_isolated_script(output_directory, source)
    nodes = json.loads((output_directory / "status.json").read_text())["nodes"]
    assert [node["address"][:4] for node in nodes if node["state"] != "down"] == ["node"] * 4


def test_cluster_up_looks_up_its_hosts_concurrently(output_directory):
    """One lookup after another would take 123 s."""
    (output_directory / "name_server.py").write_text(NAME_SERVER_SOURCE)
    (output_directory / "resolv.conf").write_text("nameserver 127.0.0.2\noptions timeout:30\n")
    (output_directory / "hosts").write_text("".join(f"node{index}.test\n" for index in range(41)))
    source = f"""
        mount --bind resolv.conf /etc/resolv.conf
        epochstore cluster init --directory site --hosts hosts --data-directory $PWD/drive
        epochstore cluster up --directory site 2> error || true
        {sys.executable} name_server.py &
        until test -e is_bound; do sleep 0.1; done
        timeout 40 epochstore cluster up --directory site --no-wait
    """
    assert "46 nodes run on this host" in run_isolated_script(output_directory, source)
    assert 'the lookup of host "node0.test" failed' in (output_directory / "error").read_text()
