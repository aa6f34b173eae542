"""A job runs through two rotations of the cluster key."""

import concurrent.futures
import os
import shutil
import signal
import subprocess
import threading
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest
from harness import EXECUTABLE, run_command, start_cluster, wait_until

import epochstore

ELEMENT_COUNT = 1 << 16


def make_values(epoch: int) -> np.ndarray:
    return np.random.default_rng(epoch).random(ELEMENT_COUNT)


class Job:
    """Commits and reads back one epoch after another. An abort or any other error ends it."""

    def __init__(self, config_path: Path, container_name: str) -> None:
        self.client = epochstore.connect(config_path)
        self.container = self.client.open_container(container_name)
        self.epoch = 0
        self.should_stop = threading.Event()

    def run_epochs(self) -> None:
        while not self.should_stop.is_set():
            number = self.epoch + 1
            with self.container.open_epoch(number) as epoch:
                epoch.require_array("field", (ELEMENT_COUNT,), chunk_shape=(2048,))[...] = (
                    make_values(number)
                )
            with self.container.acquire_snapshot() as snapshot:
                assert np.array_equal(snapshot.open_array("field")[...], make_values(number))
            self.epoch = number


@pytest.mark.parametrize("agent_mode", ["off", "on"])
def test_jobs_continue_and_the_previous_key_is_refused(
    agent_mode: str, output_directory: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("EPOCHSTORE_AGENT", agent_mode)
    credential_path = output_directory / "job.toml"
    old_directory = output_directory / "old"
    old_directory.mkdir()
    with (
        start_cluster(output_directory / "cluster") as config_path,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):

        def run_operator_command(*arguments: object) -> None:
            run_command(EXECUTABLE, *arguments, "--config", config_path)

        def wait_for_key_file() -> None:
            command = [EXECUTABLE, "key", "status", "--check", "--config", config_path]
            wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0)

        for name in ["with-key", "with-credential"]:
            run_operator_command("container", "create", name)
        issue_options = ["--access", "read-write", "--output", credential_path]
        run_operator_command("credential", "issue", "with-credential", *issue_options)
        for path in [config_path, config_path.with_name("cluster.key"), credential_path]:
            shutil.copy(path, old_directory)
        old_client = epochstore.connect(old_directory / "cluster.toml", unreachable_timeout=30)
        old_container = old_client.open_container("with-key")
        run_operator_command("container", "create", "idle")
        run_operator_command("put", "idle", "table", "key", "value")
        old_table = old_client.open_container("idle").acquire_snapshot().open_key_value("table")
        jobs = [Job(config_path, "with-key"), Job(credential_path, "with-credential")]
        futures = [executor.submit(job.run_epochs) for job in jobs]

        def wait_for_commits() -> None:
            for job, future in zip(jobs, futures, strict=True):
                wait_until(make_progress_check(job, future))
                assert not future.done(), future.exception()

        try:
            for _ in range(2):
                wait_for_commits()
                run_operator_command("key", "rotate")
                wait_for_key_file()
                run_operator_command("credential", "renew", 1, "--output", credential_path)
                run_operator_command("key", "retire")
                wait_for_key_file()
            wait_for_commits()

            # The jobs' agents have the new secrets, and must not serve the holders of the old ones.
            with pytest.raises(epochstore.PermissionDeniedError, match="wrong key"):
                old_container.get_committed_epoch()
            with pytest.raises(epochstore.PermissionDeniedError, match="wrong key"):
                old_table["key"]
            for name in ["cluster.toml", "job.toml"]:
                with pytest.raises(epochstore.PermissionDeniedError, match="wrong key"):
                    epochstore.connect(old_directory / name)

            if agent_mode == "on":
                # A process that read the first key can still start an agent.
                killed_pid = get_agent_pid(jobs[0])
                os.kill(killed_pid, signal.SIGKILL)
                wait_for_commits()
                wait_until(lambda: get_agent_pid(jobs[0]) not in (0, killed_pid))
        finally:
            for job in jobs:
                job.should_stop.set()
        for future in futures:
            future.result()


def make_progress_check(job: Job, future: concurrent.futures.Future[None]) -> Callable[[], bool]:
    expected_epoch = job.epoch + 3
    return lambda: job.epoch >= expected_epoch or future.done()


def get_agent_pid(job: Job) -> int:
    return int(job.client.get_metrics().get("client_agent_pid", 0))
