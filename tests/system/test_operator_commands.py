"""The operator's commands, in private network namespaces."""

import json
import os
import subprocess
import sys
import tomllib

import pytest
from harness import EXECUTABLE, TIMEOUT_SECONDS


def run_script(directory, source, *launcher):
    """Returns the last line of standard output. A failure raises CalledProcessError."""
    environment = dict(os.environ, PATH=f"{directory}:{EXECUTABLE.parent}:{os.environ['PATH']}")
    output = subprocess.check_output(
        [*launcher, "bash", "-ec", source],
        cwd=directory,
        env=environment,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )
    return output.splitlines()[-1]


def run_isolated_script(directory, source):
    """Runs `source` in private network and PID namespaces, whose processes end with it."""
    launcher = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc"]
    if subprocess.run([*launcher, "ip", "link"], capture_output=True).returncode != 0:
        pytest.skip("the test needs root, namespaces and iproute2")
    prelude = "ip link set lo up; export EPOCHSTORE_CONFIG=$PWD/site/cluster.toml\n"
    return run_script(directory, prelude + source, *launcher)


def test_cluster_is_formatted_without_its_removed_servers(output_directory):
    source = """
        epochstore cluster up --directory site --coordinators 1 --group-count 16
        for id in 0 1 2; do epochstore node add --no-wait; epochstore node remove $id; done
        epochstore cluster down
        rm -r site/data
        epochstore cluster up
    """
    assert "the cluster is healthy" in run_isolated_script(output_directory, source)


def test_replaced_coordinator_exits_with_the_newest_config(output_directory):
    source = """
        epochstore cluster up --directory site --group-count 16
        epochstore coordinator replace 2 --address 192.0.2.1:7400 --listen-address 0.0.0.0:7400
        flock site/data/coordinator-2 true  # Waits until the replaced coordinator has exited.
        timeout 30 epochstore coordinator --id 2 2>&1 || test $? -ne 124
    """
    assert "no address of this host" in run_isolated_script(output_directory, source)


def test_added_data_directory_belongs_to_the_service_user(output_directory):
    source = """
        printf '127.0.0.%s\n' 1 2 3 > hosts.txt
        epochstore cluster init --directory site --hosts hosts.txt --data-directory $PWD/nvme0
        export EPOCHSTORE_CONFIG=$PWD/etc/cluster.toml
        install -D -m 644 site/cluster.toml etc/cluster.toml
        install -m 600 -o 65534 site/cluster.key etc/
        epochstore node format --all
        for id in 0 1 2; do epochstore coordinator --id $id & epochstore server --id $id & done
        until epochstore cluster status --check; do sleep 0.1; done
        epochstore node add --directory site --address 127.0.0.1:7402 --data-directory nvme1/added
        install -m 644 site/cluster.toml etc/
        epochstore node format --all
        stat --format %u nvme1/added
    """
    assert run_isolated_script(output_directory, source) == "65534"


def test_data_directory_of_another_host_ignores_local_symbolic_links(output_directory):
    expected = f"{output_directory}/nvme0/epochstore/server-3"
    source = f"""
        epochstore cluster up --directory site --coordinators 1 --group-count 16
        mkdir local-drive
        ln -s local-drive nvme0
        epochstore node add --address 192.0.2.1:7401 --data-directory {expected}
    """
    run_isolated_script(output_directory, source)
    config = tomllib.loads((output_directory / "site/cluster.toml").read_text())
    assert config["servers"][3]["data_directory"] == expected


AGENT_JOB = r"""
import os, re, signal, subprocess, time
import epochstore

def list_agent_pids():
    return re.findall(r'"epochstore-agen",pid=(\d+)', subprocess.getoutput("ss -xlp"))

container = epochstore.connect().create_container("ocean")
for number in range(1, 61):
    with container.open_epoch(number) as epoch:
        epoch.attrs["number"] = number
    if number == 1:
        subprocess.check_call("epochstore coordinator replace 2 --address 127.0.0.2:7400".split())
        os.kill(int(list_agent_pids()[0]), signal.SIGKILL)
    time.sleep(0.5)
    if number >= 10 and list_agent_pids():
        break
print(len(list_agent_pids()))
"""


def test_job_starts_another_agent_after_a_coordinator_replacement(output_directory):
    (output_directory / "job.py").write_text(AGENT_JOB)
    source = f"""
        epochstore cluster up --directory site --group-count 16
        EPOCHSTORE_AGENT=on {sys.executable} job.py
    """
    assert run_isolated_script(output_directory, source) == "1"


def test_addresses_of_one_machine_are_one_failure_domain(output_directory):
    source = """
        for address in 10.9.0.1 10.9.0.2; do ip address add $address dev lo; done
        printf '%s\\n' 10.9.0.1 10.9.0.2 127.0.0.3 127.0.0.4 > hosts.txt
        epochstore cluster init --directory site --hosts hosts.txt --data-directory $PWD/drive
        epochstore node format --all
        epochstore cluster up
        epochstore cluster status --json > status.json
    """
    run_isolated_script(output_directory, source)
    nodes = json.loads((output_directory / "status.json").read_text())["nodes"]
    domains = [node["failure_domain"] for node in nodes if node["role"] == "server"]
    assert domains == ["10.9.0.1", "10.9.0.1", "127.0.0.3", "127.0.0.4"]


def test_node_refuses_the_empty_mount_point_of_its_default_data_directory(output_directory):
    source = """
        mkdir -p site/data/server-0 drive
        mount -t tmpfs drive drive
        mount --bind drive site/data/server-0
        epochstore cluster up --directory site --coordinators 1 --group-count 16
        epochstore cluster down
        umount --lazy site/data/server-0
        timeout 30 epochstore server --id 0 2>&1 || test $? -ne 124
    """
    assert "mount its drive" in run_isolated_script(output_directory, source)
