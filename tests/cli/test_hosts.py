"""Node commands on hosts that have a service manager, a service user or racks."""

import os
import re
import shutil
import signal
import subprocess
import sys
import unittest

from cli_fixture import TIMEOUT_SECONDS, CliTestCase, wait_until


class HostsTest(CliTestCase):
    def start_external_nodes(self, server_count: int) -> list[subprocess.Popen[bytes]]:
        """Starts the nodes as a service manager does. Returns the servers, then the coordinator."""
        self.start_cluster(server_count)
        self.run_command("cluster", "down")
        shutil.rmtree(self.directory / "cluster/run")
        processes = [self.start_command("server", "--id", index) for index in range(server_count)]
        processes.append(self.start_command("coordinator", "--id", 0))
        wait_until(lambda: self.run_json("cluster", "status")["healthy"])
        return processes

    def check_clean_exit(self, process: subprocess.Popen[bytes]) -> None:
        """After another exit code, systemd would restart the node."""
        self.assertEqual(process.poll(), 0)

    def test_commands_find_and_stop_externally_started_nodes(self) -> None:
        processes = self.start_external_nodes(4)
        self.run_command("cluster", "up")
        self.assertEqual(set(self.get_pids().values()), {process.pid for process in processes})
        self.assertIn("service manager", self.run_command("cluster", "restart", exit_code=2))
        self.assertTrue(self.run_json("node", "remove", 0)["is_stopped"])
        self.check_clean_exit(processes[0])
        self.assertFalse(self.run_json("node", "add")["is_started"])

        processes[1].send_signal(signal.SIGSTOP)
        self.assertEqual(self.run_json("cluster", "down")["stopped_node_count"], 4)
        for process in processes:
            self.check_clean_exit(process)

    def test_down_stops_a_server_that_another_host_removed(self) -> None:
        processes = self.start_external_nodes(4)
        path = self.directory / "cluster/cluster.toml"
        path.write_text(path.read_text().replace("id = 3\n", "id = 3\nremoved = true\n"))
        self.assertEqual(self.run_json("cluster", "down")["stopped_node_count"], 5)
        self.check_clean_exit(processes[3])

    def test_down_leaves_another_cluster_in_the_same_data_directories_running(self) -> None:
        processes = self.start_external_nodes(3)
        text = (self.directory / "cluster/cluster.toml").read_text()
        text, count = re.subn(r"(cluster_id = .)\w+", r"\g<1>" + "ab" * 16, text)
        self.assertEqual(count, 1)
        (self.directory / "cluster/old.toml").write_text(text)
        result = self.run_json("cluster", "down", "--config", "cluster/old.toml")
        self.assertEqual(result["stopped_node_count"], 0)
        self.assertEqual([process.poll() for process in processes], [None] * 4)

    def test_down_does_not_signal_another_program_that_locks_a_file_of_a_node(self) -> None:
        self.start_cluster()
        self.run_command("cluster", "down")
        source = (
            "import fcntl, sys; fcntl.lockf(file := open(sys.argv[1]), fcntl.LOCK_SH); input('.')"
        )
        for name in "data/server-0/IDENTITY", "run/server-0.lock":
            command = [sys.executable, "-c", source, str(self.directory / "cluster" / name)]
            with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
                assert holder.stdout is not None and holder.stdout.read(1) == b"."
                error = self.run_command("cluster", "down", exit_code=None)
                holder.communicate(b"\n")
            self.assertEqual(holder.returncode, 0)
            self.assertIn(f"names pid {holder.pid}", error)

    def test_add_and_remove_change_nothing_if_a_local_step_fails(self) -> None:
        self.start_cluster(4)
        if os.geteuid() == 0:
            self.command_prefix = ["setpriv", "--bounding-set=-dac_override", "--inh-caps=-all"]
        (self.directory / "drive").mkdir(0o555)
        for data_directory, expected in ("drive/a", "drive"), ("cluster/data/server-0", "locked"):
            arguments = ["node", "add", "--data-directory", data_directory]
            self.assertIn(expected, self.run_command(*arguments, exit_code=None))
        (self.directory / "cluster").chmod(0o555)
        self.addCleanup((self.directory / "cluster").chmod, 0o755)
        for arguments in ["add"], ["remove", 0, "--timeout-seconds", TIMEOUT_SECONDS]:
            error = self.run_command("node", *arguments, exit_code=None)
            self.assertRegex(error, "cluster.toml.*Permission denied")
        status = self.run_json("cluster", "status", "--check")
        self.assertEqual([node["state"] for node in status["nodes"]], ["up"] * 5)

    def test_add_keeps_a_linked_config_and_an_absolute_data_directory(self) -> None:
        self.start_cluster()
        link, target = self.directory / "cluster/cluster.toml", self.directory / "shared.toml"
        link.rename(target)
        link.symlink_to(target)
        data_directory = self.directory / "cluster/drive/server-3"
        self.run_command("node", "add", "--no-wait", "--data-directory", data_directory)
        self.assertTrue(link.is_symlink())
        self.assertIn(str(data_directory), target.read_text())

    def start_cluster_without_its_last_server(self) -> None:
        self.start_cluster()
        with (self.directory / "cluster/cluster.toml").open("a") as config:
            config.write('[[servers]]\nid = 3\naddress = "127.0.0.1:1"\n')
            config.write('data_directory = "data/server-3"\nfailure_domain = "server-3"\n')

    def test_add_first_registers_a_server_that_only_the_config_has(self) -> None:
        self.start_cluster_without_its_last_server()
        self.assertEqual(self.run_json("node", "add", "--no-wait")["id"], 4)

    def test_add_repeats_the_addition_of_a_server_that_only_the_config_has(self) -> None:
        self.start_cluster_without_its_last_server()
        arguments = ["node", "add", "--address", "127.0.0.1:1", "--no-wait"]
        error = self.run_command(*arguments, "--rack", "other", exit_code=None)
        self.assertIn("two nodes have the address", error)
        self.assertEqual(self.run_json(*arguments, "--rack", "server-3")["id"], 3)
        self.assertIn("two nodes have the address", self.run_command(*arguments, exit_code=None))

    def test_add_of_a_new_host_needs_its_rack(self) -> None:
        self.start_cluster()
        path = self.directory / "cluster/cluster.toml"
        path.write_text(re.sub(r"(failure_domain = .)server-", r"\1rack", path.read_text()))
        arguments = ["node", "add", "--address", "127.0.0.9:7402", "--no-wait"]
        self.assertIn("needs --failure-domain", self.run_command(*arguments, exit_code=2))

    @unittest.skipUnless(os.geteuid() == 0, "only root can change the owner of a file")
    def test_root_formats_for_the_owner_of_the_key(self) -> None:
        (self.directory / "hosts").write_text("127.0.0.2\n127.0.0.3\n127.0.0.4\n")
        drive = self.directory / "drive"
        drive.mkdir()
        options = ["--hosts", "hosts", "--data-directory", drive / "epochstore"]
        self.run_command("cluster", "init", "--directory", "cluster", *options)
        os.chown(self.directory / "cluster/cluster.key", 123, 456)
        self.run_command("node", "format", "--all")
        owners = [(path.stat().st_uid, path.stat().st_gid) for path in drive.rglob("*")]
        self.assertEqual(owners, [(123, 456)] * 19)
        self.assertEqual(drive.stat().st_uid, 0)


if __name__ == "__main__":
    unittest.main()
