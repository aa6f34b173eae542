"""A model without buffer settings computes while its checkpoint drains."""

import json
import sys
import uuid
from collections.abc import Iterator
from pathlib import Path

import pytest
import test_agent_jobs
from harness import start_process, wait_until
from test_agent_jobs import MEBIBYTE

job = test_agent_jobs.job

STATE_BYTES = 512 * MEBIBYTE
BUFFER_BYTES = 128 * MEBIBYTE
LIMIT_BYTES = 2048 * MEBIBYTE
# Evaluates each line, and prints the result.
MODEL_SOURCE = f"""
import json, sys, threading
import numpy as np
import epochstore

client = epochstore.connect(**json.loads(sys.argv[1]))
container = client.create_container("ocean", retain_count=1)
checkpointer = container.start_checkpointer()
state = np.random.default_rng(1).integers(1 << 63, size={STATE_BYTES} // 8)
allocations = []

def write_checkpoint():
    global state
    with checkpointer.open_checkpoint() as epoch:
        epoch.require_array("state", state.shape, dtype=state.dtype)[...] = state
    state += 1

def start_checkpoint():
    global writer
    writer = threading.Thread(target=write_checkpoint)
    writer.start()

def get_abort_reason():
    writer.join()
    return checkpointer.wait_for_checkpoint().abort_reason or ""

def get_metric(name):
    return client.get_metrics().get(name, 0)

def verify_checkpoint():
    with container.acquire_snapshot() as snapshot:
        array = snapshot.open_array("state")
        parts = [slice(start, start + (1 << 20)) for start in range(0, state.size, 1 << 20)]
        return all(np.array_equal(array[part] + 1, state[part]) for part in parts)

for line in sys.stdin:
    print(json.dumps(eval(line)), flush=True)
"""


class Model:
    def __init__(self, job, launcher=(), options=None, **variables):
        command = [*launcher, sys.executable, "-c", MODEL_SOURCE, json.dumps(options or {})]
        # A scheduler's job has a backlog only within a memory limit.
        environment = job.environment | {"SLURM_JOB_ID": ""} | variables
        self.process = job.stack.enter_context(start_process(*command, env=environment))
        self.evaluate("start_checkpoint()")
        assert self.evaluate("get_abort_reason()") == ""

    def evaluate(self, expression):
        print(expression, file=self.process.stdin, flush=True)
        line = self.process.stdout.readline()
        assert line, f"exit status {self.process.wait()}: {self.process.stderr.read()}"
        return json.loads(line)

    def get_backlog_bytes(self):
        return self.evaluate("get_metric('client_backlog_bytes')")

    def write_whole_checkpoint(self):
        self.evaluate("start_checkpoint()")
        wait_until(lambda: not self.evaluate("writer.is_alive()"))
        wait_until(lambda: self.get_backlog_bytes() >= STATE_BYTES - 1.1 * BUFFER_BYTES)

    def finish_run(self):
        assert self.evaluate("get_abort_reason()") == ""
        assert self.evaluate("verify_checkpoint()")
        wait_until(lambda: self.get_backlog_bytes() == 0)
        self.process.stdin.close()
        assert self.process.wait() == 0


@pytest.fixture
def cgroup() -> Iterator[Path]:
    """A cgroup of version 1 below this process's, with LIMIT_BYTES."""
    lines = Path("/proc/self/cgroup").read_text().splitlines()
    parent = next((line.split(":/")[1] for line in lines if ":memory:" in line), "")
    directory = Path("/sys/fs/cgroup/memory", parent, f"epochstore-test-{uuid.uuid4().hex}")
    try:
        directory.mkdir()
    except OSError as error:
        pytest.skip(f"the test needs a memory cgroup of version 1: {error}")
    try:
        (directory / "memory.limit_in_bytes").write_text(str(LIMIT_BYTES))
        yield directory
    finally:
        wait_until(lambda: not (directory / "cgroup.procs").read_text())
        directory.rmdir()


@pytest.mark.parametrize("agent_mode", ["on", "off"])
def test_second_checkpoint_returns_while_servers_are_paused(job, agent_mode):
    model = Model(job, EPOCHSTORE_AGENT=agent_mode)
    with job.pause_servers():
        model.write_whole_checkpoint()
    model.finish_run()


@pytest.mark.parametrize(
    "settings",
    [
        {"options": {"write_buffer_bytes": BUFFER_BYTES}},
        {"EPOCHSTORE_HOST_BUFFER_BYTES": str(BUFFER_BYTES)},
    ],
    ids=["write_buffer_bytes", "host_budget"],
)
def test_explicit_setting_bounds_the_memory(job, settings):
    model = Model(job, **settings)
    wait_count_expression = "get_metric('client_write_buffer_waits_total')"
    wait_count = model.evaluate(wait_count_expression)
    with job.pause_servers():
        model.evaluate("start_checkpoint()")
        wait_until(lambda: model.evaluate(wait_count_expression) > wait_count)
        assert model.get_backlog_bytes() == 0
    model.finish_run()


def test_model_that_grows_during_the_drain_survives(cgroup, job):
    model = Model(job, ["sh", "-c", f'echo $$ >{cgroup}/cgroup.procs && exec "$@"', "sh"])
    with job.pause_servers():
        model.write_whole_checkpoint()
        free_bytes = LIMIT_BYTES - int((cgroup / "memory.usage_in_bytes").read_text())
        assert model.get_backlog_bytes() <= free_bytes
        # The model fits the limit only without the backlog.
        model.evaluate(f"allocations.append(b'x' * {free_bytes + 192 * MEBIBYTE})")
        assert "available memory" in model.evaluate("get_abort_reason()")
    model.evaluate("start_checkpoint()")
    model.finish_run()
