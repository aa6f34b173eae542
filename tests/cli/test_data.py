"""Containers, objects, epochs, pins, credentials and metrics."""

import http.client
import os
import random
import re
import shutil
import signal
import socket
import struct
import unittest

from cli_fixture import REPOSITORY, TIMEOUT_SECONDS, CliTestCase, encode_npy, wait_until

# Larger than a pipe's buffer, so that an unread `get` blocks while it holds its pin.
LARGE_VALUE = random.Random(1).randbytes(1 << 20)


def encode_integers(shape, values, **options):
    return encode_npy("<i4", shape, struct.pack(f"<{len(values)}i", *values), **options)


class DataTest(CliTestCase):
    def setUp(self):
        super().setUp()
        self.start_cluster()
        self.run_command("container", "create", "ocean")

    def start_blocked_reader(self):
        reader = self.start_command("get", "ocean", "table", "large")
        self.assertEqual(os.read(reader.stdout.fileno(), 1), LARGE_VALUE[:1])
        return reader

    def list_holders(self):
        return {pin["pid"]: pin for pin in self.run_json("snapshot", "list", "ocean")}

    def test_container_commands(self):
        self.run_command("container", "create", "ocean", exit_code=1)
        self.run_command("container", "set", "ocean", "--retain-count", "010")
        self.assertEqual(self.run_json("container", "show", "ocean")["retain_count"], 10)
        self.run_command("container", "set", "ocean", exit_code=2)
        name = '../é "a"\x1b[2J\n'
        self.run_command("container", "create", name)
        names = [container["name"] for container in self.run_json("container", "list")]
        self.assertEqual(names, [name, "ocean"])
        for command in [("container", "list"), ("container", "show", name), ("metrics",)]:
            self.assertNotIn(b"\x1b", self.run_command(*command))
        self.run_command("container", "delete", name)
        self.assertNotIn("\x1b", self.run_command("container", "show", name, exit_code=3))

    def test_values_and_named_snapshots(self):
        self.run_command("put", "ocean", "table", "key", stdin=LARGE_VALUE)
        self.assertEqual(self.run_json("snapshot", "create", "ocean", "first")["epoch"], 1)
        for key in [b"key", b"other", b"\xff"]:
            self.run_command("put", "ocean", "table", key, "")
        self.assertEqual(self.run_command("get", "ocean", "table", "key"), b"")
        old_value = self.run_command("get", "ocean", "table", "key", "--snapshot", "first")
        self.assertEqual(old_value, LARGE_VALUE)
        self.assertEqual(self.run_json("ls", "ocean"), [{"name": "table", "kind": "key_value"}])
        self.assertEqual(self.run_json("ls", "ocean", "table")[2]["key_hex"], "ff")
        self.assertEqual(self.run_json("ls", "ocean", "table", "--limit", 1), [{"key": "key"}])
        self.assertEqual(self.run_json("ls", "ocean", "table", "--prefix", "o"), [{"key": "other"}])
        self.run_command("get", "ocean", "table", "absent", "-o", "output", exit_code=3)
        self.assertFalse((self.directory / "output").exists())
        self.run_command("snapshot", "delete", "ocean", "first")
        self.assertEqual(self.run_json("snapshot", "list"), [])

    def test_arguments_that_are_special_to_the_parser_are_stored_as_given(self):
        for text in "++", "{}", "[a,b]", "[]", "%%", "put", "ls", '"a"', "a=b":
            self.run_command("put", "ocean", text, text, text, stdin=b"standard input")
            self.assertEqual(self.run_json("ls", "ocean", text), [{"key": text}])
            self.assertEqual(self.run_command("get", "ocean", text, text), text.encode())

    def test_arrays(self):
        array = encode_integers((2, 3), range(6))
        self.run_command("put", "ocean", "array", stdin=array)
        self.assertEqual(self.run_command("get", "ocean", "array"), array)
        self.assertEqual(self.run_json("ls", "ocean")[0]["shape"], [2, 3])
        tile = encode_integers((2, 2), [10, 11, 12, 13], fortran_order=True)
        self.run_command("put", "ocean", "array", "--start", "0,1", stdin=tile)
        expected = encode_integers((2, 3), [0, 10, 12, 3, 11, 13])
        row = self.run_command("get", "ocean", "array", "--start", "1,1", "--count", "1,2")
        self.assertEqual(row, encode_integers((1, 2), [11, 13]))

        for invalid_input in [array[:-1], array + b"x", b"text", encode_npy(">i4", (0,), b"")]:
            self.run_command("put", "ocean", "array", stdin=invalid_input, exit_code=2)
        self.run_command("put", "ocean", "array", "--start", "1,1", stdin=tile, exit_code=2)
        scalar = encode_npy("<f8", (), struct.pack("<d", 1.5))
        self.run_command("put", "ocean", "array", stdin=scalar, exit_code=1)
        self.assertEqual(self.run_command("get", "ocean", "array"), expected)
        self.run_command("put", "ocean", "array", "--replace", stdin=scalar)
        self.assertEqual(self.run_command("get", "ocean", "array"), scalar)

    def test_stalled_writer_is_named_and_aborted(self):
        writer = self.start_command("put", "ocean", "array")
        writer.stdin.write(encode_npy("|u1", (1,), b""))
        writer.stdin.flush()
        wait_until(lambda: self.run_json("epoch", "list", "ocean"))
        rank = self.run_json("epoch", "show", "ocean")["blocking_ranks"][0]
        self.assertEqual((rank["host"], rank["pid"]), (socket.gethostname(), writer.pid))
        self.assertIn(b'missing_ranks{container="ocean"} 1\n', self.run_command("metrics"))
        self.assertIn("epoch 1 open", self.run_command("put", "ocean", "t", "k", "v", exit_code=1))
        self.run_command("epoch", "abort", "ocean", 1, "--reason", "maintenance")
        self.assertIn(b"maintenance", writer.communicate(b"x", timeout=TIMEOUT_SECONDS)[1])
        self.assertEqual(self.run_json("epoch", "show", "ocean", 1)["state"], "aborted")
        self.assertEqual(self.run_json("put", "ocean", "table", "key", "value")["epoch"], 2)
        self.assertIn("committed", self.run_command("epoch", "abort", "ocean", 2, exit_code=1))
        self.run_command("epoch", "show", "ocean", 3, exit_code=3)

    def test_prune_releases_only_dead_holders(self):
        self.run_command("put", "ocean", "table", "large", stdin=LARGE_VALUE)
        killed, paused, disconnected = (self.start_blocked_reader() for _ in range(3))
        killed.kill()
        killed.wait()
        paused.send_signal(signal.SIGSTOP)
        disconnected.stdout.close()
        disconnected.wait(TIMEOUT_SECONDS)
        self.assertEqual(len(self.run_json("snapshot", "prune", "--dry-run")), 1)
        self.assertEqual(set(self.list_holders()), {killed.pid, paused.pid})
        self.assertEqual([pin["pid"] for pin in self.run_json("snapshot", "prune")], [killed.pid])
        self.run_command("container", "delete", "ocean", exit_code=None)
        pin = self.list_holders()[paused.pid]["pin"]
        self.run_command("snapshot", "release", "ocean", pin)
        self.assertEqual(self.list_holders(), {})
        self.run_command("snapshot", "release", "ocean", pin, exit_code=3)

    def test_verify_reports_an_unreachable_replica(self):
        self.run_command("put", "ocean", "table", "large", stdin=LARGE_VALUE)
        self.run_command("cluster", "up")
        report = self.run_json("verify", "ocean")
        self.assertEqual(report["verified_replica_count"], 48)
        self.assertGreaterEqual(report["verified_bytes"], 3 * len(LARGE_VALUE))
        os.kill(self.get_pids()["server-0"], signal.SIGKILL)
        self.assertIn("16 replicas could not", self.run_command("verify", "ocean", exit_code=4))

    def test_access_control(self):
        self.run_command("container", "create", "private")
        self.run_command("put", "ocean", "table", "large", stdin=LARGE_VALUE)
        issue = ("credential", "issue", "ocean", "--output")
        credential = self.run_json(*issue, "reader.toml", "--label", "alice")
        self.run_command(*issue, "writer.toml", "--access", "read-write")
        self.assertIn("exists", self.run_command(*issue, "cluster/cluster.toml", exit_code=1))
        key = (self.directory / "cluster/cluster.key").read_text().strip()
        self.assertNotIn(key, (self.directory / "reader.toml").read_text())

        as_reader = ("--config", "reader.toml")
        self.run_command("--config", "writer.toml", "put", "ocean", "table", "key", "value")
        self.assertEqual(self.run_command(*as_reader, "get", "ocean", "table", "key"), b"value")
        holder = self.start_blocked_reader()
        for command in [
            ("put", "ocean", "table", "key", "other"),
            ("epoch", "abort", "ocean", 3),
            ("snapshot", "release", "ocean", self.list_holders()[holder.pid]["pin"]),
            ("container", "delete", "ocean"),
            ("ls", "private"),
            (*issue, "escalated.toml"),
            ("node", "drain", 0),
            ("server", "--id", 0),
        ]:
            self.run_command(*as_reader, *command, exit_code=5)
        self.assertIn(holder.pid, self.list_holders())

        self.run_command("credential", "revoke", credential["id"])
        self.run_command(*as_reader, "get", "ocean", "table", "key", exit_code=5)
        listed = [
            (item["label"], item["is_revoked"]) for item in self.run_json("credential", "list")
        ]
        self.assertEqual(listed, [("alice", True), ("", False)])

    def test_wrong_key_is_refused(self):
        shutil.copy(self.directory / "cluster/cluster.toml", self.directory)
        key_file = self.directory / "cluster.key"
        key_file.write_text("0" * 64)
        key_file.chmod(0o600)
        self.run_command("cluster", "status", "--config", "cluster.toml", exit_code=5)

    def test_exporter_serves_every_series_that_the_alerts_use(self):
        self.run_command("put", "ocean", "table", "key", "value")
        # The cluster's block of 16 ports has unused ones after the last node's.
        port = int(self.get_nodes()["server-2"]["address"].split(":")[1]) + 1
        exporter = self.start_command("metrics", "--listen", f"127.0.0.1:{port}")

        def scrape_metrics():
            connection = http.client.HTTPConnection("127.0.0.1", port, timeout=TIMEOUT_SECONDS)
            try:
                connection.request("GET", "/metrics")
                return connection.getresponse().read().decode()
            except ConnectionRefusedError:
                self.assertIsNone(exporter.poll())
                return None
            finally:
                connection.close()

        wait_until(scrape_metrics)
        with socket.create_connection(("127.0.0.1", port)) as connection:
            connection.sendall(b"not HTTP\r\n\r\n")
            text = scrape_metrics()
        self.assertIn('epochstore_container_committed_epoch{container="ocean"} 1\n', text)
        alerts = (REPOSITORY / "deploy/prometheus/alerts.yml").read_text()
        for name in re.findall(r"epochstore_\w+", alerts):
            self.assertIn(f"# TYPE {name} ", text)
        exporter.terminate()
        self.assertEqual(exporter.wait(TIMEOUT_SECONDS), 0)


if __name__ == "__main__":
    unittest.main()
