#!/usr/bin/env python3
"""Runs `epochstore-bench checkpoint` on one machine, on a cluster with rate-limited links.

Every node and client host has its own network namespace, and all data is in tmpfs, so that the
links are the only limit. Needs root. Unknown options go to the benchmark.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path

from ceph import ERASURE_CODES, CephCluster
from impairments import DelayLine, create_disk_cgroup, mount_slow_disk, run_commands
from runner import BINARY_DIRECTORY, Column, Host, Report, ResultTable, merge_options

COORDINATOR_COUNT = 5
COPY_COUNT = 3
BYTES_PER_MEGABIT = 125_000
QUEUE_BYTES = {"deep": 2_000_000, "shallow": 100_000}
REORDER_DELAY_SECONDS = 0.01
MIN_DISK_BYTES = 1 << 30
SINK_PORT = 7950
RENDEZVOUS_PORT = 7900
HEALTH_TIMEOUT_SECONDS = 120
COLUMNS = [
    Column("launch s", "launch_seconds"),
    Column("checkpoint s", "checkpoint_seconds.median"),
    Column("% of roofline", "link_roofline_share.median", 100),
    Column("worst %", "link_roofline_share.min", 100),
    Column("% of nominal", "nominal_link_share", 100),
    Column("compression", "compression_ratio"),
    Column("commit s", "commit_seconds.median"),
    Column("blocked s", "blocked_seconds"),
    Column("read p99 s", "read_p99_seconds"),
    Column("restart s", "restart_seconds"),
    Column("copies", "min_copy_count"),
    Column("repaired", "repaired_batch_count"),
    Column("elections", "election_count"),
]


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(
        description=__doc__,
        allow_abbrev=False,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--system", choices=["epochstore", "ceph"], default="epochstore", help="the store")
    add("--erasure-code", choices=ERASURE_CODES, help="of the container or pool; None: 3 copies")
    add("--servers", type=int, default=12, help=f"at least {COORDINATOR_COUNT}")
    add("--groups", type=int, help="replica groups; None: that of cluster init")
    add("--client-hosts", type=int, default=3, help="hosts that share the processes")
    add("--server-mbit", type=float, default=200, help="link rate, each way")
    add("--coordinator-mbit", type=float, default=1000, help="link rate; 0: unlimited")
    add("--client-mbit", type=float, default=0, help="link rate; 0: unlimited")
    add("--first-client-mbit", type=float, help="link rate of one host; None: --client-mbit")
    add("--loss-percent", type=float, default=0, help="of every host's packets; needs nft")
    add("--first-client-loss-percent", type=float, help="of one host; None: --loss-percent")
    add("--reorder-percent", type=float, default=0, help="of the clients' packets; needs nft")
    add("--round-trip-ms", type=float, default=0, help="added for the clients; needs nft")
    add("--disk-mbit", type=float, default=0, help="each server's write rate; 0: unlimited")
    add("--queue", choices=QUEUE_BYTES, default="deep", help=f"bytes per link: {QUEUE_BYTES}")
    add("--slow-factors", type=float, nargs="*", default=[], help="of the first servers' rates")
    add("--kill-after-epoch", type=int, help="kills a server in the checkpoint after this one")
    add("--return-after-epoch", type=int, help="restarts it, and measures its catch-up")
    add("--nominal-seconds", type=float, default=10, help="per epoch, with three copies")
    add("--set", action="append", default=[], help="a cluster setting as name=value")
    add("--bin-directory", type=Path, default=BINARY_DIRECTORY, help="of the executables")
    add("--log-directory", type=Path, help="keeps the nodes' logs and final metrics")
    add("--output", type=Path, help="appends the report as a line of JSON")
    add("--private-directory", type=Path, help=argparse.SUPPRESS)
    add("--private-cgroup", type=Path, help=argparse.SUPPRESS)
    arguments, benchmark_options = parser.parse_known_args()
    if arguments.servers < max(COORDINATOR_COUNT, len(arguments.slow_factors)):
        parser.error(f"--servers must be at least {COORDINATOR_COUNT}, and cover --slow-factors")
    if min(arguments.server_mbit, arguments.client_hosts, *arguments.slow_factors) <= 0:
        parser.error("--server-mbit, --client-hosts and --slow-factors must be positive")
    if min(arguments.reorder_percent, arguments.round_trip_ms, arguments.disk_mbit) < 0:
        parser.error("--reorder-percent, --round-trip-ms and --disk-mbit must not be negative")
    if (arguments.disk_mbit or arguments.kill_after_epoch) and arguments.system == "ceph":
        parser.error("--disk-mbit and --kill-after-epoch need --system epochstore")
    if arguments.return_after_epoch and not arguments.kill_after_epoch:
        parser.error("--return-after-epoch needs --kill-after-epoch")
    code = arguments.erasure_code
    if code and arguments.servers < sum(ERASURE_CODES[code]):
        parser.error(f"--erasure-code {code} needs {sum(ERASURE_CODES[code])} servers")
    return arguments, benchmark_options


def format_random_match(percent: float) -> str:
    return f"numgen random mod 1000000 < {round(percent * 10_000)}"


def wait_for_report(process: subprocess.Popen[bytes]) -> Report:
    report: Report = json.loads(process.communicate()[0] or "{}")
    if process.returncode != 0:
        report.setdefault("error", f"exit code {process.returncode}")
    return report


class Testbed:
    """Hosts behind a router, which is this process's network namespace and has no other link."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.directory: Path = arguments.private_directory
        self.services: dict[str, subprocess.Popen[bytes]] = {}
        self.config_path = self.directory / "cluster.toml"
        self.log_directory: Path = arguments.log_directory or self.directory
        self.host_count = 0
        self.catch_up: Report = {}
        subprocess.run(["mount", "-t", "tmpfs", "none", self.directory], check=True)
        run_commands("mount -t tmpfs none /run")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        self.log_directory.mkdir(parents=True, exist_ok=True)

    def add_host(self, mbit: float, loss_percent: float | None = None) -> Host:
        name = f"host{self.host_count}"
        subnet = f"10.{self.host_count // 256}.{self.host_count % 256}"
        self.host_count += 1
        run_commands(
            f"ip netns add {name}",
            f"ip link add {name} up mtu 9000 type veth peer name eth0 mtu 9000 netns {name}",
            f"ip address add {subnet}.1/30 dev {name}",
            f"ip -n {name} address add {subnet}.2/30 dev eth0",
            f"ip -n {name} link set lo up",
            f"ip -n {name} link set eth0 up",
            f"ip -n {name} route add default via {subnet}.1",
        )
        if mbit:
            # The bucket must hold one segmentation offload packet, and 4 ms of traffic.
            burst_bytes = max(70_000, int(0.004 * mbit * BYTES_PER_MEGABIT))
            limit = f"root tbf rate {mbit}mbit burst {burst_bytes}"
            limit += f" limit {QUEUE_BYTES[self.arguments.queue]}"
            run_commands(
                f"tc qdisc add dev {name} {limit}", f"tc -n {name} qdisc add dev eth0 {limit}"
            )
        if loss_percent is None:
            loss_percent = self.arguments.loss_percent
        if loss_percent:
            # The router drops them, since the sender's TCP would notice a local drop at once.
            run_commands(
                f"nft add table ip {name}",
                f"nft add chain ip {name} loss {{ type filter hook forward priority 0 ; }}",
                f"nft add rule ip {name} loss iifname {name}"
                f" {format_random_match(loss_percent)} drop",
            )
        return Host(name, f"{subnet}.2")

    def delay_packets(self, clients: list[Host]) -> None:
        if self.arguments.round_trip_ms:
            # Only towards the clients: the other direction carries more than Python can forward.
            line = DelayLine(1, self.arguments.round_trip_ms / 1000)
            for host in clients:
                line.add_packets(f"ip daddr {host.address}")
        if self.arguments.reorder_percent:
            line = DelayLine(2, REORDER_DELAY_SECONDS)
            random_match = format_random_match(self.arguments.reorder_percent)
            for host in clients:
                line.add_packets(f"ip saddr {host.address} {random_match}")

    def limit_disks(self, disk_bytes: int) -> None:
        cgroup: Path = self.arguments.private_cgroup
        bytes_per_second = int(self.arguments.disk_mbit * BYTES_PER_MEGABIT)
        for index in range(self.arguments.servers):
            directory = self.directory / f"data/server-{index}"
            mount_slow_disk(directory, disk_bytes, bytes_per_second, cgroup)
        (cgroup / "cgroup.procs").write_text("0")  # This process, and so its later children.

    def make_command(self, host: Host, executable: str, *words: object) -> list[str]:
        return host.make_command(self.arguments.bin_directory / executable, *words)

    def run_cli(self, host: Host, *words: object) -> subprocess.CompletedProcess[str]:
        command = self.make_command(host, "epochstore", *words)
        return subprocess.run(command, capture_output=True, text=True)

    def start_service(self, host: Host, name: str, executable: str, *words: object) -> None:
        command = self.make_command(host, executable, *words)
        with (self.log_directory / f"{name}.log").open("w") as log:
            self.services[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def start_node(self, host: Host, role: str, index: int) -> None:
        options = f"--config={self.config_path}", f"--id={index}"
        self.start_service(host, f"{role}-{index}", "epochstore", role, *options)

    def wait_for_epoch(self, host: Host, epoch: int) -> None:
        words = "container", "list", "--json", f"--config={self.config_path}"
        while not any(
            container["committed_epoch"] >= epoch
            for container in json.loads(self.run_cli(host, *words).stdout or "[]")
        ):
            time.sleep(0.2)

    def inject_outage(self, client: Host, server: Host) -> None:
        """Runs on its own thread. With --set rebuild_delay_ms, a rebuild follows the kill."""
        self.wait_for_epoch(client, self.arguments.kill_after_epoch)
        time.sleep(self.arguments.nominal_seconds / 8)
        self.services["server-0"].kill()
        if epoch := self.arguments.return_after_epoch:
            self.wait_for_epoch(client, epoch)
            self.start_node(server, "server", 0)
            self.measure_catch_up(client)

    def measure_catch_up(self, host: Host) -> None:
        """Keeps the figures of server-0 up to date, until its last fetch."""
        start_time = time.monotonic()
        pattern = r'^epochstore_(\w+)_bytes_total\{node="server-0"\} (\S+)'
        while True:
            time.sleep(0.25)
            seconds = time.monotonic() - start_time
            text = self.run_cli(host, "metrics", f"--config={self.config_path}").stdout
            counts = {name: float(value) for name, value in re.findall(pattern, text, re.MULTILINE)}
            fetched_bytes = counts.get("repaired", 0) + counts.get("transferred", 0)
            if fetched_bytes <= self.catch_up.get("fetched_bytes", 0):
                continue
            link_bytes = seconds * self.arguments.server_mbit * BYTES_PER_MEGABIT
            idle_link_share = fetched_bytes / (link_bytes - counts.get("client_write", 0))
            self.catch_up = {
                "seconds": seconds,
                "fetched_bytes": fetched_bytes,
                "idle_link_share": idle_link_share,
            }

    def start_cluster(self, coordinators: list[Host], servers: list[Host]) -> None:
        host_file = self.directory / "hosts"
        host_file.write_text("\n".join(host.address for host in servers))
        options = [f"--directory={self.directory}", f"--hosts={host_file}"]
        options += [f"--data-directory={self.directory}/data"]
        options += [f"--coordinators={len(coordinators)}"]
        if self.arguments.groups:
            options += [f"--group-count={self.arguments.groups}"]
        options += [f"--set={setting}" for setting in self.arguments.set]
        if (result := self.run_cli(servers[0], "cluster", "init", *options)).returncode != 0:
            sys.exit(f"cluster init failed: {result.stderr}")
        # `cluster init` puts the coordinators on the servers' hosts.
        text = self.config_path.read_text()
        for node, host in zip(tomllib.loads(text)["coordinators"], coordinators, strict=True):
            text = text.replace(f'"{node["address"]}"', f'"{host.address}:7400"')
        self.config_path.write_text(text)
        config_option = f"--config={self.config_path}"
        for role, hosts in (("coordinator", coordinators), ("server", servers)):
            for index, host in enumerate(hosts):
                self.start_node(host, role, index)
        deadline = time.monotonic() + HEALTH_TIMEOUT_SECONDS
        words = "cluster", "status", "--check", config_option
        while (result := self.run_cli(servers[0], *words)).returncode != 0:
            if time.monotonic() > deadline:
                sys.exit(f"the cluster did not become healthy:\n{result.stdout}{result.stderr}")
            time.sleep(0.2)

    def run_benchmark(self, clients: list[Host], options: list[str]) -> Report:
        options = [*options, "--json", f"--config={self.config_path}"]
        options += [f"--host-count={len(clients)}", f"--link-sink-port={SINK_PORT}"]
        options += [f"--rendezvous={clients[0].address}:{RENDEZVOUS_PORT}"]
        commands = (
            self.make_command(
                host, "epochstore-bench", "checkpoint", *options, "--host-index", index
            )
            for index, host in enumerate(clients)
        )
        # Thousands of clients must not starve the nodes, which stand for separate machines.
        processes = [
            subprocess.Popen(["nice", "-n", "19", *command], stdout=subprocess.PIPE)
            for command in commands
        ]
        report = wait_for_report(processes[0])
        metrics = self.run_cli(clients[0], "metrics", f"--config={self.config_path}")
        (self.log_directory / "metrics.txt").write_text(metrics.stdout + metrics.stderr)
        return report

    def run_ceph_benchmark(self, ceph: CephCluster, client: Host, options: list[str]) -> Report:
        # In tmpfs, sparse files cost no time, and only the memory that is used.
        for path in ceph.block_files:
            with path.open("wb") as block_file:
                block_file.truncate(ceph.osd_bytes)
        options = [*options, "--json", f"--config={ceph.config_path}"]
        options += [f"--pid-directory={ceph.state_directory}"]
        command = self.make_command(client, "epochstore-bench-rados", *options)
        with ceph.run_daemons():
            return wait_for_report(subprocess.Popen(command, stdout=subprocess.PIPE))


def measure_checkpoints(arguments: argparse.Namespace, benchmark_options: list[str]) -> Report:
    testbed = Testbed(arguments)
    factors = arguments.slow_factors + [1] * (arguments.servers - len(arguments.slow_factors))
    coordinators = [testbed.add_host(arguments.coordinator_mbit) for _ in range(COORDINATOR_COUNT)]
    servers = [testbed.add_host(factor * arguments.server_mbit) for factor in factors]
    first_mbit = arguments.first_client_mbit or arguments.client_mbit
    clients = [testbed.add_host(first_mbit, arguments.first_client_loss_percent)]
    clients += [testbed.add_host(arguments.client_mbit) for _ in range(1, arguments.client_hosts)]
    testbed.delay_packets(clients)

    server_bytes_per_second = arguments.server_mbit * BYTES_PER_MEGABIT / COPY_COUNT
    epoch_bytes = int(arguments.nominal_seconds * len(servers) * server_bytes_per_second)
    # The ratios of 20,000 processes and 300 readers to 400 servers.
    defaults = f"--writers {50 * len(servers)} --writer-processes {50 * len(servers)}"
    defaults += f" --readers {3 * len(servers) // 4} --reads-per-second 2"
    defaults += f" --epochs 3 --epoch-bytes {epoch_bytes}"
    options = merge_options(defaults.split(), benchmark_options)
    # Three epochs exist at a time, and as much again covers clones and late deletions.
    disk_bytes = MIN_DISK_BYTES + 6 * COPY_COUNT * epoch_bytes // len(servers)
    if arguments.disk_mbit:
        testbed.limit_disks(disk_bytes)
    if arguments.system == "ceph":
        hosts = [*servers, coordinators[0]]
        ceph = CephCluster(
            testbed.directory, len(servers), disk_bytes, {}, hosts, arguments.erasure_code
        )
        report = testbed.run_ceph_benchmark(ceph, clients[0], options)
    else:
        for index, host in enumerate(servers):
            listen_option = f"--listen={host.address}:{SINK_PORT}"
            testbed.start_service(
                host, f"sink-{index}", "epochstore-bench", "link-sink", listen_option
            )
        testbed.start_cluster(coordinators, servers)
        if arguments.erasure_code:
            options += [f"--code={arguments.erasure_code}"]
        if arguments.kill_after_epoch:
            hosts = [clients[0], servers[0]]
            threading.Thread(target=testbed.inject_outage, args=hosts, daemon=True).start()
        report = testbed.run_benchmark(clients, options)
        if testbed.catch_up:
            report["catch_up"] = testbed.catch_up
    if write_rate := report.get("write_bytes_per_second"):
        data_count, parity_count = ERASURE_CODES.get(arguments.erasure_code, (1, COPY_COUNT - 1))
        link_rate = write_rate * (data_count + parity_count) / data_count
        total_mbit = sum(factors) * arguments.server_mbit
        report["nominal_link_share"] = link_rate / (total_mbit * BYTES_PER_MEGABIT)
    return report


def main() -> int:
    arguments, benchmark_options = parse_arguments()
    if arguments.private_directory:
        table = ResultTable(COLUMNS, arguments.output)
        table.add_report(arguments.queue, measure_checkpoints(arguments, benchmark_options))
        table.print_rows()
        return int(table.has_error)
    if os.geteuid() != 0:
        sys.exit("limited_links.py needs root to create network namespaces")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    # The script runs again as the first process of a PID namespace, whose exit ends all others.
    command = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", sys.executable, "-B"]
    with ExitStack() as stack:
        options = ["--private-directory", stack.enter_context(tempfile.TemporaryDirectory())]
        if arguments.disk_mbit:
            options += ["--private-cgroup", str(stack.enter_context(create_disk_cgroup()))]
        return subprocess.call([*command, *sys.argv, *options])


if __name__ == "__main__":
    sys.exit(main())
