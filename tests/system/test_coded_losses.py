"""`loss accept` in coded containers, beside further faults."""

import signal
import subprocess
import time

import numpy as np
import pytest
import test_coded_faults
from copy_support import run_cli
from harness import EXECUTABLE, wait_until
from test_coded_faults import EXIT_CODE_DAMAGE, read_report

start_coded_cluster = test_coded_faults.start_coded_cluster


def is_healthy():
    return read_report("cluster", "status")["healthy"]


def lose_first_record(cluster):
    values = cluster.commit_box()
    cluster.wait_until_intact()
    cluster.stop_nodes()
    for row in values[:3]:
        assert len(cluster.damage_bytes(row[:32].tobytes())) == 1
    cluster.start_nodes()
    run_cli("verify", "ocean", exit_code=EXIT_CODE_DAMAGE)


def test_three_empty_members_are_a_loss_after_an_accepted_one(start_coded_cluster):
    cluster = start_coded_cluster("4+2", group_count=1)
    lose_first_record(cluster)
    cluster.accept_loss()
    cluster.commit_box()
    cluster.wait_until_intact()
    cluster.erase_servers(range(3))
    with cluster.run_servers(range(3)):
        assert "field" in {loss["object"] for loss in cluster.accept_loss()}
        wait_until(is_healthy)
        values = cluster.commit_box()
        with cluster.container.acquire_snapshot() as snapshot:
            assert np.array_equal(snapshot.open_array("field")[...], values)


def test_acceptance_names_a_member_that_is_down(start_coded_cluster):
    cluster = start_coded_cluster("4+2", group_count=1)
    lose_first_record(cluster)
    wait_until(lambda: run_cli("loss", "show", "ocean")["objects"])

    def has_accepted_loss():
        paths = cluster.directory.glob("logs/server-*.log")
        return any("accepted the loss" in path.read_text() for path in paths)

    command = [EXECUTABLE, "loss", "accept", "ocean"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        # The command runs in short slices, and so stops in the 0.5 s before its next listing.
        max_slice_seconds = 0
        while not has_accepted_loss() and process.poll() is None:
            start_time = time.monotonic()
            process.send_signal(signal.SIGCONT)
            time.sleep(0.02)
            process.send_signal(signal.SIGSTOP)
            max_slice_seconds = max(max_slice_seconds, time.monotonic() - start_time)
        try:
            wait_until(is_healthy)
            cluster.kill_servers([5])
            wait_until(lambda: not is_healthy())
        finally:
            process.send_signal(signal.SIGCONT)
        message = process.communicate()[1]
    assert process.returncode == 0, message
    if max_slice_seconds > 0.2:
        pytest.skip(f"a slice took {max_slice_seconds} s")
    assert "servers 5 are down" in message
