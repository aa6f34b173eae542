"""Failed disks and lost data, as an operator meets them."""

import random
import select
import shutil
import unittest
from pathlib import Path

from cli_fixture import TIMEOUT_SECONDS, CliTestCase, encode_npy, wait_until

PIECE_BYTES = 16384


def encode_bytes(data):
    return encode_npy("|u1", (len(data),), data)


class DiskFailureTest(CliTestCase):
    def create_container(self, server_count, group_count):
        self.stop_cluster_on_cleanup("cluster")
        options = ["--servers", server_count, "--coordinators", 1, "--group-count", group_count]
        options += ["--set", "rebuild_delay_ms=1000", "--set", "lag_timeout_ms=1000"]
        self.run_command("cluster", "up", "--directory", "cluster", *options)
        self.run_command("container", "create", "ocean")
        nodes = self.get_nodes()
        return [Path(nodes[f"server-{index}"]["data_directory"]) for index in range(server_count)]

    def wait_for_problem(self, kind):
        def find_problem():
            problems = self.run_json("cluster", "status")["problem_details"]
            return next((problem for problem in problems if problem["kind"] == kind), None)

        return wait_until(find_problem)

    def read_array(self, start, count, *options, **expected):
        box = ["--start", start, "--count", count]
        output = self.run_command("get", "ocean", "state", *box, *options, **expected)
        return output if expected else output[-count:]

    def test_server_with_a_failed_disk_is_replaced(self):
        shutil.rmtree(self.create_container(4, 8)[0])
        self.run_command("put", "ocean", "table", "key", "value")
        self.assertIn("server-0", self.wait_for_problem("disk_failed")["cause"])
        self.assertIn(b'cluster_problems{kind="disk_failed"} 1', self.run_command("metrics"))
        wait_until(lambda: self.get_nodes()["server-0"]["group_count"] == 0)
        self.assertEqual(self.get_nodes()["server-0"]["state"], "disk_failed")
        self.assertEqual(self.run_json("verify", "ocean")["verified_replica_count"], 24)

    def test_piece_that_is_damaged_everywhere_is_named_and_the_rest_is_kept(self):
        directories = self.create_container(3, 1)
        data = random.Random(1).randbytes(3 * PIECE_BYTES)
        for contents in (bytes(len(data)), data):
            self.run_command("put", "ocean", "state", stdin=encode_bytes(contents))
        wait_until(lambda: self.run_json("cluster", "status")["healthy"])
        self.run_command("cluster", "down")
        for path in (path for directory in directories for path in directory.glob("*.segment")):
            path.write_bytes(path.read_bytes().replace(data[:16], bytes(16)))
        self.run_command("cluster", "up")
        self.run_command("loss", "accept", "ocean", exit_code=3)
        self.run_command("verify", "ocean", exit_code=6)

        problem = self.wait_for_problem("data_lost")
        self.assertRegex(problem["cause"], '"ocean".* epoch 2')
        writer = self.start_command("put", "ocean", "table", "key", "value")
        wait_until(lambda: problem["remedy"] in self.run_json("epoch", "show", "ocean")["detail"])
        [loss] = self.run_json("loss", "show", "ocean")["objects"]
        self.assertEqual(
            [loss[field] for field in ("object", "part", "first_epoch", "chunk_bytes")],
            ["state", "data", 2, PIECE_BYTES],
        )
        self.assertEqual(self.run_json("loss", "accept", "ocean")["snapshot"], "before-loss-1")
        self.assertEqual(writer.wait(TIMEOUT_SECONDS), 0)
        self.assertIn("data_lost", self.read_array(PIECE_BYTES - 1, 2, exit_code=6))
        self.assertEqual(self.read_array(PIECE_BYTES, 2 * PIECE_BYTES), data[PIECE_BYTES:])
        wait_until(lambda: self.run_json("cluster", "status")["healthy"])
        self.assertIn("data_lost", self.run_command("verify", "ocean", exit_code=6))
        self.assertIn("data_lost", self.run_command("export", "ocean", "archive", exit_code=6))
        self.assertEqual(list(self.directory.glob("archive/**/zarr.json")), [])
        rollback = ["container", "rollback", "ocean"]
        self.assertIn("data_lost", self.run_command(*rollback, "--target", "clone", exit_code=6))
        self.run_command("put", "ocean", "state", stdin=encode_bytes(data))
        self.assertEqual(self.read_array(0, len(data)), data)
        self.run_command(*rollback, "--snapshot", "before-loss-1")
        self.assertEqual(self.read_array(0, len(data)), bytes(len(data)))

    def lose_whole_group(self):
        """Commits `state` in epochs 1 and 2, and accepts the loss of all of epoch 2."""
        directories = self.create_container(3, 1)
        self.run_command("put", "ocean", "state", stdin=encode_bytes(b"1111"))
        wait_until(lambda: self.run_json("cluster", "status")["healthy"])
        self.run_command("cluster", "down")
        shutil.copytree(directories[0], self.directory / "old")
        self.run_command("cluster", "up")
        self.run_command("put", "ocean", "state", stdin=encode_bytes(b"2222"))
        self.run_command("cluster", "down")
        for directory in directories:
            shutil.rmtree(directory)
        (self.directory / "old").rename(directories[0])

        self.start_command("coordinator", "--id", 0)
        for index in range(2):
            self.start_command("server", "--id", index)
        self.assertIn("servers [2]", self.wait_for_problem("data_unreachable")["cause"])
        self.run_command("loss", "accept", "ocean", exit_code=3)
        self.start_command("server", "--id", 2)
        self.wait_for_problem("data_lost")
        objects = self.run_json("loss", "accept", "ocean")["objects"]
        parts = {loss["part"] for loss in objects if loss["object"] == "state"}
        self.assertEqual(parts, {"data", "definition", "attributes"})

    def remove_last_epoch(self):
        """Leaves a stopped cluster with 8 MiB in epoch 1, and no copy of epoch 2."""
        self.stop_cluster_on_cleanup("cluster")
        options = ["--servers", 3, "--coordinators", 1, "--group-count", 1]
        self.run_command("cluster", "up", "--directory", "cluster", *options)
        self.run_command("container", "create", "ocean")
        for name, byte_count in ("mesh", 8 << 20), ("state", PIECE_BYTES):
            data = random.Random(name).randbytes(byte_count)
            self.run_command("put", "ocean", name, stdin=encode_bytes(data))
        self.run_command("verify", "ocean")
        self.run_command("cluster", "down")
        for path in self.directory.glob("cluster/data/*/*-2.*"):
            path.unlink()

    def test_acceptance_fails_while_a_member_is_down(self):
        self.remove_last_epoch()
        self.start_command("coordinator", "--id", 0)
        servers = [self.start_command("server", "--id", index) for index in range(3)]
        self.wait_for_problem("data_lost")
        servers[2].kill()
        wait_until(lambda: self.get_nodes()["server-2"]["state"] != "up")
        self.run_command("loss", "accept", "ocean", exit_code=None)

    def write_config_of_a_full_server(self):
        config_text = (self.directory / "cluster/cluster.toml").read_text()
        full_config_path = self.directory / "cluster/full.toml"
        full_config_path.write_text(
            config_text.replace("[settings]", f"[settings]\nserver_capacity_bytes = {12 << 20}")
        )
        return full_config_path

    def test_acceptance_says_that_it_waits_for_space(self):
        self.remove_last_epoch()
        full_config_path = self.write_config_of_a_full_server()
        self.start_command("coordinator", "--id", 0)
        for index in range(3):
            self.start_command("server", "--id", index, "--config", full_config_path)
        self.wait_for_problem("data_lost")
        command = self.start_command("loss", "accept", "ocean")
        self.assertTrue(select.select([command.stderr], [], [], TIMEOUT_SECONDS)[0])
        self.assertIn(b"every member fails to rebuild group 0", command.stderr.readline())
        self.assertIsNone(command.poll())

    def test_acceptance_skips_a_member_without_space(self):
        self.remove_last_epoch()
        full_config_path = self.write_config_of_a_full_server()
        self.start_command("coordinator", "--id", 0)
        self.start_command("server", "--id", 0, "--config", full_config_path)
        for index in 1, 2:
            self.start_command("server", "--id", index)
        self.wait_for_problem("data_lost")
        self.assertEqual(self.run_json("loss", "accept", "ocean")["snapshot"], "before-loss-1")
        self.run_command("put", "ocean", "log", "step", 3, "--replace")

    def test_replicated_epoch_survives_two_losses_after_a_deferred_commit(self):
        directories = self.create_container(3, 1)
        settings = ["--replication", "deferred", "--retain-count", 1]
        self.assertEqual(
            self.run_json("container", "set", "ocean", *settings)["replication"], "deferred"
        )
        self.run_command("put", "ocean", "state", stdin=encode_bytes(b"1111"))
        wait_until(lambda: self.run_json("container", "show", "ocean")["replicated_epoch"] is None)
        self.assertIn(b"cluster_replicating_groups 0", self.run_command("metrics"))
        self.run_command("cluster", "down")
        self.start_command("coordinator", "--id", 0)
        servers = [self.start_command("server", "--id", index) for index in range(2)]
        self.run_command("put", "ocean", "state", stdin=encode_bytes(b"2222"))
        self.assertEqual(self.run_json("epoch", "show", "ocean", 2)["unreplicated_group_count"], 1)
        self.assertEqual(self.run_json("container", "show", "ocean")["retained_epochs"], [1, 2])

        for server, directory in zip(servers, directories, strict=False):
            server.kill()
            server.wait(TIMEOUT_SECONDS)
            shutil.rmtree(directory)
        for index in range(3):
            self.start_command("server", "--id", index)
        self.wait_for_problem("data_lost")
        snapshot = self.run_json("loss", "accept", "ocean")["snapshot"]
        self.assertEqual(self.read_array(0, 4, "--snapshot", snapshot), b"1111")

    def test_verify_waits_for_the_third_copy_of_a_deferred_commit(self):
        self.stop_cluster_on_cleanup("cluster")
        options = ["--servers", 4, "--coordinators", 1, "--set", "lag_timeout_ms=60000"]
        self.run_command("cluster", "up", "--directory", "cluster", *options)
        self.run_command("container", "create", "ocean", "--replication", "deferred")
        array = encode_bytes(random.Random(1).randbytes(64 << 20))
        for _ in range(3):
            self.run_command("put", "ocean", "state", stdin=array)
            self.assertEqual(self.run_json("verify", "ocean")["unverified_replica_count"], 0)

    def test_rollback_replaces_lost_definitions(self):
        self.lose_whole_group()
        self.run_command("container", "rollback", "ocean", "--snapshot", "before-loss-1")
        self.assertEqual(self.read_array(0, 4), b"1111")
        wait_until(lambda: self.run_json("cluster", "status")["healthy"])
        self.run_command("verify", "ocean")

    def test_clone_deletes_lost_definitions(self):
        self.lose_whole_group()
        self.run_command("container", "create", "backup")
        self.run_command("put", "backup", "table", "key", "value")
        self.run_command("container", "rollback", "backup", "--target", "ocean")
        self.assertEqual([entry["name"] for entry in self.run_json("ls", "ocean")], ["table"])

    def test_checkpoints_continue_after_a_whole_group_is_lost(self):
        self.lose_whole_group()
        self.assertIn("data_lost", self.read_array(0, 4, exit_code=6))
        self.assertIn("data_lost", self.run_command("ls", "ocean", exit_code=6))
        self.run_command("put", "ocean", "state", stdin=encode_bytes(b"3333"))
        self.assertEqual(self.read_array(0, 4), b"3333")
        self.assertEqual(self.read_array(0, 4, "--snapshot", "before-loss-1"), b"1111")
        # The only hidden name is declared again, so the name digest matches.
        self.assertEqual([entry["name"] for entry in self.run_json("ls", "ocean")], ["state"])
        self.run_command("loss", "discard", "ocean", "--force")
        self.assertEqual([entry["name"] for entry in self.run_json("ls", "ocean")], ["state"])
        wait_until(lambda: self.run_json("cluster", "status")["healthy"])

        self.run_command("container", "create", "backup")
        self.run_command("put", "backup", "table", "key", "value")
        self.run_command("export", "backup", "archive")
        self.run_command("import", "ocean", "archive")
        self.assertEqual([entry["name"] for entry in self.run_json("ls", "ocean")], ["table"])
        self.assertEqual([entry["key"] for entry in self.run_json("ls", "ocean", "table")], ["key"])


if __name__ == "__main__":
    unittest.main()
