"""Cluster life cycle, membership and the operator guide."""

import json
import os
import re
import signal
import socket
import subprocess
import tomllib
import unittest

from cli_fixture import EXECUTABLE, REPOSITORY, TIMEOUT_SECONDS, CliTestCase, is_running, wait_until


class ClusterTest(CliTestCase):
    def kill_node(self, pid):
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not is_running(pid))

    def test_up_starts_only_missing_nodes_and_down_ends_paused_ones(self):
        self.start_cluster(4, 3)
        status = self.run_json("cluster", "status", "--check")
        self.assertTrue(status["healthy"])
        self.assertEqual([node.get("is_leader") for node in status["nodes"]].count(True), 1)
        for node in status["nodes"]:
            self.assertEqual(node["state"], "up")
            self.assertTrue(node["address"].startswith("127.0.0.1:"))
            self.assertTrue(os.path.isdir(node["data_directory"]))

        old_pids = self.get_pids()
        self.kill_node(old_pids["server-1"])
        self.assertEqual(self.get_nodes()["server-1"]["state"], "down")
        self.assertIn("server-1", self.run_command("cluster", "status", "--check", exit_code=4))
        self.run_command("cluster", "up", "--directory", "cluster")
        pids = self.get_pids()
        self.assertEqual([name for name in pids if pids[name] != old_pids[name]], ["server-1"])

        os.kill(pids["server-2"], signal.SIGSTOP)
        self.assertEqual(self.run_json("cluster", "down")["stopped_node_count"], 7)
        self.assertFalse(any(map(is_running, pids.values())))
        self.assertEqual(self.run_json("cluster", "down")["stopped_node_count"], 0)

    def test_concurrent_commands_create_each_cluster_once(self):
        names = ["first", "first", "second", "third"]
        for name in names:
            self.stop_cluster_on_cleanup(name)
        processes = [self.start_command("cluster", "up", "--directory", name) for name in names]
        for process in processes:
            error = process.communicate(timeout=TIMEOUT_SECONDS)[1]
            self.assertEqual(process.returncode, 0, error)
        for name in set(names):
            stopped = self.run_json("cluster", "down", "--directory", name)
            self.assertEqual(stopped["stopped_node_count"], 6)

    def test_up_reports_why_a_node_exits(self):
        self.start_cluster()
        node = self.get_nodes()["server-0"]
        self.kill_node(node["pid"])
        with socket.create_server(("127.0.0.1", int(node["address"].split(":")[1]))):
            error = self.run_command("cluster", "up", exit_code=4)
        self.assertRegex(error, "server-0 exited.*in use")

    def test_foreground_nodes_exit_cleanly_and_data_survives(self):
        self.start_cluster()
        self.run_command("container", "create", "ocean")
        self.run_command("put", "ocean", "table", "key", "value")
        self.run_command("cluster", "down")
        processes = [self.start_command("coordinator", "--id", 0)]
        processes += [self.start_command("server", "--id", index) for index in range(3)]
        wait_until(lambda: self.run_json("cluster", "status")["healthy"])
        self.assertEqual(self.run_command("get", "ocean", "table", "key"), b"value")
        for process in processes:
            process.terminate()
            process.communicate(timeout=TIMEOUT_SECONDS)
            self.assertEqual(process.returncode, 0)

    def test_status_without_a_leader_names_the_missing_coordinator(self):
        self.start_cluster(3, 3)
        self.run_command("cluster", "down")
        for index in range(2):
            self.start_command("coordinator", "--id", index)
        hint = wait_until(lambda: self.run_json("cluster", "status")["hint"])
        self.assertIn("coordinator-2", hint)
        watcher = self.start_command("cluster", "status", "--watch", "--json")
        for _ in range(2):
            self.assertFalse(json.loads(watcher.stdout.readline())["healthy"])

    def test_add_drain_and_remove_keep_the_data(self):
        self.start_cluster(4)
        self.run_command("container", "create", "ocean")
        self.run_command("put", "ocean", "table", "key", "value")
        self.assertEqual(self.run_json("node", "add")["id"], 4)
        self.assertGreater(self.get_nodes()["server-4"]["group_count"], 0)
        self.run_command("node", "drain", "server-0")
        self.assertEqual(self.get_nodes()["server-0"]["group_count"], 0)
        pids = self.get_pids()
        self.run_command("node", "remove", 0)
        self.assertFalse(is_running(pids["server-0"]))
        self.kill_node(pids["server-1"])
        self.run_command("node", "remove", 1)
        self.run_command("cluster", "up")
        self.assertEqual(
            list(self.get_nodes()), ["coordinator-0", "server-2", "server-3", "server-4"]
        )
        self.assertEqual(self.run_command("get", "ocean", "table", "key"), b"value")
        self.assertEqual(self.run_json("verify", "ocean")["verified_replica_count"], 48)
        self.assertIn("failure domain", self.run_command("node", "remove", 2, exit_code=None))
        self.run_command("node", "remove", 9, exit_code=3)

    def test_remove_waits_until_a_server_has_had_time_to_find_a_new_leader(self):
        self.start_cluster(4)
        self.run_command("cluster", "down")
        path = self.directory / "cluster/cluster.toml"
        config = path.read_text().replace("[settings]", "")
        path.write_text(config + "\n[settings]\nsuspect_timeout_ms = 600000\n")
        self.start_command("coordinator", "--id", 0)

        def find_wait_error():
            error = self.run_command("node", "remove", 3, "--timeout-seconds", 1, exit_code=None)
            return error if "continues after" in error else None

        self.assertIn("registration continues", wait_until(find_wait_error))

    def test_rolling_restart_under_load_loses_no_commit(self):
        self.start_cluster(4, 3)
        self.run_command("container", "create", "ocean")
        old_pids = self.get_pids()
        restart = self.start_command("cluster", "restart")
        keys = []
        while not keys or restart.poll() is None:
            keys.append(f"key-{len(keys):06}")
            self.run_command("put", "ocean", "table", keys[-1], keys[-1])
            self.assertEqual(self.run_command("get", "ocean", "table", keys[-1]).decode(), keys[-1])
        self.assertEqual(restart.returncode, 0, restart.stderr.read())
        self.assertEqual([entry["key"] for entry in self.run_json("ls", "ocean", "table")], keys)
        self.assertFalse(set(old_pids.values()) & set(self.get_pids().values()))

    def test_init_config_starts_on_distinct_loopback_addresses(self):
        self.start_cluster()
        base_port = min(int(node["address"].split(":")[1]) for node in self.get_nodes().values())
        (self.directory / "hosts").write_text("127.0.0.2\n127.0.0.3\n127.0.0.4\n")
        arguments = ["cluster", "init", "--directory", "site", "--hosts", "hosts"]
        arguments += ["--base-port", base_port, "--data-directory", "data/{drive}"]
        self.assertEqual(self.run_json(*arguments, "--servers-per-host", 2)["server_count"], 6)
        self.assertIn("exists", self.run_command(*arguments, exit_code=1))
        self.stop_cluster_on_cleanup("site")
        self.assertEqual(len(self.run_json("node", "format", "--all", "--directory", "site")), 9)
        started = self.run_json("cluster", "up", "--directory", "site")
        self.assertEqual(started["local_node_count"], 9)

    def test_init_spreads_coordinators_over_the_racks_of_their_own_hosts(self):
        (self.directory / "hosts").write_text("s1 a\ns2 b\ns3 c\n")
        (self.directory / "heads").write_text("h1 a\nh2 a\nh3 b\nh4 c\n")
        arguments = ["--directory", "site", "--hosts", "hosts", "--coordinator-hosts", "heads"]
        self.assertEqual(self.run_json("cluster", "init", *arguments)["server_count"], 3)
        config = tomllib.loads((self.directory / "site/cluster.toml").read_text())
        locations = [(node["address"], node["failure_domain"]) for node in config["coordinators"]]
        self.assertEqual(locations, [("h1:7400", "a"), ("h3:7400", "b"), ("h4:7400", "c")])

    def test_invalid_options_create_nothing(self):
        for options, expected in [
            (["--servers", 2], "from 3"),
            (["--servers", -1], "from 3"),
            (["--coordinators", 2], "expected 1, 3, 5 or 7"),
            (["--set", "color=1"], 'unknown setting "color"'),
            (["--set", "suspect_timeout_ms=1"], "must exceed"),
        ]:
            error = self.run_command("cluster", "up", "--directory", "x", *options, exit_code=2)
            self.assertIn(expected, error)
        self.assertEqual(list(self.directory.iterdir()), [])

    def test_mistyped_command_gets_a_suggestion(self):
        for arguments, expected in [
            (["contaner", "list"], 'unknown command "contaner"; did you mean `container`?'),
            (["--config", "x", "container", "lsit"], "did you mean `list`?"),
            (["coordinator", "replce", 1], "did you mean `replace`?"),
            (["epoch", "frobnicate"], "expected one of: list, show, abort"),
            (["container"], "A subcommand is required"),
            (["container", "list", "extra"], "not expected: extra"),
        ]:
            self.assertIn(expected, self.run_command(*arguments, exit_code=2))

    def test_options_take_units(self):
        self.start_cluster()
        for option, text, field, expected in [
            ("--quota-bytes", "010GB", "quota_bytes", 10**10),
            ("--quota-bytes", "3TiB", "quota_bytes", 3 << 40),
            ("--writer-timeout-ms", "30s", "writer_timeout_ms", 30_000),
            ("--epoch-timeout-ms", "40d", "epoch_timeout_ms", 40 * 86_400_000),
        ]:
            container = self.run_json("container", "create", text, option, text)
            self.assertEqual((container["name"], container[field]), (text, expected))
        self.run_command("cluster", "up", "--directory", "cluster", "--timeout-seconds", "2min")
        for text, expected in [("1500ms", "not an integer"), ("2m", "d, h, min, s or ms")]:
            error = self.run_command("cluster", "up", "--timeout-seconds", text, exit_code=2)
            self.assertIn(expected, error)

    def test_operator_guide(self):
        guide = (REPOSITORY / "docs/guides/operators.md").read_text()
        # The rebuild of the coordinators' log comes last, since it invalidates the credentials.
        pages = sorted((REPOSITORY / "docs/guides/runbook").iterdir())
        pages.sort(key=lambda page: page.stem == "coordinators")
        runbook = "".join(page.read_text() for page in pages)
        # The runbook's examples use the guide's cluster.
        guide = guide.replace("## Stopping\n", runbook)
        script = "".join(re.findall(r"^```sh\n(.*?)^```$", guide, re.MULTILINE | re.DOTALL))
        self.stop_cluster_on_cleanup("demo")
        result = subprocess.run(
            ["bash", "-eux", "-c", script],
            cwd=self.directory,
            env=dict(os.environ, PATH=f"{EXECUTABLE.parent}:{os.environ['PATH']}"),
            capture_output=True,
            timeout=2 * TIMEOUT_SECONDS,
        )
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assertIn(b"spin-up run", result.stdout)


if __name__ == "__main__":
    unittest.main()
