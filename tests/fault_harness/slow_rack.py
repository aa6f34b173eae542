"""A rack fails, is rebuilt and returns, while one server of another rack has a slow link."""

from itertools import pairwise

from check_history import load_events
from deployment import Deployment, HarnessError
from faults import log_message

HEALTHY_RATE = "24mbit"
SLOW_RATE = "10mbit"
SLOW_HOST = 0
FAILING_HOST = 1


def limit_links(deployment: Deployment, is_limited: bool) -> None:
    for host in range(deployment.options.hosts):
        rate = SLOW_RATE if host == SLOW_HOST else HEALTHY_RATE
        deployment.network.limit_inbound_rate(host, rate if is_limited else None)


def fail_rack_beside_slow_server(deployment: Deployment) -> None:
    """The job is running, and limit_links() was called before its start."""

    def wait_for_server(host: int, description: str, field: str, expected: object) -> None:
        names = {server.get_name() for server in servers if server.host == host}

        def has_expected_value() -> bool:
            nodes = deployment.query_cluster("cluster", "status").get("nodes", [])
            return any(node["name"] in names and node.get(field) == expected for node in nodes)

        deployment.wait_until(f"{description} of host {host}", has_expected_value)

    servers = deployment.list_processes("server")
    rack = [server for server in servers if server.host == FAILING_HOST]
    wait_for_server(SLOW_HOST, "slow verdict", "is_slow", True)
    deployment.wait_for_progress()
    log_message(f"host {FAILING_HOST} fails")
    deployment.record_event("fault", action="kill", may_abort=False)
    for server in rack:
        server.kill()
    deployment.wait_until(
        "rebuild", lambda: deployment.query_cluster("cluster", "status").get("moving_group_count")
    )
    deployment.wait_for_progress()
    if not deployment.options.rack_returns_early:
        log_message("waiting for the rebuild")
        # The slow server has no idle time in which to copy its own new groups.
        for host in range(FAILING_HOST + 1, deployment.options.hosts):
            wait_for_server(host, "end of the rebuild", "incomplete_group_count", 0)
    log_message(f"host {FAILING_HOST} returns")
    for server in rack:
        server.start()
    wait_for_server(FAILING_HOST, "state up", "state", "up")
    deployment.record_event("recovered", epoch=deployment.wait_for_progress())
    limit_links(deployment, False)
    check_commit_gaps(deployment)


def check_commit_gaps(deployment: Deployment) -> None:
    """An abort also ends a gap: the workload aborts epochs, and the checker explains each abort."""
    decision_times: dict[int, int] = {}
    for event in load_events([deployment.directory / "history"]):
        if event["type"] in ("commit", "abort"):
            time = event["time"]
            decision_times[event["epoch"]] = min(decision_times.get(event["epoch"], time), time)
    gaps = [(end - start) / 1e9 for start, end in pairwise(sorted(decision_times.values()))]
    log_message(f"seconds between commits: {[round(gap, 1) for gap in gaps]}")
    if max(gaps) > (max_seconds := deployment.options.slow_rack_gap_seconds):
        raise HarnessError(f"no commit for {max(gaps):.1f} s; expected at most {max_seconds} s")
