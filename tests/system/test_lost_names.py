"""Reads and writes after the loss of a whole epoch, which may have created unknown names."""

import contextlib
import json
import os
import subprocess

import numpy as np
import pytest
from harness import EXECUTABLE, make_python_command, run_command, wait_until
from test_losses import (
    damage_blocks,
    lose_blocks,
    lose_epoch,
    make_block,
    restore_server_disks,
)
from test_read_limits import sum_server_metric

import epochstore

REMAINING_RECORDS_BUG = "journal/bugs/losses/unnamed-records-remain.md"


def get_exit_code(*arguments):
    return subprocess.run([EXECUTABLE, *map(str, arguments)], capture_output=True).returncode


def lose_creation(container, directory):
    """Loses epoch 2, which creates `field`, `table` and a container attribute."""
    container.open_epoch(1).commit()
    with lose_epoch(directory, 2), container.open_epoch(2) as epoch:
        create_objects(epoch)
    return epochstore.connect().open_container("ocean")


def create_objects(epoch):
    field = epoch.require_array("field", (8,), np.int8, chunk_shape=(1,))
    field[...] = 7
    field.attrs["scale_factor"] = 0.5
    epoch.require_key_value("table")["key"] = b"value"
    epoch.attrs["title"] = "lost"


@pytest.mark.parametrize("agent", ["off", "on"])
def test_open_handles_report_the_loss(ocean, output_directory, monkeypatch, agent):
    monkeypatch.setenv("EPOCHSTORE_AGENT", agent)
    ocean.open_epoch(1).commit()
    with lose_epoch(output_directory, 2):
        with ocean.open_epoch(2) as epoch:
            create_objects(epoch)
        snapshot = epochstore.connect().open_container("ocean").acquire_snapshot()
        for _ in range(3):  # The snapshot then has a copy of the catalog.
            field, table = snapshot.open_array("field"), snapshot.open_key_value("table")
    for read in [
        lambda: field[...],
        lambda: table.get("key"),
        lambda: list(table),
        lambda: dict(field.attrs),
        lambda: snapshot.open_array("field")[...],
    ]:
        with pytest.raises(epochstore.DataLostError):
            read()


def test_attributes_stay_lost_when_the_name_is_declared_again(ocean, output_directory):
    ocean = lose_creation(ocean, output_directory)
    with ocean.open_epoch(3, overwrite=True) as epoch:
        epoch.require_array("field", (8,), np.int8)[...] = 3
    with ocean.acquire_snapshot() as snapshot:
        assert snapshot.open_array("field")[...].tolist() == [3] * 8
        with pytest.raises(epochstore.DataLostError):
            dict(snapshot.open_array("field").attrs)


def test_declaration_does_not_mark_an_overlapping_commit_as_lost(ocean, output_directory):
    ocean = lose_creation(ocean, output_directory)
    first, second = (ocean.open_epoch(number, independent=True) for number in (3, 4))
    first.require_key_value("results")["first"] = b"1"
    second.require_key_value("results")["second"] = b"2"
    first.commit()
    with pytest.raises(epochstore.EpochAbortedError, match="has since created it"):
        second.commit()
    with ocean.open_epoch(5, independent=True) as epoch:
        epoch.require_key_value("results")["second"] = b"2"
    with ocean.acquire_snapshot() as snapshot:
        results = snapshot.open_key_value("results")
        assert [results["first"], results["second"]] == [b"1", b"2"]


def test_declaration_does_not_undo_an_overlapping_deletion(ocean, output_directory):
    ocean = lose_creation(ocean, output_directory)
    first, second = (ocean.open_epoch(number, independent=True) for number in (3, 4))
    first.delete_object("table")
    second.require_key_value("table")["new"] = b""
    first.commit()
    try:
        second.commit()
    except epochstore.EpochAbortedError:
        with ocean.open_epoch(5, independent=True) as epoch:
            epoch.require_key_value("table")["new"] = b""
    with ocean.acquire_snapshot() as snapshot:
        assert list(snapshot.open_key_value("table")) == ["new"]


@pytest.mark.parametrize("deleting_rank", [0, 1])
def test_deletion_by_one_rank_ends_the_loss(ocean, output_directory, deleting_rank):
    ocean = lose_creation(ocean, output_directory)
    ranks = [
        ocean.open_epoch(3, run_id="job", rank=rank, writer_count=2, overwrite=True)
        for rank in range(2)
    ]
    ranks[deleting_rank].delete_object("table")
    for index, rank in enumerate(ranks):
        rank.require_key_value("table")[f"rank{index}"] = b""
    for future in [rank.commit_async() for rank in ranks]:
        future.result()
    with ocean.acquire_snapshot() as snapshot:
        table = snapshot.open_key_value("table")
        assert (list(table), table.get("key"), dict(table.attrs)) == (["rank0", "rank1"], None, {})


def test_listings_and_copies_fail_until_the_lost_names_are_discarded(ocean, output_directory):
    ocean = lose_creation(ocean, output_directory)
    run_command(EXECUTABLE, "put", "ocean", "log", "step", "3", "--replace", "--epoch", 3)
    epochstore.connect().create_container("clone")
    with ocean.acquire_snapshot() as snapshot:
        for read in [lambda: list(snapshot.list_objects()), lambda: dict(snapshot.attrs)]:
            with pytest.raises(epochstore.DataLostError, match="loss discard"):
                read()
    commands = [
        ("verify", "ocean"),
        ("export", "ocean", output_directory / "archive"),
        ("container", "rollback", "ocean", "--target", "clone"),
    ]
    assert [get_exit_code(*command) for command in commands] == [6, 6, 6]

    run_command(EXECUTABLE, "loss", "discard", "ocean", "--force")
    assert [get_exit_code(*command) for command in commands] == [0, 0, 0]
    with ocean.open_epoch(ocean.get_next_epoch(), independent=True) as epoch:
        epoch.require_key_value("table")
    with ocean.acquire_snapshot() as snapshot:
        assert [entry.name for entry in snapshot.list_objects()] == ["log", "table"]
        assert dict(snapshot.open_key_value("log").items()) == {"step": b"3"}
        assert (list(snapshot.open_key_value("table")), dict(snapshot.attrs)) == ([], {})


def test_discard_keeps_what_is_readable_and_deletes_lost_definitions(ocean, output_directory):
    with ocean.open_epoch(1) as epoch:
        create_objects(epoch)
    with lose_epoch(output_directory, 2), ocean.open_epoch(2) as epoch:
        create_objects(epoch)
    source = """
        with container.open_epoch(3, overwrite=True) as epoch:
            epoch.require_array("field", (8,), "int8", chunk_shape=(1,))[:4] = 3
            epoch.attrs["step"] = 3
    """
    run_command(*make_python_command(ocean, source))
    run_command(EXECUTABLE, "loss", "discard", "ocean", "--force")
    with ocean.acquire_snapshot() as snapshot:
        assert [entry.name for entry in snapshot.list_objects()] == ["field"]
        assert dict(snapshot.attrs) == {"step": 3}
        assert snapshot.open_array("field")[:4].tolist() == [3] * 4
        with pytest.raises(epochstore.DataLostError):
            snapshot.open_array("field")[4]
    assert get_exit_code("verify", "ocean") == 6


def test_new_file_tree_has_no_lost_data(ocean, output_directory):
    tree = output_directory / "tree"
    tree.mkdir()

    def upload_tree(version):
        for index in range(8):
            (tree / str(index)).write_bytes(np.random.default_rng([version, index]).bytes(4 << 20))
        run_command(EXECUTABLE, "put-files", "ocean", tree)

    upload_tree(1)
    with lose_epoch(output_directory, 2):
        upload_tree(2)
    upload_tree(3)
    run_command(EXECUTABLE, "get-files", "ocean", output_directory / "before_discard")
    run_command("diff", "-r", tree, output_directory / "before_discard")
    with ocean.acquire_snapshot() as snapshot:
        assert len(list(snapshot.open_key_value("_epochstore/file_blocks"))) == 32
    run_command(EXECUTABLE, "loss", "discard", "ocean", "--force")
    run_command(EXECUTABLE, "verify", "ocean")
    run_command(EXECUTABLE, "export", "ocean", output_directory / "archive")
    run_command(EXECUTABLE, "container", "rollback", "ocean", "--target", "clone")
    run_command(EXECUTABLE, "get-files", "clone", output_directory / "restored")
    run_command("diff", "-r", tree, output_directory / "restored")


@pytest.mark.parametrize("lengths", [[1], [8, 1]], ids=["small", "shrunk"])
def test_deletion_ends_the_loss_of_an_array_that_was_declared_again(
    ocean, output_directory, lengths
):
    ocean = lose_creation(ocean, output_directory)
    for length in lengths:
        with ocean.open_epoch(ocean.get_next_epoch(), independent=True) as epoch:
            field = epoch.require_array("field", lengths[:1], np.int8, chunk_shape=(1,))
            field.resize((length,))
    with ocean.open_epoch(ocean.get_next_epoch(), independent=True) as epoch:
        epoch.delete_object("field")
    with ocean.open_epoch(ocean.get_next_epoch(), independent=True) as epoch:
        epoch.require_array("field", (64,), np.int8, chunk_shape=(1,))
    with ocean.acquire_snapshot() as snapshot:
        assert snapshot.open_array("field")[...].tolist() == [0] * 64


@pytest.mark.parametrize("initial_length", [0, 1])
def test_lost_elements_stay_lost_when_the_array_grows_again(
    ocean, output_directory, initial_length
):
    ocean = lose_creation(ocean, output_directory)
    with ocean.open_epoch(3, overwrite=True) as epoch:
        epoch.require_array("field", (initial_length,), np.int8, chunk_shape=(1,)).resize((8,))
    with ocean.acquire_snapshot() as snapshot:
        for index in range(8):
            with pytest.raises(epochstore.DataLostError):
                snapshot.open_array("field")[index]


def test_discard_that_deletes_nothing_does_not_hide_later_epochs(ocean, output_directory):
    source = """
        import numpy
        checkpointer = container.start_checkpointer()
        for step in (1, 2):
            with checkpointer.open_checkpoint() as epoch:
                block = numpy.random.default_rng(step).integers(0, 256, 40_000, "uint8")
                epoch.require_key_value("state")["block"] = block
        checkpointer.finish_run()
    """
    run_command(*make_python_command(ocean, source))
    lose_blocks(output_directory, {2: 2})
    run_command(EXECUTABLE, "loss", "discard", "ocean", "--force")
    run_command(EXECUTABLE, "put", "ocean", "state", "block", "repaired", "--replace")
    with epochstore.connect().open_container("ocean").take_over().snapshot as snapshot:
        assert snapshot.open_key_value("state")["block"] == b"repaired"


REPLACEMENTS = {
    "discard": ("loss", "discard", "ocean", "--force"),
    "rollback": ("container", "rollback", "ocean", "--snapshot", "before-loss-2", "--force"),
}
TABLE_NAMES = [f"table-{index}" for index in range(16)]
LOST_TABLE_NAMES = [f"lost-{name}" for name in TABLE_NAMES]


def fill_tables(epoch):
    for name in TABLE_NAMES:
        epoch.require_key_value(name).update((str(key), os.urandom(2000)) for key in range(100))


def delete_objects(epoch, names):
    for name in names:
        epoch.delete_object(name)


def fill_log(epoch):
    epoch.require_key_value("log").update((str(key), b"") for key in range(200))


def lose_some_groups(container, directory, write_epoch):
    """Loses epoch 3 in the groups that server 3 lacks. `verify` waits for every installation."""
    run_command(EXECUTABLE, "verify", "ocean")
    with lose_epoch(directory, 3, "[012]"):
        with container.open_epoch(3) as epoch:
            write_epoch(epoch)
        run_command(EXECUTABLE, "verify", "ocean")


def run_replacement(name):
    # Ends the run of this process, which would refuse a discard.
    run_command(EXECUTABLE, "put", "ocean", "log", "step", "20", "--replace", "--epoch", 20)
    run_command(EXECUTABLE, *REPLACEMENTS[name])


def release_old_epochs(container):
    for _ in range(8):
        container.open_epoch(container.get_next_epoch(), independent=True).commit()


def lose_epoch_after_deletion(container, directory):
    with container.open_epoch(1) as epoch:
        fill_tables(epoch)
    with container.open_epoch(2) as epoch:
        delete_objects(epoch, TABLE_NAMES)
    lose_some_groups(container, directory, fill_log)
    release_old_epochs(epochstore.connect().open_container("ocean"))
    return epochstore.connect().open_container("ocean")


def list_absent_names(container, names, epoch=None):
    """Omits the names whose catalog group is lost."""
    absent_names = []
    with container.acquire_snapshot(epoch=epoch) as snapshot:
        for name in names:
            with pytest.raises((epochstore.NotFoundError, epochstore.DataLostError)) as error:
                snapshot.open_key_value(name)
            if error.errisinstance(epochstore.NotFoundError):
                absent_names.append(name)
    return absent_names


@pytest.mark.parametrize("replacement", [*REPLACEMENTS, None])
def test_name_that_was_deleted_before_a_loss_is_created_empty(ocean, output_directory, replacement):
    ocean = lose_epoch_after_deletion(ocean, output_directory)
    if replacement:
        run_replacement(replacement)
    absent_names = list_absent_names(ocean, TABLE_NAMES)
    assert absent_names == TABLE_NAMES if replacement else absent_names
    with ocean.open_epoch(ocean.get_next_epoch(), independent=True) as epoch:
        for name in absent_names:
            epoch.require_key_value(name)
    with ocean.acquire_snapshot() as snapshot:
        assert not any(list(snapshot.open_key_value(name)) for name in absent_names)


def create_names_before_the_acceptance(
    container,
    directory,
    deleted_names=(),
    lost_epoch=3,
    damaged_blocks=None,
    is_overlapping=False,
    lost_names=LOST_TABLE_NAMES,
    repeat_count=0,
):
    """Loses `lost_epoch` in some groups, after the next epoch has created TABLE_NAMES.

    With `is_overlapping`, that epoch looks them up before `lost_epoch` commits. `repeat_count`
    further epochs declare them again.
    """

    def create_tables(epoch):
        for name in TABLE_NAMES:
            epoch.require_key_value(name)["new"] = b""

    first = container.open_epoch(lost_epoch)
    delete_objects(first, deleted_names)
    for name in lost_names:
        first.require_key_value(name).update((str(key), os.urandom(2000)) for key in range(100))
    if not is_overlapping:
        first.commit()
    with container.open_epoch(lost_epoch + 1, independent=True) as epoch:
        create_tables(epoch)
        if is_overlapping:
            first.commit()
    for index in range(repeat_count):
        # A new client reads the catalog entries, and the first one has them in its cache.
        writer = container if index == 0 else epochstore.connect().open_container("ocean")
        with writer.open_epoch(lost_epoch + 2 + index, independent=True) as epoch:
            create_tables(epoch)
    run_command(EXECUTABLE, "verify", "ocean")
    damage_blocks(directory, damaged_blocks or {})
    for path in directory.glob(f"cluster/data/server-[012]/*-{lost_epoch}.*"):
        path.unlink()
    run_command(EXECUTABLE, "cluster", "up", "--no-wait")

    def are_all_losses_listed():
        get_exit_code("verify", "ocean")
        report = subprocess.run(
            [EXECUTABLE, "loss", "show", "ocean", "--json"], capture_output=True
        )
        return len(json.loads(report.stdout or "{}").get("groups", [])) == 16

    if damaged_blocks:
        wait_until(are_all_losses_listed)

    def is_loss_accepted():
        get_exit_code("loss", "accept", "ocean")
        report = subprocess.run([EXECUTABLE, "verify", "ocean", "--json"], capture_output=True)
        return json.loads(report.stdout or "{}").get("verified_replica_count") == 3 * 16

    wait_until(is_loss_accepted)


def list_readable_tables(container, names):
    """Returns the keys by name."""
    tables = {}
    with container.acquire_snapshot() as snapshot:
        for name in names:
            with contextlib.suppress(epochstore.DataLostError):
                tables[name] = list(snapshot.open_key_value(name))
    return tables


def test_name_that_was_created_before_the_acceptance_is_not_lost(ocean, output_directory):
    with ocean.open_epoch(1) as epoch:
        fill_tables(epoch)
    with ocean.open_epoch(2) as epoch:
        delete_objects(epoch, TABLE_NAMES[:8])
    create_names_before_the_acceptance(ocean, output_directory, deleted_names=TABLE_NAMES[8:])
    with ocean.acquire_snapshot(epoch=1) as snapshot:
        assert {len(snapshot.open_key_value(name)) for name in TABLE_NAMES} == {100}
    absent_names = list_absent_names(ocean, TABLE_NAMES, epoch=3)
    assert absent_names
    assert list_readable_tables(ocean, TABLE_NAMES) == {name: ["new"] for name in absent_names}
    assert not list_readable_tables(ocean, LOST_TABLE_NAMES)


@pytest.mark.parametrize("repeat_count", [0, 2])
def test_name_that_was_created_after_a_released_lost_epoch_is_not_lost(
    ocean, output_directory, repeat_count
):
    run_command(EXECUTABLE, "container", "set", "ocean", "--retain-count", 1)
    create_names_before_the_acceptance(ocean, output_directory, repeat_count=repeat_count)
    assert list_readable_tables(ocean, TABLE_NAMES) == {name: ["new"] for name in TABLE_NAMES}
    assert not list_readable_tables(ocean, LOST_TABLE_NAMES)


def test_overlapping_creation_does_not_hide_the_loss_of_an_earlier_one(ocean, output_directory):
    run_command(EXECUTABLE, "container", "set", "ocean", "--retain-count", 1)
    ocean.open_epoch(2).commit()
    create_names_before_the_acceptance(
        ocean, output_directory, is_overlapping=True, lost_names=TABLE_NAMES
    )
    assert not list_readable_tables(ocean, TABLE_NAMES)


@pytest.mark.xfail(reason=REMAINING_RECORDS_BUG, strict=True, raises=pytest.fail.Exception)
def test_name_that_was_looked_up_before_a_released_lost_epoch_is_not_lost(ocean, output_directory):
    run_command(EXECUTABLE, "container", "set", "ocean", "--retain-count", 1)
    ocean.open_epoch(2).commit()
    create_names_before_the_acceptance(ocean, output_directory, is_overlapping=True)
    if (tables := list_readable_tables(ocean, TABLE_NAMES)).keys() != set(TABLE_NAMES):
        pytest.fail(f"only {len(tables)} tables are readable")


@pytest.mark.parametrize("replacement", REPLACEMENTS)
def test_name_that_was_created_after_a_second_loss_is_not_lost(
    ocean, output_directory, replacement
):
    lose_creation(ocean, output_directory)
    if replacement == "rollback":
        run_command(EXECUTABLE, "container", "rollback", "ocean", "--epoch", 1, "--force")
    else:
        run_replacement(replacement)
    ocean = epochstore.connect().open_container("ocean")
    first_epoch = ocean.get_next_epoch()
    ocean.open_epoch(first_epoch, independent=True).commit()
    lost_epoch = first_epoch + 1
    create_names_before_the_acceptance(
        ocean, output_directory, lost_epoch=lost_epoch, is_overlapping=True
    )
    absent_names = list_absent_names(ocean, TABLE_NAMES, epoch=lost_epoch)
    assert absent_names
    assert list_readable_tables(ocean, TABLE_NAMES) == {name: ["new"] for name in absent_names}
    assert not list_readable_tables(ocean, LOST_TABLE_NAMES)


def test_lost_value_in_a_catalog_group_does_not_mark_later_names(ocean, output_directory):
    with ocean.open_epoch(2) as epoch:
        epoch.require_key_value("blocks").update((str(key), make_block(2)) for key in range(200))
    create_names_before_the_acceptance(
        ocean, output_directory, damaged_blocks={2: 2}, is_overlapping=True
    )
    absent_names = list_absent_names(ocean, TABLE_NAMES, epoch=3)
    assert absent_names
    assert list_readable_tables(ocean, TABLE_NAMES) == {name: ["new"] for name in absent_names}


def test_overlapping_epochs_create_a_name_deleted_before_a_loss(ocean, output_directory):
    ocean = lose_epoch_after_deletion(ocean, output_directory)
    name = list_absent_names(ocean, TABLE_NAMES)[0]
    epochs = [ocean.open_epoch(number, independent=True) for number in (20, 21)]
    for epoch in epochs:
        epoch.require_key_value(name)[str(epoch.number)] = b""
    for epoch in epochs:
        epoch.commit()
    assert list_readable_tables(ocean, [name]) == {name: ["20", "21"]}


def test_overlapping_epochs_create_names_after_a_loss(ocean, output_directory):
    # No retained epoch has the deleted names, so `loss accept` cannot end their markers.
    run_command(EXECUTABLE, "container", "set", "ocean", "--retain-count", 1)
    with ocean.open_epoch(2) as epoch:
        fill_tables(epoch)
    lose_some_groups(ocean, output_directory, lambda epoch: delete_objects(epoch, TABLE_NAMES))
    ocean = epochstore.connect().open_container("ocean")
    deleted_name = list_absent_names(ocean, TABLE_NAMES)[0]
    new_name = list_absent_names(ocean, [f"new-{index}" for index in range(64)])[0]

    def commit_first_of_two_epochs(name, first_number):
        epochs = [ocean.open_epoch(first_number + offset, independent=True) for offset in (0, 1)]
        for epoch in epochs:
            epoch.require_key_value(name)[str(epoch.number)] = b""
        epochs[0].commit()
        return epochs[1]

    commit_first_of_two_epochs(new_name, 20).commit()
    with pytest.raises(epochstore.EpochAbortedError, match="has since created it"):
        commit_first_of_two_epochs(deleted_name, 22).commit()
    with ocean.acquire_snapshot() as snapshot:
        assert list(snapshot.open_key_value(new_name)) == ["20", "21"]
        assert list(snapshot.open_key_value(deleted_name)) == ["22"]


@pytest.mark.parametrize("replacement", REPLACEMENTS)
def test_replacement_frees_the_data_of_lost_names(ocean, output_directory, replacement):
    with ocean.open_epoch(2) as epoch:
        fill_log(epoch)
    lose_some_groups(ocean, output_directory, fill_tables)
    run_replacement(replacement)
    ocean = epochstore.connect().open_container("ocean")
    with ocean.acquire_snapshot() as snapshot:
        names = {entry.name for entry in snapshot.list_objects()}
    assert not names.issuperset(TABLE_NAMES)
    with ocean.open_epoch(ocean.get_next_epoch(), independent=True) as epoch:
        for name in names:
            epoch.delete_object(name)
    for name in ocean.list_named_snapshots():
        ocean.delete_named_snapshot(name)
    release_old_epochs(ocean)
    wait_until(lambda: ocean.get_quota().used_bytes < 100_000)


def test_concurrent_epochs_create_a_discarded_name(ocean, output_directory):
    ocean = lose_creation(ocean, output_directory)
    run_replacement("discard")
    epochs = [ocean.open_epoch(number, independent=True) for number in (22, 23)]
    for epoch in epochs:
        epoch.require_key_value("results")[str(epoch.number)] = b""
    for epoch in epochs:
        epoch.commit()
    assert list_readable_tables(ocean, ["results"]) == {"results": ["22", "23"]}


def test_loss_survey_is_linear_in_the_lost_epochs(ocean, output_directory):
    epoch_count = 80
    run_command(EXECUTABLE, "container", "set", "ocean", "--retain-count", epoch_count)
    with restore_server_disks(output_directory):
        for number in range(1, epoch_count + 1):
            with ocean.open_epoch(number) as epoch:
                fill_log(epoch)
    run_command(EXECUTABLE, "cluster", "up", "--no-wait")

    def list_lost_groups():
        report = subprocess.run(
            [EXECUTABLE, "loss", "show", "ocean", "--json"], capture_output=True
        )
        return json.loads(report.stdout or "{}").get("groups", [])

    wait_until(lambda: len(list_lost_groups()) == 16)
    initial_count = sum_server_metric("reads_of_incomplete_replicas_total")
    assert list_lost_groups()
    read_count = sum_server_metric("reads_of_incomplete_replicas_total") - initial_count
    # Per epoch and member, it reads the catalog of each group and the replacement's record.
    # A search of all earlier epochs for that record makes over three times as many reads.
    assert 0 < read_count <= 2 * epoch_count * 3 * (16 + 1)
