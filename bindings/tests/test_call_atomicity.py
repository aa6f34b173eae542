"""A call commits whole or not at all, whatever signal handlers and other threads do."""

import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import dask.array
import numpy as np
import pytest
import xarray
from harness import TIMEOUT_SECONDS, make_python_command, pause_nodes, run_command, start_process

import epochstore
from epochstore.dataset import write_dataset


def test_signal_during_an_assignment_with_an_index_array_commits_no_part(container):
    source = """
        import contextlib, signal, numpy
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        values = numpy.random.default_rng(0).random((3, 2_000_000)) + 1
        for number, delay in enumerate([0.001, 0.002, 0.004], 1):
            epoch = container.open_epoch(number)
            array = epoch.require_array(str(number), (4, 2_000_000))
            with contextlib.suppress(KeyboardInterrupt):
                signal.setitimer(signal.ITIMER_REAL, delay)
                array[[0, 1, 3]] = values
                while True:
                    pass
            with contextlib.suppress(epochstore.EpochAbortedError):
                epoch.commit()
                stored = container.acquire_snapshot().open_array(str(number))[...]
                assert numpy.count_nonzero(stored) in (0, values.size)
    """
    run_command(*make_python_command(container, source))


def test_commit_waits_for_an_update_on_another_thread(container):
    epoch = container.open_epoch(1)
    table = epoch.require_key_value("table")
    committer = threading.Thread(target=epoch.commit)

    def generate_pairs():
        yield "first", b""
        committer.start()
        committer.join(0.5)
        yield "second", b""

    table.update(generate_pairs())
    committer.join()
    assert list(container.acquire_snapshot().open_key_value("table")) == ["first", "second"]


def test_iterator_of_an_update_may_wait_for_other_writing_threads(container):
    with container.open_epoch(1) as epoch, ThreadPoolExecutor(1) as executor:

        def generate_pairs():
            for name in "ab":
                yield executor.submit(epoch.require_array, name, 1).result(120).name, b""

        epoch.require_key_value("table").update(generate_pairs())
    assert list(container.acquire_snapshot().open_key_value("table")) == ["a", "b"]


def test_resize_on_another_thread_waits_for_an_assignment(container):
    class ResizingIndex:
        def __array__(self, dtype=None, copy=None):
            if resizer.ident is None:
                resizer.start()
                resizer.join(0.5)
            return np.array([0, 1, 3])

    with container.open_epoch(1) as epoch:
        array = epoch.require_array("array", (4, 1))
        resizer = threading.Thread(target=array.resize, args=[(4, 4)])
        array[ResizingIndex(), 0] = 1
        resizer.join()
    values = container.acquire_snapshot().open_array("array")[...]
    assert np.argwhere(values).tolist() == [[0, 0], [1, 0], [3, 0]]


def run_with_paused_nodes(container, source, role="server"):
    """The nodes are paused between the program's two calls of input()."""
    with start_process(*make_python_command(container, source)) as process:
        assert process.stdout.readline() == "pause\n", process.stderr.read()
        with pause_nodes(role):
            print(file=process.stdin, flush=True)
            assert process.stdout.readline() == "resume\n"
        output, error = process.communicate("\n", timeout=TIMEOUT_SECONDS)
    assert process.returncode == 0, error
    return output


@pytest.mark.parametrize("commit", ["epoch.commit", "epoch._handle.commit"])
def test_signal_handler_cannot_commit_part_of_a_write(container, commit):
    source = f"""
        import signal
        container = epochstore.connect(write_buffer_bytes=1 << 16).open_container(container.name)
        def commit_epoch(*_):
            input("resume\\n")
            try:
                {commit}()
            except epochstore.InvalidArgumentError as error:
                print(error)
        signal.signal(signal.SIGALRM, commit_epoch)
        with container.open_epoch(1) as epoch:
            array = epoch.require_array("array", 1 << 20, compression=False)
            input("pause\\n")
            signal.setitimer(signal.ITIMER_REAL, 1)
            array[...] = 1
    """
    assert "during one of its updates" in run_with_paused_nodes(container, source)
    assert container.acquire_snapshot().open_array("array")[...].all()


def test_signal_handler_cannot_commit_during_a_put(container):
    source = """
        import os, signal
        container = epochstore.connect(write_buffer_bytes=1 << 16).open_container(container.name)
        def commit_epoch(*_):
            input("resume\\n")
            try:
                epoch.commit()
            except epochstore.InvalidArgumentError as error:
                print(error)
        signal.signal(signal.SIGALRM, commit_epoch)
        with container.open_epoch(1) as epoch:
            table = epoch.require_key_value("table")
            value = os.urandom(1 << 17)
            input("pause\\n")
            signal.setitimer(signal.ITIMER_REAL, 1)
            for key in "abcd":
                table[key] = value
    """
    assert "cannot commit during one of its updates" in run_with_paused_nodes(container, source)
    assert list(container.acquire_snapshot().open_key_value("table")) == list("abcd")


def test_signal_handler_writes_a_checkpoint_during_a_wait(container):
    source = """
        import signal
        def write_checkpoint():
            with checkpointer.open_checkpoint() as epoch:
                epoch.attrs["step"] = epoch.number
        signal.signal(signal.SIGALRM, lambda *_: (input("resume\\n"), write_checkpoint()))
        with container.start_checkpointer() as checkpointer:
            input("pause\\n")
            write_checkpoint()
            signal.setitimer(signal.ITIMER_REAL, 0.2)
            write_checkpoint()
            print(checkpointer.wait_for_checkpoint()[:2])
    """
    assert run_with_paused_nodes(container, source) == "(3, False)\n"


def test_threads_share_a_checkpointer(container):
    source = """
        from concurrent.futures import ThreadPoolExecutor
        with container.start_checkpointer() as checkpointer, ThreadPoolExecutor(4) as executor:
            for number in range(1, 21):
                with checkpointer.open_checkpoint():
                    pass
                waits = [executor.submit(checkpointer.wait_for_checkpoint) for _ in range(4)]
                assert {wait.result() for wait in waits} == {(number, False, "")}
    """
    run_command(*make_python_command(container, source))


def test_repeated_finish_run_reports_the_abort_and_releases_the_container(container):
    source = """
        import signal
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        checkpointer = container.start_checkpointer()
        checkpointer.open_checkpoint().abort()
        input("pause\\n")
        try:
            signal.setitimer(signal.ITIMER_REAL, 0.2)
            checkpointer.finish_run()
        except KeyboardInterrupt:
            input("resume\\n")
        try:
            checkpointer.finish_run()
        except epochstore.EpochAbortedError:
            print("aborted")
        epochstore.connect().open_container(container.name).take_over()
    """
    assert run_with_paused_nodes(container, source, "coordinator") == "aborted\n"


def test_exit_after_an_interrupted_wait_still_waits_for_the_checkpoint(container):
    source = """
        import signal, sys
        signal.signal(signal.SIGALRM, lambda *_: sys.exit(0))
        with container.start_checkpointer() as checkpointer:
            input("pause\\n")
            with checkpointer.open_checkpoint() as epoch:
                epoch.attrs["step"] = 1
            signal.setitimer(signal.ITIMER_REAL, 0.2)
            checkpointer.open_checkpoint()
    """
    with start_process(*make_python_command(container, source)) as process:
        assert process.stdout.readline() == "pause\n"
        with pause_nodes("server"), pytest.raises(subprocess.TimeoutExpired):
            process.communicate("\n", timeout=1.5)
        assert process.wait(TIMEOUT_SECONDS) == 0
    assert container.get_committed_epoch() == 1


def test_failed_write_dataset_aborts_while_another_thread_holds_the_epoch(container, monkeypatch):
    """A write that waits for the servers holds the lock for longer than the abort waits for it."""
    monkeypatch.setattr("epochstore.writer.CLEANUP_TIMEOUT_SECONDS", 0.01)
    epoch = container.open_epoch(1)

    def load_block():
        writing_thread.submit(epoch._lock.acquire).result()
        raise OSError("the block is unreadable")

    values = dask.array.from_delayed(dask.delayed(load_block)(), (2,), "f8")
    dataset = xarray.Dataset({"salinity": ("x", [34.0, 35.0]), "sst": ("x", values)})
    with ThreadPoolExecutor(1) as writing_thread:
        with pytest.raises(OSError, match="unreadable"):
            write_dataset(epoch, dataset)
        writing_thread.submit(epoch._lock.release).result()
    with pytest.raises(epochstore.EpochAbortedError, match="writing a dataset failed"):
        epoch.commit()
