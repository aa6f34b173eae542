"""A server whose file system has become read-only."""

import json
import os
import signal
import subprocess

import pytest
from harness import EXECUTABLE, has_exited, run_command, wait_until

import epochstore

UNSHARE = "unshare", "--mount", "--map-root-user"


def test_server_starts_with_only_the_copy_of_its_identity(start_cluster, output_directory):
    if subprocess.run([*UNSHARE, "true"], capture_output=True).returncode != 0:
        pytest.skip("this user cannot create a mount namespace")
    with start_cluster(3).create_container("ocean").open_epoch(1) as epoch:
        epoch.require_key_value("table")["key"] = b"value"
    wait_until(lambda: subprocess.run([EXECUTABLE, "cluster", "status"]).returncode == 0)
    nodes = json.loads(run_command(EXECUTABLE, "cluster", "status", "--json"))["nodes"]
    pids = [node["pid"] for node in nodes if node["role"] == "server"]
    for pid in pids:
        os.kill(pid, signal.SIGTERM)
    wait_until(lambda: all(map(has_exited, pids)))
    directory = output_directory / "cluster" / "data" / "server-0"
    (directory / "IDENTITY").unlink()
    script = 'mount --bind -o ro "$1" "$1" && exec "$0" server --id 0'
    with subprocess.Popen([*UNSHARE, "sh", "-c", script, EXECUTABLE, directory]) as server:
        try:
            container = epochstore.connect(unreachable_timeout=20).open_container("ocean")
            with container.acquire_snapshot() as snapshot:
                assert snapshot.open_key_value("table")["key"] == b"value"
            assert not (directory / "IDENTITY").exists()
        finally:
            server.terminate()
