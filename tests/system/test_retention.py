"""Retention policies, and the listings of retained epochs and named snapshots."""

import json
import os
import sys
import time
import uuid
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from harness import EXECUTABLE, compile_program, make_python_command, run_command, wait_until
from test_guides import read_examples

import epochstore

YEAR_SECONDS = 365 * 86400


def commit_step(container):
    with container.open_epoch(container.get_next_epoch()) as epoch:
        epoch.require_array("state", (4,))[...] = epoch.number


def list_epoch_numbers(container):
    return [entry.epoch for entry in container.list_retained_epochs()]


def test_rule_keeps_an_epoch_readable_until_it_is_removed(client):
    rules = [(YEAR_SECONDS, YEAR_SECONDS)]
    container = client.create_container(uuid.uuid4().hex, retain_by_age=rules)
    assert container.get_retention() == (2, rules)
    assert container.list_retained_epochs() == []
    start_time = datetime.now(UTC) - timedelta(milliseconds=1)
    for _ in range(5):
        commit_step(container)
    assert list_epoch_numbers(container) == [1, 4, 5]
    times = [entry.commit_time for entry in container.list_retained_epochs()]
    assert start_time <= times[0] <= times[1] <= times[2] <= datetime.now(UTC)
    with container.acquire_snapshot(1) as snapshot:
        assert snapshot.open_array("state")[...].tolist() == [1] * 4

    run_command(EXECUTABLE, "container", "set", container.name, "--retain-count", 1)
    assert container.get_retention() == (1, rules)
    assert list_epoch_numbers(container) == [1, 5]
    container.set_retention(1)
    assert list_epoch_numbers(container) == [5]


def test_deferred_replication_retains_an_epoch_until_its_successor_has_three_copies(client):
    with pytest.raises(epochstore.InvalidArgumentError, match="replication"):
        client.create_container(uuid.uuid4().hex, replication="later")
    container = client.create_container(uuid.uuid4().hex, retain_count=1, replication="deferred")
    command = ["container", "show", container.name, "--json"]
    assert json.loads(run_command(EXECUTABLE, *command))["replication"] == "deferred"
    for _ in range(3):
        commit_step(container)
    wait_until(lambda: list_epoch_numbers(container) == [3])


def test_epoch_expires_with_a_commit_after_its_duration(container):
    container.set_retention(1, [(0.05, 0.1)])

    def has_first_epoch_expired():
        commit_step(container)
        return 1 not in list_epoch_numbers(container)

    wait_until(has_first_epoch_expired)
    with pytest.raises(epochstore.SnapshotReleasedError):
        container.acquire_snapshot(1)


@pytest.mark.parametrize(
    ("retain_count", "rules", "message"),
    [
        (0, [], "retain_count is 0"),
        (1, [(0, 1)], "interval is 0 ms"),
        (1, [(-1, 1)], "interval is -1"),
        (1, [(86400, 3600)], "duration 3600000 ms"),
        (1, [(1, YEAR_SECONDS)], "the limit is 4096"),
    ],
)
def test_invalid_policy_changes_nothing(container, retain_count, rules, message):
    with pytest.raises(ValueError, match=message):
        container.set_retention(retain_count, rules)
    assert container.get_retention() == (2, [])


def test_named_snapshots_span_several_pages_and_exclude_pins(container):
    commit_step(container)
    expected = {f"{index:01024}": 1 for index in range(1100)}
    for name in expected:
        container.create_named_snapshot(name)
    with container.acquire_snapshot():
        assert container.list_named_snapshots() == expected


def test_command_line(container):
    def set_rules(text, **options):
        command = ["container", "set", container.name, f"--retain-by-age={text}", "--json"]
        return run_command(EXECUTABLE, *command, **options)

    settings = json.loads(set_rules("90min:24h,1500ms:60s"))
    assert settings["retain_by_age"] == "90min:1d,1500ms:1min"
    assert settings["max_retained_count"] == 2 + 17 + 41
    for text in "1h", "1h:", "1:1d", "1m:1d", "1.5h:1d", "-1h:1d", "1h:1d,", f"1h:{2**63}d", " ":
        assert "INTERVAL:DURATION" in set_rules(text, should_succeed=False)
    assert container.get_retention() == (2, [(5400, 86400), (1.5, 60)])
    assert json.loads(set_rules("none"))["retain_by_age"] == "none"

    for _ in range(3):
        commit_step(container)
    listing = run_command(EXECUTABLE, "epoch", "list", container.name, "--retained", "--json")
    assert [(row["epoch"], row["commit_unix_ms"]) for row in json.loads(listing)] == [
        (epoch, round(1000 * time.timestamp())) for epoch, time in container.list_retained_epochs()
    ]


@pytest.mark.parametrize(
    ("compiler", "source", "package"),
    [
        ("gcc", "c_retention_check.c", "epochstore"),
        ("gfortran", "fortran_retention_check.f90", "epochstore-fortran"),
    ],
)
def test_c_and_fortran(container, install_prefix, output_directory, compiler, source, package):
    container.set_retention(5)
    for epoch in range(1, 6):
        commit_step(container)
        container.create_named_snapshot("é" * epoch)
    source_path = Path(__file__).with_name(source)
    program = compile_program(compiler, source_path, package, install_prefix, output_directory)
    epochs = container.list_retained_epochs()
    assert run_command(program, container.name).splitlines() == [
        *(f"epoch {epoch} {round(1000 * time.timestamp())}" for epoch, time in epochs),
        *(f"snapshot {'é' * epoch} {epoch}" for epoch in range(1, 6)),
        "quota_bytes 5000000000",
        "retain_count 7",
        "rule 1500 60000",
        "rule 86400000 2592000000",
    ]


def test_retention_guide(container):
    environment = os.environ | {"PATH": f"{EXECUTABLE.parent}{os.pathsep}{os.environ['PATH']}"}
    commands = read_examples("retention.md", "sh").replace("ocean", container.name)
    run_command("bash", "-ec", commands, env=environment)
    assert container.get_retention() == (4, [(3600, 86400), (86400, 30 * 86400)])
    # The guide stops the model first.
    model_source = """
        for step in range(1, 9):
            with container.open_epoch(step) as epoch:
                epoch.require_array("temperature", (4,))[...] = 1 if step == 1 else float("nan")
    """
    run_command(*make_python_command(container, model_source))
    run_command(
        sys.executable,
        "-c",
        read_examples("retention.md", "python").replace("ocean", container.name),
    )
    with container.acquire_snapshot() as snapshot:
        assert snapshot.epoch == 9
        assert snapshot.open_array("temperature")[...].tolist() == [1] * 4


def test_larger_retain_count_includes_the_epochs_that_are_still_retained(container):
    container.open_epoch(1).commit()
    container.create_named_snapshot("first")
    for number in (2, 3):
        container.open_epoch(number).commit()
    container.set_retention(3)
    container.delete_named_snapshot("first")
    assert [entry.epoch for entry in container.list_retained_epochs()] == [1, 2, 3]
    container.open_epoch(4).commit()
    assert [entry.epoch for entry in container.list_retained_epochs()] == [2, 3, 4]


def test_larger_retain_count_keeps_the_epochs_of_a_removed_age_rule(container):
    container.set_retention(2, [(0.05, 100)])
    for number in range(1, 6):
        with container.open_epoch(number):
            time.sleep(0.2)
    expected = [entry.epoch for entry in container.list_retained_epochs()]
    container.set_retention(100)
    assert [entry.epoch for entry in container.list_retained_epochs()] == expected
