"""What EPOCHSTORE_HOST_BUFFER_BYTES refuses, and that a refusal changes nothing."""

import os
import uuid
import weakref
from collections import UserDict

import numpy as np
import pytest
from harness import make_python_command, run_command


def run_with_budget(container, source):
    variables = {"EPOCHSTORE_HOST_BUFFER_BYTES": str(8 << 20), "SLURM_JOB_ID": uuid.uuid4().hex}
    run_command(*make_python_command(container, source), env=os.environ | variables)


def test_refused_write_changes_nothing(container):
    source = """
        import pytest
        with container.open_epoch(1) as epoch:
            array = epoch.require_array("array", 32 << 20, "int8", chunk_shape=16 << 20)
            with pytest.raises(epochstore.LimitExceededError):
                array[(16 << 20) - 1 :] = 1
    """
    run_with_budget(container, source)
    assert container.acquire_snapshot().open_array("array")[(16 << 20) - 1] == 0


def test_exited_process_has_no_share(container):
    source = """
        import os
        if os.fork() == 0:
            other_client = epochstore.connect()
            os._exit(0)
        os.wait()
        with container.open_epoch(1) as epoch:
            epoch.require_key_value("table")["key"] = bytes(5 << 20)
    """
    run_with_budget(container, source)


def test_refused_update_changes_nothing(container):
    source = """
        import pytest
        with container.open_epoch(1) as epoch:
            with pytest.raises(epochstore.LimitExceededError):
                epoch.require_key_value("table").update({"small": b"1", "large": bytes(16 << 20)})
    """
    run_with_budget(container, source)
    assert list(container.acquire_snapshot().open_key_value("table")) == []


def test_update_streams_the_values_of_a_lazy_mapping(container):
    live_values, live_counts = weakref.WeakValueDictionary(), []

    class LazyMapping(UserDict):
        def __getitem__(self, key):
            value = live_values[len(live_counts)] = np.zeros(self.data[key], "u1")
            live_counts.append(len(live_values))
            return value

    sizes = {f"tile{index}": index % 7 for index in range(20)}
    with container.open_epoch(1) as epoch:
        epoch.require_key_value("table").update(LazyMapping(sizes))
    assert max(live_counts) <= 2  # The previous and the current value.
    table = container.acquire_snapshot().open_key_value("table")
    assert {key: len(value) for key, value in table.items()} == sizes


@pytest.mark.parametrize("values", [[b"1", b"largest"], [b"1", b"largest", b"2"]])
def test_update_keeps_the_last_value_of_a_repeated_key(container, values):
    with container.open_epoch(1) as epoch:
        epoch.require_key_value("table").update([("key", value) for value in values])
    assert container.acquire_snapshot().open_key_value("table")["key"] == values[-1]


def test_update_iterates_a_collection_once(container):
    expected = {"first": b"1", "largest": b"22", "last": b"3"}
    iterator = iter(expected.items())

    class IteratorWrapper(list):  # Like tqdm, it has a length and cannot be iterated again.
        def __iter__(self):
            yield from iterator

    with container.open_epoch(1) as epoch:
        epoch.require_key_value("table").update(IteratorWrapper())
    assert dict(container.acquire_snapshot().open_key_value("table")) == expected


def test_update_copies_a_reused_buffer_before_the_next_read(container):
    expected, buffer = {"first": b"11", "second": b"22", "third": b"33"}, bytearray(2)

    class BufferedMapping(UserDict):
        def __getitem__(self, key):
            buffer[:] = self.data[key]
            return buffer

    with container.open_epoch(1) as epoch:
        epoch.require_key_value("table").update(BufferedMapping(expected))
    assert dict(container.acquire_snapshot().open_key_value("table")) == expected


@pytest.mark.parametrize("writer_index", [0, -1])
def test_clients_that_only_read_do_not_shrink_the_share_of_their_process(container, writer_index):
    source = f"""
        containers = [container]
        containers += [epochstore.connect().open_container(container.name) for _ in range(3)]
        snapshots = [item.acquire_snapshot() for item in containers]
        with containers[{writer_index}].open_epoch(1) as epoch:
            epoch.require_key_value("tiles")["tile"] = bytes(5 << 20)
    """
    run_with_budget(container, source)


@pytest.mark.parametrize("has_written", [False, True])
def test_process_keeps_its_share_after_its_first_client_closes(container, has_written):
    refused_source = """
        import pytest
        with container.open_epoch(2) as epoch, pytest.raises(epochstore.LimitExceededError):
            epoch.require_key_value("tiles")["tile"] = bytes(5 << 20)
    """
    command = list(map(str, make_python_command(container, refused_source)))
    source = f"""
        import gc, subprocess
        other_client = epochstore.connect()
        if {has_written}:
            container.open_epoch(1).commit()
        del client, container
        gc.collect()
        subprocess.run({command!r}, check=True)
    """
    run_with_budget(container, source)
