"""Runs a job on a real cluster while processes, disks and links fail, and checks its history."""

import argparse
import json
import os
import signal
import sys
import tempfile
from collections import Counter
from pathlib import Path

from check_history import report_violations
from deployment import Deployment, HarnessError
from faults import ALL_FAULTS, FaultInjector, log_message
from loop_disk import LoopDisk, can_mount_loop_devices
from network import can_create_namespaces
from rolling_upgrade import RollingUpgrade
from slow_rack import fail_rack_beside_slow_server, limit_links

# Small values make rebuild, log compaction, scrubbing and multi-segment epochs frequent.
DEFAULT_SETTINGS = {
    "rebuild_delay_ms": "3000",
    "log_snapshot_entry_count": "256",
    "scrub_interval_ms": "30000",
    "segment_bytes": "1048576",
}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    for name, default, description in [
        ("seed", 1, "selects the faults and operations, but not their interleaving"),
        ("episodes", 0, "each has one to four faults; 0: one episode per kind of fault"),
        ("key-rotation-interval", 0, "adds a key rotation to every Nth episode; 0: to none"),
        ("power-cuts", 0, "further episodes, which drop all nodes' unsynced writes; needs root"),
        ("hosts", 5, "hosts with nodes; each is a failure domain"),
        ("servers-per-host", 2, "storage servers on each host"),
        ("coordinators", 3, "3 or 5"),
        ("ranks", 64, "ranks of the job"),
        ("writer-processes", 4, "processes that host the ranks"),
        ("readers", 4, "reader processes"),
        ("max-value-bytes", 20000, "of the value that each rank writes in each epoch"),
        ("fields", 0, "further small arrays with similar names"),
        ("pause-ms", 50, "between a writer's epochs, and between a reader's rounds"),
        ("writer-timeout-ms", 2000, "the container's writer_timeout"),
        ("max-fault-seconds", 4, "the longest duration of an episode's faults"),
        ("slow-rack-gap-seconds", 0, "replaces the episodes by slow_rack.py, with this bound"),
        ("timeout-seconds", 180, "a longer wait for a commit or for health is a hang"),
    ]:
        parser.add_argument(f"--{name}", type=int, default=default, help=description)
    default_directory = Path(__file__).resolve().parents[2] / "build/release/bin"
    parser.add_argument("--bin-directory", type=Path, default=default_directory)
    parser.add_argument("--set", action="append", default=[], help="a cluster setting, NAME=VALUE")
    parser.add_argument(
        "--next-bin-directory", type=Path, help="upgrade the nodes to this release meanwhile"
    )
    parser.add_argument(
        "--first-faults",
        nargs="+",
        default=[],
        choices=[":".join(fault) for fault in ALL_FAULTS],
        metavar="ACTION:TARGET",
        help="they lead the first episodes",
    )
    parser.add_argument("--files", action="store_true", help="also run file_job.py")
    parser.add_argument("--slow-links", action="store_true", help="also limit hosts to 1 MB/s")
    parser.add_argument(
        "--rack-returns-early", action="store_true", help="in slow_rack.py: during its rebuild"
    )
    parser.add_argument("--key-rotation", action="store_true", help="also replace the cluster key")
    parser.add_argument("--no-partitions", action="store_true", help="use no network namespaces")
    parser.add_argument(
        "--separate-coordinators", action="store_true", help="run them on hosts without servers"
    )
    parser.add_argument(
        "--agent",
        choices=["auto", "on", "off"],
        default="auto",
        help="the job's EPOCHSTORE_AGENT; with on, agents are also killed and paused",
    )
    parser.add_argument(
        "--replication",
        choices=["immediate", "deferred"],
        default="immediate",
        help="of the container",
    )
    parser.add_argument("--code", default="1+2", help="of the container; K+2 needs K+2 hosts")
    options = parser.parse_args()
    options.bin_directory = options.bin_directory.resolve()
    if options.next_bin_directory:
        options.next_bin_directory = options.next_bin_directory.resolve()
    settings = DEFAULT_SETTINGS | dict(setting.split("=", 1) for setting in options.set)
    options.settings = [f"{name}={value}" for name, value in settings.items()]
    return options


def sum_counters(deployment: Deployment) -> dict[str, int]:
    """Sums the nodes' counters, which cover the time since each node's last start."""
    sums: Counter[str] = Counter()
    for line in deployment.run_cli("metrics", "--config", "cluster.toml").stdout.splitlines():
        name = line.split("{")[0].split()[0].removeprefix("epochstore_")
        if name.endswith("_total"):
            sums[name] += round(float(line.split()[-1]))
    return dict(+sums)


def run_job(deployment: Deployment, injector: FaultInjector) -> None:
    options = deployment.options
    if options.power_cuts:
        deployment.disk = LoopDisk(deployment.directory / "data")
    deployment.start_cluster()
    deployment.run_client("setup")
    has_slow_rack = options.slow_rack_gap_seconds and deployment.network.uses_namespaces
    if has_slow_rack:
        limit_links(deployment, True)
    writers = [
        deployment.start_client("writer", index) for index in range(options.writer_processes)
    ]
    readers = [deployment.start_client("reader", index) for index in range(options.readers)]
    file_jobs = [deployment.start_file_job()] if options.files else []
    deployment.wait_for_progress()
    if has_slow_rack:
        fail_rack_beside_slow_server(deployment)
    else:
        upgrade = RollingUpgrade(deployment) if options.next_bin_directory else None
        injector.run_episodes(options.episodes, upgrade.prepare_episode if upgrade else None)
    for _ in range(options.power_cuts):
        injector.cut_power()
    injector.cycle_power_without_coordinator()
    deployment.wait_until_healthy()
    deployment.wait_for_progress()
    counters = sum_counters(deployment)
    print(json.dumps({"node_counters": counters}))
    encrypts_loopback = os.environ.get("EPOCHSTORE_ENCRYPT_LOOPBACK") == "1"
    is_encrypted = encrypts_loopback or deployment.network.uses_namespaces
    if is_encrypted and "network_encrypted_handshakes_total" not in counters:
        raise HarnessError("network_encrypted_handshakes_total is 0 on every node")

    log_message("stopping the job")
    deployment.record_event("fault", action="stop_job", may_abort=True)
    for clients in (file_jobs, readers, writers):
        for client in clients:
            client.send_signal(signal.SIGTERM)
        for client in clients:
            client.wait_for_success(options.timeout_seconds)
    for job in file_jobs:
        lines = (job.log_directory / f"{job.get_name()}.log").read_text().splitlines()
        log_message(f"file checkpoints by container: {lines[-1]}")
    log_message("auditing, with all hosts, without two, and without one after their rebuild")
    deployment.run_client("audit")
    deployment.wait_until_replicas_agree()
    deployment.check_processes()
    injector.erase_two_domains()
    for node in injector.choose_processes("host"):
        node.kill()
    deployment.run_client("audit")
    deployment.check_processes()
    injector.check_for_spontaneous_damage()


def main() -> int:
    options = parse_options()
    uses_namespaces = not options.no_partitions and can_create_namespaces()
    if not uses_namespaces:
        print("Skipping partitions and membership changes: only root can create their namespaces.")
    if options.power_cuts and not can_mount_loop_devices():
        print("Skipping power cuts: only root can mount their loop device.")
        options.power_cuts = 0
    directory = Path(tempfile.mkdtemp(prefix="epochstore-faults-"))
    log_message(f"seed {options.seed} in {directory}")
    deployment = Deployment(options, directory, uses_namespaces)
    injector = FaultInjector(deployment)
    has_failed = False
    try:
        run_job(deployment, injector)
    except HarnessError as error:
        log_message(f"FAILURE: {error}")
        deployment.save_diagnostics()
        has_failed = True
    finally:
        deployment.close()
    print(json.dumps({"fault_count": injector.counts.total(), "faults": injector.counts}))
    return deployment.conclude_run(bool(report_violations([directory / "history"]) or has_failed))


if __name__ == "__main__":
    sys.exit(main())
