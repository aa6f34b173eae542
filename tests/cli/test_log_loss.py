"""Drives that are not mounted, and coordinators that have lost their log."""

import shutil
import unittest

from cli_fixture import CliTestCase, wait_until


class LogLossTest(CliTestCase):
    def list_coordinator_directories(self):
        return sorted((self.directory / "cluster/data").glob("coordinator-*"))

    def get_remedy(self, kind):
        problems = self.run_json("cluster", "status")["problem_details"]
        return next((problem["remedy"] for problem in problems if problem["kind"] == kind), None)

    def put_values(self, values):
        for value in values:
            self.run_command("put", "ocean", "table", "year", value)

    def test_log_of_an_only_coordinator_is_rebuilt(self):
        self.start_cluster(coordinator_count=1)
        self.run_command("container", "create", "ocean")
        self.put_values(["1950"])
        self.run_command("cluster", "down")
        shutil.rmtree(self.directory / "cluster/data/coordinator-0")
        self.assertIn("has no log", self.run_command("cluster", "up", exit_code=4))
        wait_until(lambda: all(node["state"] != "down" for node in self.get_nodes().values()))
        self.assertIn(b"the log is rebuilt", self.run_command("cluster", "rebuild-log"))
        self.run_command("cluster", "up")
        self.assertEqual(self.run_command("get", "ocean", "table", "year"), b"1950")

    def test_restored_backup_is_refused_and_the_log_is_rebuilt(self):
        self.start_cluster(4, 3)
        self.run_command("container", "create", "ocean", "--retain-count", 1)
        self.put_values(["1950"])
        self.run_command("snapshot", "create", "ocean", "spin-up")
        self.put_values(["1951"])
        self.run_command("credential", "issue", "ocean", "--access=read-only", "--output=old.toml")
        self.assertIn("has a log", self.run_command("cluster", "rebuild-log", exit_code=1))
        output = self.run_command("cluster", "rebuild-log", "--dry-run")
        self.assertRegex(output, rb"\nocean +2 .*\nnothing was changed\n$")
        for commit, exit_code in [("ocean", 2), ("ocean:3x", 2), ("sea:3", 3), ("ocean:3", 1)]:
            arguments = ["cluster", "rebuild-log", "--dry-run", "--commit", commit]
            self.run_command(*arguments, exit_code=exit_code)
        directories = self.list_coordinator_directories()
        for directory in directories:
            shutil.copytree(directory, self.directory / "backup" / directory.name)
        self.put_values(["1952", "1953"])
        self.run_command("cluster", "down")

        for directory in directories:
            shutil.rmtree(directory)
            shutil.move(self.directory / "backup" / directory.name, directory)
        self.assertIn("rebuild-log", self.run_command("cluster", "up", exit_code=4))
        self.assertIn("rebuild-log", wait_until(lambda: self.get_remedy("log_mismatch")))
        get = ["get", "ocean", "table", "year"]
        self.assertIn("log lacks", self.run_command(*get, exit_code=4))
        self.run_command("cluster", "down")

        for directory in directories:
            shutil.rmtree(directory)
        shutil.rmtree(self.directory / "cluster/data/server-2")
        self.assertIn("has no log", self.run_command("cluster", "up", exit_code=4))
        wait_until(lambda: all(node["state"] != "down" for node in self.get_nodes().values()))
        report = self.run_json("cluster", "rebuild-log")
        self.assertEqual(report["undecided"], [])
        self.assertEqual(report["containers"][0]["highest_committed_epoch"], 4)
        self.run_command("cluster", "down")
        self.run_command("cluster", "up")
        self.assertEqual(self.run_command(*get), b"1953")
        self.put_values(["1954"])
        self.assertEqual(self.run_command(*get), b"1954")
        self.assertEqual(self.run_command(*get, "--snapshot", "spin-up"), b"1950")
        self.assertEqual(self.run_command(*get, "--snapshot", "recovered-4"), b"1953")
        self.run_command("verify", "ocean")
        self.assertIn("rebuilt", self.run_command(*get, "--config", "old.toml", exit_code=5))

    def test_node_writes_nothing_below_an_empty_mount_point(self):
        self.start_cluster()
        mount_point = self.directory / "nvme0"
        self.run_command("node", "add", "--data-directory", mount_point / "epochstore")
        self.run_command("cluster", "down")
        mount_point.rename(self.directory / "unmounted")
        mount_point.mkdir()
        error = self.run_command("cluster", "up", exit_code=4)
        self.assertIn("mount its drive, or run `epochstore node format server-3`", error)
        self.assertEqual(list(mount_point.iterdir()), [])

        self.run_command("node", "format", exit_code=2)
        self.run_command("node", "format", "server-3", "server-9", exit_code=3)
        states = [node["state"] for node in self.run_json("node", "format", "server-0", "server-3")]
        self.assertEqual(states, ["unchanged", "created"])
        self.run_command("cluster", "up")

    def test_link_to_an_empty_mount_point_is_not_a_default_directory(self):
        self.start_cluster()
        self.run_command("cluster", "down")
        shutil.rmtree(self.directory / "cluster/data")
        (self.directory / "nvme0").mkdir()
        (self.directory / "cluster/data").symlink_to(self.directory / "nvme0")
        self.assertIn("not formatted", self.run_command("coordinator", "--id", 0, exit_code=3))
        self.assertEqual(list((self.directory / "nvme0").iterdir()), [])


if __name__ == "__main__":
    unittest.main()
