"""Open bugs, as expected failures. Only require() may fail, so a broken set-up still shows.

A test that measures a time or a size may pass by chance, and is not strict.
"""

import json
import os
import signal
import subprocess

import numpy as np
import pytest
from harness import (
    EXECUTABLE,
    make_python_command,
    run_command,
)
from test_read_limits import sum_server_metric

import epochstore


def expect_failure(reason, is_strict=True):
    return pytest.mark.xfail(reason=reason, strict=is_strict, raises=pytest.fail.Exception)


def require(condition, actual):
    if not condition:
        pytest.fail(str(actual))


def get_status():
    return json.loads(run_command(EXECUTABLE, "cluster", "status", "--json"))


def list_server_pids():
    return [node["pid"] for node in get_status()["nodes"] if node["role"] == "server"]


def has_succeeded(*arguments):
    return subprocess.run([EXECUTABLE, *map(str, arguments)], capture_output=True).returncode == 0


@expect_failure(reason="journal/bugs/coordinators/restarted-majority-hides-killed-rank.md")
def test_restart_of_one_of_two_ranks_does_not_hide_the_exit_of_the_other(container):
    timeouts = "--writer-timeout-ms", 1000, "--stall-timeout-ms", 10_000
    run_command(EXECUTABLE, "container", "set", container.name, *timeouts)
    options = {"run_id": "job", "writer_count": 2, "independent": True}
    source = f"""
        ranks = [container.open_epoch(1, rank=rank, **{options}) for rank in (0, 1)]
        for future in [rank.commit_async() for rank in ranks]:
            future.result()
    """
    run_command(*make_python_command(container, source))
    with pytest.raises(epochstore.EpochAbortedError) as abort:
        container.open_epoch(2, rank=0, **options).commit()
    require("writer_timeout" in str(abort.value), abort.value)


@expect_failure(reason="journal/bugs/client/degraded-restart-sends-tiny-messages.md")
def test_degraded_read_fetches_small_fragments_together(start_cluster):
    container = start_cluster(10).create_container("ocean", code="8+2")
    values = np.random.default_rng(1).integers(0, 2**64, (32, 128, 128), np.uint64)
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("temperature", values.shape, "u8", chunk_shape=(32, 32, 32))
        for row, column in np.ndindex(8, 8):
            tile = np.s_[:, 16 * row : 16 * row + 16, 16 * column : 16 * column + 16]
            array[tile] = values[tile]
    os.kill(list_server_pids()[0], signal.SIGKILL)
    with container.acquire_snapshot() as snapshot:
        frame_count = -sum_server_metric("network_received_frames_total")
        assert np.array_equal(snapshot.open_array("temperature")[...], values)
        frame_count += sum_server_metric("network_received_frames_total")
    fragment_count = sum_server_metric("storage_fetched_fragments_total")
    assert fragment_count > 0
    require(frame_count < fragment_count / 2, (frame_count, fragment_count))
