"""The C and Fortran APIs, compiled against the result of `cmake --install`."""

import os
import re
import uuid
from pathlib import Path

import numpy as np
import xarray
from harness import (
    REPOSITORY,
    compile_program,
    get_compression_ratio,
    kill_server,
    list_pins,
    run_command,
    wait_until,
)
from numpy.testing import assert_array_equal

TEST_DIRECTORY = Path(__file__).parent
C_OPTIONS = ["-std=c99", "-Wall", "-Wextra", "-pedantic", "-Werror"]


def test_c_api(client, install_prefix, output_directory):
    source = TEST_DIRECTORY / "c_api_check.c"
    options = [*C_OPTIONS, "-fsanitize=address,undefined"]
    program = compile_program(
        "gcc", source, "epochstore", install_prefix, output_directory, *options
    )
    run_command(program, uuid.uuid4().hex)


def test_c_mpi_helper(container, install_prefix, output_directory):
    source = TEST_DIRECTORY / "c_mpi_check.c"
    program = compile_program("mpicc.mpich", source, "epochstore", install_prefix, output_directory)
    run_command("mpiexec.mpich", "-n", 3, program, container.name)
    assert list(container.acquire_snapshot().open_key_value("ranks")) == ["0", "1", "2"]


def test_c_program_sees_its_agent(client, install_prefix, output_directory):
    source = TEST_DIRECTORY / "agent_pid_check.c"
    program = compile_program("gcc", source, "epochstore", install_prefix, output_directory)
    for mode, expected in ("on", "epochstore-agen\n"), ("off", "none"):
        assert run_command(program, env=os.environ | {"EPOCHSTORE_AGENT": mode}) == expected


def test_shared_library_exports_exactly_the_public_api(install_prefix):
    library = next(install_prefix.rglob("libepochstore.so"))
    symbols = run_command("nm", "--dynamic", "--defined-only", "--demangle", "-j", library)
    names = set(re.findall(r"^[^(@\n]+", symbols, re.MULTILINE))
    header = (REPOSITORY / "include/epochstore/epochstore.h").read_text()
    c_functions = set(re.findall(r"\b(epochstore_\w+)\(", re.sub(r"//.*", "", header)))
    assert {name for name in names if not name.startswith("epochstore::")} == c_functions


def test_fortran_and_python_exchange_data(container, install_prefix, output_directory):
    with container.open_epoch(1) as epoch:
        array = epoch.require_array("from_python", (2, 3, 4), "float32")
        array[...] = np.arange(24).reshape(2, 3, 4)
        array.attrs["units"] = "m/s"
        epoch.attrs["time_step"] = 0.25
        epoch.require_key_value("table").update({"text": b"ab", "numbers": np.int16([1, 2])})

    source = TEST_DIRECTORY / "fortran_api_check.f90"
    # With -fcheck=all, the program reports each section that is copied into a temporary.
    program = compile_program(
        "gfortran", source, "epochstore-fortran", install_prefix, output_directory, "-fcheck=all"
    )
    output = run_command(program, container.name, should_succeed=False)
    assert "checks passed" in output and "ERROR STOP epochstore: epoch 2" in output, output
    assert "temporary" not in output

    snapshot = container.acquire_snapshot()
    dataset = xarray.open_dataset(snapshot, engine="epochstore")
    k, j, i = np.ogrid[1:3, 1:4, 1:5]
    expected = xarray.Variable(("depth", "y", "x"), i + 10.0 * j + 100 * k, {"units": "K"})
    xarray.testing.assert_identical(dataset["field"].variable, expected)
    assert snapshot.open_array("field").chunk_shape == (1, 2, 3)
    assert_array_equal(
        snapshot.open_array("sparse")[...],
        [[211, 112, -1, 111], [-1, -1, -1, -1], [231, -1, -1, 7], [-1] * 4],
    )
    for dtype in "int8", "int64", "complex64", "complex128", "bool":
        assert_array_equal(dataset[dtype].values, np.array([1, 0], dtype), strict=True)
    assert dataset["scalar"].item() == 5
    assert "from_python" not in dataset and list(dataset.attrs) == ["levels"]
    assert_array_equal(dataset.attrs["levels"], np.float32([1.5, 2.5]), strict=True)
    assert snapshot.open_key_value("table") == {
        "empty": b"",
        "text": b"from Fortran",
        "vector": b"\3\0\4\0",
    }


def test_fortran_write_of_a_string_does_not_compile(install_prefix, output_directory):
    module_directory = next(install_prefix.rglob("epochstore.mod")).parent
    source = output_directory / "write_scalar.f90"
    command = ["gfortran", "-fsyntax-only", "-I", module_directory, source]
    template = "use epochstore\ntype(epochstore_array_writer) :: array\ncall array%write({})\nend\n"
    source.write_text(template.format("1_1"))
    run_command(*command)
    source.write_text(template.format("'abc'"))
    assert "no matching specific binding" in run_command(*command, should_succeed=False)


def test_fortran_calls_keep_no_string_length_in_a_static_variable(install_prefix, output_directory):
    source = output_directory / "print_message.f90"
    source.write_text("use epochstore\nprint *, epochstore_get_error_message()\nend\n")
    module_directory = next(install_prefix.rglob("epochstore.mod")).parent
    run_command("gfortran", "-c", "-I", module_directory, source, cwd=output_directory)
    library = next(install_prefix.rglob("libepochstore_fortran.a"))
    symbols = run_command("nm", library, source.with_suffix(".o"))
    assert "epochstore_get_error_message" in symbols
    assert re.findall(r"\bslen\.\S*", symbols) == []


def test_empty_fortran_section_may_start_beyond_the_array(
    container, install_prefix, output_directory
):
    with container.open_epoch(1) as epoch:
        epoch.require_array("a", 10)
    source = TEST_DIRECTORY / "fortran_empty_section_check.f90"
    program = compile_program(
        "gfortran", source, "epochstore-fortran", install_prefix, output_directory
    )
    run_command(program, container.name)


def test_killed_mpi_model_restarts_bit_identically(client, install_prefix, output_directory):
    run_command(
        *(
            "cmake",
            "-G",
            "Ninja",
            "-S",
            REPOSITORY / "examples/fortran_mpi",
            "-B",
            output_directory,
        ),
        f"-DCMAKE_PREFIX_PATH={install_prefix}",
        "-DCMAKE_BUILD_TYPE=Release",
        "-DMPI_EXECUTABLE_SUFFIX=.mpich",
    )
    run_command("cmake", "--build", output_directory)

    def run_model(container, rank_count, *arguments, **options):
        command = ["mpiexec.mpich", "-n", rank_count, output_directory / "ocean_model"]
        return run_command(*command, container.name, 55, *arguments, **options)

    reference = client.create_container(uuid.uuid4().hex)
    restarted = client.create_container(uuid.uuid4().hex, writer_timeout=15)
    run_model(restarted, 4, 30, should_succeed=False)
    assert (restarted.get_committed_epoch(), restarted.get_next_epoch()) == (2, 4)
    run_model(reference, 1)
    wait_until(lambda: get_compression_ratio(restarted) > 1.1)
    with kill_server():
        assert "Resuming after step 20" in run_model(restarted, 3)
    assert list_pins(restarted) == []

    expected, actual = (xarray.load_dataset(c.acquire_snapshot()) for c in (reference, restarted))
    assert actual.attrs["step"] == 55 and actual["temperature"].dims == ("z", "y", "x")
    for name in "temperature", "salinity":
        assert actual[name].std() > 0
        assert actual[name].values.tobytes() == expected[name].values.tobytes()
