"""Starts, suspends and kills launches, runs the recovery commands, and records audits."""

import json
import random
import select
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from deployment import Deployment, HarnessError, Process
from disjoint_corruption import flip_bit, list_fragment_markers
from launch_contents import CONTAINER, History, find_tag, make_value, read_contents
from network import DIE_WITH_PARENT

import epochstore

# With few groups, a lost epoch affects the names that later launches declare.
GROUP_COUNT = 3
RETAIN_COUNT = 12
# A launch that waits for one of the container's timeouts is then reported as hung.
TIMEOUT_MS = 3_600_000


class ModelLaunch:
    """A process of launch_model.py."""

    def __init__(self, driver: "LaunchDriver") -> None:
        self.driver = driver
        self.name = driver.make_name("model")
        arguments = [driver.deployment.config_path, driver.history_directory, self.name]
        arguments += [driver.random.random(), driver.random.randint(1, 3)]
        script = Path(__file__).with_name("launch_model.py")
        self.process = driver.start_process(self.name, [sys.executable, script, *arguments])
        driver.history.record_event("start", launch=self.name, pid=self.process.pid)
        self.run_steps(["open_container"])

    def run_steps(self, steps: Sequence[str]) -> None:
        """Does nothing after an error, which the launch has recorded."""
        assert self.process.stdin and self.process.stdout
        for step in steps:
            if self.process.returncode is not None:
                return
            self.process.stdin.write(f"{step}\n".encode())
            timeout_seconds = self.driver.deployment.options.timeout_seconds
            if not select.select([self.process.stdout], [], [], timeout_seconds)[0]:
                raise HarnessError(f"{self.name} is in {step} after {timeout_seconds} s")
            if not self.process.stdout.read(1):
                if self.process.wait() != 0:
                    raise HarnessError(f"{self.name} exited with {self.process.returncode}")
                self.kill()

    def kill_during_step(self, step: str) -> None:
        assert self.process.stdin
        self.process.stdin.write(f"{step}\n".encode())
        time.sleep(self.driver.random.expovariate(20))
        self.kill()

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()
        self.driver.history.record_event("exit", launch=self.name)


class ToolLaunch:
    """The processes of one `put-files`, `import` or `rollback`, with an input of their own."""

    def __init__(
        self,
        driver: "LaunchDriver",
        tool: str,
        rank_count: int,
        run_id: str,
        source_epoch: int | None = None,
    ) -> None:
        self.driver = driver
        self.name = driver.make_name(tool)
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        directory = driver.deployment.directory / self.name
        if tool == "put-files":
            items = self.write_trees(directory, rank_count)
            commands = [[tool, CONTAINER, directory / str(rank)] for rank in range(rank_count)]
            if chosen_epoch := driver.run_command("container", "show", CONTAINER)["restart_from"]:
                commands = [[*command, "--restored-epoch", chosen_epoch] for command in commands]
        else:
            epoch = source_epoch or driver.random.choice(driver.list_intact_epochs())
            items = driver.contents[epoch]["items"]
            command = ["container", tool, CONTAINER, "--epoch", epoch]
            if tool == "import":
                driver.run_command("export", CONTAINER, directory, "--epoch", epoch)
                command = [tool, CONTAINER, directory]
            commands = [[*command, "--force"]] * rank_count
        options = ["--json", "--threads", 2, "--config", driver.deployment.config_path]
        if rank_count == 1:
            options += ["--run-id", run_id]
        else:
            force = [] if tool == "put-files" else ["--force"]
            token = driver.run_command("launch", CONTAINER, "--run-id", run_id, *force)["token"]
            options += ["--launch", token]
        self.commands = [
            [*command, *options, "--rank", rank, "--rank-count", rank_count]
            for rank, command in enumerate(commands)
        ]
        driver.history.record_event("tool", launch=self.name, tool=tool, items=items)

    def write_trees(self, directory: Path, rank_count: int) -> dict[str, str]:
        items = {}
        for rank in range(rank_count):
            (directory / str(rank)).mkdir(parents=True)
            for name in [f"restart-{rank}", f"{self.name}-{rank}"]:
                items[f"tree/{name}"] = tag = f"{self.name}:{name}"
                (directory / str(rank) / name).write_bytes(make_value(tag))
        return items

    def start_ranks(self, ranks: Sequence[int]) -> None:
        """Leaves time between the ranks, in which the earlier ones can join another launch."""
        executable = self.driver.deployment.options.bin_directory / "epochstore"
        for rank in ranks:
            command = [executable, *self.commands[rank]]
            self.processes[rank] = self.driver.start_process(f"{self.name}-{rank}", command)
            time.sleep(self.driver.random.uniform(0.1, 0.4) if len(self.commands) > 1 else 0)

    def send_signal(self, signal_number: int) -> None:
        for process in self.processes.values():
            process.send_signal(signal_number)

    def wait_for_exit(self, should_succeed: bool, timeout_seconds: float) -> None:
        deadline = time.monotonic() + timeout_seconds
        for rank, process in self.processes.items():
            try:
                output = process.communicate(timeout=max(0, deadline - time.monotonic()))[0]
            except subprocess.TimeoutExpired:
                process.kill()
                output = process.communicate()[0]
            launch = self.name
            if process.returncode == 0:
                epoch = json.loads(output)["epoch"]
                self.driver.history.record_event(
                    "outcome", launch=launch, epoch=epoch, is_committed=True
                )
            elif should_succeed:
                log = (self.driver.deployment.log_directory / f"{launch}-{rank}.log").read_text()
                message = f"rank {rank} exited with {process.returncode}: {log.strip()}"
                self.driver.history.record_event("tool_failure", launch=launch, message=message)


class LaunchDriver:
    def __init__(self, deployment: Deployment) -> None:
        self.deployment = deployment
        self.random = random.Random(deployment.options.seed)
        self.history_directory = deployment.directory / "history"
        self.history_directory.mkdir()
        self.history = History(self.history_directory, "driver")
        self.processes: list[subprocess.Popen[bytes]] = []
        self.name_count = 0
        self.contents: dict[int, dict[str, Any]] = {}  # Of the retained epochs, at the last audit.
        self.lost_contents: dict[int, dict[str, Any]] = {}  # Replaces reads of wholly lost epochs.

    def make_name(self, kind: str) -> str:
        self.name_count += 1
        return f"{kind}{self.name_count}"

    def start_process(self, name: str, command: Sequence[object]) -> subprocess.Popen[bytes]:
        with (self.deployment.log_directory / f"{name}.log").open("wb") as log:
            process = subprocess.Popen(
                [*DIE_WITH_PARENT, *map(str, command)],
                bufsize=0,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
            )
        self.processes.append(process)
        return process

    def try_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        return self.deployment.run_cli(
            *arguments, "--json", "--config", self.deployment.config_path
        )

    def run_command(self, *arguments: object) -> Any:
        if (result := self.try_command(*arguments)).returncode != 0:
            raise HarnessError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return json.loads(result.stdout)

    def create_container(self) -> None:
        options = self.deployment.options
        settings = [f"--{kind}-timeout-ms={TIMEOUT_MS}" for kind in ("writer", "stall")]
        settings += ["--replication", options.replication, "--code", options.code]
        self.run_command(
            "cluster", "add-layout", "--code", options.code, "--group-count", GROUP_COUNT
        )
        self.run_command("container", "create", CONTAINER, *settings)
        self.set_retention(RETAIN_COUNT)
        self.connect_analyst()

    def set_retention(self, retain_count: int, rule_ms: tuple[int, int] | None = None) -> None:
        rule = "{}ms:{}ms".format(*rule_ms) if rule_ms else "none"
        settings = ["--retain-count", retain_count, "--retain-by-age", rule]
        self.run_command("container", "set", CONTAINER, *settings)
        self.history.record_event("policy", retain_count=retain_count, rule=rule_ms)

    def connect_analyst(self) -> None:
        self.container = epochstore.connect(self.deployment.config_path).open_container(CONTAINER)

    def list_intact_epochs(self) -> list[int]:
        return [epoch for epoch, contents in self.contents.items() if not contents["lost_objects"]]

    def is_newest_epoch_lost(self) -> bool:
        return max(self.contents) not in self.list_intact_epochs()

    def choose_restart_epoch(self) -> None:
        """Acts as the operator, who chooses the newest intact epoch."""
        epoch = max(self.list_intact_epochs())
        description = self.run_command("container", "set", CONTAINER, "--restart-from", epoch)
        self.history.record_event(
            "choice", epoch=epoch, committed_epoch=description["committed_epoch"]
        )

    def restore_files(self, epoch: int, directory: Path) -> None:
        if self.run_command("container", "show", CONTAINER)["restart_from"] is None:
            self.run_command("get-files", CONTAINER, directory, "--epoch", epoch)
            return
        # While a choice is pending, get-files reads the highest committed epoch only by a name.
        self.container.create_named_snapshot("audit", epoch)
        self.run_command("get-files", CONTAINER, directory, "--snapshot", "audit")
        self.container.delete_named_snapshot("audit")

    def read_epoch(self, epoch: int) -> dict[str, Any]:
        with self.container.acquire_snapshot(epoch) as snapshot:
            contents = read_contents(snapshot)
            if list(snapshot.list_objects("_epochstore/")):
                directory = self.deployment.directory / "restored"
                self.restore_files(epoch, directory)
                for path in directory.iterdir():
                    contents["items"][f"tree/{path.name}"] = find_tag(path.read_bytes())
                shutil.rmtree(directory)
        self.history.record_event("read", epoch=epoch, **contents)
        return contents

    def audit_container(self, should_read_all: bool = False) -> None:
        """Must run at least once per retain_count commits, so that every epoch is read."""
        known = ({} if should_read_all else self.contents) | self.lost_contents
        # A pin that ends during the audit may still retain an epoch of the listing.
        held_epochs = [item["epoch"] for item in self.run_command("snapshot", "list", CONTAINER)]
        description = self.run_command("container", "show", CONTAINER)
        epochs = description["retained_epochs"]
        self.contents = {
            epoch: known.get(epoch) or self.read_epoch(epoch) for epoch in epochs if epoch
        }
        pins = [pin["pid"] for pin in self.run_command("snapshot", "list", CONTAINER) if pin["pin"]]
        self.history.record_event(
            "audit",
            retained_epochs=list(self.contents),
            held_epochs=[*held_epochs, description.get("replicated_epoch")],
            pin_pids=pins,
        )

    def restart_random_node(self) -> None:
        self.deployment.wait_until_healthy()
        node = self.random.choice(self.deployment.processes)
        node.kill()
        node.start()

    def stop_nodes(self, nodes: Sequence[Process]) -> None:
        for node in nodes:
            node.send_signal(signal.SIGTERM)
            node.wait_for_success(self.deployment.options.timeout_seconds)

    def erase_nodes(self, nodes: Sequence[Process]) -> None:
        for node in nodes:
            assert node.data_directory
            node.kill()
            shutil.rmtree(node.data_directory)

    def rebuild_log(self) -> None:
        """Follows the runbook after the loss of all coordinators' disks."""
        self.deployment.wait_until_healthy()
        servers = self.deployment.list_processes("server") if self.random.random() < 0.5 else []
        self.stop_nodes(servers)
        coordinators = self.deployment.list_processes("coordinator")
        self.erase_nodes(coordinators)
        self.history.record_event("log_loss")
        for node in servers + coordinators:
            node.start()

        def has_all_nodes() -> bool:
            nodes = self.deployment.query_cluster("cluster", "status").get("nodes")
            return bool(nodes) and all(node["state"] != "down" for node in nodes)

        self.deployment.wait_until("answer of every node", has_all_nodes)
        # All servers answer, so --force only aborts the epochs that have batches but no decision.
        self.run_command("cluster", "rebuild-log", "--force")
        self.deployment.wait_until_healthy()
        self.connect_analyst()
        self.audit_container(should_read_all=True)
        for snapshot in self.run_command("snapshot", "list", CONTAINER):
            if (snapshot["name"] or "").startswith("recovered-"):
                self.run_command("snapshot", "delete", CONTAINER, snapshot["name"])
        self.audit_container()

    def lose_value(self, epoch: int, item: str) -> None:
        """Damages each copy or fragment of the item's value at `epoch`, and accepts the loss."""
        self.deployment.wait_until_healthy()
        tag = self.contents[epoch]["items"][item]
        container_id = self.run_command("container", "show", CONTAINER)["id"]
        self.history.record_event("damage", tag=tag)
        markers = list_fragment_markers(make_value(tag), self.deployment.options.hosts - 2)

        def has_accepted_loss() -> bool:
            # A compaction or a repair may have copied the value since the last call.
            for server in self.deployment.list_processes("server"):
                assert server.data_directory
                for marker in markers:
                    flip_bit(server.data_directory, container_id, marker)
            self.try_command("verify", CONTAINER, "--epoch", epoch)
            return self.try_command("loss", "accept", CONTAINER).returncode == 0

        self.deployment.wait_until("accepted loss", has_accepted_loss)
        self.deployment.wait_until_healthy()
        self.audit_container(should_read_all=True)

    @contextmanager
    def lose_epochs(self) -> Iterator[None]:
        """One server misses the epochs of the block, and then two others lose their disks."""
        self.deployment.wait_until_healthy()
        servers = self.deployment.list_processes("server")
        servers = self.random.sample(servers, len(servers))
        self.stop_nodes(servers[:1])
        last_kept_epoch = max(self.contents)
        yield
        epochs = [epoch for epoch in self.contents if epoch > last_kept_epoch]
        is_coded = self.deployment.options.code != "1+2"
        self.history.record_event("epoch_loss", epochs=epochs, is_coded=is_coded)
        self.lost_contents |= {epoch: {"lost_objects": ["all"]} for epoch in epochs}
        # The others have cached the fragments that audits decoded, and a salvage would use them.
        self.stop_nodes(servers[3:])
        self.erase_nodes(servers[1:3])
        for server in servers:
            server.start()
        self.deployment.wait_for_problem("data_lost")

        def has_accepted_all_losses() -> bool:
            self.try_command("loss", "accept", CONTAINER)
            return bool(self.deployment.query_cluster("cluster", "status").get("healthy"))

        self.deployment.wait_until("healthy cluster", has_accepted_all_losses)
        self.audit_container(should_read_all=True)

    def kill_processes(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()
        self.processes.clear()
