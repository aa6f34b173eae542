"""The package works with the minimum versions that pyproject.toml declares."""

import os
import tomllib

from harness import REPOSITORY, run_command

# This Dask does not expand a BlockwiseDep among the arguments of map_blocks().
OTHER_REQUIREMENTS = ["distributed==2025.1.*", "hypothesis", "pytest", "pytest-timeout", "zarr"]
TESTS = [
    "test_conversions.py",
    "test_distributed_write.py::test_workers_write_the_blocks",
    "test_time_decoding.py",
    "test_xarray.py",
]


def test_minimum_versions(output_directory):
    project = tomllib.loads((REPOSITORY / "pyproject.toml").read_text())["project"]
    declared = project["dependencies"] + project["optional-dependencies"]["xarray"]
    pinned = [f"{item.replace('>=', '==')}.*" if ">=" in item else item for item in declared]
    path = output_directory / "requirements.txt"
    path.write_text("\n".join(pinned + OTHER_REQUIREMENTS).lower() + "\n")
    environment = os.environ | {"EPOCHSTORE_REQUIREMENTS": str(path)}
    python = run_command(REPOSITORY / "scripts/python.sh", "--print-executable", env=environment)
    run_command(python.strip(), "-B", "-m", "pytest", *TESTS, cwd=REPOSITORY / "bindings/tests")
