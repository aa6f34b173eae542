"""Container quotas on a real cluster."""

import json
import uuid
from pathlib import Path

import numpy as np
import pytest
from harness import EXECUTABLE, run_command, wait_until

import epochstore

MEGABYTE = 1_000_000
# Random, since a quota counts bytes after compression.
VALUES = np.random.default_rng(1).integers(0, 256, MEGABYTE, dtype=np.uint8)


def commit_array(container: epochstore.Container, name: str) -> None:
    with container.open_epoch(container.get_next_epoch(), independent=True) as epoch:
        epoch.require_array(name, (MEGABYTE,), dtype="uint8", chunk_shape=(50_000,))[...] = VALUES


def wait_for_usage(container: epochstore.Container, expected_bytes: int) -> None:
    wait_until(lambda: abs(container.get_quota().used_bytes - expected_bytes) < MEGABYTE / 20)


def test_quota_aborts_the_epoch_that_exceeds_it(
    client: epochstore.Client, container: epochstore.Container
) -> None:
    limited = client.create_container(uuid.uuid4().hex, retain_count=1, quota_bytes=3_500_000)
    for name in "abc":
        commit_array(limited, name)
    wait_for_usage(limited, 3 * MEGABYTE)
    # A heartbeat can report the excess before the finish does.
    expected_error = (
        rf'quota_exceeded: container "{limited.name}" has quota_bytes 3500000 and '
        r"used_bytes 30\d{5}, and epoch 4 adds (10|at least (10|[5-9]))\d{5} bytes"
    )
    with pytest.raises(epochstore.EpochAbortedError, match=expected_error):
        commit_array(limited, "d")
    for name in "abcd":
        commit_array(container, name)

    limited.set_quota(1)
    with limited.acquire_snapshot() as snapshot:
        assert snapshot.epoch == 3
        assert np.array_equal(snapshot.open_array("c")[...], VALUES)
        with pytest.raises(epochstore.NotFoundError):
            snapshot.open_array("d")
    with limited.open_epoch(5) as epoch:
        epoch.delete_object("a")
        epoch.open_array("b").resize((MEGABYTE // 2,))
        epoch.open_array("c").punch(slice(0, MEGABYTE // 2))
    wait_for_usage(limited, MEGABYTE)
    limited.set_quota(3_500_000)
    commit_array(limited, "d")


def test_checkpoints_need_room_for_the_retained_epochs_and_one_more(
    client: epochstore.Client,
) -> None:
    container = client.create_container(uuid.uuid4().hex, quota_bytes=3_100_000)
    for _ in range(20):
        commit_array(container, "state")
    container.create_named_snapshot("kept")
    for _ in range(2):
        commit_array(container, "state")
    wait_for_usage(container, 3 * MEGABYTE)
    container.delete_named_snapshot("kept")
    commit_array(container, "state")


def test_pins_of_a_read_only_credential_use_no_quota(
    client: epochstore.Client, output_directory: Path
) -> None:
    container = client.create_container(uuid.uuid4().hex, quota_bytes=3_100_000)
    credential_path = output_directory / "analyst.toml"
    command = EXECUTABLE, "credential", "issue", container.name, "--access", "read-only"
    run_command(*command, "--output", credential_path)
    analyst = epochstore.connect(credential_path).open_container(container.name)
    commit_array(container, "state")
    with analyst.acquire_snapshot() as snapshot:
        for _ in range(5):
            commit_array(container, "state")
        wait_for_usage(container, 2 * MEGABYTE)
        assert np.array_equal(snapshot.open_array("state")[...], VALUES)


def test_created_objects_count(container: epochstore.Container) -> None:
    container.set_quota(1)
    with (
        pytest.raises(epochstore.EpochAbortedError, match="quota_exceeded"),
        container.open_epoch(1) as epoch,
    ):
        epoch.require_array("state", 1)


def test_small_overwrites_at_the_limit_commit(client: epochstore.Client) -> None:
    """They hide too little to start an analysis, so the leader has to request one."""
    container = client.create_container(uuid.uuid4().hex, retain_count=1)
    with container.open_epoch(1) as epoch:
        epoch.require_key_value("table").update({f"{key:05}": bytes(8) for key in range(30_000)})
    commit_array(container, "a")
    container.set_quota(2 * MEGABYTE)
    with pytest.raises(epochstore.EpochAbortedError, match="quota_exceeded"):
        commit_array(container, "b")  # After this refusal, used_bytes is exact.
    container.set_quota(container.get_quota().used_bytes + 20_000)
    for _ in range(30):
        with container.open_epoch(container.get_next_epoch()) as epoch:
            epoch.require_key_value("table")["value"] = VALUES[:2000].tobytes()


def test_keys_and_attributes_count_and_their_deletions_do_not(
    container: epochstore.Container,
) -> None:
    with container.open_epoch(1) as epoch:
        epoch.require_key_value("table")["key"] = b"value"
        epoch.attrs["title"] = "run"
    container.set_quota(1)
    with (
        pytest.raises(epochstore.EpochAbortedError, match="quota_exceeded"),
        container.open_epoch(2) as epoch,
    ):
        epoch.require_key_value("table")["other"] = b""
    with (
        pytest.raises(epochstore.EpochAbortedError, match="quota_exceeded"),
        container.open_epoch(3) as epoch,
    ):
        epoch.attrs["other"] = 1
    with container.open_epoch(4) as epoch:
        del epoch.require_key_value("table")["key"]
        del epoch.attrs["title"]


@pytest.mark.parametrize("agent_mode", ["off", "on"])
def test_epoch_that_never_finishes_is_aborted(
    agent_mode: str, container: epochstore.Container, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("EPOCHSTORE_AGENT", agent_mode)
    container.set_quota(3 * MEGABYTE)
    epoch = epochstore.connect().open_container(container.name).open_epoch(1)
    table = epoch.require_key_value("table")
    for index in range(4):
        table[str(index)] = VALUES.tobytes()
    with pytest.raises(epochstore.EpochAbortedError, match="epoch 1 adds at least"):
        wait_until(lambda: table.update({"key": b""}))


def test_setting_and_showing_the_quota(container: epochstore.Container) -> None:
    def set_quota(text: str, should_succeed: bool = True) -> str:
        command = EXECUTABLE, "container", "set", container.name, f"--quota-bytes={text}"
        return run_command(*command, should_succeed=should_succeed)

    assert container.get_quota() == (None, 0)
    set_quota("5000000000000")
    container.set_retention(3)
    commit_array(container, "a")
    wait_for_usage(container, MEGABYTE)
    shown = json.loads(run_command(EXECUTABLE, "container", "show", container.name, "--json"))
    assert (shown["quota_bytes"], shown["used_bytes"] // 100_000) == (5 * 10**12, 10)
    series = f'epochstore_container_quota_bytes{{container="{container.name}"}} 5000000000000\n'
    assert series in run_command(EXECUTABLE, "metrics")

    for text in ["0", "-1", "1.5", "0GB", "5000PB", str(2**62 + 1)]:
        assert "is not an integer from 1 to" in set_quota(text, should_succeed=False)
    for text in ["1T", "1Gb", "1.5TB", "20000PB"]:
        assert "is not a whole number of kB" in set_quota(text, should_succeed=False)
    for value in [0, -1, 2**62 + 1, 2**64]:
        with pytest.raises(epochstore.Error, match="quota_bytes"):
            container.set_quota(value)
    assert container.get_quota().quota_bytes == 5 * 10**12
    set_quota("none")
    assert container.get_quota().quota_bytes is None
