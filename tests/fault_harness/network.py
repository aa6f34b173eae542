"""Hosts on one machine: network namespaces behind a router, or else loopback addresses."""

import os
import subprocess
import time
from collections import Counter
from collections.abc import Sequence

# Children die with the driver, even if it is killed.
DIE_WITH_PARENT = ["setpriv", "--pdeathsig", "KILL"]


def can_create_namespaces() -> bool:
    return subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode == 0


class Namespace:
    """An unnamed network namespace, which lasts as long as its processes."""

    def __init__(self) -> None:
        self.holder = subprocess.Popen([*DIE_WITH_PARENT, "unshare", "--net", "sleep", "infinity"])
        path = f"/proc/{self.holder.pid}/ns/net"
        while os.readlink(path) == os.readlink("/proc/self/ns/net"):
            time.sleep(0.001)
        self.command_prefix = ["nsenter", f"--net={path}"]

    def run_ip_commands(self, *commands: str) -> None:
        arguments = [*self.command_prefix, "ip", "-batch", "-"]
        subprocess.run(arguments, input="\n".join(commands), text=True, check=True)


class Network:
    """Without namespaces, all hosts share the loopback interface and cannot be partitioned."""

    def __init__(self, host_count: int, uses_namespaces: bool) -> None:
        self.uses_namespaces = uses_namespaces
        self.namespaces: list[Namespace] = []
        self.block_counts: Counter[tuple[int, int]] = Counter()  # Partitions can overlap.
        if not uses_namespaces:
            pid = os.getpid()
            subnet = f"127.{1 + pid // 256 % 254}.{pid % 256}"
            self.addresses = [f"{subnet}.{host + 1}" for host in range(host_count)]
            return
        # The router has no other link, so these addresses never leave the namespaces.
        self.addresses = [f"10.77.{host}.2" for host in range(host_count)]
        self.namespaces = [Namespace() for _ in range(host_count + 1)]
        self.router = self.namespaces[-1]
        forwarding = ["sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward"]
        subprocess.run(self.router.command_prefix + forwarding, check=True)
        for host, namespace in enumerate(self.namespaces[:-1]):
            self.router.run_ip_commands(
                f"link add name host{host} type veth peer name eth0 netns {namespace.holder.pid}",
                f"address add 10.77.{host}.1/30 dev host{host}",
                f"link set host{host} up",
            )
            namespace.run_ip_commands(
                f"address add {self.addresses[host]}/30 dev eth0",
                "link set lo up",
                "link set eth0 up",
                f"route add default via 10.77.{host}.1",
            )

    def get_command_prefix(self, host: int) -> list[str]:
        entry = self.namespaces[host].command_prefix if self.uses_namespaces else []
        return DIE_WITH_PARENT + entry

    def set_links_blocked(self, links: Sequence[tuple[int, int]], is_blocked: bool) -> None:
        """The router silently drops the packets of each blocked (source, target) link."""
        previous_links = set(+self.block_counts)
        (self.block_counts.update if is_blocked else self.block_counts.subtract)(links)
        verb = "add" if is_blocked else "delete"
        self.router.run_ip_commands(
            *(
                f"rule {verb} from {self.addresses[source]} to {self.addresses[target]} blackhole"
                for source, target in previous_links ^ set(+self.block_counts)
            )
        )

    def limit_inbound_rate(self, host: int, rate: str | None) -> None:
        """`rate` has the syntax of tc; None removes the limit."""
        queue = f"tbf rate {rate} burst 128kb latency 50ms" if rate else "pfifo"
        command = f"tc qdisc replace dev host{host} root {queue}"
        subprocess.run(self.router.command_prefix + command.split(), check=True)

    def close(self) -> None:
        for namespace in self.namespaces:
            namespace.holder.kill()
            namespace.holder.wait()
