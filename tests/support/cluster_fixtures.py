"""The pytest fixtures of tests/system and bindings/tests."""

import os
import signal
import tempfile
import uuid
from pathlib import Path

import hypothesis
import pytest
from harness import BUILD_DIRECTORY, run_command, start_cluster

import epochstore

# A shell starts background jobs with SIGINT ignored, which the tested programs would inherit.
signal.signal(signal.SIGINT, signal.default_int_handler)

hypothesis.settings.register_profile(
    "deterministic",
    derandomize=True,
    deadline=None,
    suppress_health_check=list(hypothesis.HealthCheck),
)
hypothesis.settings.load_profile("deterministic")


@pytest.fixture(scope="session")
def client():
    """Connects to a new cluster, which subprocesses find through EPOCHSTORE_CONFIG."""
    with (
        tempfile.TemporaryDirectory(prefix="epochstore-bindings-") as directory,
        start_cluster(Path(directory) / "cluster") as config_path,
        pytest.MonkeyPatch.context() as patch,
    ):
        patch.setenv("EPOCHSTORE_CONFIG", str(config_path))
        shared_client = epochstore.connect(config_path)
        yield shared_client
        # Handles in reference cycles would otherwise wait at exit for the stopped cluster.
        epochstore._lifetime._close_handles()


@pytest.fixture
def container(client):
    return client.create_container(uuid.uuid4().hex)


@pytest.fixture
def output_directory():
    with tempfile.TemporaryDirectory(prefix="epochstore-bindings-") as directory:
        yield Path(directory)


@pytest.fixture(scope="session")
def install_prefix():
    with tempfile.TemporaryDirectory(prefix="epochstore-install-") as directory:
        run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", directory, "--strip")
        yield Path(directory)


@pytest.fixture(scope="session")
def make_fault_environment(tmp_path_factory):
    """Returns a function from the variables of io_faults.c to the environment of a command."""
    library = tmp_path_factory.mktemp("io_faults") / "io_faults.so"
    run_command("cc", "-shared", "-fPIC", Path(__file__).with_name("io_faults.c"), "-o", library)
    return lambda **variables: os.environ | variables | {"LD_PRELOAD": str(library)}


@pytest.fixture
def ocean(output_directory, monkeypatch):
    """With four servers, any three have groups in common that the fourth lacks."""
    with start_cluster(output_directory / "cluster", server_count=4) as config_path:
        monkeypatch.setenv("EPOCHSTORE_CONFIG", str(config_path))
        yield epochstore.connect(config_path).create_container("ocean", retain_count=8)
