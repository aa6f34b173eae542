"""Runs the examples of README.md, docs/guides/modellers.md and docs/guides/analysts.md."""

import os
import re
import sys
from pathlib import Path

import numpy as np
from harness import EXECUTABLE, REPOSITORY, run_command
from numpy.testing import assert_array_equal


def read_examples(guide, language):
    text = (REPOSITORY / "docs/guides" / guide).read_text()
    return "\n".join(re.findall(rf"^```{language}\n(.*?)^```", text, re.MULTILINE | re.DOTALL))


def test_readme(client):
    text = (REPOSITORY / "README.md").read_text()
    [source] = re.findall(r"<<'END'\n(.*?)^END$", text, re.MULTILINE | re.DOTALL)
    output = run_command(sys.executable, "-c", source.replace("ocean", "readme"))
    assert "1 [4.5 4.5 0.  0. ]" in output
    assert client.open_container("readme").get_committed_epoch() == 1


def test_guides(client, install_prefix, output_directory):
    container = client.create_container("ocean")
    (output_directory / "checkpoint.f90").write_text(read_examples("modellers.md", "fortran"))
    library_directory = next(install_prefix.rglob("libepochstore.so")).parent
    environment = os.environ | {"PKG_CONFIG_PATH": str(library_directory / "pkgconfig")}
    # The suffix selects MPICH where Debian's default is another MPI.
    commands = re.sub(r"\b(mpifort|mpiexec)\b", r"\1.mpich", read_examples("modellers.md", "sh"))
    run_command("bash", "-ec", commands, cwd=output_directory, env=environment)

    mpiexec = Path(sys.executable).with_name("mpiexec")
    source = read_examples("modellers.md", "python")
    run_command(mpiexec, "-n", 3, sys.executable, "-c", source, cwd=output_directory)
    rank_by_row = np.repeat([0, 1, 2], 20)
    assert_array_equal(container.acquire_snapshot().open_array("salinity")[:, 0], 35 + rank_by_row)

    environment["PATH"] = f"{EXECUTABLE.parent}{os.pathsep}{os.environ['PATH']}"
    options = {"cwd": output_directory, "env": environment}
    listing = run_command("bash", "-ec", read_examples("analysts.md", "sh"), **options)
    assert "temperature" in listing
    # The analyst has no cluster key.
    environment["EPOCHSTORE_CONFIG"] = config_path = str(output_directory / "ocean.toml")
    issue_options = ["--access", "read-only", "--label", "alice", "--output", config_path]
    run_command(EXECUTABLE, "credential", "issue", "ocean", *issue_options)
    run_command(sys.executable, "-c", read_examples("analysts.md", "python"), **options)
    with client.open_container("results").acquire_snapshot() as snapshot:
        assert snapshot.epoch == 3
        assert_array_equal(snapshot.open_array("zonal_mean")[:], rank_by_row)
        assert_array_equal(snapshot.open_array("anomaly")[:, 0], rank_by_row - 1)
