"""Signals, fork, threads and interpreter exit."""

import signal
import threading

import pytest
from harness import (
    TIMEOUT_SECONDS,
    list_pins,
    make_python_command,
    pause_nodes,
    run_command,
    start_process,
)

import epochstore


def test_blocking_call_releases_the_gil(container):
    timer = threading.Timer(0.2, lambda: container.open_epoch(1).commit())
    timer.start()
    assert container.wait_for_epoch(1, timeout=120) == 1
    timer.join()


@pytest.mark.parametrize(
    "call", ["container.wait_for_epoch(1)", "epoch.commit()", "epoch.commit_async().result()"]
)
def test_sigint_interrupts_a_wait(container, call):
    source = f"""
        import signal, threading
        signal.signal(signal.SIGINT, signal.default_int_handler)
        epoch = container.open_epoch(1, run_id="run", writer_count=2)
        try:
            threading.Timer(0.5, print, ["waiting"], dict(flush=True)).start()
            {call}
        except KeyboardInterrupt:
            print("interrupted")
        container.open_epoch(1, run_id="run", rank=1, writer_count=2).commit_async()
        print(epoch.commit().epoch)
    """
    with start_process(*make_python_command(container, source)) as process:
        assert process.stdout.readline() == "waiting\n"
        process.send_signal(signal.SIGINT)
        assert process.communicate(timeout=TIMEOUT_SECONDS) == ("interrupted\n1\n", "")


def test_child_of_fork_gets_errors_and_leaves_the_parent_intact(container):
    source = """
        import os, sys
        with container.open_epoch(1) as epoch:
            epoch.require_array("array", 1)[0] = 1
        snapshot = container.acquire_snapshot()
        reader = snapshot.open_array("array")
        epoch = container.open_epoch(2)
        writer = epoch.open_array("array")
        if os.fork() == 0:
            calls = [client.list_containers, container.get_committed_epoch, lambda: reader[0],
                     lambda: writer.__setitem__(0, 5), epoch.commit,
                     lambda: epoch.commit_async().result(), snapshot.release]
            for call in calls:
                try:
                    call()
                except epochstore.Error as error:
                    assert "fork" in str(error), error
                else:
                    sys.exit(f"{call} succeeded after fork")
            assert epochstore.connect().open_container(container.name).get_committed_epoch() == 1
            sys.exit(0)
        assert os.wait()[1] == 0
        assert reader[0] == 1
        writer[0] = 2
        epoch.commit()
        input(f"committed\\n")
    """
    with start_process(*make_python_command(container, source)) as process:
        assert process.stdout.readline() == "committed\n", process.stderr.read()
        assert len(list_pins(container)) == 1
        process.communicate("\n", timeout=TIMEOUT_SECONDS)
        assert process.returncode == 0
    assert container.acquire_snapshot().open_array("array")[0] == 2


def test_exit_releases_pins_and_aborts_open_epochs(container):
    container.open_epoch(1).commit()
    other_rank = container.open_epoch(2, run_id="run", rank=1, writer_count=2)
    source = """
        import threading, time
        def hold_handles(snapshot, epoch):
            while True:
                container.get_committed_epoch()
        epoch = container.open_epoch(2, run_id="run", writer_count=2)
        handles = container.acquire_snapshot(), epoch
        threading.Thread(target=hold_handles, args=handles, daemon=True).start()
        threading.Thread(target=container.wait_for_epoch, args=[9], daemon=True).start()
        time.sleep(0.2)
    """
    run_command(*make_python_command(container, source))
    assert list_pins(container) == []
    with pytest.raises(epochstore.EpochAbortedError, match="interpreter exited"):
        other_rank.commit()


def test_exit_waits_for_an_asynchronous_commit(container):
    source = """
        import numpy
        epoch = container.open_epoch(1)
        epoch.require_array("array", 10**6)[:] = numpy.random.default_rng(1).random(10**6)
        epoch.commit_async()
    """
    run_command(*make_python_command(container, source))
    assert container.get_committed_epoch() == 1


@pytest.mark.parametrize("ending", ["pass", "del epoch, future", "future.exception()"])
def test_unobserved_abort_of_an_asynchronous_commit_is_reported(container, ending):
    source = f"""
        epoch = container.open_epoch(1, run_id="run", writer_count=2)
        future = epoch.commit_async()
        print("finished", flush=True)
        {ending}
    """
    with start_process(*make_python_command(container, source)) as process:
        assert process.stdout.readline() == "finished\n"
        container.open_epoch(1, run_id="run", rank=1, writer_count=2).abort("the model diverged")
        _, standard_error = process.communicate(timeout=TIMEOUT_SECONDS)
    assert standard_error.count("the model diverged") == (ending != "future.exception()")


@pytest.mark.parametrize("pending_epoch", [1, 2])
def test_exit_aborts_the_unfinished_epoch_that_delays_a_commit(container, pending_epoch):
    source = f"""
        unfinished = container.open_epoch(1, run_id="run", rank=1, writer_count=2)
        container.open_epoch({pending_epoch}, run_id="run", rank={pending_epoch - 1},
                             writer_count=2).commit_async()
    """
    with start_process("timeout", 60, *make_python_command(container, source)) as process:
        assert f"epoch {pending_epoch} was aborted" in process.stderr.read()


def test_with_block_reports_an_abort_by_the_exit_handler(container):
    with pytest.raises(epochstore.EpochAbortedError), container.open_epoch(1) as epoch:
        epoch._close_at_exit()


def test_pending_future_fails_in_a_forked_child(container):
    source = """
        import os
        ranks = [container.open_epoch(1, run_id="run", rank=i, writer_count=2) for i in (0, 1)]
        future = ranks[0].commit_async()
        if os.fork() == 0:
            os._exit(0 if future.done() and "fork" in str(future.exception()) else 1)
        assert ranks[1].commit() == future.result()
        assert os.wait()[1] == 0
    """
    run_command(*make_python_command(container, source))


def test_dataset_fails_in_a_child_that_was_forked_during_another_write(container):
    source = """
        import os, signal, threading, dask.array, numpy as np, pytest, xarray
        from epochstore.dataset import write_dataset
        barrier = threading.Barrier(2)
        def wait_for_fork(block):
            barrier.wait(), barrier.wait()
            return block
        data = dask.array.ones(1).map_blocks(wait_for_fork, meta=np.ones(0))
        arguments = container, xarray.Dataset({"sst": ("x", data)})
        thread = threading.Thread(target=write_dataset, args=arguments)
        thread.start()
        barrier.wait()
        if os.fork() == 0:
            signal.alarm(30)
            with pytest.raises(epochstore.Error, match="fork"):
                write_dataset(container, xarray.Dataset())
            os._exit(0)
        barrier.wait()
        assert os.wait()[1] == 0
    """
    run_command(*make_python_command(container, source))


def test_exit_waits_only_once_for_an_unreachable_cluster(container):
    # The handles' separate timeouts would add up to more than that of this test.
    source = """
        epochstore.reader.CLEANUP_TIMEOUT_SECONDS = epochstore.writer.CLEANUP_TIMEOUT_SECONDS = 2
        count = 40
        snapshots = [container.acquire_snapshot() for _ in range(count)]
        ranks = [
            container.open_epoch(1, run_id="model", rank=rank, writer_count=count)
            for rank in range(count)
        ]
        input("ready\\n")
        epochstore._lifetime._close_handles()
        import os
        os._exit(0)  # The client's destructor has a timeout of its own.
    """
    with start_process(*make_python_command(container, source)) as process:
        assert process.stdout.readline() == "ready\n"
        with pause_nodes("coordinator"):
            process.communicate("\n", timeout=120)
        assert process.returncode == 0
