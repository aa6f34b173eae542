"""Runs fixed fault sequences on real clusters, which random episodes rarely or never reach."""

import subprocess
import sys
import tempfile
import time
from argparse import ArgumentParser, Namespace
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from deployment import CONTAINER, Deployment, HarnessError
from faults import log_message
from network import can_create_namespaces

CLIENT_COUNT = 12
# Each is the time that a scenario gives a bug to show. A slow machine can only hide the bug.
DIGEST_DROP_SECONDS = 2
LATE_FRAME_SECONDS = 5
COMMIT_SECONDS = 8


def run_command(deployment: Deployment, *arguments: object) -> subprocess.CompletedProcess[str]:
    return deployment.run_cli(*arguments, "--config", deployment.config_path)


def put_value(deployment: Deployment, value: str) -> None:
    """The key equals the value."""
    deployment.run_until_answered("put", CONTAINER, "table", value, value)


def check_value(deployment: Deployment, expected: str) -> None:
    def is_readable() -> bool:
        result = run_command(deployment, "get", CONTAINER, "table", expected)
        if result.returncode == 0 and result.stdout.strip() != expected:
            raise HarnessError(f"the value is {result.stdout!r}; expected {expected!r}")
        return result.returncode == 0

    deployment.wait_until("readable value", is_readable)


def deliver_late_requests(deployment: Deployment) -> None:
    """A follower relays requests into a partition. Its frames arrive after the clients have
    repeated them at another coordinator, and a later request has undone them."""

    def set_placement(placement: str) -> None:
        deployment.run_until_answered("cluster", "set-placement", placement)

    coordinators = deployment.list_processes("coordinator")
    leader = deployment.find_leader() or coordinators[0]
    follower = next(coordinator for coordinator in coordinators if coordinator is not leader)
    links = [(follower.host, leader.host)]
    deployment.network.set_links_blocked(links, True)
    # Each client chooses a random coordinator.
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(set_placement, ["equal"] * CLIENT_COUNT))
    set_placement("drive-size")
    deployment.network.set_links_blocked(links, False)
    time.sleep(LATE_FRAME_SECONDS)

    def has_last_placement() -> bool:
        placement = deployment.query_cluster("cluster", "status").get("placement")
        if placement == "equal":
            raise HarnessError("a late copy of `set-placement equal` undid a later request")
        return placement is not None

    deployment.wait_until("placement in the status", has_last_placement)


def commit_during_move_within_rack(deployment: Deployment) -> None:
    """The source and the target of a move share a host, which is then the only one with servers."""
    source, *others = deployment.list_processes("server")
    others[0].kill()  # The source then remains a member.
    deployment.add_server(source.host)
    target = deployment.list_processes("server")[-1]
    deployment.run_until_answered("node", "drain", source.index, "--no-wait")

    def has_all_groups() -> bool:
        status = deployment.query_cluster("cluster", "status")
        return any(
            node["name"] == target.get_name()
            and node.get("group_count") == status.get("group_count")
            and node.get("incomplete_group_count") == 0
            for node in status.get("nodes", [])
        )

    deployment.wait_until(f"copy of every group on {target.get_name()}", has_all_groups)
    others[1].kill()
    with ThreadPoolExecutor() as executor:
        commit = executor.submit(run_command, deployment, "put", CONTAINER, "table", "other", "1")
        with suppress(TimeoutError):
            if commit.result(COMMIT_SECONDS).returncode == 0:
                raise HarnessError("an epoch committed with both copies in one failure domain")
        for server in others:
            server.start()
    deployment.wait_until_healthy()
    check_value(deployment, "first")


def damage_manifests(deployment: Deployment) -> None:
    """Every server loses the same one of its two manifest files, after each commit."""
    servers = deployment.list_processes("server")
    for index, file_name in enumerate(("MANIFEST-0", "MANIFEST-0", "MANIFEST-1", "MANIFEST-1")):
        put_value(deployment, f"value-{index}")
        time.sleep(DIGEST_DROP_SECONDS)
        for server in servers:
            server.kill()
        for server in servers:
            assert server.data_directory
            with (server.data_directory / file_name).open("r+b") as file:
                file.write(bytes(8))
            server.start()
        check_value(deployment, f"value-{index}")
        deployment.wait_until_healthy()


SCENARIOS: dict[str, Callable[[Deployment], None]] = {
    "late_requests": deliver_late_requests,
    "move_within_rack": commit_during_move_within_rack,
    "damaged_manifests": damage_manifests,
}


def parse_options() -> Namespace:
    parser = ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--bin-directory", type=lambda path: Path(path).resolve(), required=True)
    parser.add_argument("--timeout-seconds", type=int, default=180)
    parser.set_defaults(
        seed=0, hosts=3, servers_per_host=1, coordinators=3, separate_coordinators=True, settings=[]
    )
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    if not can_create_namespaces():
        print("Skipping the scenario: only root can create its namespaces.")
        return 0
    directory = Path(tempfile.mkdtemp(prefix="epochstore-scenario-"))
    deployment = Deployment(options, directory, uses_namespaces=True)
    has_failed = False
    try:
        deployment.start_cluster()
        deployment.run_until_answered("container", "create", CONTAINER)
        put_value(deployment, "first")
        deployment.wait_until_healthy()
        SCENARIOS[options.scenario](deployment)
        deployment.check_processes()
    except HarnessError as error:
        log_message(f"FAILURE: {error}")
        deployment.save_diagnostics()
        has_failed = True
    finally:
        deployment.close()
    return deployment.conclude_run(has_failed)


if __name__ == "__main__":
    sys.exit(main())
