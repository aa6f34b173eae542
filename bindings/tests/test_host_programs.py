"""The client library inside programs that bring their own runtimes, allocators and limits."""

import re
import subprocess
import sys
from pathlib import Path

import pytest
from harness import compile_program, run_command

import epochstore

# Each block has a header, so memory that is freed by another allocator crashes the program.
ALLOCATOR_SOURCE = """
#include <epochstore/client.h>
#include <cstdio>
#include <cstdlib>
void* operator new(size_t size) { return static_cast<char*>(malloc(size + 16)) + 16; }
void operator delete(void* memory) noexcept { if (memory) free(static_cast<char*>(memory) - 16); }
int main() {
  const auto names = epochstore::Client::connect()->list_containers();
  for (const std::string& name : *names) puts(name.c_str());
}
"""


def list_needed_libraries(path):
    return set(re.findall(r"NEEDED.*\[(lib[^.]+)", run_command("readelf", "--dynamic", path)))


def test_libraries_need_only_the_c_runtime(install_prefix):
    c_runtime = {"libc", "libm", "libgcc_s"}
    library = next(install_prefix.rglob("libepochstore.so"))
    assert {"libc"} <= list_needed_libraries(library) <= c_runtime
    module = epochstore._core.__file__
    assert list_needed_libraries(module) - c_runtime == {"libepochstore"}
    assert run_command("nm", "--dynamic", "--defined-only", "-j", module) == "PyInit__core\n"


def test_package_with_a_newer_cpp_runtime_imports_afterwards():
    source = "import epochstore, matplotlib.pyplot, scipy.fft; print(scipy.fft.rfft([1, 1])[0])"
    assert run_command(sys.executable, "-c", source) == "(2+0j)\n"


def test_cpp_program_that_replaces_operator_new(container, install_prefix, output_directory):
    source = output_directory / "allocator.cc"
    source.write_text(ALLOCATOR_SOURCE)
    program = compile_program(
        "g++", source, "epochstore", install_prefix, output_directory, "-std=c++20"
    )
    assert container.name in run_command(program).split()


@pytest.mark.usefixtures("client")
def test_fortran_threadprivate_data_and_empty_sections(install_prefix, output_directory):
    source = Path(__file__).parent / "fortran_host_check.f90"
    program = compile_program(
        "gfortran", source, "epochstore-fortran", install_prefix, output_directory, "-fopenmp"
    )
    assert run_command("prlimit", f"--stack={2**21}", program) == "checks passed\n"


@pytest.mark.parametrize("scenario", ["closing_clients", "first_connection"])
@pytest.mark.usefixtures("client")
def test_child_connects_after_a_fork_during_another_connect(
    install_prefix, output_directory, monkeypatch, scenario
):
    monkeypatch.setenv("EPOCHSTORE_AGENT", "off")
    source = Path(__file__).parent / "fork_check.c"
    program = compile_program(
        "cc", source, "epochstore", install_prefix, output_directory, "-pthread"
    )
    result = subprocess.run([program, scenario], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
