"""The agent and the host budget under a scheduler: cgroups, containers and resource limits."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
import uuid
from collections.abc import Iterator, Sequence
from pathlib import Path

import pytest
from harness import EXECUTABLE, run_command, start_cluster, start_process, wait_until

MEBIBYTE = 1 << 20
BUDGET_BYTES = 64 * MEBIBYTE
BUDGET_TIMEOUT_WARNING = "exceeds it by one record"
# Answers each line with its state. The first line starts a writer of incompressible values.
RANK_SOURCE = """
import json, os, re, sys, threading, uuid
import epochstore

value_bytes, value_count = int(sys.argv[1]), int(sys.argv[2])
client = epochstore.connect(unreachable_timeout=int(os.environ.get("TIMEOUT", 300)))
if name := os.environ.get("RANK_CONTAINER"):
    container = client.open_container(name)
else:
    container = client.create_container(uuid.uuid4().hex)
epoch = container.open_epoch(1)
table = epoch.require_key_value("table")
value = os.urandom(value_bytes)
written_bytes = 0

def write_values():
    global written_bytes
    for index in range(value_count):
        table[str(index)] = value
        written_bytes += value_bytes
    epoch.commit()

def report_state():
    metrics = client.get_metrics()
    shared_kibibytes = re.search(r"RssShmem:\\s*(\\d+)", open("/proc/self/status").read())[1]
    state = {"written_bytes": written_bytes, "shared_bytes": int(shared_kibibytes) << 10}
    print(json.dumps(metrics | state), flush=True)

writer = threading.Thread(target=write_values)
report_state()
for line in sys.stdin:
    if writer.ident is None:
        writer.start()
    report_state()
if writer.ident is None:
    writer.start()
writer.join()
with container.acquire_snapshot() as snapshot:
    keys = [str(index) for index in range(value_count)]
    assert list(snapshot.open_key_value("table").get_many(keys)) == [value] * value_count
"""
Rank = subprocess.Popen[str]


def make_namespace_launcher(setup: str, *options: str) -> list[str]:
    """Returns a command prefix that runs the shell command `setup` in a new mount namespace."""
    return [
        "unshare",
        "--map-root-user",
        "--mount",
        *options,
        "sh",
        "-c",
        f'{setup} && exec "$@"',
        "sh",
    ]


PID_NAMESPACE = ("--pid", "--kill-child", "--mount-proc")
PRIVATE_SHM = "mount -t tmpfs tmpfs /dev/shm"


class Job:
    """The ranks of one job step on this host, and a cluster of its own."""

    def __init__(self, stack: contextlib.ExitStack, config_path: Path) -> None:
        self.stack = stack
        self.environment = os.environ | {
            "EPOCHSTORE_CONFIG": str(config_path),
            "EPOCHSTORE_AGENT": "on",
            "OPENBLAS_NUM_THREADS": "1",
            "SLURM_JOB_ID": uuid.uuid4().hex,
        }

    def start_rank(
        self,
        launcher: Sequence[str] = (),
        value_bytes: int = MEBIBYTE,
        value_count: int = 1,
        **variables: object,
    ) -> tuple[Rank, dict[str, float]]:
        environment = self.environment | {name: str(value) for name, value in variables.items()}
        command = [*launcher, sys.executable, "-c", RANK_SOURCE, value_bytes, value_count]
        rank = self.stack.enter_context(start_process(*command, env=environment))
        return rank, read_state(rank)

    @contextlib.contextmanager
    def pause_servers(self) -> Iterator[None]:
        """Meanwhile every written byte stays in a write buffer."""
        output = run_command(EXECUTABLE, "cluster", "status", "--json", env=self.environment)
        pids = [node["pid"] for node in json.loads(output)["nodes"] if node["role"] == "server"]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)


@pytest.fixture
def job(output_directory: Path) -> Iterator[Job]:
    with contextlib.ExitStack() as stack:
        yield Job(stack, stack.enter_context(start_cluster(output_directory / "cluster")))


def read_state(rank: Rank) -> dict[str, float]:
    assert rank.stdout
    assert rank.stderr
    line = rank.stdout.readline()
    assert line, rank.stderr.read()
    return dict(json.loads(line))


def poll_state(rank: Rank) -> dict[str, float]:
    print(file=rank.stdin, flush=True)
    return read_state(rank)


def wait_until_blocked(ranks: Sequence[Rank]) -> list[dict[str, float]]:
    wait_until(
        lambda: all(poll_state(rank).get("client_write_buffer_waits_total") for rank in ranks)
    )
    time.sleep(0.5)  # A blocked writer polls the budget, and must find it full each time.
    return [poll_state(rank) for rank in ranks]


def finish_ranks(ranks: Sequence[Rank]) -> str:
    """Returns their standard error, once each has committed and read its values back."""
    errors = "".join(rank.communicate(timeout=300)[1] for rank in ranks)
    assert [rank.returncode for rank in ranks] == [0] * len(ranks), errors
    return errors


@pytest.mark.parametrize(
    "layout",
    [
        "0::/system.slice/slurmstepd.scope/job_{job}/step_{step}/user/task_{task}\n",
        "7:memory:/slurm/uid_0/job_{job}/step_{step}/task_{task}\n1:name=systemd:/\n",
    ],
)
def test_tasks_of_one_step_share_an_agent(job: Job, output_directory: Path, layout: str) -> None:
    def start_task(job_id: int, step: int, task: int) -> float:
        path = output_directory / f"cgroup-{job_id}-{step}-{task}"
        path.write_text(layout.format(job=job_id, step=step, task=task))
        launcher = make_namespace_launcher(f"mount --bind {path} /proc/$$/cgroup")
        return job.start_rank(launcher, SLURM_JOB_ID="")[1]["client_agent_pid"]

    pids = [start_task(41, 0, task) for task in range(3)]
    assert len(set(pids)) == 1
    assert len({pids[0], start_task(41, 1, 0), start_task(42, 0, 0)}) == 3


@pytest.mark.parametrize(
    ("setup", "has_own_agents", "warning_count"),
    [("true", False, 0), (PRIVATE_SHM, False, 0), ("true", True, 0), (PRIVATE_SHM, True, 4)],
)
def test_ranks_in_containers_stay_within_one_budget(
    job: Job, setup: str, has_own_agents: bool, warning_count: int
) -> None:
    """Ranks with different timeouts share no agent, like ranks in different network namespaces."""
    ranks = [
        job.start_rank(
            make_namespace_launcher(setup, *PID_NAMESPACE),
            value_count=80,
            EPOCHSTORE_HOST_BUFFER_BYTES=BUDGET_BYTES,
            SLURM_STEP_TASKS_PER_NODE=4,
            SLURM_LOCALID=index,
            TIMEOUT=300 + index * has_own_agents,
        )[0]
        for index in range(4)
    ]
    with job.pause_servers():
        written_bytes = sum(state["written_bytes"] for state in wait_until_blocked(ranks))
    assert 0.75 * BUDGET_BYTES <= written_bytes <= BUDGET_BYTES
    # The agent ends with the PID namespace of the first rank, which started it.
    errors = finish_ranks(ranks[::-1])
    assert errors.count("EPOCHSTORE_HOST_BUFFER_BYTES is divided") == warning_count


def test_clients_of_one_isolated_rank_share_its_part(job: Job) -> None:
    variables = {"EPOCHSTORE_HOST_BUFFER_BYTES": BUDGET_BYTES, "SLURM_STEP_TASKS_PER_NODE": 2}
    launcher = make_namespace_launcher("true", *PID_NAMESPACE)
    clients = [job.start_rank(launcher, MEBIBYTE, 40, **variables)[0] for _ in range(2)]
    with job.pause_servers():
        written_bytes = sum(state["written_bytes"] for state in wait_until_blocked(clients))
    assert written_bytes <= BUDGET_BYTES / 2
    finish_ranks(clients[::-1])


def test_ranks_that_start_late_find_space_for_a_record(job: Job) -> None:
    budget_bytes = 16 * MEBIBYTE
    ranks = [
        job.start_rank(value_count=20, EPOCHSTORE_HOST_BUFFER_BYTES=budget_bytes)[0]
        for _ in range(6)
    ]
    with job.pause_servers():
        wait_until_blocked(ranks[:1])
        assert sum(state["shared_bytes"] for state in wait_until_blocked(ranks)) <= budget_bytes
    finish_ranks(ranks)


def test_small_records_leave_space_for_the_large_ones_of_other_ranks(job: Job) -> None:
    small, *large = start_small_and_large_ranks(job)
    with job.pause_servers():
        for ranks in (large[:1], [small], [small, *large]):
            states = wait_until_blocked(ranks)
        assert sum(state["shared_bytes"] for state in states) <= BUDGET_BYTES
    finish_ranks([small, *large])


def start_small_and_large_ranks(job: Job) -> list[Rank]:
    """Returns one rank with records of 128 KiB, and four with records of 8 MiB."""
    budget = {"EPOCHSTORE_HOST_BUFFER_BYTES": BUDGET_BYTES}
    small = job.start_rank(value_bytes=MEBIBYTE // 8, value_count=600, **budget)[0]
    large = [job.start_rank(value_bytes=8 * MEBIBYTE, value_count=8, **budget)[0] for _ in range(4)]
    return [small, *large]


def test_first_large_records_wait_for_space_in_a_full_budget(job: Job) -> None:
    ranks = start_small_and_large_ranks(job)
    with job.pause_servers():
        wait_until_blocked(ranks[:1])
        assert sum(state["shared_bytes"] for state in wait_until_blocked(ranks)) <= BUDGET_BYTES
    finish_ranks(ranks)


def test_paused_rank_with_the_whole_budget_blocks_no_other(job: Job) -> None:
    small, *large = start_small_and_large_ranks(job)
    with job.pause_servers():
        wait_until_blocked([small])
        small.send_signal(signal.SIGSTOP)
    finish_ranks(large)


def test_idle_rank_sends_its_staged_records_when_its_share_shrinks(job: Job) -> None:
    source = """if True:
        import os, time
        import epochstore
        client = epochstore.connect()
        epoch = client.create_container("idle").open_epoch(1)
        epoch.require_key_value("table").update({str(key): os.urandom(4000) for key in range(1500)})
        print(flush=True)
        deadline = time.monotonic() + 120
        while client.get_metrics()["network_sent_bytes_total"] + client.get_metrics().get(
            "agent_network_sent_bytes_total", 0
        ) < 6_000_000:
            assert time.monotonic() < deadline, "the staged records were not sent"
            time.sleep(0.05)
    """
    budget = {"EPOCHSTORE_HOST_BUFFER_BYTES": str(16 * MEBIBYTE)}
    with start_process(sys.executable, "-c", source, env=job.environment | budget) as idle_rank:
        assert idle_rank.stdout.readline()
        other_rank = job.start_rank(**budget)[0]
        finish_ranks([idle_rank, other_rank])


def test_aborted_staged_records_leave_the_budget(job: Job) -> None:
    source = """if True:
        import os, sys, time
        import epochstore
        client = epochstore.connect()
        epoch = client.create_container("idle").open_epoch(1)
        epoch.require_key_value("table").update({str(key): os.urandom(4000) for key in range(3800)})
        time.sleep(0.5)  # A later acknowledgement would report the usage.
        epoch.abort()
        del epoch
        print(flush=True)
        sys.stdin.read()
    """
    budget = {"EPOCHSTORE_HOST_BUFFER_BYTES": str(16 * MEBIBYTE)}
    with start_process(sys.executable, "-c", source, env=job.environment | budget) as idle_rank:
        assert idle_rank.stdout.readline()
        ranks = [job.start_rank(value_bytes=7 * MEBIBYTE // 2, **budget)[0] for _ in range(3)]
        assert BUDGET_TIMEOUT_WARNING not in finish_ranks([*ranks, idle_rank])


def test_rank_whose_buffer_never_drains_blocks_others_until_a_timeout(job: Job) -> None:
    small, *large = start_small_and_large_ranks(job)
    with job.pause_servers():
        wait_until_blocked([small])
        wait_until(lambda: poll_state(large[0])["shared_bytes"] >= 8 * MEBIBYTE)
    assert BUDGET_TIMEOUT_WARNING in finish_ranks([small, *large])


def test_budget_below_one_record_per_process_is_refused(job: Job) -> None:
    budget = {"EPOCHSTORE_HOST_BUFFER_BYTES": 2 * MEBIBYTE}
    ranks = [job.start_rank(value_bytes=size, **budget)[0] for size in (MEBIBYTE, 1000, 1000)]
    error = ranks[0].communicate(timeout=120)[1]
    assert "LimitExceededError" in error
    assert "BYTES is 2097152, but a record of 1052928 bytes in each of the host's 3" in error
    finish_ranks(ranks[1:])


def test_agent_survives_the_signals_that_announce_a_time_limit(job: Job) -> None:
    rank, state = job.start_rank()
    for signal_number in (signal.SIGUSR1, signal.SIGUSR2):
        os.kill(int(state["client_agent_pid"]), signal_number)
    assert poll_state(rank)["client_agent_pid"] == state["client_agent_pid"]


@pytest.mark.parametrize("value_bytes", [8192, MEBIBYTE])
def test_budget_counts_padding_and_holds_across_an_agent_restart(
    job: Job, value_bytes: int
) -> None:
    rank, state = job.start_rank(
        value_bytes=value_bytes,
        value_count=BUDGET_BYTES // value_bytes + 8,
        EPOCHSTORE_HOST_BUFFER_BYTES=BUDGET_BYTES,
    )
    with job.pause_servers():
        assert BUDGET_BYTES / 2 < wait_until_blocked([rank])[0]["shared_bytes"] <= BUDGET_BYTES
        os.kill(int(state["client_agent_pid"]), signal.SIGKILL)
        wait_until(
            lambda: poll_state(rank)["client_agent_pid"] not in (0, state["client_agent_pid"])
        )
        assert wait_until_blocked([rank])[0]["shared_bytes"] <= BUDGET_BYTES
    finish_ranks([rank])


def test_agent_serves_all_ranks_under_an_address_space_limit(job: Job) -> None:
    launcher = ["prlimit", f"--as={3 << 30}"]
    ranks, states = zip(
        *(job.start_rank(launcher, value_count=8, SLURM_STEP_TASKS_PER_NODE=12) for _ in range(12)),
        strict=True,
    )
    assert len({state.get("client_agent_pid") for state in states}) == 1
    assert finish_ranks(ranks) == ""


def test_process_that_exceeds_the_agents_address_space_learns_why(job: Job) -> None:
    job.start_rank(["prlimit", f"--as={3 << 30}"])
    rank, state = job.start_rank(EPOCHSTORE_HOST_BUFFER_BYTES=4 << 30)
    assert state["client_agent_failures_total"] == 1
    assert finish_ranks([rank]).count("does not fit `ulimit -v`") == 1


def test_agent_divides_a_low_descriptor_limit(job: Job) -> None:
    launcher = ["prlimit", "--nofile=42"]
    ranks, states = zip(
        *(job.start_rank(launcher, 1000, 500, EPOCHSTORE_AGENT_THREADS=8) for _ in range(8)),
        strict=True,
    )
    assert [state.get("client_agent_failures_total", 0) for state in states] == [0] * 7 + [1]
    errors = finish_ranks(ranks)
    assert len(errors.splitlines()) == 1
    assert "`ulimit -n` of 42 allows only 7 processes" in errors
