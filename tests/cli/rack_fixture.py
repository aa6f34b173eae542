"""A cluster of several racks, in which each loopback address stands for one host."""

import os
import signal
import socket

from cli_fixture import CliTestCase, is_running, wait_until


def find_base_port():
    """Hosts outside 127.0.0.1 use no other test's ports, so a port only has to differ by run."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return 10_000 + listener.getsockname()[1] % 2000 * 10


class RackTestCase(CliTestCase):
    def start_racks(self, rack_count, hosts_per_rack, servers_per_host, *settings):
        self.base_port = find_base_port()
        self.network = f"127.{64 + os.getpid() % 128}"
        (self.directory / "hosts").write_text(
            "".join(
                f"{self.get_host(rack, host)} rack{rack}\n"
                for rack in range(rack_count)
                for host in range(hosts_per_rack)
            )
        )
        self.layout_options = [
            *("--servers-per-host", servers_per_host, "--base-port", self.base_port),
            *("--data-directory", self.directory / "drive{drive}"),
        ]
        self.run_command(
            *("cluster", "init", "--directory", "cluster", "--hosts", "hosts"),
            *("--coordinators", 3, "--group-count", 64, *self.layout_options),
            *(argument for setting in settings for argument in ("--set", setting)),
        )
        self.stop_cluster_on_cleanup("cluster")
        self.run_command("node", "format", "--all")
        self.run_command("cluster", "up")
        self.run_command("container", "create", "ocean")
        self.run_command("put", "ocean", "table", "key", "value")

    def get_host(self, rack, host):
        return f"{self.network}.{rack}.{host + 1}"

    def list_servers(self, **fields):
        nodes = self.get_nodes().values()
        return [node for node in nodes if (fields | {"role": "server"}).items() <= node.items()]

    def count_replicas(self, **fields):
        return sum(server["group_count"] for server in self.list_servers(**fields))

    def kill_nodes(self, **fields):
        pids = [node["pid"] for node in self.get_nodes().values() if fields.items() <= node.items()]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not any(map(is_running, pids)))

    def find_problem(self, kind, field="problem_details"):
        problems = self.run_json("cluster", "status")[field]
        return next((problem for problem in problems if problem["kind"] == kind), None)

    def check_data(self):
        self.assertEqual(self.run_command("get", "ocean", "table", "key"), b"value")
