"""The tarball and the wheel with only glibc 2.28 and the system calls of Linux 4.18."""

import re
import shutil
import sys
from pathlib import Path

from guides import DEPENDENCY_DIRECTORY, TEST_DIRECTORY, find_package
from harness import run_command
from hosts import create_namespaces

# Those of manylinux_2_28 that the packages use, with the newest symbol versions of RHEL 8.
SYSTEM_LIBRARIES = [
    "libc.so.6",
    "libdl.so.2",
    "libm.so.6",
    "libpthread.so.0",
    "ld-linux-x86-64.so.2",
    "libgcc_s.so.1",
]
NEWEST_VERSIONS = {"GLIBC": (2, 28), "GCC": (7, 0, 0)}
PYTHON_SOURCE = """
import os, epochstore
assert epochstore.__file__.startswith("/site/")
assert os.confstr("CS_GNU_LIBC_VERSION") == "glibc 2.28"
client = epochstore.connect()
container = client.open_container("ocean")
with container.open_epoch(1) as epoch:
    epoch.require_array("array", (2, 300_000))[1, 1:] = 2
print(container.acquire_snapshot().open_array("array")[1, :3])
print(os.readlink(f"/proc/{client.get_metrics()['client_agent_pid']:.0f}/exe"))
"""


def install_packages(root: Path) -> None:
    (root / "any/directory").mkdir(parents=True)
    run_command("tar", "-xf", find_package(".tar.gz"), "-C", root / "any/directory")
    pip = [sys.executable, "-m", "pip", "install", "--no-index", "--no-deps", "--no-cache-dir"]
    run_command(*pip, "--target", root / "site", find_package("-cp312-abi3-manylinux_2_28_*.whl"))


def test_binaries_need_only_the_libraries_of_rhel_8(tmp_path: Path) -> None:
    install_packages(tmp_path)
    files = [path for path in tmp_path.rglob("*") if path.is_file() and not path.is_symlink()]
    binaries = [path for path in files if path.read_bytes().startswith(b"\x7fELF")]
    assert len(binaries) == 7
    for path in binaries:
        text = run_command("readelf", "--dynamic", "--version-info", path)
        libraries = set(re.findall(r"Shared library: \[(.*)\]", text))
        assert "libc.so.6" in libraries and libraries <= {*SYSTEM_LIBRARIES, "libepochstore.so.1"}
        assert set(re.findall(r"Library r\w*path: \[(.*)\]", text)) <= {"$ORIGIN"}, path
        for name, version in re.findall(r"Name: (GLIBC|GCC)_([\d.]+)", text):
            assert tuple(map(int, version.split("."))) <= NEWEST_VERSIONS[name], path


def test_cluster_and_python_client(directory: Path) -> None:
    root = directory / "root"
    install_packages(root)
    [target] = (DEPENDENCY_DIRECTORY / "portable").glob("*-linux-gnu")
    shutil.copytree(
        target / "sysroot/lib64",
        root / "lib64",
        symlinks=True,
        ignore=shutil.ignore_patterns("locale", "gconv", "*.a"),
    )
    shutil.copy(target / "lib/libgcc_s.so.1", root / "lib64")
    run_command("gcc", TEST_DIRECTORY / "old_kernel.c", "-o", directory / "old_kernel")
    for name in "dev", "proc", "tmp", sys.prefix.lstrip("/"):
        (root / name).mkdir(parents=True, exist_ok=True)

    with create_namespaces() as namespaces:
        namespaces.run_script(
            f"""ip link set lo up
            for path in /dev /proc {sys.prefix}; do mount --bind $path {root}$path; done"""
        )

        def run_in_root(*arguments: object) -> str:
            return run_command(
                *(
                    *namespaces.get_command_prefix(),
                    directory / "old_kernel",
                    shutil.which("chroot"),
                    root,
                ),
                *arguments,
                env={
                    "EPOCHSTORE_CONFIG": "/cluster/cluster.toml",
                    "EPOCHSTORE_AGENT": "on",
                    "PYTHONPATH": "/site",
                },
            )

        executable = "/any/directory/epochstore/bin/epochstore"
        run_in_root(executable, "cluster", "up", "--directory", "/cluster")
        run_in_root(executable, "container", "create", "ocean")
        output = run_in_root(sys.executable, "-c", PYTHON_SOURCE)
        assert output == "[0. 2. 2.]\n/site/epochstore/epochstore-agent\n"
        run_in_root(executable, "verify", "ocean")
        assert run_in_root(executable, "cluster", "down") == "stopped 6 nodes\n"
        assert namespaces.run_script("ss --no-header --listening --tcp") == ""
