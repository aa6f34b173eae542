"""A signal inside a collective call leaves all ranks in step."""

import sys
from pathlib import Path
from subprocess import DEVNULL

import pytest
from harness import make_python_command, pause_nodes, run_command, start_process

# Ranks that are out of step never end.
JOB_TIMEOUT_SECONDS = 120
SOURCE = """
    import os, signal, sys, time
    from mpi4py import MPI

    def write_checkpoint():
        with checkpointer.open_checkpoint() as epoch:
            epoch.require_array("step", 2)[world.rank] = epoch.number

    def wait_for_file(name):
        os.write(1, f"{name}\\n".encode())
        while not os.path.exists(name):
            time.sleep(0.01)

    def interrupt_library_call(_, frame):
        if frame.f_globals["__name__"].startswith("epochstore"):
            signal.signal(signal.SIGALRM, signal.SIG_IGN)
            raise KeyboardInterrupt

    world = MPI.COMM_WORLD
    signal.signal(signal.SIGALRM, interrupt_library_call)
    with container.start_checkpointer(world) as checkpointer:
        write_checkpoint()
        checkpointer.wait_for_checkpoint()
        wait_for_file("paused")
        world.Barrier()
        if world.rank == 0 or sys.argv[1] == "all":
            signal.setitimer(signal.ITIMER_REAL, 2 - world.rank, 0.5)
        try:
            write_checkpoint()
        except (KeyboardInterrupt, epochstore.Error):
            signal.signal(signal.SIGALRM, signal.SIG_IGN)
            wait_for_file("resumed")
            write_checkpoint()
"""


@pytest.mark.parametrize("signalled_ranks", ["all", "first"])
def test_last_checkpoint_follows_an_interrupted_one(container, output_directory, signalled_ranks):
    mpiexec = Path(sys.executable).with_name("mpiexec")
    python, *arguments = make_python_command(container, SOURCE)
    command = "timeout", JOB_TIMEOUT_SECONDS, mpiexec, "-n", 2, python, "-m", "mpi4py", *arguments
    with start_process(*command, signalled_ranks, cwd=output_directory, stdin=DEVNULL) as job:
        assert [job.stdout.readline() for _ in range(2)] == ["paused\n"] * 2
        with pause_nodes("coordinator"):
            (output_directory / "paused").touch()
            assert [job.stdout.readline() for _ in range(2)] == ["resumed\n"] * 2
        (output_directory / "resumed").touch()
        assert job.wait() == 0, job.stderr.read()
    with container.acquire_snapshot() as snapshot:
        assert snapshot.open_array("step")[:].tolist() == [snapshot.epoch] * 2 != [1, 1]


@pytest.mark.xfail(
    reason="journal/bugs/client/interrupted-rank-waits-forever.md",
    strict=True,
    raises=pytest.fail.Exception,
)
def test_job_exits_if_only_some_ranks_are_interrupted_in_the_call(container):
    source = """
        import os, signal, time
        from mpi4py import MPI

        world = MPI.COMM_WORLD
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        with container.start_checkpointer(world) as checkpointer:
            with checkpointer.open_checkpoint():
                world.Barrier()
                signal.alarm(4 if world.rank == 1 else 2)
                time.sleep(600 if world.rank == 1 else 0)
            checkpointer.open_checkpoint()
    """
    mpiexec = Path(sys.executable).with_name("mpiexec")
    command = "timeout", 20, mpiexec, "-n", 2, *make_python_command(container, source)
    with start_process(*command, stdin=DEVNULL) as job:
        error = job.communicate()[1]
    if job.returncode == 124:
        pytest.fail("the job still ran after 20 s")
    assert "KeyboardInterrupt" in error, error


def test_reductions_match_the_blocking_ones_of_other_languages(container):
    source = """
        from mpi4py import MPI

        class BlockingCommunicator(MPI.Intracomm):
            def Allreduce(self, *arguments):
                super().Allreduce(*arguments)

        world = MPI.COMM_WORLD
        communicator = BlockingCommunicator(world) if world.rank else world
        with container.start_checkpointer(communicator) as checkpointer:
            with checkpointer.open_checkpoint():
                pass
    """
    mpiexec = Path(sys.executable).with_name("mpiexec")
    command = mpiexec, "-n", 2, *make_python_command(container, source)
    run_command("timeout", JOB_TIMEOUT_SECONDS, *command, stdin=DEVNULL)
    assert container.get_committed_epoch() == 1
