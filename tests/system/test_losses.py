"""Rollbacks and restart copies after `loss accept`. Each test damages a cluster of its own."""

import contextlib
import functools
import json
import os
import shutil
import signal
import subprocess
import sys
import textwrap
import time
from pathlib import Path

import numpy as np
import pytest
from harness import EXECUTABLE, has_exited, list_pins, make_python_command, run_command, wait_until

import epochstore

MPIEXEC = Path(sys.executable).with_name("mpiexec")


def make_block(step):
    return np.random.default_rng(step).integers(0, 256, 40_000, np.uint8)


def damage_blocks(directory, epochs_by_step):
    """Stops the cluster, and damages every replica of each step's block."""
    for epoch in set(epochs_by_step.values()):
        # It waits until every replica has the epoch. Exit code 6 reports an earlier loss.
        command = [EXECUTABLE, "verify", "ocean", "--epoch", str(epoch)]
        result = subprocess.run(command, capture_output=True)
        assert result.returncode in (0, 6), result.stderr
    run_command(EXECUTABLE, "cluster", "down")
    for path in directory.rglob("*.segment"):
        contents = path.read_bytes()
        for step in epochs_by_step:
            contents = contents.replace(make_block(step)[:16].tobytes(), bytes(16))
        path.write_bytes(contents)


def lose_blocks(directory, epochs_by_step):
    """Damages those blocks, and returns the report of `loss accept`."""
    damage_blocks(directory, epochs_by_step)
    run_command(EXECUTABLE, "cluster", "up")
    for epoch in epochs_by_step.values():
        command = [EXECUTABLE, "verify", "ocean", "--epoch", str(epoch)]
        subprocess.run(command, capture_output=True, check=False)

    def are_all_losses_listed():
        report = json.loads(run_command(EXECUTABLE, "loss", "show", "ocean", "--json"))
        return {loss["first_epoch"] for loss in report["objects"]} == set(epochs_by_step.values())

    wait_until(are_all_losses_listed)
    return json.loads(run_command(EXECUTABLE, "loss", "accept", "ocean", "--json"))


def stop_cluster():
    run_command(EXECUTABLE, "cluster", "down")


def stop_servers():
    """Returns once all servers have exited. The coordinators keep running."""
    for node in json.loads(run_command(EXECUTABLE, "cluster", "status", "--json"))["nodes"]:
        if node["name"].startswith("server"):
            os.kill(node["pid"], signal.SIGTERM)
            wait_until(functools.partial(has_exited, node["pid"]))


@contextlib.contextmanager
def restore_server_disks(directory, servers="*", stop_nodes=stop_cluster):
    """After the block, stops the nodes, and gives the matching servers their earlier disks."""
    paths = list(directory.glob(f"cluster/data/server-{servers}"))
    stop_nodes()
    for path in paths:
        shutil.copytree(path, directory / path.name)
    run_command(EXECUTABLE, "cluster", "up")
    yield
    stop_nodes()
    for path in paths:
        shutil.rmtree(path)
        (directory / path.name).rename(path)


@contextlib.contextmanager
def lose_epoch(directory, epoch, servers="*", stop_nodes=stop_cluster):
    """The block commits `epoch`, which the matching servers then lose."""
    with restore_server_disks(directory, servers, stop_nodes):
        yield
    accept_loss(epoch)


def accept_loss(epoch):
    """Starts the cluster, which may never become healthy, and accepts the loss in `epoch`."""
    run_command(EXECUTABLE, "cluster", "up", "--no-wait")

    def run_step(*arguments):
        return subprocess.run([EXECUTABLE, *arguments], capture_output=True, text=True)

    def is_loss_accepted():
        run_step("loss", "accept", "ocean")
        report = run_step("verify", "ocean", "--epoch", str(epoch), "--json")
        counts = json.loads(report.stdout or "{}")
        return counts.get("data_lost_group_count") and counts["unverified_replica_count"] == 0

    wait_until(is_loss_accepted)


def choose_restart(epoch, *options, should_succeed=True):
    """Returns both output streams of `container set --restart-from`."""
    command = [EXECUTABLE, "container", "set", "ocean", "--restart-from", str(epoch), *options]
    if should_succeed:
        command.append("--force")  # The test process has written earlier epochs, and is alive.
    result = subprocess.run(command, capture_output=True, text=True)
    assert (result.returncode == 0) == should_succeed, result.stderr
    return result.stdout + result.stderr


def write_state(checkpointer, step):
    with checkpointer.open_checkpoint(incremental=True) as epoch:
        epoch.require_array("state", (40_000,), np.uint8)[...] = make_block(step)
    assert not checkpointer.wait_for_checkpoint().is_aborted


def describe_contents(container):
    with container.acquire_snapshot() as snapshot:
        names = [entry.name for entry in snapshot.list_objects()]
        series = snapshot.open_array("series")[...].tolist()
        return names, dict(snapshot.open_key_value("log").items()), dict(snapshot.attrs), series


RELAUNCHES = {
    "checkpointer": """
        from mpi4py import MPI
        with container.start_checkpointer(MPI.COMM_WORLD) as checkpointer:
            assert checkpointer.restart_epoch == 6
            with checkpointer.open_checkpoint() as epoch:
                epoch.require_key_value("log")["step3"] = b"second"
    """,
    "takeover": """
        takeover = container.take_over()
        assert takeover.snapshot.epoch == 6
        with container.open_epoch(takeover.next_epoch) as epoch:
            epoch.require_key_value("log")["step3"] = b"second"
    """,
}


@pytest.mark.parametrize("relaunch", RELAUNCHES)
def test_next_checkpoint_has_nothing_of_the_abandoned_epochs(ocean, output_directory, relaunch):
    with ocean.start_checkpointer() as checkpointer:
        for step in range(1, 6):
            with checkpointer.open_checkpoint(incremental=True) as epoch:
                epoch.require_array(f"mean{step}", (40_000,), np.uint8)[...] = make_block(step)
                epoch.require_array("series", (5,), np.int64)[step - 1] = step
                epoch.require_key_value("log")[f"step{step}"] = b"first"
                epoch.attrs[f"step{step}"] = step
                if step == 4:
                    epoch.delete_object("mean1")
    assert lose_blocks(output_directory, {3: 3})["snapshot"] == "before-loss-2"
    choose_restart(2)

    source = "import epochstore\ncontainer = epochstore.connect().open_container('ocean')\n"
    launcher = [MPIEXEC, "-n", 3] if relaunch == "checkpointer" else []
    run_command(*launcher, sys.executable, "-c", source + textwrap.dedent(RELAUNCHES[relaunch]))
    assert describe_contents(ocean) == (
        ["log", "mean1", "mean2", "series"],
        {"step1": b"first", "step2": b"first", "step3": b"second"},
        {"step1": 1, "step2": 2},
        [1, 2, 0, 0, 0],
    )


def test_restart_uses_the_newest_epoch_if_the_lost_data_was_overwritten(ocean, output_directory):
    with ocean.start_checkpointer() as checkpointer:
        for step in range(1, 6):
            write_state(checkpointer, step)
    assert lose_blocks(output_directory, {3: 3})["snapshot"] == "before-loss-2"
    with ocean.start_checkpointer() as checkpointer:
        assert checkpointer.restart_epoch == ocean.get_committed_epoch() == 5
        assert [pin["epoch"] for pin in list_pins(ocean) if pin.get("pin")] == [5]


def test_array_is_restored_from_the_snapshot_before_a_loss(ocean, output_directory):
    def write_array(container, values):
        with container.open_epoch(container.get_next_epoch(), independent=True) as epoch:
            epoch.require_array("state", 4)[:] = values
        return epoch.number

    def restore_array(epoch_number):
        with ocean.acquire_snapshot(name=f"before-loss-{epoch_number}") as snapshot:
            return write_array(ocean, snapshot.open_array("state")[:])

    def lose_overwrite(epoch_number):
        # A new leader would not report the catalog as unchanged.
        with lose_epoch(output_directory, epoch_number, stop_nodes=stop_servers):
            write_array(epochstore.connect().open_container(ocean.name), 2)

    lose_overwrite(write_array(ocean, 1) + 1)
    restored_epoch = restore_array(1)
    lose_overwrite(restored_epoch + 1)
    restore_array(restored_epoch)
    with ocean.acquire_snapshot() as snapshot:
        assert snapshot.open_array("state")[:].tolist() == [1] * 4


def test_rollback_replaces_and_deletes_lost_attributes(ocean, output_directory):
    with ocean.open_epoch(1) as epoch:
        epoch.attrs["history"] = "first"
    with ocean.open_epoch(2) as epoch:
        epoch.attrs.update({"history": make_block(1)[:200], "comment": make_block(2)[:200]})
    lose_blocks(output_directory, {1: 2, 2: 2})
    with ocean.acquire_snapshot() as snapshot, pytest.raises(epochstore.DataLostError):
        dict(snapshot.attrs)
    ocean.rollback(name="before-loss-1")
    with ocean.acquire_snapshot() as snapshot:
        assert dict(snapshot.attrs) == {"history": "first"}


# Enough objects that some have their definition, and some their data, in each group.
INDEXES = range(24)


def write_objects(epoch, prefix, value):
    for index in INDEXES:
        array = epoch.require_array(f"{prefix}-array{index}", (8,), np.int8, chunk_shape=(1,))
        array[value] = value
        array.attrs[f"attribute{value}"] = value
        epoch.require_key_value(f"{prefix}-table{index}")[f"key{value}"] = b""


def assert_objects_have_only(container, prefix, *values):
    with container.acquire_snapshot() as snapshot:
        for index in INDEXES:
            array = snapshot.open_array(f"{prefix}-array{index}")
            assert array[...].tolist() == [value * (value in values) for value in range(8)]
            assert dict(array.attrs) == {f"attribute{value}": value for value in values}
            table = snapshot.open_key_value(f"{prefix}-table{index}")
            assert list(table) == [f"key{value}" for value in values]


@pytest.mark.parametrize("servers", ["*", "[012]"])
@pytest.mark.parametrize("recovery", ["restart", "rollback"])
def test_names_of_a_lost_epoch_are_absent_after_recovery(
    ocean, output_directory, recovery, servers
):
    with ocean.start_checkpointer() as checkpointer, checkpointer.open_checkpoint() as epoch:
        write_objects(epoch, "old", 1)
    with lose_epoch(output_directory, 2, servers), ocean.open_epoch(2, read_epoch=1) as epoch:
        write_objects(epoch, "new", 2)
        for index in INDEXES:
            epoch.delete_object(f"old-table{index}")

    if recovery == "rollback":
        ocean.rollback(1)
    else:
        choose_restart(1)
    with ocean.start_checkpointer() as checkpointer:
        assert_objects_have_only(ocean, "old", 1)
        with ocean.acquire_snapshot() as snapshot:
            for index in INDEXES:
                with pytest.raises(epochstore.NotFoundError):
                    snapshot.open_array(f"new-array{index}")
        with checkpointer.open_checkpoint() as epoch:
            write_objects(epoch, "new", 3)
            write_objects(epoch, "unused", 4)
    assert_objects_have_only(ocean, "new", 3)
    assert_objects_have_only(ocean, "unused", 4)
    run_command(EXECUTABLE, "export", "ocean", output_directory / "archive")


def roll_back_lost_epoch(container, directory):
    """Commits epoch 1, loses epoch 2, and rolls back to epoch 1 as epoch 3."""
    with container.open_epoch(1) as epoch:
        write_objects(epoch, "old", 1)
    with lose_epoch(directory, 2), container.open_epoch(2) as epoch:
        write_objects(epoch, "old", 2)
    container.rollback(1)


def test_replacement_does_not_end_a_later_loss_of_names(ocean, output_directory):
    roll_back_lost_epoch(ocean, output_directory)
    with lose_epoch(output_directory, 4), ocean.open_epoch(4) as epoch:
        write_objects(epoch, "new", 4)
    # The next job declares the known objects again, and then some that never existed.
    ocean = epochstore.connect().open_container("ocean")
    with ocean.open_epoch(5, independent=True) as epoch:
        write_objects(epoch, "old", 5)
    with ocean.open_epoch(6, independent=True) as epoch:
        write_objects(epoch, "unused", 6)
    with ocean.acquire_snapshot() as snapshot:
        for index in INDEXES:
            with pytest.raises(epochstore.DataLostError):
                snapshot.open_array(f"new-array{index}")


@pytest.mark.parametrize("servers", ["[012]", "[123]"])
def test_intact_replacement_record_does_not_hide_a_later_loss(ocean, output_directory, servers):
    """The two cases lose disjoint groups, so at least one keeps the replacement's record."""
    roll_back_lost_epoch(ocean, output_directory)
    with lose_epoch(output_directory, 4, servers), ocean.open_epoch(4) as epoch:
        write_objects(epoch, "new", 4)
    ocean = epochstore.connect().open_container("ocean")
    ocean.open_epoch(5, independent=True).commit()  # At epoch 4 itself, every listing fails.
    lost_count = 0
    with ocean.acquire_snapshot() as snapshot:
        for index in INDEXES:
            try:
                snapshot.open_array(f"new-array{index}")
            except epochstore.DataLostError:
                lost_count += 1
    assert 0 < lost_count < len(INDEXES)


def test_names_of_older_epochs_are_empty_after_a_restart(ocean, output_directory):
    with ocean.start_checkpointer() as checkpointer:
        with checkpointer.open_checkpoint() as epoch:
            write_objects(epoch, "deleted", 1)
        with checkpointer.open_checkpoint() as epoch:
            for entry in ocean.borrow_snapshot(1).list_objects():
                epoch.delete_object(entry.name)
    with lose_epoch(output_directory, 3, "[012]"), ocean.open_epoch(3) as epoch:
        write_objects(epoch, "new", 3)
    choose_restart(2)
    with ocean.start_checkpointer() as checkpointer, checkpointer.open_checkpoint() as epoch:
        write_objects(epoch, "deleted", 4)
    assert_objects_have_only(ocean, "deleted", 4)


def test_creation_after_a_loss_does_not_erase_an_undecided_epoch(ocean, output_directory):
    roll_back_lost_epoch(ocean, output_directory)
    first, second = (ocean.open_epoch(number, independent=True) for number in (4, 5))
    write_objects(first, "new", 4)
    write_objects(second, "new", 5)
    first.commit()
    second.commit()
    assert_objects_have_only(ocean, "new", 4, 5)


def report_recoverable_loss(directory, epoch=2):
    """The servers report the files of `epoch` as lost, which then get their contents back."""
    files = {path: path.read_bytes() for path in directory.rglob(f"*-{epoch}.*")}

    def overwrite_files(is_intact):
        for path, contents in files.items():
            with path.open("r+b") as file:
                file.write(contents if is_intact else bytes(len(contents)))

    def are_all_losses_listed():
        command = [EXECUTABLE, "verify", "ocean", "--epoch", str(epoch), "--json"]
        result = subprocess.run(command, capture_output=True)
        replica_count = json.loads(result.stdout or "{}").get("verified_replica_count")
        result = subprocess.run(
            [EXECUTABLE, "loss", "show", "ocean", "--json"], capture_output=True
        )
        groups = json.loads(result.stdout or "{}").get("groups")
        return groups and replica_count == 3 * (16 - len(groups))

    overwrite_files(is_intact=False)
    run_command(EXECUTABLE, "cluster", "up", "--no-wait")
    wait_until(are_all_losses_listed)
    overwrite_files(is_intact=True)


@pytest.mark.parametrize("has_snapshot", [False, True])
def test_acceptance_of_a_loss_that_has_ended_does_not_affect_the_restart(
    ocean, output_directory, has_snapshot
):
    for step in 1, 2:
        with ocean.open_epoch(step) as epoch:
            epoch.require_array("state", (40_000,), np.uint8)[...] = make_block(step)
    if has_snapshot:
        ocean.create_named_snapshot("before-loss-1", epoch=1)
    run_command(EXECUTABLE, "verify", "ocean")
    run_command(EXECUTABLE, "cluster", "down")
    report_recoverable_loss(output_directory)
    result = subprocess.run([EXECUTABLE, "loss", "accept", "ocean", "--json"], capture_output=True)
    if b"no server reports lost data" in result.stderr:
        pytest.skip("a periodic salvage has ended the loss first")
    assert result.returncode == 0, result.stderr
    wait_until(lambda: subprocess.run([EXECUTABLE, "verify", "ocean"]).returncode == 0)
    with ocean.take_over(force=True).snapshot as snapshot:
        assert snapshot.epoch == 2
    assert not json.loads(result.stdout)["objects"]
    assert list(ocean.list_named_snapshots()) == ["before-loss-1"]


def test_restart_uses_the_newest_epoch_if_only_the_names_were_recovered(ocean, output_directory):
    with ocean.start_checkpointer() as checkpointer:
        for step in range(1, 5):
            write_state(checkpointer, step)
    damage_blocks(output_directory, {2: 2})
    report_recoverable_loss(output_directory)
    accept_loss(2)
    source = """
        from mpi4py import MPI
        with container.start_checkpointer(MPI.COMM_WORLD) as checkpointer:
            assert checkpointer.restart_epoch == container.get_committed_epoch() == 4
    """
    run_command(MPIEXEC, "-n", 3, *make_python_command(ocean, source))


def test_earlier_loss_of_names_does_not_hide_a_recovered_epoch(ocean, output_directory):
    ocean.open_epoch(1).commit()
    with lose_epoch(output_directory, 2), ocean.open_epoch(2) as epoch:
        write_objects(epoch, "lost", 2)
    ocean = epochstore.connect().open_container("ocean")
    for step in 3, 4:
        with ocean.open_epoch(step, independent=True) as epoch:
            epoch.delete_object("state")
            epoch.require_array("state", (40_000,), np.uint8)[...] = make_block(step)

    def are_all_replicas_verified():
        result = subprocess.run([EXECUTABLE, "verify", "ocean", "--json"], capture_output=True)
        return json.loads(result.stdout or "{}").get("verified_replica_count") == 3 * 16

    wait_until(are_all_replicas_verified)
    run_command(EXECUTABLE, "cluster", "down")
    report_recoverable_loss(output_directory, epoch=4)
    subprocess.run([EXECUTABLE, "loss", "accept", "ocean"], capture_output=True)
    wait_until(are_all_replicas_verified)
    with ocean.take_over(force=True).snapshot as snapshot:
        assert snapshot.epoch == 4


def test_second_loss_does_not_revive_the_lost_names_of_the_first(ocean, output_directory):
    with ocean.start_checkpointer() as checkpointer:
        write_state(checkpointer, 1)
    with lose_epoch(output_directory, 2), ocean.open_epoch(2) as epoch:
        write_objects(epoch, "lost", 2)
    choose_restart(1)
    with ocean.start_checkpointer() as checkpointer:  # Epoch 3 is a copy of epoch 1.
        for step in range(4, 13):
            write_state(checkpointer, step)
    # Epoch 5 is the oldest of the 8 retained checkpoints, so both losses follow one snapshot.
    wait_until(lambda: [entry.epoch for entry in ocean.list_retained_epochs()][:2] == [1, 5])
    damage_blocks(output_directory, {5: 5})
    accept_loss(5)
    assert list(ocean.list_named_snapshots()) == ["before-loss-1"]
    with ocean.start_checkpointer() as checkpointer:
        assert checkpointer.restart_epoch == ocean.get_committed_epoch() == 12


def test_salvage_uses_a_disk_from_before_an_accepted_loss(ocean, output_directory):
    for step in 1, 2:
        with ocean.open_epoch(step) as epoch:
            epoch.require_array(str(step), 40_000, "u1")[:] = make_block(step)
    run_command(EXECUTABLE, "verify", "ocean")
    with restore_server_disks(output_directory, servers="0"):
        lose_blocks(output_directory / "cluster", {2: 2})
        damage_blocks(output_directory / "cluster", {1: 1})
    run_command(EXECUTABLE, "cluster", "up", "--no-wait")

    def is_repaired():
        result = subprocess.run(
            [EXECUTABLE, "verify", "ocean", "--epoch", "1"], capture_output=True
        )
        command = [EXECUTABLE, "cluster", "status", "--json"]
        status = json.loads(subprocess.run(command, capture_output=True).stdout)
        assert "data_lost" not in {problem["kind"] for problem in status["problem_details"]}
        return status["healthy"] and result.returncode == 0

    wait_until(is_repaired)
    with ocean.acquire_snapshot(1) as snapshot:
        assert np.array_equal(snapshot.open_array("1")[...], make_block(1))


def test_acceptance_outlasts_the_release_of_the_epoch_before_the_loss(ocean, output_directory):
    for step in 1, 2:
        with ocean.open_epoch(step) as epoch:
            epoch.require_array(str(step), 40_000, "u1")[:] = make_block(step)
    damage_blocks(output_directory / "cluster", {2: 2})
    run_command(EXECUTABLE, "cluster", "up")
    subprocess.run([EXECUTABLE, "verify", "ocean"], capture_output=True, check=False)
    wait_until(
        lambda: json.loads(run_command(EXECUTABLE, "loss", "show", "ocean", "--json"))["groups"]
    )
    nodes = json.loads(
        subprocess.run([EXECUTABLE, "cluster", "status", "--json"], capture_output=True).stdout
    )["nodes"]
    # The command waits for this server after it has fetched the retained epochs.
    os.kill(nodes[-1]["pid"], signal.SIGSTOP)
    command = [EXECUTABLE, "loss", "accept", "ocean", "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            time.sleep(0.3)
            run_command(EXECUTABLE, "container", "set", "ocean", "--retain-count", "1")
        finally:
            os.kill(nodes[-1]["pid"], signal.SIGCONT)
        output = process.communicate()[0]
    assert process.returncode == 0
    assert [loss["object"] for loss in json.loads(output)["objects"]] == ["2"]
