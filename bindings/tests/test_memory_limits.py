"""A call whose data exceeds the process's address space limit fails, and the process continues."""

import subprocess
from pathlib import Path

import numpy as np
import pytest
from harness import BUILD_DIRECTORY, REPOSITORY, TIMEOUT_SECONDS, make_python_command, run_command

PREAMBLE = """
import resource
import numpy as np
import pytest

def limit_address_space(free_bytes):
    used_bytes = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
    resource.setrlimit(resource.RLIMIT_AS, (used_bytes + free_bytes, resource.RLIM_INFINITY))

def remove_limit():
    resource.setrlimit(resource.RLIMIT_AS, (resource.RLIM_INFINITY,) * 2)
"""


def run_script(container, source):
    run_command(*make_python_command(container, PREAMBLE + source))


def test_values_that_exceed_the_limit_raise_an_error(container):
    with container.open_epoch(1) as epoch:
        epoch.require_key_value("tiles")["tile"] = bytes(4 << 20)
    source = """
tiles = container.acquire_snapshot().open_key_value("tiles")
limit_address_space(400 << 20)
with pytest.raises(epochstore.Error, match="Cannot allocate memory"):
    tiles.get_many(["tile"] * 250)
remove_limit()
assert tiles["tile"] == bytes(4 << 20)
"""
    run_script(container, source)


def test_response_that_exceeds_the_limit_fails_its_read(container, monkeypatch):
    with container.open_epoch(1) as epoch:
        epoch.require_key_value("tiles")["tile"] = np.random.default_rng(1).bytes(64 << 20)
    monkeypatch.setenv("EPOCHSTORE_AGENT", "off")
    source = """
client = epochstore.connect(unreachable_timeout=60)
tiles = client.open_container(container.name).acquire_snapshot().open_key_value("tiles")
limit_address_space(20 << 20)
with pytest.raises(epochstore.IoError, match="Cannot allocate memory"):
    tiles["tile"]
remove_limit()
assert len(tiles["tile"]) == 64 << 20
"""
    run_script(container, source)


def test_record_that_exceeds_the_limit_aborts_its_epoch(container, monkeypatch):
    monkeypatch.setenv("EPOCHSTORE_AGENT", "off")  # An agent's pool has reserved address space.
    source = """
data = np.random.default_rng(1).random(7 << 20)
epoch = container.open_epoch(1)
array = epoch.require_array("field", shape=data.shape, dtype="f8", chunk_shape=data.shape)
limit_address_space(16 << 20)
with pytest.raises(epochstore.IoError, match="Cannot allocate memory"):
    array[:] = data
remove_limit()
with pytest.raises(epochstore.EpochAbortedError):
    epoch.commit()
with container.open_epoch(2) as epoch:
    epoch.require_array("field", shape=data.shape, dtype="f8", chunk_shape=data.shape)[:] = data
np.testing.assert_array_equal(container.acquire_snapshot().open_array("field")[:], data)
"""
    run_script(container, source)


# Each call, and a check of its result, since the reserve may suffice for it.
OPERATIONS = {
    "first_page": ("next(iter(table))", "result == '0'"),
    "listing": ("list(table.items())", "result == list(table.items())"),
    "small_records": ("update_keys(target.open_epoch(1))", "count_committed_keys(result) == 10**6"),
    "declarations": (
        "declare_arrays(target.open_epoch(1))",
        "count_committed_objects(result) == 100_000",
    ),
    "rollback": (
        "target.rollback(snapshot=snapshot)",
        "list(target.acquire_snapshot().open_key_value('table').items()) == list(table.items())",
    ),
}


@pytest.mark.parametrize("operation", OPERATIONS)
def test_failed_small_allocation_does_not_end_the_process(container, monkeypatch, operation):
    value = b"" if operation == "first_page" else b"value"
    with container.open_epoch(1) as epoch:
        epoch.require_key_value("table").update((str(key), value) for key in range(10_000))
    monkeypatch.setenv("EPOCHSTORE_AGENT", "off")
    monkeypatch.setenv("MALLOC_ARENA_MAX", "1")  # Other arenas have reserved address space.
    source = f"""
import ctypes

def update_keys(epoch):
    epoch.require_key_value("table").update((str(key), b"value") for key in range(1_000_000))
    return epoch

def declare_arrays(epoch):
    for index in range(100_000):
        epoch.require_array(str(index), 4)
    return epoch

def count_committed_keys(epoch):
    epoch.commit()
    return len(list(target.acquire_snapshot().open_key_value("table")))

def count_committed_objects(epoch):
    epoch.commit()
    return len(target.acquire_snapshot().list_objects())

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
malloc = ctypes.CDLL(None).malloc
malloc.restype = ctypes.c_void_p
snapshot = container.acquire_snapshot()
table = snapshot.open_key_value("table")
target = epochstore.connect().create_container(container.name + "-target")
try:
    try:
        limit_address_space(1 << 20)
        while malloc(16 << 10):
            pass
        result = {OPERATIONS[operation][0]}
    finally:
        remove_limit()
except (epochstore.IoError, MemoryError):
    pass
else:
    assert {OPERATIONS[operation][1]}
assert len(list(table)) == 10_000
"""
    run_script(container, source)


def test_first_failed_allocation_of_the_library_thread_uses_the_reserve(container, monkeypatch):
    monkeypatch.setenv("EPOCHSTORE_AGENT", "off")
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.malloc.arena_max=1:glibc.malloc.tcache_count=0")
    source = """
import ctypes, time

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
malloc = ctypes.CDLL(None).malloc
malloc.restype = ctypes.c_void_p
target = epochstore.connect().create_container(container.name + "-target")
epoch = target.open_epoch(1)
unlimited_arguments = (resource.RLIMIT_AS, (resource.RLIM_INFINITY,) * 2)
try:
    limit_address_space(1 << 20)
    while malloc(16):
        pass
    time.sleep(3)  # Only the library's threads allocate, for their periodic requests.
except MemoryError:
    pass
resource.setrlimit(*unlimited_arguments)
epoch.commit()
"""
    run_script(container, source)


def test_first_call_of_a_thread_succeeds_with_an_exhausted_heap(
    client, output_directory, monkeypatch
):
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.malloc.arena_max=1")
    program, source = output_directory / "check", Path(__file__).with_name("exhausted_heap_check.c")
    run_command("gcc", "-pthread", "-I", REPOSITORY / "include", source, "-ldl", "-o", program)
    output = run_command(program, BUILD_DIRECTORY / "lib/libepochstore.so")
    assert output == "1 snapshot is NULL\n"


def test_library_thread_without_an_arena_outlives_a_large_record(container, monkeypatch):
    monkeypatch.setenv("EPOCHSTORE_AGENT", "off")
    source = """
import contextlib, mmap, time

def take_address_space():
    for size in 1 << 20, 1 << 12:
        with contextlib.suppress(OSError, MemoryError):
            while True:
                mappings.append(mmap.mmap(-1, size))

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
data, mappings = np.random.default_rng(1).random(3 << 19), []
limit_address_space(60 << 20)  # An arena needs 64 MiB.
target = epochstore.connect().open_container(container.name)
epoch = target.open_epoch(1)
array = epoch.require_array("field", shape=data.shape, dtype="f8", chunk_shape=data.shape)
with contextlib.suppress(epochstore.IoError, MemoryError):
    take_address_space()
    array[:] = data  # Its record frees the reserve's large mapping.
take_address_space()  # As further records do.
time.sleep(1)
remove_limit()
target.get_committed_epoch()
"""
    run_script(container, source)


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/bugs/client/failed-allocation-aborts-process.md",
)
def test_process_continues_after_the_application_took_the_reserve(container, monkeypatch):
    monkeypatch.setenv("EPOCHSTORE_AGENT", "off")
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.malloc.arena_max=1:glibc.malloc.tcache_count=0")
    source = """
import ctypes, os, time

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
malloc = ctypes.CDLL(None).malloc
malloc.restype = ctypes.c_void_p
epoch = container.open_epoch(1)
limit_address_space(1 << 20)
for _ in range(200):  # The reserve has 129 parts.
    try:
        while malloc(16 << 10) or malloc(16):
            pass
        container.get_committed_epoch()
    except (epochstore.IoError, MemoryError):
        pass
time.sleep(60)  # The library's thread allocates for the next heartbeat.
os._exit(0)
"""
    result = subprocess.run(
        make_python_command(container, PREAMBLE + source),
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )
    if result.returncode < 0 or "ABORT" in result.stderr:
        pytest.fail(f"returncode is {result.returncode}: {result.stderr}")
    assert result.returncode == 0, result.stderr
