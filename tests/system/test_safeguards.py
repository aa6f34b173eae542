"""Full servers, leaked pins, and the protections of snapshots and epochs, on running clusters."""

import json
import pickle

import numpy as np
import pytest
from harness import (
    EXECUTABLE,
    get_compression_ratio,
    list_pins,
    make_python_command,
    run_command,
    wait_until,
)

import epochstore

KILLED_READER = "import os\nsnapshot = container.acquire_snapshot()\nos.kill(os.getpid(), 9)"


@pytest.fixture
def small_container(output_directory, monkeypatch):
    """Its servers have 14 MiB each, after their reserve."""
    options = ["--servers", 3, "--coordinators", 1, "--group-count", 16]
    options += ["--set", f"server_capacity_bytes={16 << 20}", "--set", f"segment_bytes={1 << 20}"]
    monkeypatch.setenv("EPOCHSTORE_CONFIG", str(output_directory / "cluster.toml"))
    try:
        run_command(EXECUTABLE, "cluster", "up", "--directory", output_directory, *options)
        yield epochstore.connect().create_container("ocean", retain_count=1)
    finally:
        run_command(EXECUTABLE, "cluster", "down", "--directory", output_directory)


def get_status():
    return json.loads(run_command(EXECUTABLE, "cluster", "status", "--json"))


def wait_for_available_bytes(byte_count):
    wait_until(
        lambda: all(
            node["available_bytes"] > byte_count
            for node in get_status()["nodes"]
            if node["role"] == "server"
        )
    )


def generate_bytes(seed, byte_count):
    """They do not compress."""
    return np.frombuffer(np.random.default_rng(seed).bytes(byte_count), "uint8")


def commit_array(container, name, byte_count):
    with container.open_epoch(container.get_next_epoch(), independent=True) as epoch:
        epoch.require_array(name, byte_count, "uint8")[:] = generate_bytes(epoch.number, byte_count)


def test_held_epochs_leave_room_for_checkpoints(small_container):
    snapshots, refusals = [], []
    for _ in range(10):
        wait_for_available_bytes(2_200_000)
        commit_array(small_container, "state", 2 << 20)
        # The servers report an epoch's size once they have installed it.
        wait_until(lambda: get_status()["degraded_group_count"] == 0)
        try:
            snapshots.append(small_container.acquire_snapshot())
        except epochstore.NoSpaceError as error:
            refusals.append(str(error))
    assert 2 <= len(snapshots) <= 4
    assert all("epoch 1 by pin" in message for message in refusals)
    assert "held_epoch_limit" in [problem["kind"] for problem in get_status()["problem_details"]]
    for snapshot in snapshots:
        assert (snapshot.open_array("state")[:] == generate_bytes(snapshot.epoch, 2 << 20)).all()
        snapshot.release()
    small_container.create_named_snapshot("last")


@pytest.mark.parametrize("mask_epoch_count", [1, 4])
def test_constant_array_reserves_no_space_for_its_decoded_size(small_container, mask_epoch_count):
    zeros = np.zeros(1 << 20)
    for number in range(1, 5):
        with small_container.open_epoch(number, independent=True) as epoch:
            epoch.require_array("state", (1 << 18,), "uint8")[:] = generate_bytes(number, 1 << 18)
            mask = epoch.require_array("mask", (32, zeros.size))
            for index in range(32 if number <= mask_epoch_count else 0):
                mask[index] = zeros
    wait_until(lambda: get_compression_ratio(small_container) > 50)
    with small_container.acquire_snapshot():
        commit_array(small_container, "state", 1 << 18)
        small_container.create_named_snapshot("last")
        assert "no_space" not in [problem["kind"] for problem in get_status()["problem_details"]]


def test_full_cluster_names_the_remedy_and_commits_deletions(small_container):
    names = []
    for byte_count in (4 << 20, 1 << 18, 1 << 14, 1):
        with pytest.raises(epochstore.EpochAbortedError, match="no_space.*delete objects"):
            while True:
                commit_array(small_container, f"output{len(names)}", byte_count)
                names.append(f"output{len(names)}")
    number = small_container.get_next_epoch() - 1
    assert "delete objects" in run_command(EXECUTABLE, "epoch", "show", "ocean", number)
    wait_until(lambda: "no room" in run_command(EXECUTABLE, "cluster", "status"))
    with small_container.acquire_snapshot() as snapshot:
        assert (snapshot.open_array("output0")[:] == generate_bytes(1, 4 << 20)).all()
    with small_container.open_epoch(number + 1, independent=True) as epoch:
        for name in names:
            epoch.delete_object(name)
    wait_for_available_bytes(12 << 20)
    commit_array(small_container, "next", 8 << 20)


def test_credential_prunes_only_its_own_dead_holders(container, output_directory, monkeypatch):
    def list_pin_ids():
        return {pin["pin"] for pin in list_pins(container)}

    commit_array(container, "state", 1)
    alice, bob = output_directory / "alice.toml", output_directory / "bob.toml"
    for path in (alice, bob):
        run_command(EXECUTABLE, "credential", "issue", container.name, "--output", path)
    monkeypatch.setenv("EPOCHSTORE_CONFIG", str(alice))
    with epochstore.connect(alice).open_container(container.name).acquire_snapshot():
        live_pins = list_pin_ids()
        for prune_pins in (
            lambda path: run_command(EXECUTABLE, "snapshot", "prune", "--config", path),
            lambda path: epochstore.connect(path).open_container(container.name),
        ):
            run_command(*make_python_command(container, KILLED_READER), should_succeed=False)
            prune_pins(bob)
            assert len(list_pin_ids()) == 2
            prune_pins(alice)
            assert list_pin_ids() == live_pins


def test_renewal_outlasts_the_original_time_to_live(container):
    commit_array(container, "state", 1)
    renewed = container.acquire_snapshot(time_to_live=2)
    renewed.renew(3600)
    expiring = container.acquire_snapshot(time_to_live=2)
    wait_until(lambda: len(list_pins(container)) < 2)
    renewed.renew()
    with pytest.raises(epochstore.SnapshotReleasedError, match="expired"):
        expiring.renew()
    with pytest.raises(epochstore.InvalidArgumentError, match="no pin of its own"):
        pickle.loads(pickle.dumps(renewed)).renew()


def test_deleting_a_named_snapshot_needs_force(client, container):
    commit_array(container, "state", 1)
    container.create_named_snapshot("spin-up")
    with pytest.raises(epochstore.ConflictError, match="spin-up"):
        client.delete_container(container.name)
    client.delete_container(container.name, force=True)


@pytest.mark.parametrize("has_finished", [True, False])
def test_revoked_rank_learns_the_decision(container, output_directory, has_finished):
    def run_json(*arguments):
        return json.loads(run_command(EXECUTABLE, *arguments, "--json"))

    path = output_directory / "job.toml"
    credential = run_json(
        "credential", "issue", container.name, "--access=read-write", "--output", path
    )
    options = {"run_id": "job", "writer_count": 2}
    revoked_rank = epochstore.connect(path).open_container(container.name).open_epoch(1, **options)
    other_rank = container.open_epoch(1, rank=1, **options)
    if has_finished:
        revoked_rank.commit_async()
        wait_until(lambda: run_json("epoch", "show", container.name, 1)["finished_count"] == 1)
    run_json("credential", "revoke", credential["id"])
    if has_finished:
        assert other_rank.commit() == revoked_rank.commit()
    else:
        with pytest.raises(epochstore.EpochAbortedError, match="revoked"):
            revoked_rank.commit()


def start_killed_launch(container, arguments):
    """As on another host, nothing prunes its pin until a further client opens the container."""
    source = f"""
        import os
        launch = container.{arguments}
        print("restarting", flush=True)
        os._exit(1)
    """
    output = run_command(*make_python_command(container, source), should_succeed=False)
    assert "restarting" in output


def test_quota_names_the_restart_pin_of_a_killed_launch(container):
    container.set_retention(1)
    container.set_quota(5 << 19)
    commit_array(container, "state", 1 << 20)
    start_killed_launch(container, "start_checkpointer()")
    container.take_over(force=True).snapshot.release()
    commit_array(container, "state", 1 << 20)
    [pin] = list_pins(container)
    message = f"quota_exceeded.*epoch 1 by pin {pin['pin']}.*epochstore snapshot release"
    with pytest.raises(epochstore.EpochAbortedError, match=message):
        commit_array(container, "state", 1 << 20)
    run_command(EXECUTABLE, "snapshot", "release", container.name, pin["pin"])
    commit_array(container, "state", 1 << 20)


@pytest.mark.parametrize("method", ["take_over", "start_checkpointer"])
def test_restart_time_to_live_ends_the_pins_of_repeated_kills(container, method):
    container.set_retention(1)
    container.set_quota(5 << 19)
    for _ in range(4):
        commit_array(container, "state", 1 << 20)
        start_killed_launch(container, f"{method}(force=True, restart_time_to_live=2)")
        container.take_over(force=True).snapshot.release()
        wait_until(lambda: not list_pins(container))


def test_borrowed_epoch_0_is_empty(container):
    commit_array(container, "state", 1)
    assert container.borrow_snapshot(0).list_objects() == []
