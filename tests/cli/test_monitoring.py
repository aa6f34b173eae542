"""Epoch profiles, the exporter's format, the alert rules and the dashboard."""

import json
import os
import re
import signal
import socket
import subprocess
import unittest

from cli_fixture import EXECUTABLE, REPOSITORY, TIMEOUT_SECONDS, CliTestCase, encode_npy, wait_until

PROMTOOL = REPOSITORY / "build/dependencies/promtool"  # From install_dependencies.sh test.
ALERTS = REPOSITORY / "deploy/prometheus/alerts.yml"
ALERT_TESTS = REPOSITORY / "tests/cli/alerts_test.yml"
PHASES = ["join", "write", "queue", "certify"]
# Rank 2 starts late, and server-3 is paused.
SLOW_CHECKPOINT_SCRIPT = r"""
epochstore container create slow
mkdir restart && head -c 30M /dev/urandom > restart/state
token=$(epochstore launch slow)
put_rank() {
  epochstore put-files slow restart --shared --assume-closed --threads 1 --launch "$token" \
    --rank-count 3 --rank "$1"
}
put_rank 0 & put_rank 1 &
until epochstore epoch show slow 1 2>&1 | grep -q '^joined_count: *2'; do sleep 1; done
server_pid=$(epochstore cluster status | awk '$1 == "server-3" { print $5 }')
kill -STOP "$server_pid" && sleep 2
put_rank 2
wait && kill -CONT "$server_pid"
epochstore epoch show slow 1
"""


def list_dashboard_queries() -> list[str]:
    dashboard = json.loads((REPOSITORY / "deploy/grafana/dashboard.json").read_text())
    return [target["expr"] for panel in dashboard["panels"] for target in panel["targets"]]


class MonitoringTest(CliTestCase):
    def run_promtool(self, *arguments, stdin: str = "") -> None:
        result = subprocess.run(
            [PROMTOOL, *arguments], input=stdin, capture_output=True, text=True, check=False
        )
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)

    def abort_epoch(self) -> None:
        """Aborts the next epoch of "ocean", which one of two ranks has joined."""
        (self.directory / "tree").mkdir()
        (self.directory / "tree/file").write_text("content")
        token = self.run_json("launch", "ocean")["token"]
        ranks = ["--rank", 0, "--rank-count", 2, "--launch", token]
        writer = self.start_command("put-files", "ocean", "tree", *ranks)
        [epoch] = wait_until(lambda: self.run_json("container", "show", "ocean")["open_epochs"])
        self.run_command("epoch", "abort", "ocean", epoch)
        self.assertEqual(writer.wait(TIMEOUT_SECONDS), 1)

    def test_guide_finds_a_slow_rank_and_a_slow_server(self):
        guide = (REPOSITORY / "docs/guides/runbook/epochs.md").read_text()
        section = guide.split("\n## Slow checkpoint\n")[1].split("\n## ")[0]
        [excerpt] = re.findall(r"^```text\n(.*?)^```$", section, re.MULTILINE | re.DOTALL)
        self.start_cluster(server_count=5)
        text = subprocess.check_output(
            ["bash", "-euc", SLOW_CHECKPOINT_SCRIPT],
            cwd=self.directory,
            env=dict(self.environment, PATH=f"{EXECUTABLE.parent}:{os.environ['PATH']}"),
            text=True,
            timeout=TIMEOUT_SECONDS,
        )
        field_names = set(re.findall(r"^\w+:|\b[A-Z_]{3,}\b", excerpt, re.MULTILINE))
        self.assertIn("slowest_servers:", field_names)
        self.assertLessEqual(field_names, set(text.split()))
        self.assertRegex(text, r"last_joined_rank:\nRANK .*\n2 ")
        self.assertRegex(text, r"slowest_servers:\nSERVER .*\nserver-3 ")
        epoch = self.run_json("epoch", "show", "slow", 1)
        self.assertEqual(epoch["state"], "committed")
        self.assertGreaterEqual(epoch["join_phase_seconds"], 2)
        self.assertFalse(epoch["slowest_servers"][0]["has_sealed"])

    def test_profiles_survive_a_leader_change_and_a_restart(self):
        self.start_cluster(coordinator_count=3)
        self.run_command("container", "create", "ocean")
        array = encode_npy("<f8", (1000, 1000), bytes(8_000_000))
        (self.directory / "zeros.npy").write_bytes(array)
        self.run_command("put", "ocean", "zeros", "-i", "zeros.npy")
        self.abort_epoch()

        def list_profiles() -> list[dict]:
            epochs = [self.run_json("epoch", "show", "ocean", number) for number in (1, 2)]
            return [{key: epoch[key] for key in epoch if "age_" not in key} for epoch in epochs]

        committed, aborted = expected = list_profiles()
        self.assertEqual(committed["logical_bytes"], 8_000_000)
        self.assertIn(committed["stored_bytes"], range(1, 800_000))
        self.assertEqual(committed["slowest_hosts"][0]["host"], socket.gethostname())
        self.assertEqual(len(committed["slowest_servers"]), 3)
        self.assertGreater(committed["total_seconds"], 0)
        phase_seconds = [committed[f"{phase}_phase_seconds"] for phase in PHASES]
        self.assertAlmostEqual(sum(phase_seconds), committed["total_seconds"])
        self.assertEqual(aborted["join_phase_seconds"], aborted["total_seconds"])
        [host] = aborted["slowest_hosts"]
        for count in ("joined_count", "finished_count"):
            self.assertEqual(host[count], aborted[count])
        self.assertEqual(len(aborted["slowest_servers"]), 3)

        [leader] = [node for node in self.get_nodes().values() if node.get("is_leader")]
        os.kill(leader["pid"], signal.SIGKILL)
        self.assertEqual(list_profiles(), expected)
        self.run_command("cluster", "down", "--directory", "cluster")
        self.run_command("cluster", "up", "--directory", "cluster")
        self.assertEqual(list_profiles(), expected)

    def test_exporter_passes_promtool_and_has_every_series_in_use(self):
        self.start_cluster()
        self.run_command("container", "create", "ocean")
        self.run_command("put", "ocean", "table", "key", "value")
        self.run_promtool("check", "metrics", stdin=self.run_command("metrics").decode())
        self.abort_epoch()
        text = self.run_command("metrics").decode()
        self.run_promtool("check", "metrics", stdin=text)
        self.assertIn('epochstore_container_aborted_epochs_total{container="ocean"} 1\n', text)

        exported = set(re.findall(r"^epochstore_\w+", text, re.MULTILINE))
        sources = [ALERTS, REPOSITORY / "deploy/grafana/dashboard.json"]
        used = {
            name for path in sources for name in re.findall(r"epochstore_\w+", path.read_text())
        }
        self.assertEqual(used - exported, set())
        internal = set(re.findall(r"^# HELP (\w+) Internal metric", text, re.MULTILINE))
        self.assertTrue(internal)
        self.assertEqual({re.sub("_(sum|count)$", "", name) for name in used} & internal, set())

    def test_every_alert_passes_its_rule_test(self):
        self.run_promtool("check", "config", REPOSITORY / "deploy/prometheus/prometheus.yml")
        self.run_promtool("test", "rules", ALERT_TESTS)
        self.assertEqual(
            set(re.findall(r"alert: (\w+)", ALERTS.read_text())),
            set(re.findall(r"alertname: (\w+)", ALERT_TESTS.read_text())),
        )

    def test_dashboard_queries_are_valid(self):
        rules = [
            {"record": f"query_{index}", "expr": query.replace("$__rate_interval", "2m")}
            for index, query in enumerate(list_dashboard_queries())
        ]
        self.assertTrue(rules)
        path = self.directory / "rules.yml"  # JSON is valid YAML.
        path.write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
        self.run_promtool("check", "rules", path)


if __name__ == "__main__":
    unittest.main()
