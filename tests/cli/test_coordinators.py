"""Lost, replaced and misconfigured coordinators, and servers that change their address."""

import os
import re
import shutil
import signal
import subprocess
import unittest

from cli_fixture import EXECUTABLE, TIMEOUT_SECONDS, CliTestCase, is_running, wait_until


def make_other_address(node):
    """Keeps the port, which is known to be free, and changes the loopback host."""
    return node["address"].replace("127.0.0.1", "127.0.0.2")


class CoordinatorTest(CliTestCase):
    def start_cluster_with_data(self, server_count, coordinator_count):
        self.start_cluster(server_count, coordinator_count)
        self.run_command("container", "create", "ocean")
        access = ["--access", "read-write"]
        self.run_command("credential", "issue", "ocean", *access, "--output", "job.toml")
        self.run_command("put", "ocean", "metadata", "first", "1")
        return self.get_nodes()

    def check_reads_and_writes(self):
        config = ["--config", "job.toml"]
        self.run_command("put", "ocean", "metadata", "second", "2", *config)
        for key, expected in (("first", b"1"), ("second", b"2")):
            self.assertEqual(self.run_command("get", "ocean", "metadata", key, *config), expected)

    def kill_nodes(self, *nodes):
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        wait_until(lambda: not any(is_running(node["pid"]) for node in nodes))

    def cycle_power(self, nodes, missing_name):
        self.kill_nodes(*nodes.values())
        for name, node in nodes.items():
            if name != missing_name:
                self.start_command(node["role"], "--id", node["id"])
        wait_until(lambda: sum(node["state"] == "down" for node in self.get_nodes().values()) == 1)

    def copy_config(self):
        ignored = shutil.ignore_patterns("data", "logs", "run")
        shutil.copytree(self.directory / "cluster", self.directory / "copy", ignore=ignored)
        return ["--config", "copy/cluster.toml"]

    def edit_config(self, old_text, new_text):
        path = self.directory / "cluster/cluster.toml"
        self.assertIn(old_text, path.read_text())
        path.write_text(path.read_text().replace(old_text, new_text))

    def get_status_text(self):
        return self.run_command("cluster", "status").decode()

    def test_four_of_five_coordinators_recover_from_a_power_cycle(self):
        self.cycle_power(self.start_cluster_with_data(3, 5), "coordinator-4")
        self.check_reads_and_writes()

    def test_lost_coordinator_is_replaced_while_there_is_no_leader(self):
        nodes = self.start_cluster_with_data(3, 3)
        old_config = self.copy_config()
        self.edit_config(
            "[settings]", "[settings]\nlag_timeout_ms = 600000"
        )  # No majority restart.
        self.cycle_power(nodes, "coordinator-2")
        self.assertIn("recovers once 3 are running", self.get_status_text())
        self.assertIn("coordinator replace coordinator-2", self.get_status_text())

        replace = ["coordinator", "replace"]
        self.assertIn("still recovering", self.run_command(*replace, 1, exit_code=4))
        self.assertIn("does not exist", self.run_command(*replace, 3, exit_code=3))
        for address in ("no-port", nodes["server-0"]["address"]):
            error = self.run_command(*replace, 2, "--address", address, exit_code=2)
            self.assertIn(address, error)
        location = ["--address", make_other_address(nodes["coordinator-2"])]
        result = self.run_json(*replace, "coordinator-2", *location, "--data-directory", "new")
        self.assertEqual((result["generation"], result["is_started"]), (1, True))
        self.check_reads_and_writes()
        wait_until(lambda: self.run_json("cluster", "status", *old_config)["healthy"])

        self.assertIn("outdated", self.run_command(*replace, 1, *old_config, exit_code=1))
        error = self.run_command("coordinator", "--id", 2, *old_config, exit_code=1)
        self.assertIn("replaced by generation 1", error)

    def test_two_of_three_coordinators_resume_after_a_power_cycle(self):
        self.cycle_power(self.start_cluster_with_data(3, 3), "coordinator-2")
        self.check_reads_and_writes()

    def test_two_lost_coordinators_of_three_are_replaced_as_the_status_recommends(self):
        nodes = self.start_cluster_with_data(3, 3)
        self.run_command("cluster", "status", "--check")  # Every log has the last commit.
        lost_names = ("coordinator-0", "coordinator-1")
        self.kill_nodes(*(nodes[name] for name in lost_names))
        for name in lost_names:
            remedy = f"coordinator replace {name} --address HOST:PORT --lost-hosts-are-off"
            self.assertIn(remedy, self.get_status_text())
            location = ["--address", make_other_address(nodes[name]), "--data-directory", name]
            replace = ["coordinator", "replace", name, *location]
            self.assertIn("--lost-hosts-are-off", self.run_command(*replace, exit_code=4))
            self.run_command(*replace, "--lost-hosts-are-off")
        self.check_reads_and_writes()

    def test_replacement_in_an_unfinished_removal_needs_the_lost_hosts_off(self):
        nodes = self.start_cluster_with_data(3, 5)
        self.kill_nodes(*(nodes[f"coordinator-{index}"] for index in range(5)))
        # As if the coordinators had failed right after `coordinator resize 3` saved the config.
        path = self.directory / "cluster/cluster.toml"
        text = re.sub(r"\[\[coordinators]][^[]*\nid = [34]\n", "", path.read_text())
        path.write_text("coordinator_resize_count = 1\n" + text)
        for index in range(2):
            self.start_command("coordinator", "--id", index)
        wait_until(lambda: "removal of two coordinators" in self.get_status_text())
        replace = ["coordinator", "replace", 2, "--data-directory", "new"]
        self.assertIn("--lost-hosts-are-off", self.run_command(*replace, exit_code=4))
        self.run_command(*replace, "--lost-hosts-are-off")
        self.check_reads_and_writes()

    def test_removal_waits_for_the_pins_of_absent_coordinators_and_for_a_leader(self):
        nodes = self.start_cluster_with_data(3, 5)
        self.kill_nodes(*(nodes[f"coordinator-{index}"] for index in range(5)))
        for index in range(3):
            self.start_command("coordinator", "--id", index)
        wait_until(lambda: "coordinators 3, 4 have not checked" in self.get_status_text())
        resize = ["coordinator", "resize", 3]
        self.assertIn("only copy of a pin", self.run_command(*resize, exit_code=4))
        for index in (3, 4):
            self.start_command("coordinator", "--id", index)
        wait_until(lambda: self.run_json("cluster", "status")["healthy"])
        remaining_node = self.get_nodes()["coordinator-2"]
        self.run_command(*resize)
        self.kill_nodes(remaining_node)
        self.check_reads_and_writes()

    def test_number_of_coordinators_changes_online(self):
        nodes = self.start_cluster_with_data(3, 1)
        old_config = self.copy_config()
        resize = ["coordinator", "resize"]

        def list_addresses(*hosts):
            address = nodes["coordinator-0"]["address"]
            return [f"--address={address.replace('127.0.0.1', host)}" for host in hosts]

        self.assertIn("two at a time", self.run_command(*resize, 5, exit_code=2))
        self.assertIn("once for each", self.run_command(*resize, 3, exit_code=2))
        self.run_command(*resize, 3, *list_addresses("127.0.0.2", "127.0.0.3"))
        self.check_reads_and_writes()
        self.assertIn("outdated", self.run_command(*resize, 3, *old_config, exit_code=1))
        wait_until(lambda: self.run_json("cluster", "status")["healthy"])
        self.assertIn("already has 3", self.run_command(*resize, 3, exit_code=2))
        self.assertIn("not to 1", self.run_command(*resize, 1, exit_code=2))
        self.run_command(*resize, 5, *list_addresses("127.0.0.4", "127.0.0.5"))
        wait_until(lambda: self.run_json("cluster", "status")["healthy"])

        nodes = self.get_nodes()
        self.run_command(*resize, 3)
        wait_until(lambda: not any(is_running(nodes[f"coordinator-{id}"]["pid"]) for id in (3, 4)))
        self.check_reads_and_writes()
        # The servers still have the first config, and its only coordinator.
        wait_until(lambda: self.run_json("cluster", "status")["healthy"])
        self.kill_nodes(nodes["coordinator-0"])
        self.run_command("put", "ocean", "metadata", "third", "3")

    def test_edited_number_of_coordinators_is_refused(self):
        node = self.start_cluster_with_data(3, 1)["coordinator-0"]
        self.kill_nodes(node)
        with (self.directory / "cluster/cluster.toml").open("a") as config:
            for id in (1, 2):
                address = node["address"].replace("127.0.0.1", f"127.0.0.{id + 1}")
                config.write(f'[[coordinators]]\nid = {id}\naddress = "{address}"\n')
        error = self.run_command("coordinator", "--id", 0, exit_code=2)
        self.assertIn("epochstore coordinator resize 3", error)

    def test_older_config_shows_the_current_coordinators_and_racks(self):
        node = self.start_cluster_with_data(3, 3)["coordinator-0"]
        self.edit_config("[[coordinators]]\n", '[[coordinators]]\nfailure_domain = "old"\n')
        old_config = self.copy_config()
        port = node["address"].rpartition(":")[2]
        locations = []
        for host in "127.0.0.2", "127.0.0.3":
            locations += ["--address", f"{host}:{port}", "--rack", "new"]
        self.run_command("coordinator", "resize", 5, *locations)
        location = ["--address", f"127.0.0.4:{port}", "--rack", "new", "--data-directory", "new"]
        self.run_command("coordinator", "replace", 0, *location)
        nodes = self.run_json("cluster", "status", *old_config)["nodes"]
        racks = [node["failure_domain"] for node in nodes if node["role"] == "coordinator"]
        self.assertEqual(racks, ["new", "old", "old", "new", "new"])
        start = ["node", "start-maintenance", "--duration", "1h", "--rack", "new", *old_config]
        self.assertIn("majority", self.run_command(*start, exit_code=None))

    def test_monitoring_credential_knows_the_rack_of_a_stopped_coordinator(self):
        nodes = self.start_cluster_with_data(3, 3)
        self.edit_config("[[coordinators]]\n", '[[coordinators]]\nfailure_domain = "rack7"\n')
        self.run_command("credential", "issue", "--access", "monitor", "--output", "monitor.toml")
        self.kill_nodes(nodes["coordinator-1"])
        text = self.run_command("metrics", "--config", "monitor.toml").decode()
        self.assertIn('node_up{node="coordinator-1",host="127.0.0.1",rack="rack7"} 0', text)

    def test_resize_is_refused_during_the_maintenance_of_a_coordinator(self):
        node = self.start_cluster_with_data(3, 3)["coordinator-0"]
        location = ["--address", make_other_address(node), "--data-directory", "new"]
        self.run_command("coordinator", "replace", 0, *location)
        start = ["node", "start-maintenance", "--duration", "1h", "--timeout-seconds", 60]
        self.run_command(*start, "--host", "127.0.0.2")
        port = node["address"].rpartition(":")[2]
        addresses = [f"--address=127.0.0.{host}:{port}" for host in (3, 4)]
        error = self.run_command("coordinator", "resize", 5, *addresses, exit_code=1)
        self.assertIn("coordinator-0 is in maintenance", error)

    def test_replacement_waits_for_coordinators_that_are_starting(self):
        nodes = self.start_cluster_with_data(3, 3)
        self.kill_nodes(*(nodes[f"coordinator-{index}"] for index in range(3)))
        replacement = self.start_command("coordinator", "replace", 2, "--data-directory", "new")
        with self.assertRaises(subprocess.TimeoutExpired):
            replacement.wait(1)
        for index in range(2):
            self.start_command("coordinator", "--id", index)
        self.assertEqual(replacement.wait(TIMEOUT_SECONDS), 0)
        self.check_reads_and_writes()

    def test_running_coordinators_are_replaced_in_turn(self):
        nodes = self.start_cluster_with_data(3, 3)
        for name in ("coordinator-0", "coordinator-1"):
            location = ["--address", make_other_address(nodes[name]), "--data-directory", name]
            self.run_command("coordinator", "replace", name, *location)
            self.assertFalse(is_running(nodes[name]["pid"]))
            self.check_reads_and_writes()

    def test_status_names_a_coordinator_whose_disk_hangs(self):
        # The library blocks the directory sync of a compaction, which follows every entry here.
        self.environment["LD_PRELOAD"] = str(EXECUTABLE.with_name("libhang_disk.so"))
        asan_options = self.environment.get("ASAN_OPTIONS", "")
        self.environment["ASAN_OPTIONS"] = f"{asan_options}:verify_asan_link_order=0"
        self.stop_cluster_on_cleanup("cluster")
        options = ["--group-count", 16, "--set", "log_snapshot_entry_count=1"]
        self.run_command("cluster", "up", "--directory", "cluster", *options)
        flag_file = self.directory / "cluster/data/coordinator-2/HANG"
        flag_file.touch()
        self.addCleanup(flag_file.unlink, missing_ok=True)
        wait_until(lambda: "coordinator-2 does not store" in self.get_status_text())
        self.run_command("cluster", "status", "--check", exit_code=4)
        flag_file.unlink()
        wait_until(lambda: self.run_json("cluster", "status")["healthy"])

    def test_nodes_with_a_wrong_key_count_as_down(self):
        nodes = self.start_cluster_with_data(3, 3)
        wrong_config = self.copy_config()
        (self.directory / "copy/cluster.key").write_text("0" * 64)
        for role in ("coordinator", "server"):
            self.kill_nodes(nodes[f"{role}-0"])
            self.start_command(role, "--id", 0, *wrong_config)
        wait_until(lambda: "restart coordinator-0 with the key" in self.get_status_text())
        wait_until(lambda: "restart server-0 with the key" in self.get_status_text())
        self.assertIn("needs 2 other", self.run_command("coordinator", "replace", 1, exit_code=4))
        for _ in range(4):  # Each client begins at a random coordinator.
            self.check_reads_and_writes()

    def test_server_moves_to_the_failure_domain_of_another(self):
        server = self.start_cluster_with_data(4, 1)["server-1"]
        self.kill_nodes(server)
        self.edit_config(server["address"], make_other_address(server))
        self.edit_config('failure_domain = "server-1"', 'failure_domain = "server-0"')
        self.run_command("cluster", "up", "--directory", "cluster")
        self.assertEqual(self.get_nodes()["server-1"]["address"], make_other_address(server))

        def count_replicas_in_shared_domain():
            nodes = self.get_nodes()
            return nodes["server-0"]["group_count"] + nodes["server-1"]["group_count"]

        wait_until(lambda: count_replicas_in_shared_domain() == 16)
        self.check_reads_and_writes()


if __name__ == "__main__":
    unittest.main()
