"""Rotation of the cluster key: the commands, their refusals, and the files that they write."""

import os
import re
import shutil
import signal
import unittest
from pathlib import Path

from cli_fixture import CliTestCase, is_running, wait_until


class KeyRotationTest(CliTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.start_cluster()
        self.key_file = self.directory / "cluster/cluster.key"
        self.run_command("container", "create", "ocean")

    def copy_config(self, name: str) -> Path:
        """Returns a directory with copies of cluster.toml and cluster.key, as on another host."""
        directory = self.directory / name
        directory.mkdir()
        shutil.copy(self.key_file, directory)
        config = (self.directory / "cluster/cluster.toml").read_text()
        config = config.replace('"data/', f'"{self.directory}/cluster/data/')
        (directory / "cluster.toml").write_text(config)
        return directory

    def wait_for_key_file(self) -> None:
        """The command's own wait may be too short on a loaded machine."""
        wait_until(lambda: self.start_command("key", "status", "--check").wait() == 0)

    def test_previous_key_and_its_credentials_are_refused_at_the_end(self) -> None:
        old_config = self.copy_config("old") / "cluster.toml"
        for name in ["alice", "bob"]:
            self.run_command("credential", "issue", "ocean", "--output", f"{name}.toml")
        shutil.copy(self.directory / "alice.toml", self.directory / "alice-old.toml")
        pids = self.get_pids()
        self.assertIn("only one key", self.run_command("key", "retire", exit_code=1))

        key_id = self.run_json("key", "rotate")["key_id"]
        self.assertIn("already has two keys", self.run_command("key", "rotate", exit_code=1))
        self.wait_for_key_file()
        status = self.run_json("key", "status")
        self.assertEqual((status["key_id"], status["credentials_to_renew"]), (key_id, [1, 2]))
        self.assertEqual({node["keys"] for node in status["nodes"]}, {"both_keys"})
        self.assertIn(b'epochstore_network_keys{node="server-0"} 2', self.run_command("metrics"))
        self.run_command("credential", "issue", "ocean", "--output", "carol.toml")
        for config in [old_config, "alice.toml", "carol.toml"]:
            self.run_command("ls", "ocean", "--config", config)
        self.assertIn("previous key: 1, 2;", self.run_command("key", "retire", exit_code=1))

        self.run_command("credential", "renew", 1, "--output", "alice.toml")
        self.run_command("credential", "revoke", 2)
        self.run_command("key", "retire")
        self.wait_for_key_file()
        for config in [old_config, "alice-old.toml"]:
            error = self.run_command("ls", "ocean", "--config", config, exit_code=5)
            self.assertIn("wrong key", error)
        for config in ["alice.toml", "carol.toml"]:
            self.run_command("ls", "ocean", "--config", config)
        self.assertEqual(self.get_pids(), pids)

    def test_commands_wait_for_the_file_to_reach_every_host(self) -> None:
        os.kill(pid := self.get_pids()["server-2"], signal.SIGKILL)
        wait_until(lambda: not is_running(pid))
        host = self.copy_config("host")
        self.start_command("server", "--id", 2, "--config", host / "cluster.toml")
        wait_until(lambda: self.run_json("cluster", "status")["healthy"])

        self.run_command("key", "rotate")
        for command in [["key", "retire"], ["credential", "issue", "ocean", "--output", "a.toml"]]:
            self.assertIn("is refused by server-2:", self.run_command(*command, exit_code=4))
        self.run_command("put", "ocean", "table", "key", "value")

        shutil.copy(self.key_file, host)
        self.wait_for_key_file()
        self.run_command("key", "retire")
        error = self.run_command("key", "status", "--check", exit_code=4)
        self.assertIn("is accepted by server-2:", error)
        shutil.copy(self.key_file, host)
        self.wait_for_key_file()

    def test_check_fails_if_no_leader_names_the_servers(self) -> None:
        config = self.copy_config("operator") / "cluster.toml"
        self.run_command("cluster", "down")
        shutil.rmtree(self.directory / "cluster/data/coordinator-0")
        self.start_command("coordinator", "--id", 0)  # Without a log, it answers but never leads.
        wait_until(lambda: self.get_nodes()["coordinator-0"]["state"] != "down")
        config.write_text(re.sub(r"\[\[servers\]\][^\[]*", "", config.read_text()))
        error = self.run_command("key", "status", "--check", "--config", config, exit_code=4)
        self.assertIn("does not list are unknown", error)

    def test_revocation_is_sent_to_each_server(self) -> None:
        self.run_command("credential", "issue", "ocean", "--output", "alice.toml")
        os.kill(pid := self.get_pids()["server-2"], signal.SIGKILL)
        wait_until(lambda: not is_running(pid))
        result = self.run_json("credential", "revoke", 1)
        self.assertIn("server-2", result["unreachable_servers"])
        wait_until(
            lambda: self.run_json("credential", "revoke", 1)["unreachable_servers"] == ["server-2"]
        )

    def test_node_keeps_its_key_while_the_file_is_invalid(self) -> None:
        config = self.copy_config("copy") / "cluster.toml"
        self.addCleanup(self.key_file.write_text, self.key_file.read_text())
        self.key_file.write_text("not a key")
        log_file = self.directory / "cluster/logs/coordinator-0.log"
        wait_until(lambda: "keeping the current keys" in log_file.read_text())
        self.run_command("put", "ocean", "table", "key", "value", "--config", config)

    def test_renewal_replaces_only_the_file_of_that_credential(self) -> None:
        for name in ["alice", "bob"]:
            self.run_command("credential", "issue", "ocean", "--output", f"{name}.toml")
        for path in ["bob.toml", "cluster/cluster.toml", "cluster/cluster.key"]:
            contents = (self.directory / path).read_bytes()
            self.run_command("credential", "renew", 1, "--output", path, exit_code=None)
            self.assertEqual((self.directory / path).read_bytes(), contents)
        self.run_command("credential", "renew", 3, "--output", "new.toml", exit_code=3)
        self.run_command("credential", "revoke", 2)
        error = self.run_command("credential", "renew", 2, "--output", "new.toml", exit_code=5)
        self.assertIn("credential 2 is revoked", error)
        for command in [["credential", "renew", 1, "--output", "new.toml"], ["key", "rotate"]]:
            self.run_command(*command, "--config", "alice.toml", exit_code=5)
        self.assertFalse((self.directory / "new.toml").exists())

    def test_key_file_keeps_its_owner_and_its_symbolic_link(self) -> None:
        target = self.key_file.rename(self.directory / "target.key")
        self.key_file.symlink_to(target)
        if os.geteuid() == 0:
            os.chown(target, 123, 456)
        before = target.stat()
        self.run_command("key", "rotate")
        after = target.stat()
        self.assertEqual(len(target.read_text().split()), 2)
        self.assertEqual((after.st_uid, after.st_gid), (before.st_uid, before.st_gid))
        self.assertEqual(after.st_mode & 0o777, 0o600)


if __name__ == "__main__":
    unittest.main()
