"""Hosts in namespaces of their own. They share a bridge, /home and /srv, and reach nothing else."""

import contextlib
import os
import shlex
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

from harness import run_command, start_process

HOST_NAMES = ["login", "compute1", "compute2", "store01", "store02", "store03", "store04"]
USER = "modeller"
USER_ID = 5000
CLEAN_ENVIRONMENT = {"PATH": "/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"}


class Namespaces:
    """Mount, PID, network, UTS and IPC namespaces, which end with their first process."""

    def __init__(self, pid: int) -> None:
        self.pid = pid  # Of that process, in the test's PID namespace.

    def get_command_prefix(self) -> list[str]:
        return ["nsenter", f"--target={self.pid}", "--mount", "--pid", "--net", "--uts", "--ipc"]

    def run_script(self, script: str, user: str = "root") -> str:
        """Runs in the user's home directory, which for root is /srv."""
        home = "/srv" if user == "root" else f"/home/{user}"
        return run_command(
            *self.get_command_prefix(),
            *("setpriv", f"--reuid={user}", f"--regid={user}", "--init-groups"),
            *("bash", "-eo", "pipefail", "-c", f"cd\n{script}"),
            env=CLEAN_ENVIRONMENT | {"HOME": home},
        )

    def kill_processes(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.kill(self.pid, signal.SIGKILL)


def list_children(pid: int) -> list[int]:
    return list(map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()))


@contextlib.contextmanager
def create_namespaces(parent: Namespaces | None = None) -> Iterator[Namespaces]:
    unshare = ["unshare", "--mount", "--pid", "--net", "--uts", "--ipc", "--mount-proc"]
    # The shell reaps orphans, and exits when the test process closes its input or dies.
    command = [*unshare, "--kill-child", "bash", "-c", "echo; cat; exit"]
    with start_process(*(parent.get_command_prefix() if parent else []), *command) as process:
        assert process.stdout.readline(), process.stderr.read()
        [pid] = list_children(list_children(process.pid)[0] if parent else process.pid)
        yield Namespaces(pid)


def can_create_hosts() -> bool:
    """Slurm and the systemd units change the user, which a user namespace does not allow."""
    command = ["unshare", "--mount", "--pid", "--net", "--fork", "--mount-proc", "true"]
    return os.geteuid() == 0 and subprocess.run(command, capture_output=True).returncode == 0


def get_address(name: str) -> str:
    return f"192.0.2.{HOST_NAMES.index(name) + 1}"


def get_inner_pid(pid: int) -> str:
    """Returns the pid in the parent of the process's PID namespace."""
    status = Path(f"/proc/{pid}/status").read_text()
    [pids] = [line.split()[1:] for line in status.splitlines() if line.startswith("NSpid:")]
    return pids[-2]


@contextlib.contextmanager
def create_hosts(directory: Path, overlays: list[Path]) -> Iterator[dict[str, Namespaces]]:
    """Stores the hosts' files below `directory`. Each of `overlays` adds its files to /usr."""
    host_table = "".join(f"{get_address(name)} {name}\n" for name in HOST_NAMES)
    layers = ":".join(map(str, [*overlays, "/usr"]))
    with contextlib.ExitStack() as stack:
        site = stack.enter_context(create_namespaces())
        run_command(
            *site.get_command_prefix(),
            "bash",
            "-ec",
            f"""cd {shlex.quote(str(directory))}
            mkdir -m 755 home srv home/{USER}
            chown {USER_ID}:{USER_ID} home/{USER}
            mount -t overlay -o lowerdir={shlex.quote(layers)} overlay /usr
            mount --bind srv /srv
            ip link add bridge type bridge
            ip link set bridge up""",
        )
        hosts = {name: stack.enter_context(create_namespaces(site)) for name in HOST_NAMES}
        for name, host in hosts.items():
            site.run_script(
                f"""ip link add {name} type veth peer name eth0 netns {get_inner_pid(host.pid)}
                ip link set {name} master bridge up"""
            )
            # The new /sys has no cgroup file system, so nothing can change the machine's cgroups.
            host.run_script(
                f"""umask 022
                cd {shlex.quote(str(directory))}
                mkdir -p {name}/{{mnt/nvme{{0..3}},opt,tmp}}
                chmod 1777 {name}/tmp
                mount -t sysfs sysfs /sys
                mount -t tmpfs tmpfs /dev/shm
                mount -t tmpfs -o mode=755 tmpfs /run
                mkdir /run/etc /run/work
                mount -t overlay -o lowerdir=/etc,upperdir=/run/etc,workdir=/run/work overlay /etc
                for path in {name}/mnt {name}/opt home {name}/tmp; do
                  mount --no-canonicalize --bind $path /${{path##*/}}
                done
                mkdir -p /etc/systemd/system
                rm -f /etc/hosts /etc/nsswitch.conf
                printf '127.0.0.1 localhost\\n%s' {shlex.quote(host_table)} >/etc/hosts
                echo 'hosts: files' >/etc/nsswitch.conf
                echo {USER}:x:{USER_ID}:{USER_ID}::/home/{USER}:/bin/bash >>/etc/passwd
                echo {USER}:x:{USER_ID}: >>/etc/group
                hostname {name}
                ip address add {get_address(name)}/24 dev eth0
                ip link set eth0 up
                ip link set lo up"""
            )
        yield hosts
