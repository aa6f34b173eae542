"""Snapshot.get_write_epoch() tells a current object from one that an earlier launch has left."""

import numpy as np
import pytest
from harness import EXECUTABLE, run_command, wait_until
from test_losses import choose_restart

import epochstore


def write_fields(container, *names):
    with container.start_checkpointer() as checkpointer, checkpointer.open_checkpoint() as epoch:
        for name in names:
            epoch.require_array(name, (100_000,))[...] = np.random.default_rng().random(100_000)


def get_write_epochs(container, epoch=None):
    with container.acquire_snapshot(epoch) as snapshot:
        return {
            entry.name: snapshot.get_write_epoch(entry.name) for entry in snapshot.list_objects()
        }


def test_every_kind_of_update_counts(ocean):
    names = ["attribute", "opened", "punched", "recreated", "resized", "untouched", "written"]
    write_fields(ocean, *names)
    ranks = [
        ocean.open_epoch(2, run_id="job", rank=rank, writer_count=2, independent=True)
        for rank in range(2)
    ]
    ranks[0].open_array("attribute").attrs["units"] = "K"
    ranks[0].open_array("punched").punch(slice(5))
    ranks[0].delete_object("recreated")
    ranks[0].require_key_value("recreated")
    ranks[0].open_array("resized").resize((5,))
    ranks[0].open_array("written")[0] = 1
    for name in "opened", "written":
        ranks[1].open_array(name)
    for future in [rank.commit_async() for rank in ranks]:
        future.result()
    assert get_write_epochs(ocean) == dict.fromkeys(names, 2) | {"opened": 1, "untouched": 1}
    assert get_write_epochs(ocean, 1) == dict.fromkeys(names, 1)
    with ocean.acquire_snapshot() as snapshot, pytest.raises(epochstore.NotFoundError):
        snapshot.get_write_epoch("absent")


def test_aborted_epochs_aggregation_and_a_rebuild_change_nothing(ocean):
    run_command(EXECUTABLE, "container", "set", "ocean", "--retain-count", 1)
    write_fields(ocean, "state")
    write_fields(ocean, "state", "tracer")
    epoch = ocean.open_epoch(3, independent=True)
    epoch.open_array("tracer")[0] = 1
    epoch.abort()
    for _ in range(8):
        write_fields(ocean, "state")
    wait_until(lambda: ocean.get_quota().used_bytes < 2_000_000)  # Two of eleven arrays remain.
    run_command(EXECUTABLE, "node", "remove", "server-0")
    run_command(EXECUTABLE, "cluster", "down")
    run_command(EXECUTABLE, "cluster", "up")
    assert get_write_epochs(ocean) == {"state": 11, "tracer": 2}


@pytest.mark.parametrize("copy", ["rollback", "restart", "discard"])
def test_copy_takes_the_place_of_its_source_epoch(ocean, copy):
    write_fields(ocean, "state", "tracer")
    write_fields(ocean, "state")
    if copy == "discard":
        run_command(EXECUTABLE, "loss", "discard", "ocean", "--force")
    else:
        write_fields(ocean, "state", "tracer")
    if copy == "rollback":
        ocean.rollback(2)
    elif copy == "restart":
        choose_restart(2)
    with ocean.start_checkpointer() as checkpointer, checkpointer.open_restart() as snapshot:
        assert snapshot.get_write_epoch("state") == checkpointer.restart_epoch > 2
        assert snapshot.get_write_epoch("tracer") == 1


def test_clone_has_no_epoch_numbers_of_its_source(ocean, output_directory):
    write_fields(ocean, "state", "tracer")
    write_fields(ocean, "state")
    run_command(EXECUTABLE, "container", "rollback", "ocean", "--target", "clone")
    run_command(EXECUTABLE, "export", "ocean", output_directory / "archive")
    run_command(EXECUTABLE, "import", "imported", output_directory / "archive")
    client = epochstore.connect()
    assert get_write_epochs(client.open_container("clone")) == {"state": 1, "tracer": -1}
    assert get_write_epochs(client.open_container("imported")) == {"state": 1, "tracer": -1}


@pytest.mark.parametrize("method", ["clone", "import"])
def test_copies_keep_the_order_and_equality_of_write_epochs(ocean, output_directory, method):
    def copy_container(source, target):
        if method == "clone":
            run_command(EXECUTABLE, "container", "rollback", source, "--target", target)
        else:
            run_command(EXECUTABLE, "export", source, output_directory / target)
            run_command(EXECUTABLE, "import", target, output_directory / target)
        return epochstore.connect().open_container(target)

    write_fields(ocean, "state", "obsolete")
    write_fields(ocean, "state", "tracer")
    write_fields(ocean, "notes")
    copy = copy_container("ocean", "first")
    assert get_write_epochs(copy) == {"notes": 1, "state": -1, "tracer": -1, "obsolete": -2}
    write_fields(copy, "log")
    expected = {"log": 1, "notes": -1, "state": -2, "tracer": -2, "obsolete": -3}
    assert get_write_epochs(copy_container("first", "second")) == expected
