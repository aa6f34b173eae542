"""Upgrades the nodes to the stand-in for the next release, and back, between and during faults."""

import random
import signal

from deployment import NODE_ROLES, Deployment, HarnessError, Process
from faults import log_message


class RollingUpgrade:
    def __init__(self, deployment: Deployment) -> None:
        self.deployment = deployment
        self.random = random.Random(deployment.options.seed)
        self.old_executable = str(deployment.options.bin_directory / "epochstore")
        self.new_executable = str(deployment.options.next_bin_directory / "epochstore")

    def prepare_episode(self, episode: int, episode_count: int) -> None:
        """In the first two thirds of the episodes, each node's next start has a random release."""
        final_episode = 2 * episode_count // 3
        nodes = self.deployment.list_processes(*NODE_ROLES)
        if episode < final_episode:
            for node in nodes:
                executable = self.random.choice([self.old_executable, self.new_executable])
                self.install_executable(node, executable)
            self.restart_node(self.random.choice(nodes))
        elif episode == final_episode:
            log_message("finishing the upgrade")
            for node in nodes:
                self.install_executable(node, self.new_executable)
                self.restart_node(node)
            self.finalize_upgrade()

    def install_executable(self, node: Process, executable: str) -> None:
        executables = (self.old_executable, self.new_executable)
        node.command = [executable if item in executables else item for item in node.command]

    def restart_node(self, node: Process) -> None:
        """The checker accepts no abort for this."""
        deployment = self.deployment
        deployment.wait_until_healthy()
        deployment.record_event("fault", action="terminate", may_abort=False)
        node.send_signal(signal.SIGTERM)
        node.wait_for_success(deployment.options.timeout_seconds)
        node.start()
        deployment.record_event("recovered", epoch=deployment.wait_for_progress())

    def finalize_upgrade(self) -> None:
        """The job keeps the old library. New nodes and commands use the new release."""
        deployment = self.deployment
        deployment.wait_until_healthy()
        old_version = self.get_cluster_version()
        deployment.executable = deployment.options.next_bin_directory / "epochstore"
        deployment.run_until_answered("cluster", "finalize-upgrade")
        if (version := self.get_cluster_version()) != old_version + 1:
            raise HarnessError(f"cluster_version is {version}; expected {old_version + 1}")

    def get_cluster_version(self) -> int:
        return int(
            self.deployment.query_cluster("cluster", "status")["versions"]["cluster_version"]
        )
