"""The Veros ocean model checkpoints through the example adapter."""

import os
import sys
from pathlib import Path

import pytest
from harness import (
    REPOSITORY,
    TIMEOUT_SECONDS,
    get_compression_ratio,
    kill_server,
    run_command,
    start_cluster,
    start_process,
    wait_until,
)

import epochstore

EXAMPLE_DIRECTORY = REPOSITORY / "examples/veros"


def run_model(container, working_directory, *arguments, **options):
    return run_command(
        *(Path(sys.executable).with_name("mpiexec"), "-n", 2, sys.executable, "-m", "mpi4py"),
        *(EXAMPLE_DIRECTORY / "run_acc.py", container.name, "--step-count", 12),
        *("--checkpoint-interval", 3, *arguments),
        cwd=working_directory,
        env=dict(os.environ, OMP_NUM_THREADS="1"),
        **options,
    )


def read_arrays(container):
    with container.acquire_snapshot() as snapshot:
        return {name: snapshot.open_array(name)[...] for name, _ in snapshot.list_objects()}


@pytest.fixture
def wide_client(output_directory, monkeypatch):
    with start_cluster(output_directory / "cluster", server_count=10) as config_path:
        monkeypatch.setenv("EPOCHSTORE_CONFIG", str(config_path))
        yield epochstore.connect(config_path)
        epochstore._lifetime._close_handles()


@pytest.mark.parametrize("code", ["1+2", "8+2"])
def test_killed_model_restarts_bit_identically_while_it_is_plotted(
    wide_client, output_directory, code
):
    reference = wide_client.create_container("reference")
    restarted = wide_client.create_container("restarted", writer_timeout=15, code=code)
    plot_command = [EXAMPLE_DIRECTORY / "plot_surface.py", restarted.name, output_directory]
    with start_process(sys.executable, *plot_command, "--last-epoch", 5) as plotter:
        run_model(restarted, output_directory, "--kill-step", 9, should_succeed=False)
        assert (restarted.get_committed_epoch(), restarted.get_next_epoch()) == (2, 4)
        run_model(reference, output_directory)
        wait_until(lambda: get_compression_ratio(restarted) > 1.1)
        with kill_server():
            assert "Resuming after step 6" in run_model(restarted, output_directory)
        _, error = plotter.communicate(timeout=TIMEOUT_SECONDS)
        assert plotter.returncode == 0, error

    plots = {path.name for path in output_directory.glob("*.png")}
    assert "epoch-5.png" in plots and "epoch-3.png" not in plots
    expected, actual = read_arrays(reference), read_arrays(restarted)
    assert actual.keys() == expected.keys() and actual["u"].any()
    assert [name for name in expected if actual[name].tobytes() != expected[name].tobytes()] == []
