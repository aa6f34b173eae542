"""The Slurm guide, with the tarball and the storage cluster of the operator guide."""

import contextlib
import re
from pathlib import Path

import pytest
from guides import list_examples
from harness import wait_until
from hosts import USER, Namespaces
from site_commands import OPERATOR_ENVIRONMENT, query_cluster
from slurm import COMPUTE_NODES, Job, start_slurm

Hosts = dict[str, Namespaces]
BUILD_COMMANDS, SUBMISSION = list_examples("slurm.md", "sh")
MODEL_SCRIPT, FILES_SCRIPT = list_examples("slurm.md", "bash")
USER_ENVIRONMENT = f"prefix=$HOME/epochstore\n{BUILD_COMMANDS.splitlines()[0]}\n"
BUDGET_BYTES = 16 << 20
AGENT_REPORT = "Ranks: 32, with an agent: 32, agents: 1\n"


@pytest.fixture
def home(hosts: Hosts, directory: Path) -> Path:
    """Starts Slurm, and follows the installation guide, which also compiles the Fortran module."""
    start_slurm(hosts, directory / "srv")
    unpacking, module_build = list_examples("installation.md", "sh")
    removal = 'rm -r "$prefix"/{include/epochstore,lib,lib/pkgconfig,lib/cmake/*}/*fortran*\n'
    # The variable selects MPICH where Debian's default is another MPI.
    build = BUILD_COMMANDS.replace("cmake -S", "cmake -DMPI_EXECUTABLE_SUFFIX=.mpich -S")
    hosts["login"].run_script(
        f"cp /srv/*.tar.gz .\n{unpacking}{removal}{module_build}{build}", USER
    )
    home = directory / "home" / USER
    (home / "model.sh").write_text(MODEL_SCRIPT)
    return home


def create_container(hosts: Hosts, name: str, credential_name: str = "ocean") -> None:
    path = f"/home/{USER}/{credential_name}.toml"
    query_cluster(hosts, f"container create {name}")
    query_cluster(hosts, f"credential issue {name} --access read-write --output {path}")
    hosts["login"].run_script(f"chown {USER} {path}")


def check_equal_to_uninterrupted_run(hosts: Hosts, directory: Path, step_count: int) -> None:
    create_container(hosts, "reference", "reference")
    command = f"EPOCHSTORE_CONFIG=reference.toml build/ocean_model reference {step_count}"
    assert f"Finished step {step_count}\n" in hosts["login"].run_script(command, USER)
    for array in "temperature", "salinity":
        contents = []
        for container in "ocean", "reference":
            command = f"epochstore get {container} {array} --output {container}.npy"
            hosts["login"].run_script(f"{OPERATOR_ENVIRONMENT}\n{command}")
            contents.append((directory / f"srv/{container}.npy").read_bytes())
        is_equal = contents[0] == contents[1]  # pytest would take minutes to show a difference.
        assert is_equal and len(set(contents[0][-4096:])) > 16


def measure_shared_memory(host: Namespaces) -> int:
    """Returns the allocated bytes of all buffers that the host's clients and agents share."""
    byte_counts = {}
    for process in Path(f"/proc/{host.pid}/root/proc").glob("[0-9]*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            maps = (process / "maps").read_text()
            for start, end in re.findall(
                r"^0*(\w+)-0*(\w+) .*/memfd:epochstore", maps, re.MULTILINE
            ):
                status = (process / f"map_files/{start}-{end}").stat()
                byte_counts[status.st_ino] = status.st_blocks * 512
    return sum(byte_counts.values())


def get_epoch_states(hosts: Hosts, container: str) -> dict[int, str]:
    return {row["epoch"]: row["state"] for row in query_cluster(hosts, f"epoch list {container}")}


def fail_node(hosts: Hosts, name: str) -> None:
    hosts[name].run_script("ip link set eth0 down")
    hosts[name].kill_processes()
    # slurmctld would do this by itself after SlurmdTimeout.
    hosts["login"].run_script(f"scontrol update NodeName={name} State=down Reason=failure")


def test_requeue_after_a_node_failure_in_mid_checkpoint(
    hosts: Hosts, home: Path, directory: Path
) -> None:
    create_container(hosts, "ocean")
    # Checkpoints of 67 MB, which the slow link keeps in the buffers for seconds.
    (home / "ocean.nml").write_text("&ocean nx = 2047, ny = 64, nz = 32 /\n")
    hosts["compute1"].run_script(
        "tc qdisc add dev eth0 root tbf rate 100mbit burst 256k latency 50ms"
    )
    job = Job(hosts["login"], USER_ENVIRONMENT + SUBMISSION)
    samples = []

    def is_in_second_checkpoint() -> bool:
        assert job.is_active(), job.read_output()
        samples.append(measure_shared_memory(hosts["compute1"]))
        return get_epoch_states(hosts, "ocean") == {1: "committed", 2: "open"}

    wait_until(is_in_second_checkpoint)
    # The checkpoint must outlast the following steps, which take seconds on a busy machine.
    hosts["compute1"].run_script(
        "tc qdisc change dev eth0 root tbf rate 10mbit burst 256k latency 50ms"
    )
    first_bytes = count_sent_bytes(hosts["compute1"])
    wait_until(
        lambda: (
            is_in_second_checkpoint() and count_sent_bytes(hosts["compute1"]) > first_bytes + 2**20
        )
    )
    process_names = hosts["compute1"].run_script("cat /proc/[0-9]*/comm || true").split()
    cgroup_files = hosts["compute1"].run_script(f"ls /dev/shm/cgroup-{job.id}-0-*").split()
    fail_node(hosts, "compute1")
    assert process_names.count("ocean_model") == len(cgroup_files) == 32
    assert process_names.count("epochstore-agen") == 1
    print(f"at most {max(samples)} bytes were buffered")
    assert BUDGET_BYTES / 2 < max(samples) <= BUDGET_BYTES

    output = job.wait_for_success()
    assert (job.get_field("Restarts"), job.get_field("BatchHost")) == ("1", "compute2")
    assert output.endswith(f"Resuming after step 10\n{AGENT_REPORT}Finished step 40\n")
    assert get_epoch_states(hosts, "ocean")[2] == "aborted"
    check_equal_to_uninterrupted_run(hosts, directory, 40)


def count_sent_bytes(host: Namespaces) -> int:
    return int(host.run_script("cat /sys/class/net/eth0/statistics/tx_bytes"))


def test_last_checkpoint_before_the_time_limit(hosts: Hosts, home: Path, directory: Path) -> None:
    create_container(hosts, "ocean")
    # The job would neither finish nor write a checkpoint without the signal.
    (home / "ocean.nml").write_text("&ocean nx = 2047, checkpoint_interval = 2000000000 /\n")
    submission = "sbatch --nodes 2 --ntasks-per-node 1 model.sh ocean 2000000000"
    job = Job(hosts["login"], USER_ENVIRONMENT + submission)
    wait_until(lambda: query_cluster(hosts, "container show ocean")["is_owned"])
    hosts["login"].run_script(f"scontrol update JobId={job.id} TimeLimit=10")
    step = int(job.wait_for_output(r"Stopped after step (\d+)\n")[1])
    hosts["login"].run_script(f"scontrol update JobId={job.id} TimeLimit=720")
    job.wait_for_output(f"Resuming after step {step}\n")
    assert job.get_field("Restarts") == "1"
    hosts["login"].run_script(f"scancel {job.id}")
    check_equal_to_uninterrupted_run(hosts, directory, step)


def test_restart_files_of_two_nodes(hosts: Hosts, home: Path) -> None:
    create_container(hosts, "restarts")
    (home / "files.sh").write_text(FILES_SCRIPT)
    model = 'cp "$1"/* "$2" && cd "$2" && cat initial >>"rank-$SLURM_PROCID"'
    (home / "model").write_text(f"#!/bin/sh\n{model}\n")
    (home / "model").chmod(0o755)
    script = "mkdir input; echo state >input/initial; epochstore put-files restarts input"
    script += " --assume-closed"
    hosts["login"].run_script(USER_ENVIRONMENT + script, USER)
    for _ in range(2):
        submission = f"sbatch --nodes {len(COMPUTE_NODES)} files.sh"
        Job(hosts["login"], USER_ENVIRONMENT + submission).wait_for_success()
    hosts["login"].run_script(USER_ENVIRONMENT + "epochstore get-files restarts output", USER)
    files = {path.name: path.read_text() for path in (home / "output").iterdir()}
    assert files == {"initial": "state\n", "rank-0": "state\n" * 2, "rank-1": "state\n" * 2}
