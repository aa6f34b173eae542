"""Rollback and clone, and the declaration that an epoch replaces an array."""

import contextlib
import os
import select
import signal
import sys
import time
import uuid
from pathlib import Path
from subprocess import DEVNULL

import numpy as np
import pytest
import xarray
from copy_support import (
    make_launch_option,
    read_contents,
    run_cli,
    run_ranks,
    start_rank,
    write_epoch,
    write_random_epoch,
)
from harness import (
    EXECUTABLE,
    TIMEOUT_SECONDS,
    compile_program,
    kill_server,
    list_pins,
    make_python_command,
    pause_nodes,
    run_command,
    start_process,
    wait_until,
)
from numpy.testing import assert_array_equal

import epochstore
from epochstore.dataset import write_dataset


@pytest.mark.parametrize("seed", range(6))
def test_rollback_restores_random_contents(container, seed):
    source_epoch = write_random_epoch(container, seed)
    container.create_named_snapshot("stable")
    abandoned_epoch = write_random_epoch(container, seed + 100)
    expected, abandoned = read_contents(container, source_epoch), read_contents(container)
    command = ["container", "rollback", container.name, "--snapshot", "stable"]
    if seed % 3 == 0:
        assert container.rollback(source_epoch).epoch == 3
    elif seed % 3 == 1:
        assert run_cli(*command)["epoch"] == 3
    else:
        results = run_ranks([[*command, *make_launch_option(container.name)]] * 3)
        assert [result["epoch"] for result in results] == [3] * 3
    assert read_contents(container, 3) == expected
    assert read_contents(container, abandoned_epoch) == abandoned
    wait_until(lambda: len(list_pins(container)) == 1)
    assert write_random_epoch(container, seed + 200) == 4


def test_clone_copies_many_keys_and_an_array_with_every_byte_value(client, container):
    with write_epoch(container) as epoch:
        epoch.require_key_value("table").update({str(key): b"%d" % key for key in range(20_000)})
        epoch.require_array("bytes", 300, "uint8")[:256] = np.arange(256)
    first_clone = client.create_container(uuid.uuid4().hex)
    with container.acquire_snapshot() as snapshot:
        first_clone.rollback(snapshot=snapshot)
    run_cli("container", "rollback", container.name, "--target", f"{container.name}-clone")
    second_clone = client.open_container(f"{container.name}-clone")
    assert read_contents(first_clone) == read_contents(second_clone) == read_contents(container)
    first_clone.rollback(snapshot=client.create_container(uuid.uuid4().hex).acquire_snapshot())
    assert first_clone.acquire_snapshot().list_objects() == []


def test_collective_rollback_in_python_and_fortran(container, install_prefix, output_directory):
    write_random_epoch(container, 1)
    with write_epoch(container) as epoch:
        epoch.require_array("tiles", 4)[...] = 9
    expected = read_contents(container)
    write_random_epoch(container, 2)
    source = """
        from mpi4py import MPI
        assert container.rollback(2, communicator=MPI.COMM_WORLD, force=True)[0] == 4
    """
    mpiexec = Path(sys.executable).with_name("mpiexec")
    run_command(mpiexec, "-n", 3, *make_python_command(container, source))
    assert read_contents(container) == expected

    write_random_epoch(container, 3)
    program = compile_program(
        "mpifort.mpich",
        Path(__file__).with_name("fortran_rollback_check.f90"),
        "epochstore-fortran",
        install_prefix,
        output_directory,
        next(install_prefix.rglob("epochstore_mpi.f90")),
    )
    run_command("mpiexec.mpich", "-n", 3, program, container.name)
    assert read_contents(container, 6) == expected
    assert_array_equal(container.acquire_snapshot(7).open_array("tiles"), [1, 2, 3, 0])


def test_job_continues_after_a_collective_rollback_whose_rank_zero_does_not_write(container):
    source = """
        from mpi4py import MPI

        def commit_step(step):
            if MPI.COMM_WORLD.rank == 1:
                with container.open_epoch(container.get_next_epoch(), overwrite=True) as epoch:
                    epoch.attrs["step"] = step
            MPI.COMM_WORLD.barrier()

        commit_step(1)
        container.rollback(1, communicator=MPI.COMM_WORLD)
        commit_step(2)
    """
    mpiexec = Path(sys.executable).with_name("mpiexec")
    run_command(mpiexec, "-n", 2, *make_python_command(container, source))
    assert container.get_committed_epoch() == 3


def test_every_run_of_a_job_continues_after_two_collective_rollbacks(container):
    source = """
        from mpi4py import MPI
        world = MPI.COMM_WORLD

        def commit_epochs():
            for rank in 1, 2:
                if world.rank == rank:
                    container.open_epoch(container.get_next_epoch(), overwrite=True).commit()
                world.barrier()
            number = world.bcast(container.get_next_epoch())
            options = {"run_id": "job", "writer_count": 2, "overwrite": True}
            if world.rank != 0:
                container.open_epoch(number, rank=world.rank - 1, **options).commit()
            world.barrier()

        commit_epochs()
        for number in 3, 4:
            container.rollback(number, communicator=world)
        commit_epochs()
    """
    mpiexec = Path(sys.executable).with_name("mpiexec")
    python_command = make_python_command(container, source)
    run_command(mpiexec, "-n", 3, python_command[0], "-m", "mpi4py", *python_command[1:])
    assert container.get_committed_epoch() == 8


def test_run_that_did_not_write_last_cannot_undo_a_rollback(container):
    for step in 1, 2:
        with container.open_epoch(step) as epoch:
            epoch.attrs["step"] = step
    source = """
        container.open_epoch(3).commit()
        container.rollback(2)
    """
    run_command(*make_python_command(container, source))
    for condition in "overwrite", "independent":
        with pytest.raises(epochstore.FencedError, match="began before a rollback"):
            container.open_epoch(5, **{condition: True})
    container.open_epoch(5, read_epoch=4).commit()
    write_dataset(container, xarray.Dataset({"salinity": ("x", np.arange(8.0))}))


def test_ranks_with_different_plans_commit_nothing(client, container):
    other = client.create_container(f"{container.name}-other")
    for target, first_key in (container, 0), (other, 1):
        with target.open_epoch(1) as epoch:
            epoch.require_key_value("table").update({f"{n:03}": b"" for n in range(first_key, 99)})
    source = f"""
        from mpi4py import MPI

        name = [container.name, "{other.name}"][MPI.COMM_WORLD.rank]
        with epochstore.connect().open_container(name).acquire_snapshot() as snapshot:
            try:
                container.rollback(snapshot=snapshot, communicator=MPI.COMM_WORLD, force=True)
            except epochstore.InvalidArgumentError as error:
                assert "different contents" in str(error)
    """
    mpiexec = Path(sys.executable).with_name("mpiexec")
    run_command(mpiexec, "-n", 2, *make_python_command(container, source))
    assert container.get_committed_epoch() == 1


def test_refused_rollback_leaves_the_running_job_alone(container):
    command = ["container", "rollback", container.name, "--epoch"]
    with container.open_epoch(1) as epoch:
        epoch.require_array("sparse", (2**40, 2**40))
    with container.open_epoch(2) as epoch:
        epoch.delete_object("sparse")
    assert "--force" in run_cli(*command, 2, exit_code=1)
    with container.open_epoch(3):
        with pytest.raises(epochstore.LimitExceededError, match="sparse"):
            container.rollback(1)
        with pytest.raises(epochstore.InvalidArgumentError, match="thread_count"):
            container.rollback(2, thread_count=0)
        with pytest.raises(epochstore.InvalidArgumentError, match="exactly one"):
            container.rollback()

    checkpointer = container.start_checkpointer()
    assert "owns the container" in run_cli(*command, 2, exit_code=1)
    assert run_cli(*command, 2, "--force")["epoch"] == 4
    with pytest.raises(epochstore.FencedError):
        checkpointer.open_checkpoint()


def test_rollback_to_the_restart_snapshot_of_the_run_that_it_fences(container):
    write_random_epoch(container, 1)
    expected = read_contents(container)
    takeover = container.take_over("model")
    for number in range(2, 5):
        with container.open_epoch(number, run_id="model") as epoch:
            epoch.attrs["step"] = str(number)
    container.rollback(snapshot=takeover.snapshot, force=True)
    assert read_contents(container) == expected
    assert read_contents(container, 1) == expected


def test_rollback_to_an_epoch_that_only_an_exited_process_pins(container):
    write_random_epoch(container, 1)
    expected = read_contents(container)
    source = "import os\nsnapshot = container.acquire_snapshot()\nos._exit(0)"
    run_command(*make_python_command(container, source))
    for number in range(2, 5):
        with container.open_epoch(number) as epoch:
            epoch.attrs["step"] = str(number)
    command = ["container", "rollback", container.name, "--epoch", 1]
    assert "--force" in run_cli(*command, exit_code=1)
    run_cli(*command, "--force")
    assert read_contents(container) == expected


def test_rollback_after_another_run_aborts_no_epoch(container):
    source = "container.open_epoch(1).commit()"
    run_command(*make_python_command(container, source))
    assert run_cli("container", "rollback", container.name, "--epoch", 1)["epoch"] == 2
    assert {epoch["state"] for epoch in run_cli("epoch", "list", container.name)} == {"committed"}


def test_killed_rollback_changes_nothing_and_is_repeated_without_a_server(container):
    write_random_epoch(container, 1)
    write_random_epoch(container, 2)
    expected, newest = read_contents(container, 1), read_contents(container)
    command = ["container", "rollback", container.name, "--epoch", 1]
    with start_rank([*command, *make_launch_option(container.name), "--threads", 1], 0, 2):
        wait_until(lambda: container.get_next_epoch() == 4)
        epoch = run_cli("epoch", "show", container.name)
        # This process is rank 1, and never finishes.
        other_rank = container.open_epoch(
            3, run_id=epoch["run_id"], rank=1, writer_count=epoch["writer_count"]
        )
        wait_until(lambda: run_cli("epoch", "show", container.name)["finished_count"] == 1)
    assert read_contents(container) == newest
    with kill_server():
        run_cli(*command)
    assert read_contents(container) == expected
    with pytest.raises(epochstore.FencedError):
        other_rank.commit()


def test_cleared_array_shows_only_the_writes_of_its_epoch(container):
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("tiles", 4, chunk_shape=2, fill_value=-1)
        array[...] = 9
        array.attrs["units"] = "K"
    ranks = [
        container.open_epoch(2, run_id="job", rank=rank, writer_count=2, read_epoch=1)
        for rank in (0, 1)
    ]
    ranks[0].open_array("tiles")[0] = 1
    array = ranks[1].open_array("tiles")
    array[3] = 5
    array.clear()
    array[2] = 2
    for future in [rank.commit_async() for rank in ranks]:
        future.result()
    reader = container.acquire_snapshot().open_array("tiles")
    assert_array_equal(reader, [1, -1, 2, -1])
    assert reader.attrs == {"units": "K"}
    assert_array_equal(container.acquire_snapshot(1).open_array("tiles"), [9] * 4)


@pytest.mark.parametrize(
    ("shape", "selections"),
    [
        ((1000, 1000, 8), [np.s_[:, :, level] for level in (0, 1, 3)]),
        ((8_000_000,), [np.s_[offset::8] for offset in (0, 1, 3)]),
        ((2001, 3001), [np.s_[::2, ::2], np.s_[1::2, 1::2]]),
    ],
)
def test_clone_of_partly_written_array_fits_the_quota_of_its_source(
    client, container, shape, selections
):
    quota_bytes = 3_300_000
    container.set_quota(quota_bytes)
    generator = np.random.default_rng(1)
    with write_epoch(container) as epoch:
        array = epoch.require_array("categories", shape, "uint8")
        for selection in selections:
            array[selection] = generator.integers(256, size=np.empty(shape, "u1")[selection].shape)
    target = client.create_container(f"{container.name}-clone", quota_bytes=quota_bytes)
    run_cli("container", "rollback", container.name, "--target", target.name)
    assert read_contents(target) == read_contents(container)


@pytest.mark.parametrize("seed", range(2))
def test_clone_keeps_strided_and_scattered_elements(client, container, seed):
    generator = np.random.default_rng(seed)
    with write_epoch(container) as epoch:
        for index in range(40):
            dimension_count = index % 3 + 1
            shape = generator.integers(1, (20_000, 300, 60)[index % 3], dimension_count)
            chunk_shape = (shape // generator.integers(1, 4, dimension_count) + 1).tolist()
            array = epoch.require_array(str(index), shape.tolist(), "i2", chunk_shape=chunk_shape)
            for _ in range(generator.integers(1, 4)):
                box = tuple(
                    slice(generator.integers(4), None, generator.integers(1, 5)) for _ in shape
                )
                array[box] = generator.integers(1000, size=np.empty(shape)[box].shape)
            for _ in range(generator.integers(3)):
                array[tuple(generator.integers(shape).tolist())] = -1
    target = client.create_container(f"{container.name}-clone")
    run_cli("container", "rollback", container.name, "--target", target.name)
    assert read_contents(target) == read_contents(container)


def try_takeover(container):
    with contextlib.suppress(epochstore.ConflictError):
        return container.take_over()


def test_interrupted_rollback_ends_its_ownership(container):
    container.open_epoch(1).commit()
    source = """
        import signal
        signal.signal(signal.SIGINT, signal.default_int_handler)

        def reduce_maxima(values):
            if max(values) > 1 << 32:  # The random token follows the takeover.
                signal.raise_signal(signal.SIGINT)
            return values

        epochstore.client._unpack_communicator = lambda _: (0, 2, reduce_maxima)
        try:
            container.rollback(snapshot=container.acquire_snapshot())
        except KeyboardInterrupt:
            input("interrupted\\n")
    """

    with start_process(*make_python_command(container, source)) as process:
        assert process.stdout.readline() == "interrupted\n"
        wait_until(lambda: try_takeover(container))


def test_later_epochs_do_not_depend_on_an_interrupted_rollback(container):
    with write_epoch(container):
        pass
    source = """
        import signal
        signal.signal(signal.SIGINT, signal.default_int_handler)
        # Rank 1 never joins, so the commit waits.
        epochstore.client._unpack_communicator = lambda _: (0, 2, lambda values: values)
        try:
            container.rollback(1, thread_count=2)
        except KeyboardInterrupt:
            input("interrupted\\n")
        container.open_epoch(container.get_next_epoch()).commit()
    """
    with start_process(*make_python_command(container, source)) as process:
        wait_until(lambda: container.get_next_epoch() > 2)
        wait_until(lambda: run_cli("epoch", "show", container.name, 2)["finished_count"] == 2)
        with pause_nodes("coordinator"):
            process.send_signal(signal.SIGINT)
            assert process.stdout.readline() == "interrupted\n"
        wait_until(lambda: run_cli("epoch", "show", container.name, 2)["state"] == "aborted")
        wait_until(lambda: not run_cli("container", "show", container.name)["is_owned"])
        assert (process.communicate("\n")[1], process.returncode) == ("", 0)


def test_forced_rollback_that_loses_a_race_does_not_advise_force(container):
    with write_epoch(container):
        pass
    container.create_named_snapshot("source")
    command = ["container", "rollback", container.name, "--snapshot", "source", "--force"]

    def is_remedy_printed():
        with contextlib.ExitStack() as stack:
            processes = [stack.enter_context(start_process(EXECUTABLE, *command)) for _ in range(8)]
            errors = "".join(process.communicate()[1] for process in processes)
        assert "--force" not in errors
        return "wait until it ends" in errors

    wait_until(is_remedy_printed)


def test_takeover_that_is_interrupted_after_the_native_call_ends_its_ownership(container):
    source = """
        def raise_interrupt(*arguments):
            raise KeyboardInterrupt

        epochstore.client.Takeover = raise_interrupt
        try:
            container.take_over()
        except KeyboardInterrupt:
            print("interrupted")
        input()
    """
    with start_process(*make_python_command(container, source)) as process:
        assert process.stdout.readline() == "interrupted\n"
        container.take_over()


def test_checkpointer_whose_first_reduction_fails_ends_its_ownership(container):
    source = """
        def reduce_maxima(values):
            if len(values) == 6:  # The result of the takeover, and the status.
                raise KeyboardInterrupt
            return values

        epochstore.client._unpack_communicator = lambda _: (0, 2, reduce_maxima)
        try:
            container.start_checkpointer()
        except KeyboardInterrupt:
            input("interrupted\\n")
    """
    with start_process(*make_python_command(container, source)) as process:
        assert process.stdout.readline() == "interrupted\n"
        wait_until(lambda: try_takeover(container))


def test_borrowed_snapshot_is_readable_after_its_holder_is_killed(container):
    with container.open_epoch(1) as epoch:
        epoch.require_key_value("table")["key"] = b"value"
    source = "snapshot = container.acquire_snapshot(); print(snapshot.epoch); input()"
    with start_process(*make_python_command(container, source)) as holder:
        table = container.borrow_snapshot(int(holder.stdout.readline())).open_key_value("table")
        for number in range(2, 6):
            container.open_epoch(number).commit()
        assert table["key"] == b"value"

    def prune_pins():
        epochstore.connect().open_container(container.name)
        return len(list_pins(container)) == 1

    wait_until(prune_pins)
    container.open_epoch(6).commit()
    run_cli("verify", container.name)  # Waits until every server has the new retained epochs.
    assert table["key"] == b"value"


INTERRUPT_TIMEOUT_SECONDS = 30  # Half of the commands' unreachable_timeout.


def test_sigint_interrupts_rollback_that_waits_for_a_worker_thread(container):
    with container.open_epoch(1) as epoch:
        epoch.require_key_value("a").update({str(key): b"value" for key in range(2000)})
        # One task, the last, copies all 16 values.
        epoch.require_key_value("z").update({str(key): os.urandom(4 << 20) for key in range(16)})
    source = """
        import os, signal, threading, time
        signal.signal(signal.SIGINT, signal.default_int_handler)
        client = epochstore.connect(write_buffer_bytes=1 << 20)

        def stop_during_last_task():
            while client.get_metrics()["network_sent_bytes_total"] < 4 << 20:
                time.sleep(0.001)
            os.kill(os.getpid(), signal.SIGSTOP)

        threading.Thread(target=stop_during_last_task, daemon=True).start()
        try:
            client.open_container(container.name).rollback(1, force=True, thread_count=64)
        except KeyboardInterrupt:
            input("interrupted\\n")
    """
    environment = os.environ | {"EPOCHSTORE_AGENT": "off"}
    with start_process(*make_python_command(container, source), env=environment) as process:
        assert os.WIFSTOPPED(os.waitpid(process.pid, os.WUNTRACED)[1])
        with pause_nodes("server"):
            process.send_signal(signal.SIGCONT)
            time.sleep(0.5)
            process.send_signal(signal.SIGINT)
            assert select.select([process.stdout], [], [], 5)[0], "SIGINT was ignored for 5 s"
            assert process.stdout.readline() == "interrupted\n"


@contextlib.contextmanager
def start_with_paused_servers(client, target, *command):
    """Runs the servers only to record the takeover of `target`, while the process is stopped."""

    def get_owner_generation():
        return run_cli("container", "show", target.name)["owner_generation"]

    generation = get_owner_generation()
    with contextlib.ExitStack() as stack:
        with pause_nodes("server"):
            process = stack.enter_context(start_process(*command))
            wait_until(lambda: get_owner_generation() != generation)
            process.send_signal(signal.SIGSTOP)
        client.create_container(uuid.uuid4().hex)  # Its record includes the earlier takeover.
        with pause_nodes("server"):
            process.send_signal(signal.SIGCONT)
            yield process


def test_signal_interrupts_the_planner_of_a_parallel_rollback(client, container):
    with container.open_epoch(1) as epoch:
        epoch.require_key_value("table")["key"] = b"value"
    clone = client.create_container(uuid.uuid4().hex, stall_timeout=4)
    command = [EXECUTABLE, "container", "rollback", container.name, "--epoch", 1]
    options = [
        "--target",
        clone.name,
        *make_launch_option(clone.name),
        "--rank",
        0,
        "--rank-count",
        2,
    ]
    with start_with_paused_servers(client, clone, *command, *options) as process:
        wait_until(lambda: clone.get_next_epoch() > 1, interval_seconds=0.001)
        time.sleep(0.02)
        process.terminate()
        assert process.wait(3) == 130


@pytest.mark.parametrize("command", ["import", "clone", "export", "put-files", "get-files"])
def test_signal_interrupts_a_copy_with_paused_servers(client, container, output_directory, command):
    tree, archive, output = (output_directory / name for name in ("tree", "archive", "output"))
    tree.mkdir()
    (tree / "state").write_bytes(os.urandom(16 << 20))
    run_cli("put-files", container.name, tree)
    run_cli("export", container.name, archive)
    target = client.create_container(uuid.uuid4().hex)
    arguments = {
        "import": ["import", target.name, archive],
        "clone": ["container", "rollback", container.name, "--target", target.name],
        "export": ["export", container.name, output],
        "put-files": ["put-files", target.name, tree],
        "get-files": ["get-files", container.name, output],
    }
    command_line = [EXECUTABLE, *arguments[command]]
    with contextlib.ExitStack() as stack:
        if command == "import":
            process = stack.enter_context(start_with_paused_servers(client, target, *command_line))
        else:
            stack.enter_context(pause_nodes("server"))
            process = stack.enter_context(start_process(*command_line))
        wait_until(lambda: list_pins(container) or target.get_next_epoch() > 1)
        process.terminate()
        assert process.wait(INTERRUPT_TIMEOUT_SECONDS) == 130
    assert not list_pins(container)
    assert target.get_committed_epoch() == 0


def test_rollback_refuses_a_lower_epoch_that_opened_after_its_takeover(container):
    with container.open_epoch(1) as epoch:
        epoch.attrs["step"] = 1
    container.open_epoch(10).abort()  # Leaves unused numbers below the rollback's.
    source = """
        import os, signal
        from mpi4py import MPI

        class SuspendingCommunicator(MPI.Intracomm):
            call_count = 0

            def Allreduce(self, *arguments, **options):
                self.call_count += 1
                if self.call_count == 4 and self.rank == 0:  # Between the takeover and the join.
                    print(os.getpid(), flush=True)
                    signal.raise_signal(signal.SIGSTOP)
                super().Allreduce(*arguments, **options)

        try:
            container.rollback(1, communicator=SuspendingCommunicator(MPI.COMM_WORLD), force=True)
        except epochstore.ConflictError as error:
            assert "epoch 2" in str(error)
        else:
            assert container.acquire_snapshot().list_objects() == []
    """
    mpiexec = Path(sys.executable).with_name("mpiexec")
    command = mpiexec, "-n", 2, *make_python_command(container, source)
    with start_process(*command, stdin=DEVNULL) as process:
        paused_pid = int(process.stdout.readline())
        try:
            status_path = Path(f"/proc/{paused_pid}/status")
            wait_until(lambda: "(stopped)" in status_path.read_text())
            # Another run_id is admitted too, but only after the owner's writer_timeout.
            run_id = run_cli("container", "show", container.name)["last_run_id"]
            epoch = container.open_epoch(2, run_id=run_id)
            epoch.require_array("foreign", 1)[0] = 7
        finally:
            os.kill(paused_pid, signal.SIGCONT)

        def has_rollback_ended():
            states = {item["epoch"]: item for item in run_cli("epoch", "list", container.name)}
            return 11 in states and (
                states[11]["state"] == "aborted" or states[11]["finished_count"] == 2
            )

        wait_until(has_rollback_ended)
        epoch.commit()
        error = process.communicate(timeout=TIMEOUT_SECONDS)[1]
    assert process.returncode == 0, error
