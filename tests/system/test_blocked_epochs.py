"""The undecided epochs of one container must not delay the commits of another."""

import time

from harness import EXECUTABLE, run_command

import epochstore


def test_paused_writer_delays_no_commit_of_another_container(output_directory):
    options = ("--directory", output_directory)
    run_command(EXECUTABLE, "cluster", "up", *options, "--group-count", 4000)
    try:
        client = epochstore.connect(output_directory / "cluster.toml")
        analysis, model = client.create_container("analysis"), client.create_container("model")
        with analysis.open_epoch(1):
            futures = [analysis.open_epoch(number).commit_async() for number in range(2, 202)]
            start_time = time.monotonic()
            with model.open_epoch(1) as epoch:
                epoch.attrs["step"] = 1
            commit_seconds = time.monotonic() - start_time
        for future in futures:
            future.result()
    finally:
        run_command(EXECUTABLE, "cluster", "down", *options)
    assert commit_seconds < 5
