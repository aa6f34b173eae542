"""Reads of many arrays, and of more servers than the process has descriptors."""

import os
import sys
from pathlib import Path

import numpy as np
import pytest
from harness import (
    EXECUTABLE,
    TIMEOUT_SECONDS,
    compile_program,
    pause_nodes,
    run_command,
    start_process,
)

import epochstore


def test_read_many_equals_numpy_indexing(container):
    values = np.random.default_rng(1).random((100, 20, 30))
    indexes = [..., np.s_[3:9, ::-2], np.s_[[7, 1], 4], np.s_[2, 5]]
    with container.open_epoch(1) as epoch:
        for number, field in enumerate(values):
            epoch.require_array(str(number), field.shape, chunk_shape=(7, 7))[:] = field
    keys = {str(number): indexes[number % 4] for number in range(len(values))}
    with container.acquire_snapshot() as snapshot:
        results = snapshot.read_many(keys)
        assert all(np.array_equal(results[name], values[int(name)][keys[name]]) for name in keys)
        assert snapshot.read_many({}) == {}
        with pytest.raises(epochstore.NotFoundError, match="absent"):
            snapshot.read_many(keys | {"absent": ...})


def test_fortran_queued_reads(container, install_prefix, output_directory):
    with container.open_epoch(1) as epoch:
        epoch.require_array("a", (6,))[:] = np.arange(1, 7)
        epoch.require_array("b", (6,))[:] = -np.arange(1, 7)
    source = Path(__file__).with_name("fortran_queued_reads_check.f90")
    program = compile_program(
        "gfortran", source, "epochstore-fortran", install_prefix, output_directory, "-O2"
    )
    run_command(program, container.name)


@pytest.fixture
def queue_command(container, install_prefix, output_directory):
    with container.open_epoch(1) as epoch:
        epoch.require_array("a", (4,))[:] = [1, 2, 3, 4]
    source = Path(__file__).with_name("c_queued_reads_check.c")
    program = compile_program(
        "gcc", source, "epochstore", install_prefix, output_directory, "-pthread"
    )
    return program, container.name


@pytest.mark.parametrize("check_name", ["one_run", "run_per_thread", "shared_read", "omitted_run"])
def test_no_queued_read_is_dropped(queue_command, check_name):
    run_command(*queue_command, check_name)


@pytest.mark.parametrize("check_name", ["timeout", "timeout_and_other_thread"])
def test_queued_reads_after_a_timeout(queue_command, check_name):
    with start_process(*queue_command, check_name) as process:
        assert process.stdout.readline() == "ready\n"
        with pause_nodes("server"):
            print(file=process.stdin, flush=True)
            assert process.stdout.readline() == "ready\n"
        error = process.communicate("\n", timeout=TIMEOUT_SECONDS)[1]
    assert process.returncode == 0, error


def test_fortran_queued_read_of_a_vector_subscript_does_not_compile(
    install_prefix, output_directory
):
    module_directory = next(install_prefix.rglob("epochstore.mod")).parent
    source = output_directory / "queue_read.f90"
    source.write_text(
        "use epochstore\ntype(epochstore_array_reader) :: array\nreal, target :: values(3)\n"
        "call array%queue_read(values([1, 3]))\nend\n"
    )
    command = ["gfortran", "-fsyntax-only", "-I", module_directory, source]
    assert "no matching specific binding" in run_command(*command, should_succeed=False)


def test_client_works_within_an_unchanged_descriptor_limit(output_directory):
    source = """if True:
        import resource, sys, epochstore
        resource.setrlimit(resource.RLIMIT_NOFILE, (22, 64))
        container = epochstore.connect(sys.argv[1]).create_container(sys.argv[2])
        with container.open_epoch(1) as epoch:
            epoch.require_array("a", (2000,), chunk_shape=(1,))[:] = 1
        assert container.acquire_snapshot().open_array("a")[:].all()
        assert resource.getrlimit(resource.RLIMIT_NOFILE) == (22, 64)
    """
    directory = output_directory / "cluster"
    try:
        run_command(EXECUTABLE, "cluster", "up", "--directory", directory, "--servers", 12)
        for mode in ("auto", "off"):
            arguments = ["-c", source, directory / "cluster.toml", mode]
            run_command(sys.executable, *arguments, env=os.environ | {"EPOCHSTORE_AGENT": mode})
    finally:
        run_command(EXECUTABLE, "cluster", "down", "--directory", directory)
