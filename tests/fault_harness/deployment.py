"""The processes of a cluster and of the job that loads it, driven through the command line."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
import tomllib
from argparse import Namespace
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from loop_disk import LoopDisk
from network import Network

CONTAINER = "faults"
CLIENT_HOST_COUNT = 4
EXIT_CODE_UNAVAILABLE = 4
NODE_ROLES = ("server", "coordinator")


class HarnessError(Exception):
    """The cluster hung, or a process exited by itself."""


@dataclass(eq=False)
class Process:
    role: str
    index: int
    host: int
    log_directory: Path
    command: list[str]
    data_directory: Path | None = None
    child: subprocess.Popen[bytes] | None = None  # None while the process is meant to be down.

    def get_name(self) -> str:
        return f"{self.role}-{self.index}"

    def start(self, config_path: Path | None = None) -> None:
        """`config_path` replaces the usual config until the next start."""
        command = [
            f"--config={config_path}" if config_path and item.startswith("--config=") else item
            for item in self.command
        ]
        with (self.log_directory / f"{self.get_name()}.log").open("ab") as log:
            self.child = subprocess.Popen(command, stdout=log, stderr=log)

    def send_signal(self, signal_number: int) -> None:
        if self.child:
            self.child.send_signal(signal_number)

    def kill(self) -> None:
        if self.child:
            self.child.kill()
            self.child.wait()
        self.child = None

    def check_running(self) -> None:
        if self.child and self.child.poll() is not None:
            raise HarnessError(self.describe_exit(self.child.returncode))

    def wait_for_success(self, timeout_seconds: float) -> None:
        assert self.child
        try:
            exit_code = self.child.wait(timeout_seconds)
        except subprocess.TimeoutExpired:
            raise HarnessError(f"{self.get_name()} runs after {timeout_seconds} s") from None
        self.child = None
        if exit_code != 0:
            raise HarnessError(self.describe_exit(exit_code))

    def describe_exit(self, exit_code: int) -> str:
        log = (self.log_directory / f"{self.get_name()}.log").read_text(errors="replace")
        return f"{self.get_name()} exited with {exit_code}; its log ends with:\n{log[-3000:]}"


class Deployment:
    """Hosts 0 to options.hosts - 1 run nodes and are failure domains. The hosts of separate
    coordinators and of clients follow, and the last host runs the driver's own commands."""

    def __init__(self, options: Namespace, directory: Path, uses_namespaces: bool) -> None:
        self.options = options
        self.directory = directory
        self.config_path = directory / "cluster.toml"
        self.executable: Path = options.bin_directory / "epochstore"
        self.log_directory = directory / "logs"
        self.log_directory.mkdir()
        self.node_host_count: int = options.hosts
        self.node_host_count += options.coordinators if options.separate_coordinators else 0
        self.driver_host = self.node_host_count + CLIENT_HOST_COUNT
        self.network = Network(self.driver_host + 1, uses_namespaces)
        self.processes: list[Process] = []
        self.disk: LoopDisk | None = None  # Holds the nodes' data directories.

    def make_command(self, host: int, executable: str | Path, *arguments: object) -> list[str]:
        path = self.options.bin_directory / executable
        return self.network.get_command_prefix(host) + [str(item) for item in (path, *arguments)]

    def run_cli(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        command = self.make_command(self.driver_host, self.executable, *arguments)
        return subprocess.run(command, capture_output=True, text=True, cwd=self.directory)

    def query_cluster(self, *arguments: object) -> Any:
        """Returns an empty dictionary if the command prints nothing, as without a leader."""
        output = self.run_cli(*arguments, "--json", "--config", self.config_path).stdout
        return json.loads(output) if output else {}

    def start_cluster(self, *init_arguments: object) -> None:
        options = self.options
        (self.directory / "hosts").write_text("\n".join(self.network.addresses[: options.hosts]))
        arguments = ["--directory", ".", "--hosts", "hosts", "--data-directory", "data"]
        arguments += ["--servers-per-host", options.servers_per_host]
        arguments += ["--coordinators", options.coordinators]
        arguments += [f"--set={setting}" for setting in options.settings]
        if (result := self.run_cli("cluster", "init", *arguments, *init_arguments)).returncode != 0:
            raise HarnessError(f"cluster init: {result.stderr}")
        if options.separate_coordinators:
            self.move_coordinators()
        config = self.load_config()
        for role in NODE_ROLES:
            for node in config[f"{role}s"]:
                self.start_node(role, node)
        self.wait_until_healthy()

    def load_config(self) -> dict[str, Any]:
        return tomllib.loads(self.config_path.read_text())

    def write_full_disk_config(self) -> Path:
        path = self.directory / "full_disk.toml"
        setting = "[settings]\nserver_capacity_bytes = 1\n"
        # A server that is starting may be reading the file.
        temporary_path = path.with_suffix(".tmp")
        temporary_path.write_text(self.config_path.read_text().replace("[settings]\n", setting))
        return temporary_path.replace(path)

    def record_event(self, event_type: str, **fields: object) -> None:
        event = {"type": event_type, "time": time.monotonic_ns(), **fields}
        with (self.directory / "history/driver.jsonl").open("a") as history:
            print(json.dumps(event), file=history)

    def move_coordinators(self) -> None:
        text = self.config_path.read_text()
        for node in self.load_config()["coordinators"]:
            address = self.network.addresses[self.options.hosts + node["id"]]
            text = text.replace(f'"{node["address"]}"', f'"{address}:7400"')
        self.config_path.write_text(text)

    def start_node(self, role: str, node: dict[str, Any]) -> None:
        host = self.network.addresses.index(node["address"].split(":")[0])
        flags = [f"--config={self.config_path}", f"--id={node['id']}"]
        command = self.make_command(host, self.executable, role, *flags)
        if role == "server":
            library = self.options.bin_directory / "libhang_disk.so"
            asan_options = f"{os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0"
            index = len(self.network.get_command_prefix(host))
            command[index:index] = ["env", f"LD_PRELOAD={library}", f"ASAN_OPTIONS={asan_options}"]
        directory = self.directory / node["data_directory"]
        self.start_process(Process(role, node["id"], host, self.log_directory, command, directory))

    def add_server(self, host: int) -> None:
        """Needs namespaces: on a shared host, `node add` would start the process itself."""
        index = len(self.load_config()["servers"])
        address = f"{self.network.addresses[host]}:{10000 + index}"
        self.run_until_answered("node", "add", "--address", address)
        self.start_node("server", self.load_config()["servers"][index])

    def replace_coordinator(self, coordinator: Process) -> None:
        """Needs namespaces, like add_server. Prefers a host that has no coordinator."""
        used_hosts = {process.host for process in self.list_processes("coordinator")}
        host = min(set(range(self.node_host_count)) - used_hosts, default=coordinator.host)
        name = coordinator.get_name()
        arguments = ["--address", f"{self.network.addresses[host]}:{9000 + coordinator.index}"]
        arguments += ["--config", str(self.config_path)]
        if (result := self.run_cli("coordinator", "replace", name, *arguments)).returncode != 0:
            raise HarnessError(f"coordinator replace: {result.stderr}")
        self.processes.remove(coordinator)
        assert coordinator.data_directory
        shutil.rmtree(coordinator.data_directory)
        self.start_node("coordinator", self.load_config()["coordinators"][coordinator.index])

    def remove_server(self, server: Process) -> None:
        self.run_until_answered("node", "remove", server.index)
        self.processes.remove(server)
        server.kill()
        assert server.data_directory
        shutil.rmtree(server.data_directory, ignore_errors=True)

    def run_until_answered(self, *arguments: object) -> None:
        """Runs an operator's command, and repeats it after a timeout, as the manual says."""
        flags = ["--config", self.config_path]
        if arguments[0] == "node":
            flags += ["--timeout-seconds", self.options.timeout_seconds]

        def has_succeeded() -> bool:
            result = self.run_cli(*arguments, *flags)
            if result.returncode not in (0, EXIT_CODE_UNAVAILABLE):
                raise HarnessError(f"{arguments} exited with {result.returncode}: {result.stderr}")
            return result.returncode == 0

        self.wait_until(f"success of {arguments}", has_succeeded)

    def start_process(self, process: Process) -> Process:
        self.processes.append(process)
        process.start()
        return process

    def start_client(self, role: str, index: int = 0) -> Process:
        options = self.options
        host = self.node_host_count + index % CLIENT_HOST_COUNT
        arguments = {
            "config": self.config_path,
            "history-directory": self.directory / "history",
            "container": CONTAINER,
            "index": index,
            "seed": options.seed,
            "ranks": options.ranks,
            "writer-processes": options.writer_processes,
            "max-value-bytes": options.max_value_bytes,
            "writer-timeout-ms": options.writer_timeout_ms,
            "replication": options.replication,
            "code": options.code,
            "fields": options.fields,
            "pause-ms": options.pause_ms,
        }
        flags = [f"--{name}={value}" for name, value in arguments.items()]
        command = self.make_command(host, "epochstore-workload", role, *flags)
        command = ["env", f"EPOCHSTORE_AGENT={options.agent}", *command]
        return self.start_process(Process(role, index, host, self.log_directory, command))

    def start_file_job(self) -> Process:
        host = self.node_host_count
        arguments = [Path(__file__).with_name("file_job.py"), self.executable, self.config_path]
        command = self.make_command(host, sys.executable, *arguments, self.directory / "files")
        return self.start_process(Process("files", 0, host, self.log_directory, command))

    def run_client(self, role: str) -> None:
        self.start_client(role).wait_for_success(self.options.timeout_seconds)

    def list_processes(self, *roles: str) -> list[Process]:
        return [process for process in self.processes if process.role in roles]

    def list_agent_pids(self) -> list[int]:
        """The job's agents detach from its processes, but name its config in their arguments."""
        prefix = f"epochstore-agent\0{self.config_path}\0".encode()
        pids = []
        for path in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if (path / "cmdline").read_bytes().startswith(prefix):
                    pids.append(int(path.name))
        return sorted(pids)

    def signal_agents(self, pids: list[int], signal_number: int) -> None:
        for pid in set(pids) & set(self.list_agent_pids()):
            with suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def check_processes(self) -> None:
        for process in self.processes:
            process.check_running()

    def wait_until(self, description: str, condition: Callable[[], object]) -> None:
        deadline = time.monotonic() + self.options.timeout_seconds
        while not condition():
            self.check_processes()
            if time.monotonic() > deadline:
                raise HarnessError(f"no {description} after {self.options.timeout_seconds} s")
            time.sleep(0.05)

    def wait_until_healthy(self) -> None:
        self.wait_until(
            "healthy cluster", lambda: self.query_cluster("cluster", "status").get("healthy")
        )

    def wait_until_up(self, server: Process) -> None:
        def is_up() -> bool:
            nodes = self.query_cluster("cluster", "status").get("nodes", [])
            return (server.get_name(), "up") in ((node["name"], node["state"]) for node in nodes)

        self.wait_until(f"state up of {server.get_name()}", is_up)

    def wait_for_problem(self, kind: str) -> None:
        def has_problem() -> bool:
            problems = self.query_cluster("cluster", "status").get("problem_details", [])
            return any(problem["kind"] == kind for problem in problems)

        self.wait_until(f"problem {kind}", has_problem)

    def wait_for_progress(self) -> int:
        """Returns a committed epoch that had not been opened before this call."""
        first_epoch = None
        committed_epoch = 0

        def has_committed() -> bool:
            nonlocal first_epoch, committed_epoch
            container = self.query_cluster("container", "show", CONTAINER)
            committed_epoch = container.get("committed_epoch", 0)
            if container and first_epoch is None:
                # next_epoch can jump beyond the numbers that the writers choose.
                first_epoch = max([committed_epoch, *container["open_epochs"]]) + 1
            return bool(container) and container["committed_epoch"] >= first_epoch

        self.wait_until("commit", has_committed)
        return committed_epoch

    def wait_until_replicas_agree(self) -> None:
        """A failed attempt marks a corrupted replica, which its server then repairs."""
        command = ["verify", CONTAINER, "--config", self.config_path]
        self.wait_until("successful verify", lambda: self.run_cli(*command).returncode == 0)

    def wait_until_history_is_intact(self) -> None:
        """Like wait_until_replicas_agree(), for each retained epoch."""

        def verify_epochs() -> bool:
            command = ["verify", CONTAINER, "--config", self.config_path, "--epoch"]
            rows = self.query_cluster("epoch", "list", CONTAINER, "--retained")
            return bool(rows) and all(
                self.run_cli(*command, row["epoch"]).returncode == 0 for row in rows
            )

        self.wait_until("successful verify of all retained epochs", verify_epochs)

    def find_leader(self) -> Process | None:
        name = self.query_cluster("cluster", "status").get("leader")
        return next((process for process in self.processes if process.get_name() == name), None)

    def save_diagnostics(self) -> None:
        for command in (["cluster", "status"], ["epoch", "list", CONTAINER], ["metrics"]):
            result = self.run_cli(*command, "--config", self.config_path)
            (self.log_directory / f"{command[0]}.txt").write_text(result.stdout + result.stderr)

    def close(self) -> None:
        for process in self.processes:
            process.kill()
        self.signal_agents(self.list_agent_pids(), signal.SIGKILL)
        self.network.close()
        if self.disk:
            self.disk.unmount()

    def conclude_run(self, has_failed: bool) -> int:
        """Returns the exit code. Only a failed run keeps its directory."""
        if not has_failed:
            shutil.rmtree(self.directory)
            return 0
        print(f"FAILED with seed {self.options.seed}; its files remain in {self.directory}")
        return 1
