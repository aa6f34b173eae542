"""A job restarts from the highest committed epoch, unless an operator has chosen another one."""

import json
import re
import subprocess
from pathlib import Path

import numpy as np
import pytest
from harness import (
    EXECUTABLE,
    REPOSITORY,
    compile_program,
    list_pins,
    make_python_command,
    run_command,
    start_process,
    wait_until,
)
from test_losses import (
    MPIEXEC,
    accept_loss,
    choose_restart,
    damage_blocks,
    lose_blocks,
    lose_epoch,
    make_block,
)

import epochstore


def open_container():
    return epochstore.connect().open_container("ocean")


def write_block(epoch, step):
    epoch.require_array("state", (40_000,), np.uint8)[...] = make_block(step)


def write_checkpoints(steps, replaces_object=False):
    with open_container().start_checkpointer() as checkpointer:
        for step in steps:
            with checkpointer.open_checkpoint() as epoch:
                if replaces_object:
                    epoch.delete_object("state")  # Also ends a loss of its attributes.
                write_block(epoch, step)
            assert not checkpointer.wait_for_checkpoint().is_aborted


def read_step(snapshot):
    values = snapshot.open_array("state")[...]
    return next(step for step in range(100) if (make_block(step) == values).all())


def load_restart_step():
    with open_container().start_checkpointer() as job, job.open_restart() as snapshot:
        return read_step(snapshot)


def assert_restart_stops():
    committed_epoch = open_container().get_committed_epoch()
    with pytest.raises(epochstore.DataLostError, match="container set --restart-from"):
        load_restart_step()
    assert open_container().get_committed_epoch() == committed_epoch


def get_restart_choice():
    return json.loads(run_command(EXECUTABLE, "container", "show", "ocean", "--json"))[
        "restart_from"
    ]


def list_retained_epochs():
    return [entry.epoch for entry in open_container().list_retained_epochs()]


def remove_epoch_files(directory, epoch):
    for path in directory.glob(f"cluster/data/server-*/**/*-{epoch}.*"):
        path.unlink()


def lose_items(directory, epoch, steps):
    """Loses the blocks of `steps`, which `epoch` has in any kind of record."""
    damage_blocks(directory, dict.fromkeys(steps, epoch))
    run_command(EXECUTABLE, "cluster", "up", "--no-wait")

    def are_all_losses_accepted():
        subprocess.run([EXECUTABLE, "loss", "accept", "ocean"], capture_output=True)
        command = [EXECUTABLE, "verify", "ocean", "--epoch", str(epoch), "--json"]
        report = json.loads(subprocess.run(command, capture_output=True).stdout or "{}")
        return report.get("verified_replica_count") == 3 * 16

    wait_until(are_all_losses_accepted)


def test_choice_retains_its_epoch_and_applies_once(ocean):
    write_checkpoints([1, 2, 3])
    choose_restart(1, "--retain-count", "1")
    run_command(EXECUTABLE, "cluster", "down")
    run_command(EXECUTABLE, "cluster", "up")
    assert (get_restart_choice(), list_retained_epochs()) == (1, [1, 3])
    with ocean.start_checkpointer() as checkpointer:
        assert checkpointer.restart_epoch == 4
        wait_until(lambda: [pin["epoch"] for pin in list_pins(ocean)] == [4])
    assert (load_restart_step(), get_restart_choice(), list_retained_epochs()) == (1, None, [4])
    write_checkpoints([5])
    assert load_restart_step() == 5


def test_choice_can_be_replaced_and_ended(ocean):
    write_checkpoints([1, 2, 3])
    assert "is not committed" in choose_restart(4, should_succeed=False)
    for last_choice in "none", 3:
        choose_restart(1)
        choose_restart(last_choice)
        assert (get_restart_choice(), load_restart_step()) == (None, 3)
    assert ocean.get_committed_epoch() == 3
    choose_restart(1)
    choose_restart(2)
    assert load_restart_step() == 2


def test_rollback_replaces_a_choice_without_copying_it(ocean):
    write_checkpoints([1, 2, 3])
    choose_restart(1)
    assert ocean.rollback(2).epoch == 4
    assert load_restart_step() == 2


def put_step(directory, step, *options, should_succeed=True):
    path = directory / f"output{step}" / f"step{step}"
    path.parent.mkdir(exist_ok=True)
    path.write_text("state")
    command = [EXECUTABLE, "put-files", "ocean", path.parent, "--assume-closed", *options]
    return run_command(*command, should_succeed=should_succeed)


def test_model_that_restored_another_epoch_cannot_end_the_choice(ocean, output_directory):
    for step in 1, 2:
        put_step(output_directory, step)
    choose_restart(1)
    token = run_command(EXECUTABLE, "launch", "ocean", "--run-id", "job").strip()
    for launch in ["--launch", token], []:
        for statement in [], ["--restored-epoch", 2]:
            output = put_step(output_directory, 3, *launch, *statement, should_succeed=False)
            assert "chosen to restart from epoch 1" in output
    assert (get_restart_choice(), ocean.get_next_epoch()) == (1, 3)


def test_model_that_restored_before_a_rollback_cannot_commit(ocean, output_directory):
    for step in 1, 2:
        put_step(output_directory, step)
    run_command(EXECUTABLE, "container", "rollback", "ocean", "--epoch", 1)
    output = put_step(output_directory, 3, "--restored-epoch", 2, should_succeed=False)
    assert "the restart epoch is now 3" in output
    put_step(output_directory, 3, "--restored-epoch", 3)


@pytest.mark.parametrize("replacement", ["choice", "command", "library"])
def test_job_between_two_epochs_is_fenced(ocean, replacement):
    def commit_step(step):
        with ocean.open_epoch(ocean.get_next_epoch(), independent=True) as epoch:
            write_block(epoch, step)

    for step in 1, 2:
        commit_step(step)
    if replacement == "choice":
        choose_restart(1)
    elif replacement == "command":
        run_command(EXECUTABLE, "container", "rollback", "ocean", "--epoch", 1, "--force")
    else:
        command = make_python_command(ocean, "container.rollback(1)")
        assert "ConflictError" in run_command(*command, should_succeed=False)
        run_command(*make_python_command(ocean, "container.rollback(1, force=True)"))
    with pytest.raises(epochstore.FencedError):
        commit_step(3)
    assert load_restart_step() == 1


def test_restart_files_come_from_the_chosen_epoch(ocean, output_directory):
    def restore_names(directory_name, *options):
        directory = output_directory / directory_name
        run_command(EXECUTABLE, "get-files", "ocean", directory, *options)
        return [path.name for path in directory.iterdir()]

    def get_job_script_epoch():
        guide = (REPOSITORY / "docs/guides/slurm.md").read_text()
        command = re.search(r"^epoch=\$\((.*?')\)$", guide, re.MULTILINE | re.DOTALL)[1]
        command = command.replace("epochstore", str(EXECUTABLE)).replace("restarts", "ocean")
        return int(run_command("sh", "-c", command))

    for step in 1, 2, 3:
        put_step(output_directory, step)
    choose_restart(1)
    assert (restore_names("chosen"), get_job_script_epoch()) == (["step1"], 1)
    assert restore_names("explicit", "--epoch", 2) == ["step2"]
    command = [EXECUTABLE, "get-files", "ocean", output_directory / "refused", "--epoch", 3]
    assert "has restart_from 1" in run_command(*command, should_succeed=False)
    put_step(output_directory, 4, "--restored-epoch", 1)
    assert (restore_names("newest"), get_job_script_epoch()) == (["step4"], 4)


def test_choice_is_refused_while_an_increment_is_open(ocean, output_directory):
    write_checkpoints([1, 2])
    lose_blocks(output_directory, {2: 2})
    with ocean.open_epoch(3) as epoch:
        epoch.attrs["step"] = 3
        assert "epoch 3 open" in choose_restart(1, should_succeed=False)
    assert get_restart_choice() is None
    assert_restart_stops()
    choose_restart(1)
    assert load_restart_step() == 1


def test_next_launch_repeats_a_killed_copy(ocean):
    write_checkpoints([1, 2])
    choose_restart(1)
    source = """
        class Communicator:  # Its rank 1 never joins, so the copy stays undecided.
            rank, size = 0, 2

            def Allreduce(self, *arguments):
                pass

        container.start_checkpointer(Communicator())
    """
    with start_process(*make_python_command(ocean, source)) as launch:
        wait_until(lambda: launch.poll() is not None or ocean.get_next_epoch() == 4)
        assert launch.poll() is None, launch.stderr.read()
    assert (get_restart_choice(), ocean.get_committed_epoch()) == (1, 2)
    assert load_restart_step() == 1


def test_restart_stops_for_a_new_choice_if_the_copy_is_lost(ocean, output_directory):
    write_checkpoints([1, 2])
    lose_blocks(output_directory, {2: 2})
    choose_restart(1)
    with lose_epoch(output_directory, 3):
        assert load_restart_step() == 1
    assert_restart_stops()
    choose_restart(1)
    assert load_restart_step() == 1


def test_epoch_with_lost_elements_cannot_be_chosen(ocean, output_directory):
    write_checkpoints(range(1, 6))
    assert lose_blocks(output_directory, {1: 1, 5: 5})["later_snapshots"] == ["before-loss-4"]
    assert_restart_stops()
    for options in [], ["--omit-lost"]:
        assert "data_lost" in choose_restart(1, *options, should_succeed=False)
    choose_restart(1, "--skip-data-check")
    with pytest.raises(epochstore.DataLostError, match="the copy of epoch 1"):
        load_restart_step()
    choose_restart(4)
    assert load_restart_step() == 4


def test_checkpoint_between_lost_names_and_a_lost_block(ocean, output_directory):
    write_checkpoints(range(1, 6), replaces_object=True)
    damage_blocks(output_directory, {5: 5})
    remove_epoch_files(output_directory, 2)
    for number in 5, 2:
        accept_loss(number)
    assert_restart_stops()
    choose_restart(4, "--omit-lost")
    assert load_restart_step() == 4


def test_checkpoint_between_an_earlier_restart_and_a_loss(ocean, output_directory):
    write_checkpoints([1])
    with lose_epoch(output_directory, 2), ocean.open_epoch(2) as epoch:
        epoch.require_key_value("lost")["key"] = b""
    choose_restart(1)
    write_checkpoints(range(4, 13), replaces_object=True)  # Epoch 3 is a copy of epoch 1.
    wait_until(lambda: list_retained_epochs()[:2] == [1, 5])
    damage_blocks(output_directory, {5: 5, 12: 12})
    for number in 12, 5:
        accept_loss(number)
    assert_restart_stops()
    choose_restart(11)
    assert load_restart_step() == 11


def write_steps_after_a_lost_epoch(container, directory):
    """Loses epoch 2 whole. Epochs 3 to 5 rewrite `state`, and add a key and an attribute."""

    def write_step(container, step):
        with container.open_epoch(step, independent=True) as epoch:
            write_block(epoch, step)
            state = epoch.open_array("state")
            state.attrs[f"step{step}"] = epoch.attrs[f"step{step}"] = step
            state.attrs["empty"] = ""
            epoch.require_key_value("log")[f"step{step}"] = b""
            if step == 2:
                epoch.require_key_value("unknown")

    write_step(container, 1)
    with lose_epoch(directory, 2):
        write_step(container, 2)
    for step in 3, 4, 5:
        write_step(open_container(), step)


@pytest.mark.parametrize("recovery", ["restart", "mpi_restart", "command", "python", "fortran"])
def test_omit_lost_recovers_a_checkpoint_with_lost_attributes(
    ocean, output_directory, install_prefix, recovery
):
    write_steps_after_a_lost_epoch(ocean, output_directory)
    assert load_restart_step() == 5  # The job needs nothing that is lost.
    lose_items(output_directory, 5, [5])
    assert_restart_stops()

    rollback = [EXECUTABLE, "container", "rollback", "ocean", "--epoch", "4"]
    assert "--omit-lost" in run_command(*rollback, should_succeed=False)
    assert "--omit-lost" in choose_restart(4, should_succeed=False)
    if recovery.endswith("restart"):
        output = choose_restart(4, "--omit-lost")
    else:
        command = [*rollback, "--omit-lost"]
        if recovery == "python":
            command = make_python_command(ocean, "container.rollback(4, omit_lost=True)")
        elif recovery == "fortran":
            path = Path(__file__).with_name("fortran_omit_lost_check.f90")
            command = [
                compile_program(
                    "gfortran", path, "epochstore-fortran", install_prefix, output_directory
                )
            ]
        output = subprocess.run(command, capture_output=True, text=True, check=True).stderr
    for omission in "any objects", 'any attributes of object "state"', 'any keys of object "log"':
        assert f"{omission} whose names are lost" in output
    if recovery == "mpi_restart":
        source = """
            from mpi4py import MPI
            container.start_checkpointer(MPI.COMM_WORLD).finish_run()
        """
        run_command(MPIEXEC, "-n", 3, *make_python_command(ocean, source))

    with open_container().start_checkpointer() as job, job.open_restart() as snapshot:
        assert (snapshot.epoch, read_step(snapshot)) == (6, 4)
        assert [entry.name for entry in snapshot.list_objects()] == ["log", "state"]
        assert dict(snapshot.attrs) == {"step3": 3, "step4": 4}
        assert dict(snapshot.open_array("state").attrs) == {"empty": "", **snapshot.attrs}
        assert list(snapshot.open_key_value("log")) == ["step3", "step4"]
    assert "epoch 6 is intact" in run_command(EXECUTABLE, "verify", "ocean")


def write_damageable_items():
    """Blocks 2, 3 and 4 are a definition, an attribute and a value. The rest of epoch 2 is kept."""
    write_checkpoints([1])
    with open_container().start_checkpointer() as job, job.open_checkpoint() as epoch:
        write_block(epoch, 20)
        epoch.require_array("tracer", (1,), "S40", fill_value=make_block(2)[:40].tobytes())
        epoch.attrs.update({"history": make_block(3)[:200], "step": 2})
        table = epoch.require_key_value("table")
        table.update({f"key{index:03}": b"" for index in range(100)})
        table["key050"] = make_block(4)[:200].tobytes()


def test_omit_lost_names_what_it_leaves_out(ocean, output_directory):
    write_damageable_items()
    lose_items(output_directory, 2, [2, 3, 4])
    lines = choose_restart(2, "--omit-lost").splitlines()
    assert [line.partition("will omit ")[2] for line in lines if "will omit" in line] == [
        'attribute "history" of the container',
        'key "key050" of object "table"',
        'object "tracer"',
    ]
    with open_container().take_over().snapshot as snapshot:
        assert [entry.name for entry in snapshot.list_objects()] == ["state", "table"]
        assert (read_step(snapshot), dict(snapshot.attrs)) == (20, {"step": 2})
        keys = list(snapshot.open_key_value("table"))
        assert keys == [f"key{index:03}" for index in range(100) if index != 50]


def test_omit_lost_does_not_cover_a_later_loss(ocean, output_directory):
    write_damageable_items()
    assert "will omit" not in choose_restart(2, "--omit-lost")
    lose_items(output_directory, 2, [2])
    with pytest.raises(epochstore.DataLostError, match="--omit-lost"):
        load_restart_step()


def test_discard_needs_a_confirmation_and_no_pending_choice(ocean, output_directory):
    write_damageable_items()
    discard = [EXECUTABLE, "loss", "discard", "ocean"]
    assert "has lost no object" in run_command(*discard)
    lose_items(output_directory, 2, [2, 3])
    output = run_command(*discard, should_succeed=False)
    assert 'would delete object "tracer"\nwould delete attribute "history"' in output
    assert "--force" in output
    choose_restart(1)
    assert "choice is pending" in run_command(*discard, "--force", should_succeed=False)
    assert ocean.get_committed_epoch() == 2

    choose_restart("none")
    assert 'deleted object "tracer"' in run_command(*discard, "--force")
    with open_container().take_over().snapshot as snapshot:
        assert (snapshot.epoch, read_step(snapshot)) == (3, 20)
    assert list(ocean.list_named_snapshots()) == ["before-loss-1"]


def test_restart_after_a_refused_discard_reports_the_lost_object(ocean, output_directory):
    write_damageable_items()
    lose_items(output_directory, 2, [2])
    assert "tracer" in run_command(EXECUTABLE, "loss", "discard", "ocean", should_succeed=False)
    with open_container().start_checkpointer() as job, job.open_restart() as snapshot:
        assert snapshot.epoch == 2
        with pytest.raises(epochstore.DataLostError):
            snapshot.open_array("tracer")
    choose_restart(1)
    assert load_restart_step() == 1


def test_commands_give_a_verdict(ocean, output_directory):
    write_checkpoints([1, 2])
    show = [EXECUTABLE, "loss", "show", "ocean"]
    assert run_command(*show) == "no server reports lost data of ocean\n"
    output = run_command(EXECUTABLE, "verify", "ocean")
    assert output.startswith("epoch 2 is intact: all 48 replicas of its 16 groups agree")
    damage_blocks(output_directory, {2: 2})
    run_command(EXECUTABLE, "cluster", "up")
    assert "epoch 2 is damaged" in run_command(EXECUTABLE, "verify", "ocean", should_succeed=False)
    wait_until(lambda: "epoch 1 is the last one before the loss" in run_command(*show))
    assert "--restart-from" in run_command(EXECUTABLE, "loss", "accept", "ocean")
    assert "no server reports a new loss" in run_command(*show)


def test_job_that_started_before_the_choice_cannot_end_it(ocean):
    write_checkpoints([1, 2])
    job = open_container().start_checkpointer()
    assert "is running" in choose_restart(1, should_succeed=False)
    assert get_restart_choice() is None
    choose_restart(1)
    with pytest.raises(epochstore.FencedError), job, job.open_checkpoint() as epoch:
        write_block(epoch, 3)
    assert load_restart_step() == 1
