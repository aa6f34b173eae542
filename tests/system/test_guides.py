"""Runs the examples of README.md and of the guides for modellers, analysts and Slurm."""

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
    expected = np.repeat([1, 2, 3], 20)
    assert_array_equal(container.acquire_snapshot().open_array("temperature")[:, 0], expected)
    new_container = client.create_container("new-model")
    for _ in range(2):
        run_command(sys.executable, "-c", source.replace("ocean", new_container.name))
    assert_array_equal(new_container.acquire_snapshot().open_array("temperature")[...], 2)

    environment["PATH"] = f"{EXECUTABLE.parent}{os.pathsep}{os.environ['PATH']}"
    options = {"cwd": output_directory, "env": environment}
    listing = run_command("bash", "-ec", read_examples("analysts.md", "sh"), **options)
    assert "temperature" in listing
    assert container.list_named_snapshots() == {"paper": 3}
    # The analyst has no cluster key.
    environment["EPOCHSTORE_CONFIG"] = config_path = str(output_directory / "ocean.toml")
    issue_options = ["--access", "read-only", "--label", "alice", "--output", config_path]
    run_command(EXECUTABLE, "credential", "issue", "ocean", *issue_options)
    run_command(sys.executable, "-c", read_examples("analysts.md", "python"), **options)
    with client.open_container("results").acquire_snapshot() as snapshot:
        assert snapshot.epoch == 4
        assert_array_equal(snapshot.open_array("zonal_mean")[:], expected)
        assert_array_equal(snapshot.open_array("anomaly")[:, 0], 2 * (expected - 2))


def test_fortran_excerpt_is_from_the_tested_example():
    excerpt = read_examples("restart-files.md", "fortran")
    statements = {line.partition("!")[0].strip() for line in excerpt.splitlines()}
    example = (REPOSITORY / "examples/fortran_files/tile_model.f90").read_text()
    assert len(statements) > 1
    assert statements <= {line.strip() for line in example.splitlines()}


SRUN = """#!/bin/bash
while [[ $1 == --* ]]; do shift 2; done
export SLURM_NTASKS=$SLURM_JOB_NUM_NODES
for ((rank = 0; rank < SLURM_NTASKS; ++rank)); do
  directory=$PWD/node-$rank$directory SLURM_PROCID=$rank "$@" & pids+=($!)
done
for pid in "${pids[@]}"; do wait "$pid" || exit_code=1; done
exit "${exit_code:-0}"
"""
TILE_MODEL = """#!/bin/bash
for ((tile = SLURM_PROCID; tile < 6; tile += SLURM_NTASKS)); do
  state=$(cat "$directory/input/tile-$tile") || exit
  echo "$state $SLURM_JOB_ID" > "$directory/output/tile-$tile"
done
"""


def test_slurm_restart_file_script_allows_another_node_count(container, output_directory):
    """A script stands for srun, with one directory per node."""
    guide = (REPOSITORY / "docs/guides/slurm.md").read_text()
    job = re.findall(r"```bash\n(.*?)```", guide, re.DOTALL)[-1].replace("restarts", container.name)
    for name, program in {"srun": SRUN, "model": TILE_MODEL, "job": job}.items():
        (output_directory / name).write_text(program)
        (output_directory / name).chmod(0o755)
    source = f"""
        PATH=$PWD:{EXECUTABLE.parent}:$PATH
        mkdir initial
        for tile in 0 1 2 3 4 5; do echo 0 > initial/tile-$tile; done
        epochstore put-files {container.name} initial
        SLURM_JOB_ID=1 SLURM_JOB_NUM_NODES=2 ./job
        SLURM_JOB_ID=2 SLURM_JOB_NUM_NODES=3 ./job
        SLURM_JOB_ID=3 SLURM_JOB_NUM_NODES=3 ./job
        epochstore get-files {container.name} final
    """
    run_command("bash", "-ec", source, cwd=output_directory)
    assert [path.read_text() for path in (output_directory / "final").iterdir()] == [
        "0 1 2 3\n"
    ] * 6
