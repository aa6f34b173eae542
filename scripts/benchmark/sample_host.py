"""Prints this host's cumulative CPU, network and disk counters as CSV, until it is terminated.

`tabulate_time.py` reads the output. Needs only the standard library, and under 0.5% of a core.
"""

import argparse
import time
from pathlib import Path

COLUMNS = "unix_ms,busy_ticks,total_ticks,received_kib,sent_kib,disk_busy_ms,retransmitted_segments"


def read_cpu_ticks() -> tuple[int, int]:
    """Returns the busy and the total ticks of all cores. Stolen time counts as busy."""
    with open("/proc/stat") as statistics:
        ticks = [int(field) for field in statistics.readline().split()[1:9]]
    idle_ticks, disk_wait_ticks = ticks[3:5]
    return sum(ticks) - idle_ticks - disk_wait_ticks, sum(ticks)


def read_retransmission_count() -> int:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("RetransSegs")])


def read_counters(interface: str, disk: str) -> list[int]:
    network_directory = Path("/sys/class/net", interface, "statistics")
    return [
        round(time.time() * 1000),
        *read_cpu_ticks(),
        *(int((network_directory / name).read_text()) >> 10 for name in ("rx_bytes", "tx_bytes")),
        int(Path("/sys/class/block", disk, "stat").read_text().split()[9]),
        read_retransmission_count(),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interface", required=True, help="such as eth0")
    parser.add_argument("--disk", required=True, help="such as nvme0n1")
    parser.add_argument("--interval-seconds", type=float, default=0.25)
    arguments = parser.parse_args()
    print(COLUMNS)
    while True:
        print(*read_counters(arguments.interface, arguments.disk), sep=",", flush=True)
        time.sleep(arguments.interval_seconds)


if __name__ == "__main__":
    main()
