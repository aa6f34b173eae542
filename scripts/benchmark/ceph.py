"""A disposable Ceph cluster on this machine: one monitor and BlueStore OSDs on files."""

import json
import os
import shutil
import socket
import subprocess
import time
import uuid
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from runner import Host

DEFAULT_MONITOR_PORT = 3300
MEBIBYTE = 1 << 20
PLACEMENT_GROUP_COUNT = 256
REPLICA_COUNT = 3
TIMEOUT_SECONDS = 180
# The counts of data and parity chunks, by name.
ERASURE_CODES = {"2+1": (2, 1), "4+2": (4, 2), "8+2": (8, 2)}

SETTINGS = {
    "ms_bind_msgr1": "false",
    **{f"auth_{party}_required": "none" for party in ("cluster", "service", "client")},
    **{f"ms_mon_{party}_mode": "crc" for party in ("cluster", "service", "client")},
    "admin_socket": "$run_dir/$name.$pid.asok",
    "rados_mon_op_timeout": str(TIMEOUT_SECONDS),
    # By default the monitor delays a snapshot until a second after its previous change.
    "paxos_propose_interval": "0.001",
    "paxos_min_wait": "0.001",
    "mon_cluster_log_to_file": "false",
    "mon_data_avail_crit": "1",
    "mgr_initial_modules": "iostat",
    # All OSDs share one host, and copies go to distinct OSDs.
    "osd_crush_chooseleaf_type": "0",
    "osd_pool_default_pg_autoscale_mode": "off",
    # Virtual disks claim to be rotational.
    "bluestore_debug_enforce_settings": "ssd",
    "osd_op_num_shards": "8",
    "osd_op_num_threads_per_shard": "2",
    "osd_snap_trim_sleep_hdd": "0",
    "osd_snap_trim_sleep_hybrid": "0",
    # At the default rate, removed snapshots are freed more slowly than checkpoints fill the OSDs.
    "osd_snap_trim_priority": "63",
    "osd_max_trimming_pgs": "16",
    # Diagnostics and client throttles would only slow Ceph down.
    "osd_enable_op_tracker": "false",
    **{
        f"debug_{subsystem}": "0/0"
        for subsystem in ("ms", "osd", "bluestore", "bluefs", "bdev", "rocksdb", "auth")
    },
    "objecter_inflight_ops": "8192",
    "objecter_inflight_op_bytes": str(2 << 30),
}


def find_free_port() -> int:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return int(probe.getsockname()[1])


def prepare_block_file(path: Path, byte_count: int) -> None:
    """Writes a new file in full, so that no run allocates extents; erases an old file's label."""
    is_complete = path.exists() and path.stat().st_size >= byte_count - MEBIBYTE
    count = 1 if is_complete else byte_count // MEBIBYTE
    options = ["bs=1M", f"count={count}", "oflag=direct", "conv=fsync,notrunc", "status=none"]
    subprocess.run(["dd", "if=/dev/zero", f"of={path}", *options], check=True)


class CephCluster:
    """Every start formats the cluster anew, so that no run inherits another's garbage.

    `hosts` are those of the OSDs, followed by the monitor's. Without them, all use loopback.
    `erasure_code` is a key of ERASURE_CODES. Without it, the pool has three copies.
    """

    def __init__(
        self,
        directory: Path,
        osd_count: int,
        osd_bytes: int,
        settings: dict[str, str],
        hosts: Sequence[Host] = (),
        erasure_code: str | None = None,
    ) -> None:
        self.chunk_counts = ERASURE_CODES[erasure_code] if erasure_code else None
        self.hosts = hosts or [Host(None, "127.0.0.1")] * (osd_count + 1)
        self.settings = {**SETTINGS, **settings}
        self.block_files = [directory / f"block.{osd}" for osd in range(osd_count)]
        self.osd_bytes = osd_bytes
        self.state_directory = directory / "state"
        self.config_path = self.state_directory / "ceph.conf"
        self.daemons: list[subprocess.Popen[bytes]] = []

    @contextmanager
    def run_daemons(self) -> Iterator[None]:
        self.state_directory.mkdir(parents=True)
        try:
            self.start_monitor()
            with ThreadPoolExecutor(len(self.block_files)) as executor:
                list(executor.map(self.start_osd, range(len(self.block_files))))
            self.create_pool()
            yield
        finally:
            for daemon in self.daemons:
                daemon.kill()
            while self.daemons:
                self.daemons.pop().wait()
            shutil.rmtree(self.state_directory)

    def run_tool(self, tool: str, *arguments: object, input_text: str | None = None) -> str:
        command = [tool, "-c", str(self.config_path), *map(str, arguments)]
        result = subprocess.run(
            command, input=input_text, capture_output=True, text=True, timeout=TIMEOUT_SECONDS
        )
        if result.returncode != 0:
            raise RuntimeError(f"{' '.join(command)} failed: {result.stderr}")
        return result.stdout

    def start_daemon(self, role: str, name: str, host: Host) -> None:
        options = ["-c", self.config_path, "--foreground", "--public-addr", host.address]
        daemon = subprocess.Popen(
            host.make_command(f"ceph-{role}", *options, "-i", name),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        self.daemons.append(daemon)
        (self.state_directory / f"{role}.{name}.pid").write_text(str(daemon.pid))

    def start_monitor(self) -> None:
        port = DEFAULT_MONITOR_PORT if self.hosts[-1].namespace else find_free_port()
        address = f"[v2:{self.hosts[-1].address}:{port}]"
        cluster_id = uuid.uuid4()
        settings = {
            **self.settings,
            "fsid": cluster_id,
            "mon_host": address,
            "run_dir": self.state_directory,
            "crash_dir": self.state_directory,
            "log_file": self.state_directory / "$name.log",
            **{f"{role}_data": self.state_directory / "$name" for role in ("mon", "mgr", "osd")},
        }
        lines = ["[global]", *(f"{name} = {value}" for name, value in settings.items()), ""]
        self.config_path.write_text(os.linesep.join(lines))
        monitor_map = self.state_directory / "monmap"
        self.run_tool(
            "monmaptool", "--create", "--fsid", cluster_id, "--addv", "a", address, monitor_map
        )
        self.run_tool("ceph-mon", "-i", "a", "--mkfs", "--monmap", monitor_map)
        self.start_daemon("mon", "a", self.hosts[-1])
        (self.state_directory / "mgr.a").mkdir()
        self.start_daemon("mgr", "a", self.hosts[-1])

    def start_osd(self, osd: int) -> None:
        prepare_block_file(self.block_files[osd], self.osd_bytes)
        data_directory = self.state_directory / f"osd.{osd}"
        data_directory.mkdir()
        (data_directory / "block").symlink_to(self.block_files[osd])
        osd_id = uuid.uuid4()
        self.run_tool("ceph", "osd", "new", osd_id, osd)
        self.run_tool("ceph-osd", "-i", osd, "--mkfs", "--osd-uuid", osd_id)
        self.start_daemon("osd", str(osd), self.hosts[osd])

    def wait_for_status(self, section: str, field: str, expected: object) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            actual = json.loads(self.run_tool("ceph", "status", "-f", "json"))[section].get(field)
            if actual == expected:
                return
            if time.monotonic() > deadline:
                raise TimeoutError(f"Ceph's {field} is {actual}, expected {expected}")
            time.sleep(0.2)

    def balance_placement_groups(self) -> None:
        """Gives all OSDs the same number of shards and of primaries, which pass on every write.

        The busiest link sets the checkpoint time, and Ceph's own balancer ignores primaries.
        """
        self.run_tool("ceph", "osd", "set-require-min-compat-client", "luminous")
        pools = json.loads(self.run_tool("ceph", "osd", "lspools", "-f", "json"))
        pool_id = next(pool["poolnum"] for pool in pools if pool["poolname"] == "bench")
        osd_count = len(self.block_files)
        width = sum(self.chunk_counts) if self.chunk_counts else REPLICA_COUNT
        commands = []
        for group in range(PLACEMENT_GROUP_COUNT):
            stride = 1 + group // osd_count % ((osd_count - 1) // (width - 1))
            osds = (str((group + stride * index) % osd_count) for index in range(width))
            commands.append(f"osd pg-upmap {pool_id}.{group:x} {' '.join(osds)}\n")
        self.run_tool("ceph", input_text="".join(commands))
        mappings = json.loads(self.run_tool("ceph", "osd", "dump", "-f", "json"))["pg_upmap"]
        if len(mappings) != PLACEMENT_GROUP_COUNT:
            raise RuntimeError(f"Ceph accepted {len(mappings)} of {len(commands)} mappings")

    def create_pool(self) -> None:
        self.wait_for_status("osdmap", "num_up_osds", len(self.block_files))
        self.run_tool("ceph", "osd", "set", "noscrub")
        options: list[object] = [PLACEMENT_GROUP_COUNT, PLACEMENT_GROUP_COUNT]
        if self.chunk_counts:
            profile = "k={} m={} crush-failure-domain=osd".format(*self.chunk_counts)
            self.run_tool("ceph", "osd", "erasure-code-profile", "set", "bench", *profile.split())
            options += ["erasure", "bench"]
        self.run_tool("ceph", "osd", "pool", "create", "bench", *options)
        self.balance_placement_groups()
        # The manager's own pool has one more placement group.
        clean = [{"state_name": "active+clean", "count": PLACEMENT_GROUP_COUNT + 1}]
        self.wait_for_status("pgmap", "pgs_by_state", clean)
