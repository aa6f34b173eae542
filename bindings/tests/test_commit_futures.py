"""The threads behind commit_async()."""

import asyncio
import concurrent.futures
import gc
import sys
import threading
import weakref

import pytest
from harness import run_command, wait_until

import epochstore

TIMEOUT_SECONDS = 120


def open_ranks(container, writer_count):
    return [
        container.open_epoch(1, run_id="run", rank=rank, writer_count=writer_count)
        for rank in range(writer_count)
    ]


def count_commit_threads():
    return sum(thread.name == "epochstore-commit" for thread in threading.enumerate())


@pytest.mark.parametrize("should_abort", [False, True])
def test_pending_commits_share_one_thread(container, should_abort):
    *ranks, last_rank = open_ranks(container, 200)
    wait_until(lambda: count_commit_threads() == 0)
    futures = [rank.commit_async() for rank in ranks]
    assert count_commit_threads() == 1
    (last_rank.abort if should_abort else last_rank.commit)()
    errors = {type(future.exception(TIMEOUT_SECONDS)) for future in futures}
    assert errors == {epochstore.EpochAbortedError if should_abort else type(None)}
    wait_until(lambda: count_commit_threads() == 0)


def test_undecided_epoch_delays_no_later_future(client, container):
    first_rank, second_rank = open_ranks(container, 2)
    pending = first_rank.commit_async()
    other_epoch = client.create_container(container.name + "-other").open_epoch(7)
    assert other_epoch.commit_async().result(TIMEOUT_SECONDS).epoch == 7
    assert not pending.done()
    second_rank.commit()
    assert pending.result(TIMEOUT_SECONDS).epoch == 1


def test_done_callback_may_wait_for_another_commit(container):
    first_rank, second_rank = open_ranks(container, 2)
    result = concurrent.futures.Future()

    def commit_next_epoch(_):
        result.set_result(container.open_epoch(2, run_id="run").commit_async().result(60))

    first_rank.commit_async().add_done_callback(commit_next_epoch)
    second_rank.commit()
    assert result.result(TIMEOUT_SECONDS).epoch == 2


@pytest.mark.parametrize("is_awaited_late", [False, True])
def test_wrapped_abort_is_observed_only_once_it_is_awaited(container, is_awaited_late):
    async def commit_after_abort():
        first_rank, second_rank = open_ranks(container, 2)
        wrapper = asyncio.wrap_future(first_rank.commit_async())
        second_rank.abort()
        if is_awaited_late:
            await asyncio.wait([wrapper])
            with pytest.raises(epochstore.EpochAbortedError, match="has not observed"):
                container.open_epoch(2, run_id="run").commit()
        with pytest.raises(epochstore.EpochAbortedError):
            await wrapper
        return await asyncio.wrap_future(container.open_epoch(3, run_id="run").commit_async())

    assert asyncio.run(commit_after_abort()).epoch == 3


def test_forked_child_completes_its_own_futures_and_exit_runs_callbacks(container):
    source = """if True:
        import os, sys, epochstore
        container = epochstore.connect().open_container(sys.argv[1])
        options = {"run_id": "run", "writer_count": 2}
        future = container.open_epoch(1, rank=0, **options).commit_async()

        def report_commit(role, future):  # The writes of two print() calls can interleave.
            os.write(1, f"{role} {future.result(60).epoch}\\n".encode())

        if os.fork() == 0:
            container = epochstore.connect().open_container(sys.argv[1])
            epoch = container.open_epoch(1, rank=1, **options)
            report_commit("child", epoch.commit_async())
            os._exit(0)
        future.add_done_callback(lambda future: report_commit("parent", future))
    """
    output = run_command(sys.executable, "-W", "ignore", "-c", source, container.name)
    assert sorted(output.splitlines()) == ["child 1", "parent 1"]


def test_child_of_a_daemon_thread_keeps_its_unfinished_rank(container):
    source = """if True:
        import os, sys, threading, time, epochstore

        def commit_in_child():
            if os.fork() != 0:
                return os.wait()
            container = epochstore.connect().open_container(sys.argv[1])
            ranks = [container.open_epoch(1, run_id="run", rank=i, writer_count=2) for i in (0, 1)]
            ranks[0].commit_async()
            time.sleep(2)
            ranks[1].commit()
            os._exit(0)

        thread = threading.Thread(target=commit_in_child, daemon=True)
        thread.start()
        thread.join()
    """
    run_command(sys.executable, "-W", "ignore", "-c", source, container.name)
    assert container.get_committed_epoch() == 1


@pytest.mark.parametrize("should_abort", [False, True])
def test_finished_future_keeps_no_client(container, should_abort):
    client = epochstore.connect()
    reference = weakref.ref(client)
    ranks = open_ranks(client.open_container(container.name), 2)
    future = ranks[0].commit_async()
    (ranks[1].abort if should_abort else ranks[1].commit)()
    del client, ranks
    wait_until(lambda: gc.collect() >= 0 and reference() is None)
    assert isinstance(future.exception(), epochstore.EpochAbortedError) == should_abort
