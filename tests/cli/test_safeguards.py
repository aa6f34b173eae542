"""A refused or failed command changes nothing, and other programs get the output they expect."""

import re
import resource
import signal
import subprocess
import unittest

from cli_fixture import EXECUTABLE, TIMEOUT_SECONDS, CliTestCase, encode_npy


def limit_file_size():
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 4096))


class SafeguardTest(CliTestCase):
    def run_process(self, *arguments, **options):
        return subprocess.run(
            [EXECUTABLE, *arguments],
            cwd=self.directory,
            env=self.environment,
            capture_output=True,
            timeout=TIMEOUT_SECONDS,
            **options,
        )

    def create_container(self):
        self.start_cluster()
        self.run_command("container", "create", "ocean")

    def test_put_reads_standard_input_from_its_offset(self):
        self.create_container()
        for name, options, contents in [
            (["table", "a"], [], b"data"),
            (["table", "b"], ["--input", "/dev/stdin"], b"data"),
            (["array"], [], encode_npy("|u1", (4,), b"data")),
        ]:
            (self.directory / "input").write_bytes(b"consumed" + contents)
            with open(self.directory / "input", "rb", buffering=0) as file:
                file.seek(len(b"consumed"))
                self.run_process("put", "ocean", *name, *options, stdin=file, check=True)
            # A .npy header ends with a newline.
            self.assertEqual(self.run_command("get", "ocean", *name).split(b"\n")[-1], b"data")

    def test_get_replaces_its_output_only_on_success(self):
        self.create_container()
        value = bytes(100_000)
        self.run_command("put", "ocean", "table", "key", stdin=value)
        output = self.directory / "output"
        output.write_bytes(b"previous")
        output.chmod(0o640)
        (self.directory / "link").symlink_to("output")
        expected_paths = set(self.directory.iterdir())
        command = ["get", "ocean", "table", "key", "--output"]
        for name in ["output", "link", "absent"]:
            result = self.run_process(*command, name, preexec_fn=limit_file_size)
            self.assertIn(f"write {name}: File too large", result.stderr.decode())
        self.assertEqual(output.read_bytes(), b"previous")
        self.run_command(*command, "link")
        self.assertEqual(output.read_bytes(), value)
        self.assertEqual(output.stat().st_mode & 0o777, 0o640)
        self.assertEqual(set(self.directory.iterdir()), expected_paths)

    def test_deleting_a_named_snapshot_needs_force(self):
        self.create_container()
        self.run_command("put", "ocean", "table", "key", "value")
        self.run_command("snapshot", "create", "ocean", "spin-up")
        self.assertIn("--force", self.run_command("container", "delete", "ocean", exit_code=None))
        self.assertEqual(self.run_command("get", "ocean", "table", "key"), b"value")
        self.run_command("container", "delete", "ocean", "--force")
        self.assertEqual(self.run_json("container", "list"), [])

    def test_two_spellings_of_a_failure_domain_are_refused(self):
        hosts = self.directory / "hosts"
        command = ["cluster", "init", "--directory", "cluster", "--hosts", hosts]
        command += ["--data-directory", "data"]
        for text, expected in [
            ("127.0.0.1 rack1\n127.0.0.2 Rack1\n127.0.0.3 rack2\n", "letter case"),
            ("127.0.0.1\nlocalhost\n127.0.0.3\n", "name one host"),
        ]:
            hosts.write_text(text)
            self.assertIn(expected, self.run_command(*command, exit_code=2))
        self.assertEqual(list(self.directory.iterdir()), [hosts])

        self.start_cluster()
        error = self.run_command("node", "add", "--failure-domain", "Server_01", exit_code=2)
        self.assertIn("server-1", error)
        config = self.directory / "cluster/cluster.toml"
        edited = config.with_name("edited.toml")
        edited.write_text(config.read_text().replace('"server-2"', '"SERVER-1"'))
        error = self.run_command("server", "--id", 2, "--config", edited, exit_code=2)
        self.assertIn("letter case", error)

    def test_missing_config_is_not_retried_by_systemd(self):
        for role in ("server", "coordinator"):
            self.assertIn("cluster.toml", self.run_command(role, "--id", 0, exit_code=2))

    def test_empty_path_does_not_select_the_default_cluster(self):
        self.create_container()
        for option in ("--config", "--directory"):
            error = self.run_command("cluster", "down", option, "", exit_code=2)
            self.assertIn(f"{option}: the path is empty", error)
        self.run_command("container", "show", "ocean")

    def test_histogram_buckets_ascend(self):
        self.create_container()
        self.run_command("put", "ocean", "table", "key", "value")
        pattern = r'seal_flush_seconds_bucket\{node="server-0",le="(.*?)"'
        bounds = re.findall(pattern, self.run_command("metrics").decode())
        self.assertEqual(bounds, sorted(bounds, key=float))
        self.assertEqual(bounds[-1], "+Inf")


if __name__ == "__main__":
    unittest.main()
