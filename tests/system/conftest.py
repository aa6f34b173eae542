import pytest
from harness import EXECUTABLE, run_command

import epochstore

pytest_plugins = ["cluster_fixtures"]


@pytest.fixture
def start_cluster(output_directory, monkeypatch):
    directory = output_directory / "cluster"

    def start_servers(server_count, *settings, launcher=(), group_count=16):
        options = ["--servers", server_count, "--coordinators", 1, "--group-count", group_count]
        options += [f"--set={setting}" for setting in settings]
        run_command(*launcher, EXECUTABLE, "cluster", "up", "--directory", directory, *options)
        monkeypatch.setenv("EPOCHSTORE_CONFIG", str(directory / "cluster.toml"))
        return epochstore.connect()

    yield start_servers
    run_command(EXECUTABLE, "cluster", "down", "--directory", directory)
