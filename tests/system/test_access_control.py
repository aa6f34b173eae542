"""Snapshot locks, kinds of credentials and the audit log, on real clusters."""

import datetime
import json
import os
import signal
import time
import tomllib

import pytest
from harness import EXECUTABLE, run_command, run_without_logs, start_cluster, wait_until

import epochstore


def run_cli(*arguments):
    return json.loads(run_command(EXECUTABLE, *arguments, "--json"))


def get_refusal(*arguments):
    return run_command(EXECUTABLE, *arguments, should_succeed=False)


@pytest.fixture
def directory(output_directory, monkeypatch):
    """Has three coordinators, and three containers with an epoch."""
    directory = output_directory / "cluster"
    with start_cluster(directory, coordinator_count=3) as config_path:
        monkeypatch.setenv("EPOCHSTORE_CONFIG", str(config_path))
        for name in ["ocean", "ice", "secret"]:
            write_value(epochstore.connect().create_container(name), 1)
        yield directory


def write_value(container, number):
    with container.open_epoch(number, overwrite=True) as epoch:
        epoch.require_key_value("table")["key"] = str(number).encode()


def read_value(container, **options):
    with container.acquire_snapshot(**options) as snapshot:
        return int(snapshot.open_key_value("table")["key"])


def issue_credential(directory, label, *arguments):
    path = directory / f"{label}.toml"
    run_cli("credential", "issue", *arguments, "--label", label, "--output", path)
    return path


def load_audit_log(directory, index="*", event=None):
    texts = [path.read_text() for path in directory.glob(f"data/coordinator-{index}/audit.log")]
    lines = [json.loads(line) for text in texts for line in text.split("\n")[:-1]]
    return [line for line in lines if event in (None, line["event"])]


def test_job_deletes_only_its_own_unlocked_snapshots(directory):
    path = issue_credential(directory, "job", "ocean", "--access", "read-write")
    container = epochstore.connect(path).open_container("ocean")
    run_cli("snapshot", "create", "ocean", "operator")
    with pytest.raises(epochstore.PermissionDeniedError, match='"job".*"ocean" did not create'):
        container.delete_named_snapshot("operator")
    for name in ["own", "locked"]:
        container.create_named_snapshot(name)
    container.delete_named_snapshot("own")
    run_cli("snapshot", "lock", "ocean", "locked")
    with pytest.raises(epochstore.PermissionDeniedError, match="is locked"):
        container.delete_named_snapshot("locked")
    for command in [("unlock",), ("lock", "--duration", "1ms")]:
        assert "cluster key" in get_refusal(
            "snapshot", *command, "ocean", "locked", "--config", path
        )
    assert "cluster key" in get_refusal(
        "container", "set", "ocean", "--retain-count", 1, "--config", path
    )
    run_cli("snapshot", "delete", "ocean", "operator")
    for number in range(2, 8):
        write_value(container, number)
    assert read_value(container, name="locked") == 1


def test_lock_blocks_deletions_until_it_ends_and_survives_a_rebuilt_log(directory):
    for name in ["ocean", "ice"]:
        run_cli("snapshot", "create", name, "kept")
        assert run_cli("snapshot", "lock", name, "kept")["locked_until"] == "unlock"
    assert "--duration" in get_refusal("snapshot", "lock", "ice", "kept", "--duration", "0s")
    assert "limit" in get_refusal("snapshot", "lock", "ice", "kept", "--duration", "99999999d")
    run_cli("snapshot", "lock", "ice", "kept", "--duration", "1h")
    last_sequence = max(line["sequence"] for line in load_audit_log(directory, event="change"))
    run_cli("cluster", "down")
    with run_without_logs(directory):
        run_cli("cluster", "rebuild-log")
        for name in ["ocean", "ice"]:
            assert "is locked" in get_refusal("snapshot", "delete", name, "kept")
            assert "is locked" in get_refusal("container", "delete", name, "--force")
        run_cli("snapshot", "unlock", "ocean", "kept")
        run_cli("snapshot", "lock", "ice", "kept", "--duration", "100ms")
        time.sleep(0.1)
        for name in ["ocean", "ice"]:
            run_cli("container", "delete", name, "--force")
    assert [line["action"] for line in load_audit_log(directory, event="request")] == [
        "install_log"
    ]
    assert (
        min(line["sequence"] for line in load_audit_log(directory, event="change")) > last_sequence
    )


def test_credential_for_several_containers(directory):
    path = issue_credential(directory, "alice", "ocean", "ice", "--access", "read-write")
    client = epochstore.connect(path)
    containers = [client.open_container(name) for name in ["ocean", "ice"]]
    for container in containers:
        write_value(container, 2)
        assert read_value(container) == 2
    assert [row["name"] for row in run_cli("container", "list", "--config", path)] == [
        "ice",
        "ocean",
    ]
    message = 'credential "alice" (id 1) is valid only for containers "ocean", "ice"'
    for name in ["secret", "missing"]:
        assert message in get_refusal("ls", name, "--config", path)
    run_cli("container", "delete", "ice")
    assert run_cli("credential", "list")[0]["containers"] == ["ocean"]
    with pytest.raises(epochstore.NotFoundError):
        read_value(containers[1])
    write_value(containers[0], 3)
    run_cli("credential", "revoke", 1)
    assert "is revoked" in get_refusal("ls", "ocean", "--config", path)


def test_credential_expires_on_open_connections_and_can_be_extended(directory):
    path = issue_credential(directory, "guest", "ocean", "--lifetime", "1h")
    with epochstore.connect(path).open_container("ocean").acquire_snapshot() as snapshot:
        table = snapshot.open_key_value("table")
        assert table["key"] == b"1"
        run_cli("credential", "renew", 1, "--lifetime", "1s", "--output", path)
        wait_until(lambda: run_cli("credential", "list")[0]["is_expired"])
        assert "has expired" in get_refusal("ls", "ocean", "--config", path)
        with pytest.raises(epochstore.PermissionDeniedError, match='"guest".*"ocean" has expired'):
            table["key"]
        wait_until(lambda: any("server" in line["node"] for line in load_audit_log(directory)))
        assert "--lifetime" in get_refusal("credential", "renew", 1, "--output", path)
        run_cli("credential", "renew", 1, "--lifetime", "none", "--output", path)
        assert read_value(epochstore.connect(path).open_container("ocean")) == 1


def test_reader_releases_its_pin_after_its_credential_has_ended(directory):
    path = issue_credential(directory, "guest", "ocean")
    with epochstore.connect(path).open_container("ocean").acquire_snapshot():
        run_cli("credential", "revoke", 1)
    assert run_cli("snapshot", "list", "ocean") == []


def test_monitoring_credential_reads_status_and_metrics_only(directory):
    path = issue_credential(directory, "prometheus", "--access", "monitor")
    assert run_cli("cluster", "status", "--check", "--config", path)["healthy"]
    metrics = run_command(EXECUTABLE, "metrics", "--config", path)
    assert 'container="secret"' in metrics and "server-2" in metrics
    assert not load_audit_log(directory, event="denial")
    for command in ["ls ocean", "credential list", "snapshot create ocean x", "node drain 0"]:
        assert '"prometheus"' in get_refusal(*command.split(), "--config", path)
    run_cli("credential", "revoke", 1)
    assert "is revoked" in get_refusal("cluster", "status", "--config", path)


def test_audit_log_names_the_principal_escapes_text_and_limits_denials(directory):
    label = 'job "1"\u2028\\'
    path = directory / "job.toml"
    run_cli(
        "credential", "issue", "ocean", "--access", "read-write", "--label", label, "--output", path
    )
    client = epochstore.connect(path)
    client.open_container("ocean").take_over("run-7").snapshot.release()
    for _ in range(50):
        with pytest.raises(epochstore.PermissionDeniedError):
            client.open_container("secret")
    run_cli("container", "delete", "ice")
    run_cli("cluster", "down")

    changes = max((load_audit_log(directory, index, "change") for index in range(3)), key=len)
    assert [(line["action"], line["container"]) for line in changes[3:]] == [
        ("issue_credential", "ocean"),
        ("take_over", "ocean"),
        ("delete_container", "ice"),
    ]
    principal = {"access": "read-write", "credential": 1, "label": label}
    assert (changes[4]["principal"], changes[4]["host"]) == (principal, "127.0.0.1")
    assert changes[4]["request"]["run_id"] == "run-7"
    assert (
        "pin" not in changes[4]["request"] and "client_id" not in changes[4]["request"]["process"]
    )
    assert changes[5]["principal"] == {"access": "cluster-key"}
    assert abs(datetime.datetime.fromisoformat(changes[5]["time"]).timestamp() - time.time()) < 600
    denials = load_audit_log(directory, event="denial")
    assert 20 <= len(denials) < 50
    omissions = load_audit_log(directory, event="omitted_denials")
    assert len(denials) + sum(line["count"] for line in omissions) == 50
    assert all((line["principal"], line["container"]) == (principal, "secret") for line in denials)
    text = "".join(file.read_text("ascii") for file in directory.glob("data/*/audit.log"))
    assert tomllib.loads(path.read_text())["credential"]["secret"] not in text


def test_audit_log_records_writes_with_the_cluster_key(directory):
    path = issue_credential(directory, "job", "ice", "--access", "read-write")
    write_value(epochstore.connect(path).open_container("ice"), 2)
    run_cli("put", "ice", "table", "other", "value", "--replace")
    run_cli("cluster", "down")
    lines = [
        line for line in load_audit_log(directory, event="request") if line["container"] == "ice"
    ]
    assert sorted({line["request"]["epoch"] for line in lines}) == [1, 3]
    for line in lines:
        assert (line["action"], line["principal"]) == ("join_epoch", {"access": "cluster-key"})


def test_every_coordinator_logs_each_change_once_through_failovers(output_directory, monkeypatch):
    directory = output_directory / "cluster"
    monkeypatch.setenv("EPOCHSTORE_CONFIG", str(directory / "cluster.toml"))
    names = []

    def list_names(index):
        return [line["container"] for line in load_audit_log(directory, index, "change")]

    try:
        # The killed leader then misses entries, and returns through a snapshot.
        run_cli("cluster", "up", "--directory", directory, "--set", "log_snapshot_entry_count=4")
        for _ in range(3):
            wait_until(lambda: all(list_names(index) == names for index in range(3)))
            leader = next(
                node for node in run_cli("cluster", "status")["nodes"] if node.get("is_leader")
            )
            # A crash between a line and its cursor would repeat the line.
            cursor_path = directory / f"data/{leader['name']}/audit.cursor"
            wait_until(
                lambda path=cursor_path: (
                    not names or path.exists() and path.read_text().startswith(f"{len(names)} ")
                )
            )
            os.kill(leader["pid"], signal.SIGKILL)
            for _ in range(12):
                names.append(f"container-{len(names)}")
                run_cli("container", "create", names[-1], "--group-count", 1)
            run_cli("cluster", "up")
        wait_until(lambda: all(list_names(index) == names for index in range(3)))

        # A directory in place of the rotated file makes each write fail.
        path = directory / "data/coordinator-0/audit.log"
        path.rename(path.with_suffix(".1"))
        path.mkdir()
        run_cli("container", "create", "last")
        wait_until(lambda: "audit log" in str(run_cli("cluster", "status")["problems"]))
        path.rmdir()
        wait_until(lambda: list_names(0) == ["last"])
        wait_until(lambda: run_cli("cluster", "status")["healthy"])
    finally:
        run_cli("cluster", "down")
