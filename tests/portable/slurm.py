"""Debian's Slurm on the hosts login, compute1 and compute2."""

import contextlib
import re
import shlex
from pathlib import Path

from guides import TEST_DIRECTORY
from harness import run_command, wait_until
from hosts import USER, Namespaces

COMPUTE_NODES = ["compute1", "compute2"]
FINAL_STATES = {"CANCELLED", "COMPLETED", "FAILED", "NODE_FAIL", "TIMEOUT"}
CONFIG = """
ClusterName=test
SlurmctldHost=login
SlurmUser=root
StateSaveLocation=/run/slurm
SlurmdSpoolDir=/run/slurm
SlurmctldLogFile=/srv/slurmctld.log
SlurmdLogFile=/srv/slurmd-%n.log
MailProg=/bin/true
# A requeued job waits for its old credential to expire.
AuthInfo=cred_expire=10
SchedulerParameters=sched_interval=1
SlurmdParameters=config_overrides
SelectType=select/cons_tres
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
TaskProlog=/srv/task_prolog.sh
NodeName=compute[1-2] CPUs=32
PartitionName=compute Nodes=ALL Default=YES
"""


def start_slurm(hosts: dict[str, Namespaces], shared_directory: Path) -> None:
    """`shared_directory` is the hosts' /srv."""
    sources = [TEST_DIRECTORY / name for name in ("idle_mpi.c", "task_cgroup.c")]
    run_command("gcc", "-shared", "-fPIC", *sources, "-o", shared_directory / "preload.so")
    hosts["login"].run_script(
        """printf '#!/bin/sh\\necho export LD_PRELOAD=/srv/preload.so\\n' >task_prolog.sh
        chmod 755 task_prolog.sh preload.so
        mungekey --keyfile=/srv/munge.key"""
    )
    for name in "login", *COMPUTE_NODES:
        hosts[name].run_script(
            f"""umask 022
            mkdir -p /etc/slurm /run/slurm /run/munge
            echo {shlex.quote(CONFIG)} >/etc/slurm/slurm.conf
            echo CgroupPlugin=cgroup/v1 >/etc/slurm/cgroup.conf
            munged --key-file=/srv/munge.key --log-file=/run/munged.log --seed-file=/run/munged.seed
            {"slurmctld" if name == "login" else "slurmd"}"""
        )
    wait_until(lambda: hosts["login"].run_script("sinfo --noheader --format=%T") == "idle\n")


class Job:
    """A batch job of the unprivileged user."""

    def __init__(self, login: Namespaces, submission_script: str) -> None:
        self.login = login
        self.id = re.search(
            r"Submitted batch job (\d+)", login.run_script(submission_script, USER)
        )[1]

    def get_field(self, name: str) -> str:
        return re.search(rf"\b{name}=(\S*)", self.login.run_script(f"scontrol show job {self.id}"))[
            1
        ]

    def read_output(self) -> str:
        return self.login.run_script(f"cat slurm-{self.id}.out || true", USER)

    def is_active(self) -> bool:
        return self.get_field("JobState") not in FINAL_STATES

    def wait_for_output(self, pattern: str) -> re.Match[str]:
        with contextlib.suppress(AssertionError):  # The assertion below shows the job's output.
            wait_until(lambda: not self.is_active() or re.search(pattern, self.read_output()))
        match = re.search(pattern, self.read_output())
        assert match, (self.get_field("JobState"), self.get_field("Reason"), self.read_output())
        return match

    def wait_for_success(self) -> str:
        """Returns the output of all launches."""
        wait_until(lambda: not self.is_active())
        assert self.get_field("JobState") == "COMPLETED", self.read_output()
        return self.read_output()
