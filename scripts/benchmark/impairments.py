"""Packet delay and slow disks for limited_links.py. Many kernels lack netem, so it is not used."""

import fcntl
import os
import select
import struct
import subprocess
import threading
import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

# From linux/if_tun.h.
TUNSETIFF = 0x400454CA
IFF_TUN = 0x0001
IFF_NO_PI = 0x1000
MTU = 9000
CGROUP_ROOT = Path("/sys/fs/cgroup")


def run_commands(*commands: str) -> None:
    for command in commands:
        subprocess.run(command.split(), check=True)


class DelayLine:
    """A TUN device that hands each packet back to this network namespace after a fixed time."""

    def __init__(self, mark: int, delay_seconds: float) -> None:
        """`mark` is unique among the namespace's delay lines."""
        self.name = f"delay{mark}"
        self.mark = mark
        self.delay_seconds = delay_seconds
        self.descriptor = os.open("/dev/net/tun", os.O_RDWR)
        request = struct.pack("16sH22x", self.name.encode(), IFF_TUN | IFF_NO_PI)
        fcntl.ioctl(self.descriptor, TUNSETIFF, request)
        for device in ("all", self.name):
            Path(f"/proc/sys/net/ipv4/conf/{device}/rp_filter").write_text("0")
        run_commands(
            f"ip link set {self.name} up mtu {MTU} txqueuelen 10000",
            f"ip route add default dev {self.name} table {mark}",
            f"ip rule add fwmark {mark} table {mark}",
            f"nft add table ip {self.name}",
            f"nft add chain ip {self.name} select {{ type filter hook prerouting priority 0 ; }}",
        )
        threading.Thread(target=self.forward_packets, daemon=True).start()

    def add_packets(self, condition: str) -> None:
        """Delays the routed packets that match `condition`, an expression of nft."""
        run_commands(
            f"nft add rule ip {self.name} select iifname != {self.name} {condition}"
            f" meta mark set {self.mark}"
        )

    def forward_packets(self) -> None:
        packets: deque[tuple[float, bytes]] = deque()
        while True:
            timeout = max(packets[0][0] - time.monotonic(), 0) if packets else None
            if select.select([self.descriptor], [], [], timeout)[0]:
                packet = os.read(self.descriptor, MTU)
                packets.append((time.monotonic() + self.delay_seconds, packet))
            while packets and packets[0][0] <= time.monotonic():
                os.write(self.descriptor, packets.popleft()[1])


@contextmanager
def create_disk_cgroup() -> Iterator[Path]:
    """The control group must have no process left when the block ends."""
    version_1_root = CGROUP_ROOT / "blkio"
    root = version_1_root if version_1_root.is_dir() else CGROUP_ROOT
    path = root / f"limited-links-{os.getpid()}"
    path.mkdir()
    try:
        yield path
    finally:
        path.rmdir()


def mount_slow_disk(directory: Path, size_bytes: int, bytes_per_second: int, cgroup: Path) -> None:
    """Limits the direct writes of the processes in `cgroup`. The mount namespace owns the disk."""
    image = directory.with_suffix(".img")
    directory.mkdir(parents=True)
    with image.open("wb") as image_file:
        image_file.truncate(size_bytes)
    subprocess.run(["mkfs.ext4", "-q", "-E", "lazy_itable_init=0", image], check=True)
    subprocess.run(["mount", "-o", "loop", image, directory], check=True)
    (directory / "lost+found").rmdir()
    device_id = directory.stat().st_dev
    device = f"{os.major(device_id)}:{os.minor(device_id)}"
    if (version_1_limits := cgroup / "blkio.throttle.write_bps_device").exists():
        version_1_limits.write_text(f"{device} {bytes_per_second}")
    else:
        (cgroup / "io.max").write_text(f"{device} wbps={bytes_per_second}")
