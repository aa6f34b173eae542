"""Injects faults in episodes, within the fault model of docs/reference/guarantees.md."""

import random
import re
import shutil
import signal
import time
from collections import Counter
from collections.abc import Callable, Iterable
from datetime import UTC, datetime
from pathlib import Path
from typing import NamedTuple

from deployment import NODE_ROLES, Deployment, HarnessError, Process
from disjoint_corruption import corrupt_every_replica, create_archive


class Fault(NamedTuple):
    action: str
    target: str  # A role; or "host" or "cluster" for all nodes there; or "client_host".

    def loses_disk(self) -> bool:
        actions = ("old_disk", "empty_disk", "corrupt_disk", "fail_disk", "remove")
        return self.action in actions or self == DISJOINT_CORRUPTION

    def get_priority(self) -> tuple[bool, bool]:
        """A membership change needs a leader, so it precedes the other faults of its episode."""
        return (self not in MEMBERSHIP_FAULTS, not self.loses_disk())

    def permits_commits(self) -> bool:
        """Whether commits must continue while this fault alone lasts."""
        if self in (*SELECTIVE_CUTS, *AGENT_FAULTS, DISJOINT_CORRUPTION, KEY_ROTATION):
            return True
        return self.target in (*NODE_ROLES, "host", "reader") and self.action != "cut_some_links"

    def may_abort_epochs(self) -> bool:
        """Whether this fault alone explains an abort. An agent holds its writers' batches."""
        return not self.permits_commits() or self in AGENT_FAULTS


PROCESS_FAULTS = [
    *(
        Fault(action, target)
        for action in ("kill", "pause")
        for target in (*NODE_ROLES, "writer", "reader", "cluster")
    ),
    *(
        Fault(action, target)
        for action in ("old_disk", "empty_disk")
        for target in (*NODE_ROLES, "host")
    ),
    *(Fault("terminate", target) for target in NODE_ROLES),
    Fault("corrupt_disk", "server"),
    *(Fault("full_disk", target) for target in ("server", "cluster")),
]
AGENT_FAULTS = [Fault(action, "agent") for action in ("kill", "pause")]
RUNNING_DISK_FAULTS = [Fault(action, "server") for action in ("fail_disk", "hang_disk")]
DISJOINT_CORRUPTION = Fault("flip_disjoint_bits", "cluster")
# "drain" and "remove" add a replacement on the same host. "remove" first destroys the server.
MEMBERSHIP_FAULTS = [Fault(action, "server") for action in ("add", "drain", "remove")]
LEADER_CUTS = [Fault(action, "coordinator") for action in ("cut_from_servers", "cut_from_clients")]
DOMAIN_CUT = Fault("cut_from_two_domains", "client_host")
SELECTIVE_CUTS = [*LEADER_CUTS, DOMAIN_CUT]  # They need coordinators on hosts without servers.
SLOW_LINK = Fault("slow_link", "host")
KEY_ROTATION = Fault("rotate_key", "cluster")
SIGNALS = {"pause": signal.SIGSTOP, "terminate": signal.SIGTERM}
NETWORK_FAULTS = [
    Fault(action, target)
    for action in ("isolate", "cut_one_way", "cut_some_links")
    for target in ("host", "client_host")
]
ALL_FAULTS = [
    *PROCESS_FAULTS,
    *AGENT_FAULTS,
    *RUNNING_DISK_FAULTS,
    *MEMBERSHIP_FAULTS,
    *SELECTIVE_CUTS,
    *NETWORK_FAULTS,
    DISJOINT_CORRUPTION,
    SLOW_LINK,
    KEY_ROTATION,
]


def log_message(message: str) -> None:
    print(f"{datetime.now(UTC):%H:%M:%S.%f}"[:-3], message, flush=True)


class FaultInjector:
    def __init__(self, deployment: Deployment) -> None:
        self.deployment = deployment
        self.random = random.Random(deployment.options.seed)
        self.faults = [*PROCESS_FAULTS, *RUNNING_DISK_FAULTS, DISJOINT_CORRUPTION]
        if deployment.network.uses_namespaces:
            self.faults += NETWORK_FAULTS + MEMBERSHIP_FAULTS
            self.faults += SELECTIVE_CUTS * deployment.options.separate_coordinators
            self.faults += [SLOW_LINK] * 4 * deployment.options.slow_links
        if deployment.options.agent == "on":
            self.faults += AGENT_FAULTS * 4
        self.faults += [KEY_ROTATION] * 4 * deployment.options.key_rotation
        self.retiring_servers: list[Process] = []  # Removed at the end of the current episode.
        self.counts: Counter[str] = Counter()
        self.corrupted_servers: set[str] = set()
        self.archive_id = 0  # Of the container that DISJOINT_CORRUPTION damages.
        self.image_directory = deployment.directory / "images"
        self.affected_processes: set[Process] = set()  # In the current episode.
        self.final_checks: list[Callable[[], None]] = []  # Of the current episode.

    def run_episodes(
        self, episode_count: int, prepare_episode: Callable[[int, int], None] | None
    ) -> None:
        """Each fault leads an episode once before any does again; others may accompany it."""
        self.save_initial_images()
        options = self.deployment.options
        first_faults = [Fault(*name.split(":")) for name in reversed(options.first_faults)]
        # Without root, some kinds are unavailable.
        leading_faults = [fault for fault in first_faults if fault in self.faults]
        rotation_interval = options.key_rotation_interval
        episode_count = episode_count or len(self.faults)
        for episode in range(episode_count):
            if prepare_episode:
                prepare_episode(episode, episode_count)
            leading_faults = leading_faults or self.random.sample(self.faults, len(self.faults))
            faults = [leading_faults.pop()]
            for fault in self.random.choices(self.faults, k=self.random.choice([0, 0, 1, 2, 3])):
                if not (fault.loses_disk() and any(map(Fault.loses_disk, faults))):
                    faults.append(fault)
            if rotation_interval and episode % rotation_interval == 0:
                faults.append(KEY_ROTATION)
            log_message(f"episode {episode}")
            self.run_episode(sorted(faults, key=Fault.get_priority))

    def run_episode(self, faults: list[Fault]) -> None:
        deployment = self.deployment
        must_commit = len(faults) == 1 and faults[0].permits_commits()
        # Other episodes may begin during the catch-up or rebuild from the previous one.
        if must_commit or any(map(Fault.loses_disk, faults)):
            deployment.wait_until_healthy()
        self.affected_processes.clear()
        targets = [fault.target for fault in faults if fault.action == "full_disk"]
        may_refuse_pins = targets not in ([], ["server"])
        if may_refuse_pins:
            deployment.record_event("disks_full")
        repairs = []
        for fault in faults:
            repairs.append(self.inject_fault(fault))
            time.sleep(self.random.uniform(0, 0.3))
        duration = self.random.choice([0, 0.1, 0.4, 1]) * deployment.options.max_fault_seconds
        if must_commit and duration > 0:
            deployment.wait_for_progress()
        time.sleep(duration)
        self.random.shuffle(repairs)
        for repair in repairs:
            repair()
            time.sleep(self.random.uniform(0, 0.2))
        log_message("  repaired")
        self.wait_for_recovery()
        if may_refuse_pins:
            deployment.wait_until("free space", self.has_free_space)
            deployment.record_event("disks_freed")
        self.remove_retiring_servers()
        while self.final_checks:
            self.final_checks.pop()()

    def wait_for_recovery(self) -> None:
        self.deployment.record_event("recovered", epoch=self.deployment.wait_for_progress())

    def has_free_space(self) -> bool:
        status = self.deployment.query_cluster("cluster", "status")
        kinds = {problem["kind"] for problem in status.get("problem_details", [])}
        return bool(status) and not kinds & {"no_leader", "no_space", "held_epoch_limit"}

    def fill_disks(self, processes: list[Process]) -> Callable[[], None]:
        """Restarts the servers among `processes` with a capacity below what they store."""

        def restart_servers(config_path: Path | None = None) -> None:
            for process in processes:
                if process.role == "server":
                    process.kill()
                    process.start(config_path)

        restart_servers(self.deployment.write_full_disk_config())
        return restart_servers

    def remove_retiring_servers(self) -> None:
        """A drain ends only when its groups have three other complete replicas. A destroyed server
        is therefore removed first, unless rebuild_delay replaces it within the timeout."""
        options = self.deployment.options
        settings = dict(setting.split("=", 1) for setting in options.settings)
        if int(settings["rebuild_delay_ms"]) >= 1000 * options.timeout_seconds:
            self.retiring_servers.sort(key=lambda server: server.child is None)
        while self.retiring_servers:
            self.deployment.remove_server(self.retiring_servers.pop())

    def choose_processes(self, target: str) -> list[Process]:
        if target in ("host", "cluster"):
            processes = self.deployment.list_processes(*NODE_ROLES)
            host = self.random.choice(self.deployment.list_processes("server")).host
            return [node for node in processes if target == "cluster" or node.host == host]
        processes = self.deployment.list_processes(target)
        chosen = self.random.choice(processes)
        if target == "coordinator" and self.random.random() < 0.6:
            leader = None if self.affected_processes else self.deployment.find_leader()
            return [leader or chosen]
        is_whole_job = target == "writer" and self.random.random() < 0.2
        return processes if is_whole_job else [chosen]

    def inject_fault(self, fault: Fault) -> Callable[[], None]:
        """Returns the function that ends the fault."""
        self.deployment.check_processes()
        if fault in NETWORK_FAULTS:
            return self.cut_links(fault)
        if fault in AGENT_FAULTS:
            return self.fail_agents(fault)
        if fault == SLOW_LINK:
            host = self.random.randrange(self.deployment.options.hosts)
            self.record_fault(fault, f"host {host}")
            self.deployment.network.limit_inbound_rate(host, "8mbit")
            return lambda: self.deployment.network.limit_inbound_rate(host, None)
        if fault in LEADER_CUTS:
            return self.cut_leader(fault)
        if fault == KEY_ROTATION:
            return self.rotate_key()
        if fault == DOMAIN_CUT:
            return self.cut_client_host_from_two_domains()
        if fault in MEMBERSHIP_FAULTS:
            self.change_membership(fault)
            return lambda: None
        if fault == DISJOINT_CORRUPTION:
            self.record_fault(fault, "one value")
            self.archive_id = self.archive_id or create_archive(self.deployment)
            self.final_checks.append(
                corrupt_every_replica(self.deployment, self.archive_id, self.random)
            )
            return lambda: None
        processes = self.choose_processes(fault.target)
        processes = [process for process in processes if process not in self.affected_processes]
        self.affected_processes.update(processes)
        if processes:
            self.record_fault(fault, " ".join(process.get_name() for process in processes[:8]))
        if processes and fault in RUNNING_DISK_FAULTS:
            return self.fail_running_disk(processes[0], fault)
        if fault.action == "full_disk":
            return self.fill_disks(processes)
        for process in processes:
            process.send_signal(SIGNALS.get(fault.action, signal.SIGKILL))
        if fault.action != "pause":
            for process in processes:
                if fault.action == "terminate":
                    process.wait_for_success(self.deployment.options.timeout_seconds)
                process.kill()
                self.change_disk(process, fault)

        def repair_processes() -> None:
            for process in processes:
                if process.child:
                    process.send_signal(signal.SIGCONT)
                else:
                    process.start()

        return repair_processes

    def fail_agents(self, fault: Fault) -> Callable[[], None]:
        """Affects about half of the agents. Their clients start new ones."""
        pids = self.deployment.list_agent_pids()
        generator = random.Random(self.random.random())  # The agent count varies between runs.
        pids = generator.sample(pids, (len(pids) + 1) // 2)
        if pids:
            self.record_fault(fault, f"{pids=}")
        self.deployment.signal_agents(pids, SIGNALS.get(fault.action, signal.SIGKILL))
        return lambda: self.deployment.signal_agents(pids, signal.SIGCONT)

    def rotate_key(self) -> Callable[[], None]:
        """Adds a key and kills a node. The previous key is retired at the end of the episode."""
        if self.retire_key not in self.final_checks:
            self.record_fault(KEY_ROTATION, "new key")
            self.deployment.run_until_answered("key", "rotate")
            self.final_checks.append(self.retire_key)
        return self.inject_fault(Fault("kill", self.random.choice(NODE_ROLES)))

    def retire_key(self) -> None:
        log_message("  retiring the previous key")
        self.deployment.run_until_answered("key", "retire")
        self.deployment.run_until_answered("key", "status", "--check")
        self.deployment.wait_for_progress()

    def fail_running_disk(self, server: Process, fault: Fault) -> Callable[[], None]:
        assert server.data_directory
        # A server that this episode added creates its directory while it starts.
        self.deployment.wait_until("data directory", server.data_directory.exists)
        if fault.action == "hang_disk":
            flag_file = server.data_directory / "HANG"  # See hang_disk.c.
            flag_file.touch()
            return flag_file.unlink
        self.deployment.wait_until_up(server)
        self.corrupted_servers.add(server.get_name())
        # Without its directory, the server can create no file, as on a dead drive.
        while server.data_directory.exists():
            shutil.rmtree(server.data_directory, ignore_errors=True)
        self.deployment.wait_for_problem("disk_failed")

        def replace_disk() -> None:
            server.kill()
            server.start()

        return replace_disk

    def change_membership(self, fault: Fault) -> None:
        servers = self.deployment.list_processes("server")
        server = self.random.choice([item for item in servers if item not in self.retiring_servers])
        self.record_fault(fault, f"{server.get_name()} of host {server.host}")
        if fault.action == "remove":
            self.affected_processes.add(server)
            server.kill()
        self.deployment.add_server(server.host)
        if fault.action == "drain":
            self.deployment.run_until_answered("node", "drain", server.index, "--no-wait")
        if fault.action != "add":
            self.retiring_servers.append(server)

    def record_fault(self, fault: Fault, detail: str) -> None:
        self.counts[f"{fault.action}_{fault.target}"] += 1
        log_message(f"  {fault.action} {fault.target}: {detail}")
        self.deployment.record_event(
            "fault", action=fault.action, may_abort=fault.may_abort_epochs()
        )

    def change_disk(self, process: Process, fault: Fault) -> None:
        if not process.data_directory:
            return
        image = self.image_directory / process.get_name()
        if fault.action == "corrupt_disk":
            self.corrupted_servers.add(process.get_name())
            self.corrupt_files(process.data_directory)
        elif fault.loses_disk() and process.data_directory.exists():
            shutil.rmtree(process.data_directory)
        # A server that was added later may have no image yet.
        if fault.action == "old_disk" and image.exists():
            shutil.copytree(image, process.data_directory)
        if (
            fault.action == "kill"
            and self.random.random() < 0.5
            and process.data_directory.exists()
        ):
            self.save_image(process)

    def corrupt_files(self, directory: Path) -> None:
        """Overwrites two ranges of 64 bytes in about half of the storage files."""
        generator = random.Random(self.random.random())  # The file count varies between runs.
        patterns = "*.segment", "MANIFEST-*", "*.index"
        for path in [path for pattern in patterns for path in directory.glob(pattern)]:
            if generator.random() < 0.5 and (size := path.stat().st_size) > 64:
                with path.open("r+b") as file:
                    # The second offset is log-uniform, since most of a recycled file can be unused.
                    limit = size - 64
                    for offset in (generator.randrange(limit), int(limit ** generator.random())):
                        file.seek(offset)
                        file.write(generator.randbytes(64))

    def check_for_spontaneous_damage(self) -> None:
        """A repair from a peer would otherwise hide a server that damages its own data."""
        pattern = rf".* of container (?!{self.archive_id} )\d+ is damaged: .*"
        for path in sorted(self.deployment.log_directory.glob("server-*.log")):
            damage = re.search(pattern, path.read_text(errors="replace"))
            if damage and path.stem not in self.corrupted_servers:
                raise HarnessError(f"no corruption was injected in {path.stem}: {damage[0]}")

    def save_image(self, node: Process) -> None:
        assert node.data_directory and not node.child
        image = self.image_directory / node.get_name()
        shutil.rmtree(image, ignore_errors=True)
        shutil.copytree(node.data_directory, image)

    def save_initial_images(self) -> None:
        nodes = self.deployment.list_processes(*NODE_ROLES)
        self.record_fault(Fault("kill", "cluster"), "to copy the data directories")
        for node in nodes:
            node.send_signal(signal.SIGKILL)
        for step in (Process.kill, self.save_image, Process.start):
            for node in nodes:
                step(node)
        self.wait_for_recovery()

    def cut_power(self) -> None:
        """All nodes lose their unsynced writes. One host can also lose its servers' disks."""
        deployment = self.deployment
        assert deployment.disk
        deployment.wait_until_healthy()
        time.sleep(self.random.uniform(0, 1))
        nodes = deployment.list_processes(*NODE_ROLES)
        self.record_fault(Fault("cut_power", "cluster"), "the file system shuts down")
        # A running node would see the shutdown as a disk error, and report it.
        for node in nodes:
            node.send_signal(signal.SIGSTOP)
        deployment.disk.drop_unsynced_writes()
        for node in nodes:
            node.kill()
        deployment.disk.unmount()
        deployment.disk.mount()
        if self.random.random() < 0.5:
            fault = Fault("empty_disk", "host")
            servers = [node for node in self.choose_processes("host") if node.role == "server"]
            self.record_fault(fault, " ".join(server.get_name() for server in servers))
            for server in servers:
                self.change_disk(server, fault)
        for node in nodes:
            node.start()
        self.wait_for_recovery()

    def cycle_power_without_coordinator(self) -> None:
        """The other coordinators must commit by themselves."""
        deployment = self.deployment
        deployment.wait_until_healthy()
        missing = deployment.find_leader() or deployment.list_processes("coordinator")[0]
        self.record_fault(Fault("lose_power", "cluster"), f"{missing.get_name()} does not return")
        nodes = deployment.list_processes(*NODE_ROLES)
        for node in nodes:
            node.send_signal(signal.SIGKILL)
        for node in nodes:
            node.kill()
            if node is not missing:
                node.start()
        if deployment.options.coordinators > 1:
            deployment.wait_for_progress()
        if deployment.network.uses_namespaces:
            deployment.replace_coordinator(missing)
        else:
            missing.start()
        self.wait_for_recovery()

    def erase_two_domains(self) -> None:
        """Needs a stopped job, since a commit under load can lack its third copy."""
        deployment = self.deployment
        # Undetected corruption in an older epoch would be a third failure.
        if self.corrupted_servers or self.archive_id:
            deployment.wait_until_history_is_intact()
        deployment.wait_until_healthy()
        hosts = self.random.sample(range(deployment.options.hosts), 2)
        servers = [node for node in deployment.list_processes("server") if node.host in hosts]
        fault = Fault("empty_disk", "two_hosts")
        self.record_fault(fault, f"{hosts=}")
        for server in servers:
            server.send_signal(signal.SIGKILL)
        for server in servers:
            server.kill()
            self.change_disk(server, fault)
        deployment.run_client("audit")
        for server in servers:
            server.start()
        deployment.wait_until_replicas_agree()
        deployment.wait_until_healthy()

    def cut_links(self, fault: Fault) -> Callable[[], None]:
        hosts = range(self.deployment.driver_host)
        node_host_count = self.deployment.node_host_count
        is_client = fault.target == "client_host"
        host = self.random.choice(hosts[node_host_count:] if is_client else hosts[:node_host_count])
        peers = [peer for peer in range(len(hosts) + 1) if peer != host]
        if fault.action == "cut_some_links":
            peers = self.random.sample(peers, self.random.randint(1, len(peers) // 2))
        directions = [[(host, peer) for peer in peers], [(peer, host) for peer in peers]]
        if fault.action == "cut_one_way":
            directions = [self.random.choice(directions)]
        links = [link for direction in directions for link in direction]
        self.record_fault(fault, f"host {host}, {len(links)} links, first {links[0]}, {peers=}")
        return self.block_links(links)

    def cut_leader(self, fault: Fault) -> Callable[[], None]:
        """The leader still reaches the other coordinators. The driver counts as a client."""
        deployment = self.deployment
        leader = None if self.affected_processes else deployment.find_leader()
        leader = leader or self.random.choice(deployment.list_processes("coordinator"))
        self.record_fault(fault, leader.get_name())
        if fault.action == "cut_from_servers":
            return self.cut_host(leader.host, range(deployment.options.hosts))
        client_hosts = range(deployment.node_host_count, deployment.driver_host + 1)
        return self.cut_host(leader.host, client_hosts)

    def cut_client_host_from_two_domains(self) -> Callable[[], None]:
        """Its writers reach one member of some groups, which must relay their batches."""
        deployment = self.deployment
        host = self.random.randrange(deployment.node_host_count, deployment.driver_host)
        peers = self.random.sample(range(deployment.options.hosts), 2)
        self.record_fault(DOMAIN_CUT, f"host {host}, {peers=}")
        return self.cut_host(host, peers)

    def cut_host(self, host: int, peers: Iterable[int]) -> Callable[[], None]:
        return self.block_links([link for peer in peers for link in ((host, peer), (peer, host))])

    def block_links(self, links: list[tuple[int, int]]) -> Callable[[], None]:
        self.deployment.network.set_links_blocked(links, True)
        return lambda: self.deployment.network.set_links_blocked(links, False)
