"""Causes each kind of problem, and applies the remedy that `cluster status` prints for it."""

import random
import re
import shlex
import shutil
import unittest
from pathlib import Path

from cli_fixture import REPOSITORY, encode_npy, wait_until
from rack_fixture import RackTestCase

# These tests cause the problem and apply its remedy with fixtures of their own.
OTHER_TESTS = {
    "audit_log_failed": "test_every_coordinator_logs_each_change_once_through_failovers",
    "coordinator_lagging": "test_status_names_a_coordinator_whose_disk_hangs",
    "held_epoch_limit": "RefusesHeldEpochsThatLeaveNoRoomForTheNextCheckpoint",
    "log_mismatch": "test_restored_backup_is_refused_and_the_log_is_rebuilt",
    "log_stale": "test_restored_backup_is_refused_and_the_log_is_rebuilt",
    "move_stuck": "RemovalOfAStuckLearnerEndsItsProblem",
    "rebuild_no_space": "DrainLeavesRoomForTheNextCheckpoint",
    "repair_failed": "FailedRepairIsAProblemWithItsCause",
    "resize_unfinished": "test_replacement_in_an_unfinished_removal_needs_the_lost_hosts_off",
    "server_too_slow": "DrainOfAServerThatIsTooSlowEndsItsProblem",
    "upgrade_required": "test_interrupted_upgrade",
    "witness_removed": "RemovedWitnessIsAProblemUntilItIsReplaced",
}
# No test applies these remedies, which have no command.
UNTESTED_KINDS = {
    "server_not_reporting",
    "too_few_failure_domains",
}


def read_sources(*patterns):
    return "".join(path.read_text() for pattern in patterns for path in REPOSITORY.glob(pattern))


class RemedyTest(RackTestCase):
    def start_four_racks(self, *settings):
        self.start_racks(4, 1, 2, "lag_timeout_ms=1000", *settings)

    def wait_for_remedy(self, kind, field="problem_details"):
        return wait_until(lambda: self.find_problem(kind, field))["remedy"]

    def run_remedy(self, remedy, **placeholders):
        commands = re.findall(r"`epochstore (.*?)`", remedy)
        self.assertTrue(commands, remedy)
        for command in commands:
            self.run_command(*(placeholders.get(word, word) for word in shlex.split(command)))

    def start_nodes(self, role, indexes):
        for index in indexes:
            self.start_command(role, "--id", index)

    def check_recovery(self):
        def is_recovered():
            status = self.run_json("cluster", "status")
            return status["healthy"] and not status["notices"]

        wait_until(is_recovered)
        self.check_data()
        self.run_command("put", "ocean", "table", "other", "value")

    def get_data_directory(self, name):
        return Path(self.get_nodes()[name]["data_directory"])

    def test_rack_is_down(self):
        self.start_four_racks()
        self.kill_nodes(failure_domain="rack3")
        self.assertIn("wait", self.wait_for_remedy("groups_degraded"))
        self.run_remedy(self.wait_for_remedy("node_down"))
        self.check_recovery()

    def test_host_is_in_maintenance(self):
        self.start_four_racks()
        start = ["node", "start-maintenance", "--duration", "1h", "--timeout-seconds", 60]
        self.run_command(*start, "--host", self.get_host(3, 0))
        self.kill_nodes(failure_domain="rack3")
        remedy = self.wait_for_remedy("maintenance")
        self.start_nodes("server", [6, 7])
        self.run_remedy(remedy)
        self.check_recovery()
        self.assertNotIn("maintenance_seconds", self.get_nodes()["server-6"])

    def test_drives_have_failed(self):
        self.start_four_racks("rebuild_delay_ms=600000")
        shutil.rmtree(self.get_data_directory("server-7"))
        self.run_command(
            "put", "ocean", "array", stdin=encode_npy("|u1", (1 << 26,), bytes(1 << 26))
        )
        self.run_remedy(self.wait_for_remedy("disk_failed"))
        self.run_command("node", "drain", 6)
        self.kill_nodes(name="server-6")
        self.run_remedy(self.wait_for_remedy("node_vacated", "notices"))
        self.check_recovery()

    def test_most_servers_are_down(self):
        self.start_four_racks()
        for rack in "rack1", "rack2", "rack3":
            self.kill_nodes(failure_domain=rack, role="server")
        self.assertIn("bring back the servers", self.wait_for_remedy("groups_unavailable"))
        self.assertIn("start those servers", self.wait_for_remedy("witnesses_unavailable"))
        self.start_nodes("server", range(2, 8))
        self.check_recovery()

    def test_cluster_starts_in_steps(self):
        self.start_four_racks()
        self.run_command("cluster", "down")
        self.start_nodes("coordinator", [0])
        self.assertIn("start", self.wait_for_remedy("no_leader"))
        self.assertIn("start", self.wait_for_remedy("node_not_ready"))
        self.start_nodes("coordinator", [1, 2])
        self.assertIn("start the servers", self.wait_for_remedy("log_unconfirmed"))
        self.start_nodes("server", range(7))
        self.run_remedy(self.wait_for_remedy("epochs_held"))
        self.check_recovery()

    def test_coordinator_is_lost(self):
        self.start_four_racks()
        self.kill_nodes(name="coordinator-2")
        address = f"{self.get_host(3, 0)}:{self.base_port}"
        shutil.rmtree(self.get_data_directory("coordinator-2"))
        self.run_remedy(self.wait_for_remedy("node_down"), **{"HOST:PORT": address})
        self.check_recovery()

    def test_log_is_lost(self):
        self.start_four_racks()
        directories = [self.get_data_directory(f"coordinator-{index}") for index in range(3)]
        self.run_command("cluster", "down")
        for directory in directories:
            shutil.rmtree(directory)
        self.run_command("node", "format", "--all")
        self.run_command("cluster", "up", "--no-wait")
        wait_until(lambda: all(node["state"] != "down" for node in self.get_nodes().values()))
        self.run_remedy(self.wait_for_remedy("log_missing"))
        self.check_recovery()

    def test_every_copy_of_an_epoch_is_lost(self):
        self.start_racks(3, 1, 1, "lag_timeout_ms=1000")
        self.run_command("put", "ocean", "table", "lost", "value")
        self.run_command("verify", "ocean")
        self.run_command("cluster", "down")
        for path in self.directory.glob("drive0/server-*/*-2.*"):
            path.unlink()
        self.start_nodes("coordinator", range(3))
        self.start_nodes("server", range(2))
        self.assertIn("bring one of these servers back", self.wait_for_remedy("data_unreachable"))
        self.start_nodes("server", [2])
        self.run_remedy(self.wait_for_remedy("data_lost"), CONTAINER="ocean")
        wait_until(lambda: self.run_json("cluster", "status")["healthy"])
        self.run_command("put", "ocean", "table", "lost", "value")

    def test_one_copy_is_damaged(self):
        self.start_racks(4, 1, 2, "lag_timeout_ms=600000", "rebuild_delay_ms=600000")
        value = random.Random(1).randbytes(100_000)
        self.run_command("put", "ocean", "table", "large", stdin=value)
        self.run_command("verify", "ocean")
        segments = {
            node["id"]: path
            for node in self.list_servers()
            for path in Path(node["data_directory"]).glob("*.segment")
            if value[:100] in path.read_bytes()
        }
        damaged_server, *peers = segments
        for server in segments:  # Without its peers, the repair cannot precede the status.
            self.kill_nodes(name=f"server-{server}")
        segments[damaged_server].unlink()
        self.start_nodes("server", [damaged_server])
        self.assertIn("the servers repair it", self.wait_for_remedy("replicas_damaged"))
        self.start_nodes("server", peers)
        self.check_recovery()
        self.run_command("verify", "ocean")

    def test_servers_are_full(self):
        self.start_racks(3, 1, 1, "server_capacity_bytes=16000000", "segment_bytes=1048576")
        self.run_command("container", "create", "large", "--retain-count", 2)
        for seed in range(2):
            data = random.Random(seed).randbytes(5_500_000)
            self.run_command("put", "large", "array", stdin=encode_npy("|u1", (len(data),), data))
        remedy = self.wait_for_remedy("no_space")
        self.run_remedy(remedy)
        self.assertIn("delete objects or containers", remedy)
        self.run_command("container", "delete", "large")
        self.check_recovery()

    def test_every_kind_of_problem_has_a_test(self):
        source = read_sources("src/**/*.cc", "src/**/*.h")
        kinds = set(re.findall(r'(?:make_problem\(|add_problem\(\s*status,)\s*"(\w+)"', source))
        own_kinds = set(re.findall(r'wait_for_remedy\("(\w+)"', Path(__file__).read_text()))
        self.assertEqual(kinds, own_kinds | OTHER_TESTS.keys() | UNTESTED_KINDS)
        tests = read_sources("src/**/*_test.cc", "tests/**/*_test.cc", "tests/**/test_*.py")
        for name in OTHER_TESTS.values():
            self.assertRegex(tests, rf"(def |TEST_[FP]\(\w+, ){name}\b")


if __name__ == "__main__":
    unittest.main()
