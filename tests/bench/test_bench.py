"""Runs epochstore-bench on small local clusters."""

import itertools
import json
import math
import os
import signal
import socket
import statistics
import struct
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

BENCH = Path(
    os.environ.get(
        "EPOCHSTORE_BENCH_EXECUTABLE",
        Path(__file__).resolve().parents[2] / "build/release/bin/epochstore-bench",
    )
)
SUITE = Path(__file__).resolve().parents[2] / "scripts/benchmark/suite.py"
DEFAULTS = {
    "servers": 5,
    "writers": 37,
    "writer_processes": 3,
    "readers": 2,
    "reads_per_second": 200,
    "epochs": 5,
    "epoch_bytes": 6_000_000,
    "timeout_seconds": 120,
}


def format_options(options):
    return [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]


def save_smooth_planes(path):
    shape = (20, 40, 50)
    header = f"{{'descr': '<f8', 'fortran_order': False, 'shape': {shape}, }}\n".encode()
    values = [max(0, math.sin(index / 300)) for index in range(math.prod(shape))]
    prefix = b"\x93NUMPY\x01\x00" + struct.pack("<H", len(header))
    path.write_bytes(prefix + header + struct.pack(f"<{len(values)}d", *values))


class BenchTestCase(unittest.TestCase):
    def setUp(self):
        directory = tempfile.TemporaryDirectory(dir="/var/tmp")
        self.addCleanup(directory.cleanup)
        self.directory = Path(directory.name)

    def reserve_address(self):
        """The kernel assigns a bound port to no other socket, but a listener can share it."""
        reservation = self.enterContext(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{reservation.getsockname()[1]}"

    def start_command(self, *words, **options):
        command = [BENCH, *words, "--directory", self.directory, *format_options(options)]
        process = subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        )
        self.addCleanup(process.__exit__, None, None, None)
        self.addCleanup(process.terminate)
        return process

    def start_checkpoint(self, *flags, **options):
        return self.start_command("checkpoint", "--json", *flags, **{**DEFAULTS, **options})

    def wait_for_report(self, process, expected_exit_code=0):
        output, errors = process.communicate(timeout=600)
        self.assertEqual(process.returncode, expected_exit_code, errors + output[:3000])
        return json.loads(output) if output else None

    def run_verified_checkpoint(self, *flags, **options):
        report = self.wait_for_report(self.start_checkpoint(*flags, **options))
        self.assertEqual(report["violation_count"], 0)
        self.assertEqual(report["committed_epoch_count"], options.get("epochs", 5))
        self.assertGreater(report["verified_bytes"], 0.9 * DEFAULTS["epoch_bytes"])
        self.assertEqual(list(self.directory.iterdir()), [])
        return report


class PatternTest(BenchTestCase):
    def test_records_are_read_when_idle(self):
        report = self.run_verified_checkpoint(pattern="records", idle_read_seconds=0.5)
        self.assertGreater(report["idle"]["read_count"], 0)
        servers = report["servers"]
        self.assertGreater(servers["total_peak_resident_bytes"], servers["peak_resident_bytes"])

    def test_epochs_continue_until_the_minimum_checkpoint_time(self):
        report = self.wait_for_report(self.start_checkpoint(epochs=1, min_checkpoint_seconds=2))
        seconds = [epoch["checkpoint_seconds"] for epoch in report["epochs"]]
        self.assertGreaterEqual(sum(seconds), 2)
        self.assertLess(sum(seconds[:-1]), 2)

    def test_sampled_payload_is_compressed_and_verified(self):
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        process = self.start_checkpoint(payload_directory=directory)
        self.assertIn("has no .npy array", process.communicate(timeout=600)[1])
        save_smooth_planes(directory / "planes.npy")
        for pattern in ("tiles", "scatter", "partial"):
            with self.subTest(pattern):
                report = self.run_verified_checkpoint(pattern=pattern, payload_directory=directory)
                self.assertGreater(report["compression_ratio"], 1.3)
        process = self.start_checkpoint("--corrupt-write", payload_directory=directory)
        self.assertGreater(self.wait_for_report(process, 1)["violation_count"], 0)

    def test_deferred_replication(self):
        report = self.run_verified_checkpoint(replication="deferred", epoch_interval_seconds=0.5)
        self.assertGreater(report["deferred_epoch_count"], 0)
        self.assertEqual(report["unreplicated_epoch_count"], 0)
        # Only the copies that the writers skip are fetched.
        self.assertGreater(report["repaired_batch_count"], 0)
        self.assertGreater(report["replication_seconds"]["max"], 0)
        self.assertGreaterEqual(report["write_amplification"], 0.95)

    def test_patterns(self):
        for pattern in ("tiles", "blocks", "interleaved", "scatter", "keys", "partial", "append"):
            with self.subTest(pattern):
                report = self.run_verified_checkpoint(pattern=pattern, holding_readers=1)
                self.assertEqual(report["aborted_epoch_count"], 0)
                # On a loaded machine, a commit can rightly bypass a server that is descheduled.
                self.assertIn(3, [epoch["min_copy_count"] for epoch in report["epochs"]])
                self.assertGreaterEqual(report["write_amplification"], 0.95)
                self.assertGreaterEqual(report["space_amplification"], 0.95)
                self.assertGreater(report["server_cpu_seconds_per_gb"], 0)
                self.assertEqual(report["compression_ratio"], 1)


class FaultTest(BenchTestCase):
    def test_node_faults_abort_nothing(self):
        faults = (
            "kill-server pause-server kill-server-at-commit kill-leader lose-server slow-server"
        )
        for fault in faults.split():
            with self.subTest(fault):
                report = self.run_verified_checkpoint(fault=fault)
                self.assertIn("node", report["fault"])
                if fault == "kill-leader":
                    self.assertGreater(report["election_count"], 0)
                self.assertLess(report["fault"]["time"], report["fault"]["end_time"])
                self.assertEqual(report["aborted_epoch_count"], 0)

    def test_paused_writer_aborts_one_epoch(self):
        report = self.run_verified_checkpoint(fault="pause-writer", pattern="partial")
        self.assertEqual(report["aborted_epoch_count"], 1)
        self.assertEqual([epoch["epoch"] for epoch in report["epochs"]], [1, 2, 4, 5, 6])

    def test_ready_successor_commits_after_the_abort(self):
        for fault, pattern in (("pause-writer", "partial"), ("kill-writer", "append")):
            with self.subTest(fault):
                report = self.run_verified_checkpoint(
                    "--ready-successor", fault=fault, pattern=pattern
                )
                self.assertEqual(report["aborted_epoch_count"], 1)
                self.assertEqual([epoch["epoch"] for epoch in report["epochs"]], [1, 2, 4, 5, 6])
                self.assertIn("successor_commit_seconds", report["fault"])
                self.assertGreater(report["fault"]["read_count"], 0)

    def test_retry_commits_after_a_write_reports_the_abort(self):
        # The resumed process has so many ranks left that it learns of the abort from a write.
        report = self.run_verified_checkpoint(fault="pause-writer", writers=6000, epochs=2)
        self.assertEqual(report["aborted_epoch_count"], 1)

    def test_rebuild_copies_the_lost_replicas(self):
        report = self.run_verified_checkpoint("--measure-rebuild")
        self.assertGreater(report["rebuild"]["written_bytes"], 0)


class DriverTest(BenchTestCase):
    def test_corrupted_write_is_a_violation(self):
        for pattern in ("tiles", "keys"):
            with self.subTest(pattern):
                process = self.start_checkpoint("--corrupt-write", pattern=pattern)
                report = self.wait_for_report(process, expected_exit_code=1)
                self.assertGreater(report["violation_count"], 0)

    def test_summary_has_units_and_the_violations(self):
        options = {**DEFAULTS, "epoch_bytes": "6MB", "timeout_seconds": "2min"}
        process = self.start_command("checkpoint", "--corrupt-write", **options)
        output, progress = process.communicate(timeout=600)
        self.assertEqual(process.returncode, 1, progress)
        self.assertRegex(progress, r"epoch 5 committed: [\d.]+ MB in")
        figures, _, violations = output.partition(" violations; --json prints all figures\n")
        self.assertRegex(figures, r"write rate +[\d.]+ [kMG]B/s\n")
        self.assertRegex(figures, r"5 epochs committed, 0 aborted, [1-9]\d*$")
        self.assertLessEqual(len(figures.splitlines()), 8)
        self.assertTrue(violations)

    def test_epoch_interval_is_excluded_from_checkpoints_and_their_reads(self):
        report = self.run_verified_checkpoint(
            epochs=12, epoch_interval_seconds=0.2, hot_positions=2
        )
        epochs = report["epochs"]
        for previous, epoch in itertools.pairwise(epochs):
            end_time = previous["start_time"] + previous["checkpoint_seconds"]
            self.assertGreaterEqual(epoch["start_time"] - end_time, 0.2)
        self.assertEqual(report["read_count"], sum(epoch["read_count"] for epoch in epochs))
        self.assertGreater(report["after_last_commit"]["read_count"], 0)
        early_seconds, late_seconds = (
            statistics.median(epoch["checkpoint_seconds"] for epoch in window)
            for window in (epochs[2:7], epochs[-5:])
        )
        self.assertAlmostEqual(report["aging"]["checkpoint_ratio"], late_seconds / early_seconds)

    def test_sigterm_removes_processes_and_data(self):
        process = self.start_command("checkpoint", **{**DEFAULTS, "epochs": 100_000})
        self.assertIn("committed", process.stderr.readline())
        process.terminate()
        # The pipes close only once every worker has exited.
        self.wait_for_report(process, expected_exit_code=128 + signal.SIGTERM)
        self.assertEqual(list(self.directory.iterdir()), [])

    def test_suite_prints_a_row_for_a_passed_and_a_failed_run(self):
        command = [sys.executable, "-B", SUITE, "faults", "--runs", "tail-hot"]
        command += ["--executable", BENCH, "--directory", self.directory]
        command += format_options(DEFAULTS)
        passed, failed = (
            subprocess.run(command + flags, capture_output=True, text=True, check=False)
            for flags in ([], ["--corrupt-write"])
        )
        self.assertEqual((passed.returncode, failed.returncode), (0, 1), passed.stderr)
        self.assertRegex(passed.stdout, r"\n\|tail-hot\|[0-9].*\|0\|\n$")
        self.assertRegex(failed.stdout, r"\|[1-9][0-9]*\|\ntail-hot FAILED: epoch 5")

    def test_aging_suite_pools_the_samples_of_all_repeats(self):
        output_path = self.directory / "reports.json"
        command = [sys.executable, "-B", SUITE, "aging", "--runs", "partial", "--repeats", "2"]
        command += ["--executable", BENCH, "--directory", self.directory, "--output", output_path]
        command += format_options({**DEFAULTS, "epochs": 12, "fault": "none"})
        table = subprocess.run(command, capture_output=True, text=True, check=True).stdout
        reports = [json.loads(line) for line in output_path.read_text().splitlines()]
        early_seconds, late_seconds = (
            statistics.median_low(
                epoch["checkpoint_seconds"]
                for report in reports
                for epoch in report["epochs"][window]
            )
            for window in (slice(2, 7), slice(7, 12))
        )
        self.assertRegex(table, rf"\n\|partial\|[0-9./]+ = {late_seconds / early_seconds:.2f}\|")
        late = reports[0]["aging"]["late"]
        self.assertEqual(len(late["samples"]["read_seconds"]), late["read_count"])

    def test_conflicting_options_are_refused(self):
        process = self.start_checkpoint(writers=2, writer_processes=3)
        self.assertIn("--writer-processes 3 exceeds --writers 2", process.stderr.read())
        self.assertEqual(process.wait(), 2)

    def start_cluster(self):
        """Returns the options that select it."""
        cluster = [BENCH.with_name("epochstore"), "cluster"]
        location = ["--directory", self.directory / "cluster"]
        self.addCleanup(subprocess.run, [*cluster, "down", *location], check=True)
        subprocess.run(
            [*cluster, "up", *location, "--servers", "4", "--coordinators", "1"], check=True
        )
        return location

    def test_deferred_run_does_not_wait_for_a_killed_server(self):
        location = self.start_cluster()
        status_command = [BENCH.with_name("epochstore"), "cluster", "status", "--json", *location]
        os.kill(
            json.loads(subprocess.check_output(status_command))["nodes"][-1]["pid"], signal.SIGKILL
        )
        # A run that waited would see the rebuild, which begins after five minutes.
        process = self.start_checkpoint(
            config=self.directory / "cluster/cluster.toml",
            replication="deferred",
            timeout_seconds=1000,
        )
        report = self.wait_for_report(process)
        self.assertEqual(report["violation_count"], 0)
        self.assertEqual(report["unreplicated_epoch_count"], 5)

    def test_hosts_share_one_run(self):
        self.start_cluster()
        sink_address = self.reserve_address()
        sink = self.enterContext(subprocess.Popen([BENCH, "link-sink", "--listen", sink_address]))
        self.addCleanup(sink.terminate)
        options = {
            "config": self.directory / "cluster/cluster.toml",
            "host_count": 3,
            "rendezvous": self.reserve_address(),
            "writer_processes": 8,
            "fields": 12,
            "link_sink_port": sink_address.split(":")[1],
        }
        hosts = [self.start_checkpoint(host_index=index, **options) for index in range(3)]
        reports = [self.wait_for_report(host) for host in hosts]
        self.assertEqual(reports[0]["committed_epoch_count"], 5)
        self.assertGreater(reports[0]["verified_bytes"], DEFAULTS["epoch_bytes"])
        self.assertEqual(reports[1:], [None, None])
        report = reports[0]
        self.assertGreater(report["launch_seconds"], report["connect_seconds"])
        self.assertGreater(report["connect_seconds"], 0)
        self.assertGreater(report["link_roofline_share"]["min"], 0)
        self.assertGreater(report["blocked_seconds"], 0)
        for epoch in report["epochs"]:
            self.assertLess(epoch["blocked_seconds"], epoch["checkpoint_seconds"])
            hosts = epoch["links"]["hosts"]
            self.assertEqual(sorted(host["host"] for host in hosts), [0, 1, 2])
            self.assertEqual(sum(host["user_bytes"] for host in hosts), epoch["user_bytes"])
            self.assertEqual(hosts[0]["idle_seconds"], epoch["links"]["host_idle_seconds"]["max"])

    def test_roofline(self):
        options = {
            "hosts": ",".join(self.reserve_address() for _ in range(3)),
            "network_seconds": 2,
            "exchange_bytes": 3 << 20,
            "disk_bytes": 8 << 20,
            "threads": 2,
        }
        hosts = [
            self.start_command("roofline", "--json", host_index=index, **options)
            for index in range(3)
        ]
        for report in map(self.wait_for_report, hosts):
            names = ("disk_write", "network_send", "network_receive")
            limit = min(report[f"{name}_bytes_per_second"] for name in names)
            self.assertGreater(limit, 0)
            self.assertEqual(report["roofline_bytes_per_second"], limit / 3)
            self.assertGreater(report["exchange_bytes_per_second"], 0)


class EnsembleTest(BenchTestCase):
    def test_jobs_commit_with_a_server_down_and_survive_a_failover(self):
        process = self.start_command("ensemble", "--json", servers=5, jobs=6, idle_seconds=0.2)
        output, errors = process.communicate(timeout=600)
        self.assertEqual(process.returncode, 0, errors + output)
        report = json.loads(output)
        self.assertEqual(report["violation_count"], 0)
        for name in ("checkpoint_seconds", "longest_step_cpu_seconds", "failover_seconds"):
            self.assertGreater(report[name], 0, name)

    def test_timeout_ends_the_run(self):
        process = self.start_command("ensemble", servers=3, down_servers=2, timeout_seconds=3)
        _, errors = process.communicate(timeout=600)
        self.assertEqual(process.returncode, 2)
        self.assertIn("--timeout-seconds 3", errors)


if __name__ == "__main__":
    unittest.main()
