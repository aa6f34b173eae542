"""Conflicts, takeovers and the checkpointer. Each run has a client of its own."""

import os
import signal
import sys
import textwrap
import uuid
from pathlib import Path
from subprocess import DEVNULL

import numpy as np
import pytest
from harness import (
    EXECUTABLE,
    TIMEOUT_SECONDS,
    compile_program,
    list_pins,
    make_python_command,
    run_command,
    start_cluster,
    start_process,
    wait_until,
)

import epochstore

MPIEXEC = Path(sys.executable).with_name("mpiexec")

UPDATES = {
    "element": lambda epoch: epoch.open_array("uvel1").__setitem__(0, 5),
    "other element": lambda epoch: epoch.open_array("uvel1").punch(3),
    "other array": lambda epoch: epoch.open_array("uvel2").__setitem__(0, 5),
    "resize": lambda epoch: epoch.open_array("uvel1").resize((8,)),
    "declaration": lambda epoch: epoch.require_array("uvel1", (4,)),
    "attribute": lambda epoch: epoch.open_array("uvel1").attrs.update({"step": 1}),
    "container attribute": lambda epoch: epoch.attrs.update({"step": 1}),
    "key": lambda epoch: epoch.require_key_value("metadata").update({"step": b"1"}),
    "other key": lambda epoch: epoch.require_key_value("metadata").update({"title": b"1"}),
    "key deletion": lambda epoch: epoch.require_key_value("metadata").delete_keys(["step"]),
    "object deletion": lambda epoch: epoch.delete_object("metadata"),
}


def connect_again(container):
    return epochstore.connect().open_container(container.name)


def commit_update(container, update, **options):
    with container.open_epoch(container.get_next_epoch(), **options) as epoch:
        UPDATES[update](epoch)


@pytest.fixture
def model(container):
    """A run that has committed epoch 1."""
    with container.open_epoch(1) as epoch:
        epoch.require_array("uvel1", (4,))[...] = 1
        epoch.require_array("uvel2", (4,))[...] = 1
    return container


@pytest.mark.parametrize(
    ("other_update", "own_update", "is_conflict"),
    [
        ("other element", "element", True),
        ("resize", "element", True),
        ("attribute", "attribute", True),
        ("container attribute", "container attribute", True),
        ("key deletion", "key", True),
        ("object deletion", "key", True),
        ("key", "object deletion", True),
        ("other array", "element", False),
        ("declaration", "element", False),
        ("attribute", "element", False),
        ("attribute", "container attribute", False),
        ("other key", "key", False),
    ],
)
@pytest.mark.parametrize("commits_before_join", [True, False])
def test_conflict_needs_a_common_item(
    model, other_update, own_update, is_conflict, commits_before_join
):
    other_epoch = connect_again(model).open_epoch(2, read_epoch=1)
    UPDATES[other_update](other_epoch)
    if commits_before_join:
        other_epoch.commit()
    own_epoch = model.open_epoch(3)
    other_epoch.commit()
    model.wait_for_epoch(2)
    UPDATES[own_update](own_epoch)
    if not is_conflict:
        assert own_epoch.commit().epoch == 3
        return
    with pytest.raises(epochstore.EpochAbortedError, match="conflict: its read_epoch is 0"):
        own_epoch.commit()
    with pytest.raises(epochstore.EpochAbortedError, match="conflict"):
        commit_update(model, own_update)
    commit_update(model, own_update, read_epoch=2)


def test_explicit_base_conflicts_with_any_update_and_independent_with_none(model):
    commit_update(connect_again(model), "element", overwrite=True)
    with pytest.raises(epochstore.EpochAbortedError, match="conflict"):
        commit_update(model, "key", base_epoch=1)
    with pytest.raises(epochstore.EpochAbortedError, match="epoch 3, which was aborted"):
        commit_update(model, "key", base_epoch=3)
    with pytest.raises(epochstore.InvalidArgumentError, match="base_epoch 99"):
        commit_update(model, "key", base_epoch=99)
    commit_update(model, "element", independent=True)
    commit_update(model, "element", base_epoch=5)


def test_read_epoch_is_the_lowest_of_the_ranks_and_covers_abbreviated_write_sets(model):
    commit_update(connect_again(model), "element", overwrite=True)
    other_rank = connect_again(model)
    # Rank 1 first misses, and then hits, the coordinator's cache of write sets.
    for number in 3, 4:
        job = {"run_id": "job", "writer_count": 2}
        future = model.open_epoch(number, rank=0, **job).commit_async()
        epoch = other_rank.open_epoch(number, rank=1, read_epoch=2, **job)
        UPDATES["element"](epoch)
        epoch.attrs.update({f"parameter{index}": index for index in range(50)})
        with pytest.raises(epochstore.EpochAbortedError, match=r'conflict.*object "uvel1"'):
            epoch.commit()
        assert isinstance(future.exception(), epochstore.EpochAbortedError)


def test_takeover_fences_undecided_epochs_and_needs_force_while_the_owner_lives(model):
    interrupted = model.open_epoch(2, independent=True)
    finished = model.open_epoch(3, independent=True).commit_async()
    owner, successor = connect_again(model), connect_again(model)
    takeover = owner.take_over()
    assert (takeover.snapshot.epoch, takeover.next_epoch) == (1, 4)
    assert isinstance(finished.exception(), epochstore.FencedError)
    with pytest.raises(epochstore.FencedError):
        interrupted.commit()
    with pytest.raises(epochstore.FencedError):
        model.open_epoch(4)
    with pytest.raises(epochstore.ConflictError, match=f"pid {os.getpid()}.*force"):
        successor.take_over()
    commit_update(owner, "element")
    successor.release_ownership(successor.take_over(force=True))
    with pytest.raises(epochstore.FencedError):
        commit_update(owner, "element")
    commit_update(connect_again(model), "element", overwrite=True)


def test_takeover_of_a_paused_owner_needs_no_force_after_writer_timeout(client):
    container = client.create_container(uuid.uuid4().hex, writer_timeout=3)
    source = """
        checkpointer = container.start_checkpointer()
        print(flush=True)
        input()
        checkpointer.open_checkpoint()
    """
    with start_process(*make_python_command(container, source)) as process:
        process.stdout.readline()
        with pytest.raises(epochstore.ConflictError):
            container.take_over()
        process.send_signal(signal.SIGSTOP)
        assert container.take_over().owner_generation == 2
        process.send_signal(signal.SIGCONT)
        assert "FencedError" in process.communicate("\n", timeout=TIMEOUT_SECONDS)[1]


@pytest.mark.parametrize(
    "source", ["container.open_epoch(1).commit()", "checkpointer = container.start_checkpointer()"]
)
def test_put_is_refused_only_while_a_job_runs(container, source):
    command = EXECUTABLE, "put", container.name, "metadata", "title", "spin-up"
    job = make_python_command(container, f"{source}; print(flush=True); input()")
    with start_process(*job) as process:
        process.stdout.readline()
        next_epoch = container.get_next_epoch()
        assert f"pid {process.pid}" in run_command(*command, should_succeed=False)
        assert container.get_next_epoch() == next_epoch
    run_command(*command)


def test_job_continues_with_a_full_checkpoint_after_a_rank_was_paused(container):
    source = """
        import os, signal
        from mpi4py import MPI
        world = MPI.COMM_WORLD
        is_paused = world.rank == 1
        with container.start_checkpointer(world, writer_timeout=3 if is_paused else None) as job:
            for step in 1, 2, 3:
                with job.open_checkpoint(incremental=True) as epoch:
                    assert epoch.is_full == (step != 2)
                    if step == 2 and is_paused:
                        print(os.getpid(), flush=True)
                        signal.raise_signal(signal.SIGSTOP)
                    world.barrier()
                    container.get_committed_epoch()  # The abort arrives before this answer.
                    epoch.require_array("state", (world.size,))[world.rank] = step
                outcome = job.wait_for_checkpoint()
                assert outcome.is_aborted == (step == 2) == ("rank 1" in outcome.abort_reason)
    """
    python, *arguments = make_python_command(container, source)
    command = MPIEXEC, "-n", 2, python, "-m", "mpi4py", *arguments
    with start_process(*command, stdin=DEVNULL) as process:
        paused_pid = int(process.stdout.readline())
        wait_until(lambda: "aborted" in run_command(EXECUTABLE, "epoch", "list", container.name))
        os.kill(paused_pid, signal.SIGCONT)
        error = process.communicate(timeout=TIMEOUT_SECONDS)[1]
    assert (process.returncode, error) == (0, "")
    assert list(container.acquire_snapshot().open_array("state")[...]) == [3, 3]


def test_checkpointer_owns_a_duplicate_of_its_communicator(container):
    source = """
        from mpi4py import MPI
        deletions = []
        key = MPI.Comm.Create_keyval(lambda *_: True, lambda *_: deletions.append(True))
        model_ranks = MPI.COMM_WORLD.Dup()
        model_ranks.Set_attr(key, True)
        with container.start_checkpointer(model_ranks) as job:
            model_ranks.Free()
            with job.open_checkpoint() as epoch:
                epoch.attrs["step"] = 1
        assert len(deletions) == 2
        late_job = container.start_checkpointer(MPI.COMM_WORLD)
        MPI.Finalize()
        late_job.close()
    """
    python, *arguments = make_python_command(container, source)
    run_command(MPIEXEC, "-n", 2, python, "-m", "mpi4py", *arguments, stdin=DEVNULL)
    assert container.get_committed_epoch() == 1


def test_abort_reason_is_escaped(container, capfd):
    with container.start_checkpointer() as checkpointer:
        checkpointer.open_checkpoint().abort("first\nepochstore: \x1b[2J")
        checkpointer.open_checkpoint().commit()
    assert r"first\nepochstore: \x1b[2J" in capfd.readouterr().err


def test_abort_that_the_program_does_not_ask_for_is_reported(container, capfd):
    checkpointer = container.start_checkpointer()
    checkpointer.open_checkpoint().abort("first reason")
    unfinished = checkpointer.open_checkpoint()
    assert "first reason" in capfd.readouterr().err
    unfinished.attrs["step"] = 1
    with pytest.raises(epochstore.EpochAbortedError, match="epoch 2"):
        checkpointer.finish_run()
    with pytest.raises(epochstore.InvalidArgumentError, match="finish_run"):
        checkpointer.open_checkpoint()


def test_exception_gives_up_the_container_and_the_restart_pin(model):
    with pytest.raises(ZeroDivisionError), model.start_checkpointer():
        raise ZeroDivisionError
    wait_until(lambda: list_pins(model) == [])
    with model.start_checkpointer() as checkpointer, checkpointer.open_restart() as snapshot:
        assert list(snapshot.open_array("uvel1")[...]) == [1] * 4


@pytest.mark.parametrize("language", ["c", "fortran"])
def test_c_and_fortran(container, install_prefix, output_directory, language):
    source = next(Path(__file__).parent.glob(f"{language}_checkpointer_check.*"))
    mpi_source = install_prefix / "include/epochstore/fortran/epochstore_mpi.f90"
    compiler, package, *options = {
        "c": ("mpicc.mpich", "epochstore", "-std=c99", "-Wall", "-Wextra", "-pedantic", "-Werror"),
        "fortran": ("mpifort.mpich", "epochstore-fortran", mpi_source),
    }[language]
    program = compile_program(compiler, source, package, install_prefix, output_directory, *options)
    run_command("mpiexec.mpich", "-n", 2, program, container.name)
    assert sorted(pin["time_to_live_ms"] for pin in list_pins(container)) == [3_600_000, 7_200_000]
    assert container.acquire_snapshot().open_key_value("steps") == {"0": b"4", "1": b"4"}


def test_job_restarts_from_the_chosen_epoch_after_a_loss(output_directory):
    states = [np.random.default_rng(seed).integers(0, 256, 40_000, np.uint8) for seed in (1, 2)]
    states_path = output_directory / "states.npy"
    np.save(states_path, states)
    with start_cluster(output_directory / "cluster") as config_path:

        def run_cli(*arguments, **options):
            return run_command(EXECUTABLE, "--config", config_path, *arguments, **options)

        def run_job(restart_epoch, restart_index, new_indexes):
            """The indexes select from `states`. Returns the job's standard error."""
            source = f"""
                import epochstore, numpy
                states = numpy.load({str(states_path)!r})
                container = epochstore.connect({str(config_path)!r}).open_container("ocean")
                with container.start_checkpointer() as job:
                    assert job.restart_epoch == {restart_epoch}
                    if job.restart_epoch != 0:
                        with job.open_restart() as snapshot:
                            state = snapshot.open_array("state")[...]
                        assert (state == states[{restart_index}]).all()
                    for state in states[{new_indexes}]:
                        with job.open_checkpoint() as epoch:
                            epoch.require_array("state", state.shape, state.dtype)[...] = state
            """
            with start_process(sys.executable, "-c", textwrap.dedent(source)) as process:
                error = process.communicate(timeout=TIMEOUT_SECONDS)[1]
            assert process.returncode == 0, error
            return error

        run_cli("container", "create", "ocean")
        assert run_job(0, None, [0, 1]) == ""
        run_cli("verify", "ocean")
        run_cli("cluster", "down")
        for path in output_directory.rglob("*.segment"):
            path.write_bytes(path.read_bytes().replace(states[1][:16].tobytes(), bytes(16)))
        run_cli("cluster", "up")
        run_cli("verify", "ocean", should_succeed=False)
        wait_until(lambda: '"state"' in run_cli("loss", "show", "ocean", "--json"))
        run_cli("loss", "accept", "ocean")
        run_cli("container", "set", "ocean", "--restart-from", 1)
        assert "restart from epoch 1; epoch 3 becomes a copy of it" in run_job(3, 0, [1])
        assert run_job(4, 1, []) == ""
