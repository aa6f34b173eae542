"""Paths, subprocesses and local clusters for the Python tests and the benchmark of the bindings."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import textwrap
import time
from pathlib import Path

# The variable selects the checkout of a release, for a script that archives its data.
REPOSITORY = Path(os.environ.get("EPOCHSTORE_TEST_CHECKOUT", Path(__file__).resolve().parents[2]))
BUILD_DIRECTORY = REPOSITORY / "build/release"
EXECUTABLE = BUILD_DIRECTORY / "bin/epochstore"
TIMEOUT_SECONDS = 1500


@contextlib.contextmanager
def start_process(*arguments, stdin=subprocess.PIPE, **options):
    """Yields the process, and finally kills it with its process group.

    MPICH's mpiexec needs `stdin=DEVNULL`: it fails if its input ends just as its ranks exit.
    """
    with subprocess.Popen(
        list(map(str, arguments)),
        stdin=stdin,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
        process_group=0,
        **options,
    ) as process:
        try:
            yield process
        finally:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)


def run_command(*arguments, should_succeed=True, **options):
    """Returns standard output, or both streams if the command is expected to fail."""
    with start_process(*arguments, **options) as process:
        output, error = process.communicate(timeout=TIMEOUT_SECONDS)
    assert (process.returncode == 0) == should_succeed, (
        f"{arguments} exited with code {process.returncode}:\n{output}\n{error}"
    )
    return output if should_succeed else output + error


def make_python_command(container, source):
    """Returns a command that runs `source` with the variables `client` and `container`."""
    prelude = (
        "import epochstore\nclient = epochstore.connect()\n"
        f"container = client.open_container({container.name!r})\n"
    )
    return sys.executable, "-c", prelude + textwrap.dedent(source)


def list_pins(container):
    return json.loads(run_command(EXECUTABLE, "snapshot", "list", container.name, "--json"))


def wait_until(get_value, interval_seconds=0.05):
    deadline = time.monotonic() + 120
    while not get_value():
        assert time.monotonic() < deadline, "the condition is false after 120 s"
        time.sleep(interval_seconds)


def has_exited(pid):
    """The main thread can be a zombie while other threads still hold the process's sockets."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return True
    return "State:\tZ" in status and "Threads:\t1\n" in status


@contextlib.contextmanager
def start_cluster(directory, executable=EXECUTABLE, server_count=3, coordinator_count=1):
    """Yields the config path of a local cluster."""
    try:
        counts = ["--servers", server_count, "--coordinators", coordinator_count]
        counts += ["--group-count", 16]
        run_command(executable, "cluster", "up", "--directory", directory, *counts)
        yield Path(directory) / "cluster.toml"
    finally:
        run_command(executable, "cluster", "down", "--directory", directory)


@contextlib.contextmanager
def run_without_logs(directory):
    """Starts the cluster with the coordinators' data directories moved to `directory`/removed."""
    (directory / "removed").mkdir(exist_ok=True)
    for path in directory.glob("data/coordinator-*"):
        path.rename(directory / "removed" / path.name)
    options = ("--directory", directory)
    try:
        output = run_command(EXECUTABLE, "cluster", "up", *options, should_succeed=False)
        assert "has no log" in output
        yield
    finally:
        run_command(EXECUTABLE, "cluster", "down", *options)


@contextlib.contextmanager
def kill_server():
    """Keeps one server of the local cluster of EPOCHSTORE_CONFIG down."""
    nodes = json.loads(run_command(EXECUTABLE, "cluster", "status", "--json"))["nodes"]
    os.kill(next(node["pid"] for node in nodes if node["name"] == "server-0"), signal.SIGKILL)
    try:
        yield
    finally:
        directory = Path(os.environ["EPOCHSTORE_CONFIG"]).parent
        run_command(EXECUTABLE, "cluster", "up", "--directory", directory)
        check_command = [EXECUTABLE, "cluster", "status", "--check"]
        wait_until(lambda: subprocess.run(check_command, capture_output=True).returncode == 0)


@contextlib.contextmanager
def pause_nodes(role):
    """Pauses all servers or all coordinators of the local cluster of EPOCHSTORE_CONFIG."""
    nodes = json.loads(run_command(EXECUTABLE, "cluster", "status", "--json"))["nodes"]
    with contextlib.ExitStack() as stack:
        for node in nodes:
            if node["name"].startswith(role):
                stack.callback(os.kill, node["pid"], signal.SIGCONT)
                os.kill(node["pid"], signal.SIGSTOP)
        yield


def get_compression_ratio(container):
    """Returns 0 until a server has reported the container's size."""
    usage = json.loads(run_command(EXECUTABLE, "container", "show", container.name, "--json"))
    return usage["logical_bytes"] / max(usage["stored_bytes"], 1)


def compile_program(compiler, source, package, prefix, output_directory, *options):
    """Builds `source` with the pkg-config flags of `package` as installed under `prefix`."""
    pkg_config_file = next(prefix.rglob(f"{package}.pc"))
    environment = dict(os.environ, PKG_CONFIG_PATH=str(pkg_config_file.parent))
    flags = run_command("pkg-config", "--cflags", "--libs", package, env=environment).split()
    program = output_directory / source.stem
    run_command(compiler, *options, source, *flags, "-o", program, cwd=output_directory)
    return program
