"""Compares the rates of export, import, rollback, put-files and get-files with the array API's.

Run it with scripts/python.sh. It starts a local cluster in DIRECTORY, and verifies every copy.
"""

import argparse
import filecmp
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

import epochstore

EXECUTABLE = Path(__file__).resolve().parents[2] / "build/release/bin/epochstore"
THREAD_COUNT = 8
LEVEL = np.random.default_rng().random((512, 1024))  # 4 MiB


@contextmanager
def start_cluster(parent_directory: Path) -> Iterator[Path]:
    """Yields a temporary directory. The cluster is in its subdirectory `cluster`."""
    with tempfile.TemporaryDirectory(dir=parent_directory.resolve()) as directory:
        option = f"--directory={directory}/cluster"
        os.environ["EPOCHSTORE_CONFIG"] = f"{directory}/cluster/cluster.toml"
        try:
            run_cli("cluster", "up", option, "--servers", 6, "--coordinators", 1)
            yield Path(directory)
        finally:
            run_cli("cluster", "down", option)


@contextmanager
def measure_step(label: str, byte_count: int = 0) -> Iterator[None]:
    """Prints the rate, or without `byte_count` the duration."""
    os.sync()
    start_time = time.monotonic()
    yield
    seconds = time.monotonic() - start_time
    figure = f"{byte_count / 1e9 / seconds:.2f} GB/s" if byte_count else f"{seconds:.3f} s"
    print(f"{label}: {figure}", flush=True)


def run_cli(*arguments: object) -> bytes:
    return subprocess.check_output([EXECUTABLE, *map(str, arguments)])


def compare_trees(expected: Path, actual: Path) -> None:
    def list_files(root: Path) -> set[Path]:
        paths = (path.relative_to(root) for path in root.rglob("*") if path.is_file())
        return {path for path in paths if not {"logs", "manifest.json"} & set(path.parts)}

    paths = list_files(expected)
    assert paths == list_files(actual)
    assert filecmp.cmpfiles(expected, actual, paths, shallow=False)[1:] == ([], [])


class CopyRates:
    def __init__(self, level_count: int, directory: Path) -> None:
        self.client = epochstore.connect()
        self.level_count = level_count
        self.byte_count = level_count * LEVEL.nbytes
        self.directory = directory

    def generate_levels(self, rank: int) -> Iterator[tuple[int, NDArray[np.float64]]]:
        """The first element tells the levels apart. The others stay in the processor's cache."""
        level = LEVEL.copy()
        for index in range(rank, self.level_count, THREAD_COUNT):
            level[0, 0] = index
            yield index, level

    def run_threads(self, *functions: Callable[[int], None]) -> None:
        with ThreadPoolExecutor(THREAD_COUNT * len(functions)) as pool:
            for results in [pool.map(function, range(THREAD_COUNT)) for function in functions]:
                list(results)

    def write_array(self, rank: int) -> None:
        container = self.client.open_container("array")
        with container.open_epoch(1, run_id="job", rank=rank, writer_count=THREAD_COUNT) as epoch:
            shape = (self.level_count, *LEVEL.shape)
            array = epoch.require_array("field", shape, chunk_shape=(1, *LEVEL.shape))
            for index, level in self.generate_levels(rank):
                array[index] = level

    def read_array(self, rank: int) -> None:
        array = self.client.open_container("array").borrow_snapshot(1).open_array("field")
        destination = np.empty_like(LEVEL)
        for index in range(rank, self.level_count, THREAD_COUNT):
            array.read_into(destination, index)
            assert destination[0, 0] == index

    def verify_array(self, rank: int) -> None:
        with self.client.open_container("array").acquire_snapshot() as snapshot:
            for index, level in self.generate_levels(rank):
                assert np.array_equal(snapshot.open_array("field")[index], level)

    def write_file(self, path: Path, ranks: list[int]) -> None:
        path.parent.mkdir(exist_ok=True)
        with path.open("wb") as file:
            for rank in ranks:
                file.writelines(level.data for _, level in self.generate_levels(rank))
            os.fsync(file.fileno())

    def delete_container(self, name: str) -> None:
        """Waits until the servers have freed its space, which would slow the next step."""
        self.client.delete_container(name)
        du_command = ["du", "-sm", self.directory / "cluster"]
        while int(subprocess.run(du_command, capture_output=True).stdout.split()[0]) > 500:
            time.sleep(0.1)

    def measure_archive(self, parent_directory: Path) -> None:
        self.client.create_container("array")
        with measure_step("API write", self.byte_count):
            self.run_threads(self.write_array)
        with measure_step("API read", self.byte_count):
            self.run_threads(self.read_array)
        with tempfile.TemporaryDirectory(dir=parent_directory) as directory:

            def write_plain_file(rank: int) -> None:
                self.write_file(Path(directory, "plain", str(rank)), [rank])

            with measure_step("plain files", self.byte_count):
                self.run_threads(write_plain_file)
            shutil.rmtree(f"{directory}/plain")
            with measure_step("API read and plain files at once", self.byte_count):
                self.run_threads(self.read_array, write_plain_file)
            shutil.rmtree(f"{directory}/plain")
            with measure_step("export", self.byte_count):
                run_cli("export", "array", f"{directory}/archive")
            self.delete_container("array")
            with measure_step("import", self.byte_count):
                run_cli("import", "array", f"{directory}/archive")
        with measure_step("rollback", self.byte_count):
            run_cli("container", "rollback", "array", "--epoch", 1)
        self.run_threads(self.verify_array)
        self.delete_container("array")

    def measure_files(self, parent_directory: Path, file_count: int) -> None:
        with tempfile.TemporaryDirectory(dir=parent_directory) as directory:
            source, target = Path(directory, "input"), Path(directory, "output")
            for index in range(file_count):
                self.write_file(source / str(index), list(range(index, THREAD_COUNT, file_count)))
            self.client.create_container("files")
            with measure_step(f"put-files of {file_count}", self.byte_count):
                run_cli("put-files", "files", source)
            with measure_step(f"get-files of {file_count}", self.byte_count):
                run_cli("get-files", "files", target)
            compare_trees(source, target)
        self.delete_container("files")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--file-directory", type=Path, help="of the copies; default: DIRECTORY")
    parser.add_argument("--bytes", type=int, default=2 << 30)
    arguments = parser.parse_args()
    with start_cluster(arguments.directory) as directory:
        rates = CopyRates(max(THREAD_COUNT, arguments.bytes // LEVEL.nbytes), directory)
        rates.measure_archive(arguments.file_directory or directory)
        for file_count in 1, THREAD_COUNT:
            rates.measure_files(arguments.file_directory or directory, file_count)


if __name__ == "__main__":
    main()
