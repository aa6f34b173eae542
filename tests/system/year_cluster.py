"""The cluster of run_year.py, and what its operator does. Each loopback address is one host."""

import contextlib
import json
import os
import shutil
import signal
import socket
from pathlib import Path

from harness import EXECUTABLE, has_exited, run_command, wait_until
from next_release import NEXT_EXECUTABLE

RACK_COUNT = 8
SERVERS_PER_HOST = 2


def get_resident_bytes(pid):
    with contextlib.suppress(OSError):
        return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
    return 0


def get_allocated_bytes(path):
    with contextlib.suppress(OSError):
        return path.stat().st_blocks * 512
    return 0


class YearCluster:
    def __init__(self, directory):
        self.directory = directory
        self.config_path = directory / "cluster/cluster.toml"
        self.executable = EXECUTABLE
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.base_port = 10_000 + listener.getsockname()[1] % 2000 * 10
        self.host_options = (
            *("--servers-per-host", SERVERS_PER_HOST, "--base-port", self.base_port),
            *("--data-directory", directory / "data"),
        )

    def __enter__(self):
        hosts_path = self.directory / "hosts"
        hosts_path.write_text("".join(f"{self.get_host(n)} rack{n}\n" for n in range(RACK_COUNT)))
        run_command(
            *(EXECUTABLE, "cluster", "init", "--directory", self.config_path.parent),
            *("--hosts", hosts_path, "--coordinators", 5, "--group-count", 64, *self.host_options),
            *("--set", "rebuild_delay_ms=10000"),
        )
        self.run_command("node", "format", "--all")
        self.run_command("cluster", "up")
        return self

    def __exit__(self, *exception):
        self.run_command("cluster", "down")

    def get_host(self, rack):
        return f"127.62.{rack}.1"

    def run_command(self, *arguments):
        return run_command(self.executable, *arguments, "--config", self.config_path)

    def list_nodes(self):
        return json.loads(self.run_command("cluster", "status", "--json"))["nodes"]

    def list_rack_nodes(self, rack):
        return [node for node in self.list_nodes() if node["address_host"] == self.get_host(rack)]

    def stop_rack(self, rack, signal_number):
        nodes = self.list_rack_nodes(rack)
        for node in nodes:
            os.kill(node["pid"], signal_number)
        wait_until(lambda: all(has_exited(node["pid"]) for node in nodes))
        return nodes

    def add_rack(self, rack):
        host = self.get_host(rack)
        self.run_command("node", "add", "--rack", f"rack{rack}", *self.host_options, "--host", host)

    def lose_rack(self, wait_for_step):
        """The rack has a coordinator. Its groups are rebuilt, and then a new rack replaces it."""
        for node in self.stop_rack(0, signal.SIGKILL):
            shutil.rmtree(node["data_directory"])
        wait_for_step()
        wait_until(lambda: not any(node.get("group_count") for node in self.list_rack_nodes(0)), 1)
        self.run_command("node", "remove", "--rack", "rack0")
        address = f"{self.get_host(RACK_COUNT)}:{self.base_port}"
        self.run_command("coordinator", "replace", 0, "--address", address)
        self.add_rack(RACK_COUNT)

    def maintain_rack(self, wait_for_step, rack=1):
        selection = ("--rack", f"rack{rack}", "--timeout-seconds", 600)
        self.run_command("node", "start-maintenance", *selection, "--duration", "1h")
        self.stop_rack(rack, signal.SIGTERM)
        wait_for_step()
        self.run_command("cluster", "up", "--no-wait")
        self.run_command("node", "end-maintenance", *selection)

    def grow(self, wait_for_step):
        for index in range(RACK_COUNT // 4):
            self.add_rack(RACK_COUNT + 1 + index)
            wait_for_step()

    def upgrade(self, wait_for_step):
        self.executable = NEXT_EXECUTABLE
        for rack in range(1, RACK_COUNT + 1 + RACK_COUNT // 4):
            self.maintain_rack(wait_for_step, rack)
        assert "now uses" in self.run_command("cluster", "finalize-upgrade")

    def measure_usage(self):
        pids = [node["pid"] for node in self.list_nodes() if node.get("pid")]
        return {
            "node_resident_bytes": sum(map(get_resident_bytes, pids)),
            "client_resident_bytes": get_resident_bytes(os.getpid()),
            "disk_bytes": sum(map(get_allocated_bytes, (self.directory / "data").rglob("*"))),
        }
