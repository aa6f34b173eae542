"""Placement on servers whose drives differ in size."""

import os
import random
import re
import shutil
import signal
import unittest

from cli_fixture import CliTestCase, is_running, wait_until

MEGABYTE = 1_000_000


class DriveSizeTest(CliTestCase):
    def setUp(self) -> None:
        """Three servers have 8 MB and three have 64 MB: 72 MB of data, or 16 with equal shares."""
        super().setUp()
        self.stop_cluster_on_cleanup("cluster")
        settings = [f"server_capacity_bytes={8 * MEGABYTE}", "segment_bytes=1048576"]
        options = [f"--set={setting}" for setting in settings]
        options += ["--group-count=54"]
        self.run_command("cluster", "up", "--directory", "cluster", *options)
        self.set_capacity(64 * MEGABYTE)
        for _ in range(3):
            self.run_command("node", "add")
        self.wait_for_group_counts([6, 6, 6, 48, 48, 48])
        self.run_command("container", "create", "ocean")

    def set_capacity(self, byte_count: int) -> None:
        """Sets the capacity of the servers that start from now on."""
        path = self.directory / "cluster/cluster.toml"
        setting = f"server_capacity_bytes = {byte_count}"
        path.write_text(re.sub(r"server_capacity_bytes = \d+", setting, path.read_text()))

    def list_group_counts(self) -> list[int]:
        nodes = self.get_nodes().values()
        return [node.get("group_count") for node in nodes if node["role"] == "server"]

    def wait_for_group_counts(self, expected_counts: list[int]) -> None:
        wait_until(lambda: self.list_group_counts() == expected_counts)

    def write_data(self, megabyte_count: int) -> None:
        """The data is random, so that it takes its full size."""
        directory = self.directory / "files"
        directory.mkdir()
        for index in range(megabyte_count):
            (directory / str(index)).write_bytes(random.Random(index).randbytes(MEGABYTE))
        self.run_command("put-files", "ocean", "files")

    def test_large_drives_take_more_data(self) -> None:
        self.write_data(32)
        self.run_command("verify", "ocean")

    def test_replaced_drive_gets_the_share_of_its_new_size(self) -> None:
        self.write_data(10)
        os.kill(pid := self.get_pids()["server-5"], signal.SIGKILL)
        wait_until(lambda: not is_running(pid))
        shutil.rmtree(self.directory / "cluster/data/server-5")
        self.set_capacity(8 * MEGABYTE)
        self.run_command("cluster", "up", "--no-wait")
        # A server has at most one replica of each of the 54 groups.
        wait_until(
            lambda: sorted(filter(None, self.list_group_counts())) == [13, 13, 14, 14, 54, 54]
        )
        wait_until(lambda: self.run_json("cluster", "status")["degraded_group_count"] == 0)
        self.run_command("verify", "ocean")

    def test_placement_can_be_changed_and_survives_a_log_rebuild(self) -> None:
        self.run_command("cluster", "set-placement", "size", exit_code=2)
        self.run_command("cluster", "set-placement", "equal")
        self.wait_for_group_counts([27] * 6)
        self.assertIn(b"differ in size, but get equal", self.run_command("cluster", "status"))
        self.run_command("cluster", "set-placement", "drive-size")
        self.wait_for_group_counts([6, 6, 6, 48, 48, 48])

        self.run_command("cluster", "down")
        for directory in (self.directory / "cluster/data").glob("coordinator-*"):
            shutil.rmtree(directory)
        # Each server must return with its own capacity, or the groups rightly move.
        self.set_capacity(8 * MEGABYTE)
        shutil.copy(self.directory / "cluster/cluster.toml", self.directory / "cluster/small.toml")
        self.set_capacity(64 * MEGABYTE)
        for index in range(3):
            server = self.start_command("server", "--id", index, "--config", "cluster/small.toml")
            self.assertTrue(any(b"listening on" in line for line in server.stderr))
        self.run_command("cluster", "up", exit_code=None)
        self.run_command("cluster", "rebuild-log")
        self.run_command("cluster", "up")
        status = self.run_json("cluster", "status")
        self.assertEqual((status["placement"], status["moving_group_count"]), ("drive-size", 0))
        self.assertEqual(self.list_group_counts(), [6, 6, 6, 48, 48, 48])


if __name__ == "__main__":
    unittest.main()
