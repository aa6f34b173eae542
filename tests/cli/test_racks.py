"""Hosts and racks as units of operation."""

import re
import unittest

from cli_fixture import TIMEOUT_SECONDS, wait_until
from rack_fixture import RackTestCase, find_base_port

REBUILD_DELAY_MS = 3000


class RackTest(RackTestCase):
    def test_add_drain_undrain_and_remove_hosts_and_racks(self):
        self.start_racks(3, 1, 2)
        hosts = [self.get_host(3, 0), self.get_host(3, 1)]
        added = self.run_json(
            "node", "add", "--rack", "rack3", *self.layout_options, "--host", *hosts
        )
        self.assertEqual(added["ids"], [6, 7, 8, 9])
        self.assertEqual(self.run_json("node", "drain", "--host", hosts[0])["ids"], [6, 7])
        self.assertEqual(self.count_replicas(address_host=hosts[0]), 0)
        self.run_command("node", "undrain", "--rack", "RACK-03")
        wait_until(lambda: self.count_replicas(address_host=hosts[0]) >= 24)

        for command in "drain", "remove":
            error = self.run_command("node", command, "--rack", "rack0", "rack1", exit_code=None)
            self.assertIn("failure domains would remain", error)
        self.assertEqual(self.list_servers(is_draining=True), [])
        self.assertIn("rack9", self.run_command("node", "drain", "--rack", "rack9", exit_code=3))
        self.run_command("node", "drain", exit_code=2)

        self.kill_nodes(name="server-9")
        self.assertEqual(self.run_json("node", "remove", "--rack", "rack3")["ids"], [6, 7, 8, 9])
        self.assertEqual(len(self.list_servers()), 6)
        self.run_command("cluster", "up")
        self.check_data()

    def test_removal_ends_when_its_drain_is_undone(self):
        self.start_racks(3, 1, 2)
        self.kill_nodes(name="server-1")  # The only target of the replicas of server-0.
        removal = self.start_command("node", "remove", "server-0")
        wait_until(lambda: self.list_servers(is_draining=True))
        self.run_command("node", "undrain", "server-0")
        self.assertEqual(removal.wait(TIMEOUT_SECONDS), 1)

    def test_coordinator_keeps_its_rack_when_the_servers_are_removed(self):
        self.start_racks(4, 1, 1)
        output = self.run_command("node", "remove", "--rack", "rack0").decode()
        self.assertIn("coordinator-0 remains", output)
        started = self.run_json("node", "start-maintenance", "--duration", "1h", "--rack", "rack0")
        self.assertEqual(started, {"ids": [], "coordinator_ids": [0]})

    def test_maintenance_starts_no_rebuild_and_refuses_a_second_rack(self):
        self.start_racks(4, 1, 2, f"rebuild_delay_ms={REBUILD_DELAY_MS}")
        start = ["node", "start-maintenance", "--duration", "1h"]
        started = self.run_json(*start, "--rack", "rack0", "--timeout-seconds", 60)
        self.assertEqual(started, {"ids": [0, 1], "coordinator_ids": [0]})
        error = self.run_command(*start, "--host", self.get_host(1, 0), exit_code=1)
        self.assertRegex(error, "would stop commits.*is in maintenance")
        replica_count = self.count_replicas(failure_domain="rack0")
        self.kill_nodes(failure_domain="rack0")
        first_seconds = wait_until(lambda: self.get_nodes()["server-0"].get("maintenance_seconds"))

        def has_outlasted_the_delay():
            self.run_command("put", "ocean", "table", "key", "value")
            seconds = self.get_nodes()["server-0"].get("maintenance_seconds", first_seconds)
            return first_seconds - seconds > 2 * REBUILD_DELAY_MS / 1000

        wait_until(has_outlasted_the_delay)
        self.assertEqual(self.count_replicas(failure_domain="rack0"), replica_count)
        self.assertRegex(self.run_command("cluster", "status").decode(), "rebuild +starts in 5")
        self.assertIn(
            f'node_in_maintenance{{node="server-1",host="{self.get_host(0, 0)}",rack="rack0"}} 1',
            self.run_command("metrics").decode(),
        )
        self.run_command("cluster", "up", "--no-wait")
        self.run_command("node", "end-maintenance", "--rack", "rack0")
        self.run_command(*start, "--rack", "rack1", "--timeout-seconds", 60)
        self.check_data()

    def test_rebuilt_drive_blocks_neither_the_check_nor_a_restart(self):
        self.start_racks(3, 1, 2, f"rebuild_delay_ms={REBUILD_DELAY_MS}")
        self.kill_nodes(name="server-1")
        (self.directory / "drive1/server-1").rename(self.directory / "failed-drive")
        self.assertIn(
            "server-1", wait_until(lambda: self.find_problem("node_vacated", "notices"))["cause"]
        )
        self.run_command("cluster", "up")
        self.run_command("cluster", "status", "--check")
        self.assertEqual(self.run_json("cluster", "restart")["restarted_node_count"], 8)
        self.check_data()

    def test_status_of_3200_servers_fits_one_screen(self):
        lines = (f"127.63.{host // 20}.{host % 20 + 1} rack{host // 20}\n" for host in range(400))
        (self.directory / "hosts").write_text("".join(lines))
        options = ["--hosts", "hosts", "--servers-per-host", 8, "--base-port", find_base_port()]
        self.run_command("cluster", "init", "--directory", "cluster", *options)
        text = self.run_command("cluster", "status").decode()
        self.assertLessEqual(text.count("\n"), 36, text)
        self.assertIn("160 of 160 servers of rack rack0 are down", text)
        text = self.run_command("cluster", "status", "--rack", "rack7").decode()
        self.assertEqual(len(re.findall(r"^127\.63\.7\.\d+ +8 +8 down", text, re.MULTILINE)), 20)
        text = self.run_command("cluster", "status", "--host", "127.63.7.3").decode()
        self.assertEqual(len(re.findall(r"^server-\d+ .* rack7$", text, re.MULTILINE)), 8)
        self.run_command("cluster", "status", "--rack", "rack20", exit_code=3)


if __name__ == "__main__":
    unittest.main()
