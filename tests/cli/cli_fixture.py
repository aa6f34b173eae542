"""Runs the epochstore executable against clusters in temporary directories."""

import json
import os
import struct
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
EXECUTABLE = Path(
    os.environ.get("EPOCHSTORE_EXECUTABLE", REPOSITORY / "build/release/bin/epochstore")
)
TIMEOUT_SECONDS = 120


def wait_until(get_value):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"condition is false after {TIMEOUT_SECONDS} s")
        time.sleep(0.05)
    return value


def is_running(pid):
    """The main thread can be a zombie while other threads still hold the process's sockets."""
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0]
        return state != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1
    except (FileNotFoundError, ProcessLookupError):
        return False


def encode_npy(descriptor, shape, data, fortran_order=False):
    header = f"{{'descr': '{descriptor}', 'fortran_order': {fortran_order}, 'shape': {shape}, }}"
    header += " " * (-(len(header) + 11) % 64) + "\n"
    return b"\x93NUMPY\x01\x00" + struct.pack("<H", len(header)) + header.encode() + data


class CliTestCase(unittest.TestCase):
    def setUp(self):
        temporary_directory = tempfile.TemporaryDirectory(prefix="epochstore-cli-")
        self.addCleanup(temporary_directory.cleanup)
        self.directory = Path(temporary_directory.name).resolve()
        self.environment = dict(os.environ, EPOCHSTORE_CONFIG="cluster/cluster.toml")
        self.command_prefix = []

    def start_command(self, *arguments):
        process = subprocess.Popen(
            [*self.command_prefix, EXECUTABLE]
            + [item if isinstance(item, bytes) else str(item) for item in arguments],
            cwd=self.directory,
            env=self.environment,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        self.addCleanup(process.__exit__, None, None, None)
        self.addCleanup(process.kill)
        return process

    def run_command(self, *arguments, stdin=b"", exit_code=0):
        """Returns standard output, or standard error if exit_code is not 0 (None: any error)."""
        process = self.start_command(*arguments)
        output, error = process.communicate(stdin, timeout=TIMEOUT_SECONDS)
        expected_codes = range(1, 7) if exit_code is None else [exit_code]
        self.assertIn(process.returncode, expected_codes, (arguments, error))
        return output if exit_code == 0 else error.decode()

    def run_json(self, *arguments, **options):
        return json.loads(self.run_command(*arguments, "--json", **options))

    def stop_cluster_on_cleanup(self, name):
        command = [EXECUTABLE, "cluster", "down", "--directory", self.directory / name]
        self.addCleanup(subprocess.run, command, capture_output=True, timeout=TIMEOUT_SECONDS)

    def start_cluster(self, server_count=3, coordinator_count=1):
        self.stop_cluster_on_cleanup("cluster")
        counts = ["--servers", server_count, "--coordinators", coordinator_count]
        self.run_command("cluster", "up", "--directory", "cluster", "--group-count", 16, *counts)

    def get_nodes(self):
        return {node["name"]: node for node in self.run_json("cluster", "status")["nodes"]}

    def get_pids(self):
        return {name: node["pid"] for name, node in self.get_nodes().items()}
