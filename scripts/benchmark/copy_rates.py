"""Times rollback, export, import, put-files and get-files against the array API and the disk.

Run it with scripts/python.sh. It starts a local cluster in DIRECTORY, and verifies every copy.
"""

import argparse
import contextlib
import filecmp
import os
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import epochstore

EXECUTABLE = Path(__file__).resolve().parents[2] / "build/release/bin/epochstore"
THREAD_COUNT = 8
LEVEL = np.random.default_rng(1).random((512, 1024))  # 4 MiB


@contextlib.contextmanager
def measure_step(label, byte_count):
    os.sync()
    start_time, start_cpu_time = time.monotonic(), sum(os.times()[:4])
    yield
    seconds, cpu_seconds = time.monotonic() - start_time, sum(os.times()[:4]) - start_cpu_time
    rates = ""
    if byte_count:
        rates = f" {byte_count / 1e9 / seconds:.2f} GB/s {cpu_seconds * 1e9 / byte_count:.2f} s/GB"
    print(f"{label}: {seconds:.2f} s, CPU {cpu_seconds:.2f} s{rates}", flush=True)


def run_cli(*arguments):
    subprocess.run([EXECUTABLE, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def run_threads(run_thread):
    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        list(pool.map(run_thread, range(THREAD_COUNT)))


def compare_trees(expected, actual):
    def list_files(root):
        paths = (path.relative_to(root) for path in Path(root).rglob("*") if path.is_file())
        return {path for path in paths if not {"logs", "manifest.json"} & set(path.parts)}

    paths = list_files(expected)
    assert paths == list_files(actual)
    assert filecmp.cmpfiles(expected, actual, paths, shallow=False)[1:] == ([], [])
    shutil.rmtree(expected)
    shutil.rmtree(actual)


def measure_array_api(container, level_count):
    def write_levels(rank):
        with container.open_epoch(1, run_id="job", rank=rank, writer_count=THREAD_COUNT) as epoch:
            shapes = {"shape": (level_count, *LEVEL.shape), "chunk_shape": (1, *LEVEL.shape)}
            array = epoch.require_array("field", **shapes)
            for index in range(rank, level_count, THREAD_COUNT):
                array[index] = LEVEL

    def read_levels(rank):
        array, level = container.borrow_snapshot(1).open_array("field"), np.empty_like(LEVEL)
        for index in range(rank, level_count, THREAD_COUNT):
            array.read_into(level, index)

    with measure_step("API write", level_count * LEVEL.nbytes):
        run_threads(write_levels)
    with measure_step("API read", level_count * LEVEL.nbytes):
        run_threads(read_levels)


def measure_copies(client, name, byte_count=0):
    with measure_step(f"{name} export", byte_count):
        run_cli("export", name, "first.zarr")
    client.delete_container(name)
    with measure_step(f"{name} import", byte_count):
        run_cli("import", name, "first.zarr")
    with measure_step(f"{name} rollback", byte_count):
        run_cli("container", "rollback", name, "--epoch", 1)
    run_cli("export", name, "second.zarr")
    client.delete_container(name)
    compare_trees("first.zarr", "second.zarr")


def measure_files(client, name, file_count, contents, repeat_count):
    def write_files(rank):
        for index in range(rank, file_count, THREAD_COUNT):
            with open(f"input/{index}", "wb") as file:
                file.writelines([contents] * repeat_count)

    byte_count = file_count * len(contents) * repeat_count
    os.mkdir("input")
    with measure_step(f"{name} disk write", byte_count):
        run_threads(write_files)
        os.sync()
    client.create_container(name)
    with measure_step(f"{name} put", byte_count):
        run_cli("put-files", name, "input")
    with measure_step(f"{name} get", byte_count):
        run_cli("get-files", name, "output")
    client.delete_container(name)
    compare_trees("input", "output")


def write_case(epoch, name):
    if name == "keys":
        epoch.require_key_value("table").update({str(key): b"x" * 100 for key in range(500_000)})
    elif name == "partial":  # Half of every chunk is unwritten.
        array = epoch.require_array("field", (128, *LEVEL.shape), chunk_shape=(128, 64, 64))
        array[:64] = LEVEL
    elif name == "sparse":  # 8 GiB
        epoch.require_array("field", (2048, *LEVEL.shape))[0, 0] = 1
    else:
        for index in range(1 if name == "tiny" else 5000):
            array = epoch.require_array(str(index), 100)
            array[...] = index
            array.attrs["units"] = "K"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--bytes", type=int, default=4 << 30, help="of the large cases")
    arguments = parser.parse_args()
    level_count = max(1, arguments.bytes // LEVEL.nbytes // THREAD_COUNT) * THREAD_COUNT
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory.resolve()) as directory,
        contextlib.chdir(directory),
    ):
        os.environ["EPOCHSTORE_CONFIG"] = f"{directory}/cluster/cluster.toml"
        try:
            run_cli("cluster", "up", "--directory", "cluster", "--servers", 6, "--coordinators", 1)
            client = epochstore.connect()
            measure_array_api(client.create_container("dense"), level_count)
            measure_copies(client, "dense", level_count * LEVEL.nbytes)
            repeat_count = level_count // THREAD_COUNT
            measure_files(client, "large files", THREAD_COUNT, LEVEL.tobytes(), repeat_count)
            measure_files(client, "small files", 10_000, LEVEL[0].tobytes(), 1)
            for name in "tiny", "arrays", "keys", "partial", "sparse":
                with client.create_container(name).open_epoch(1) as epoch:
                    write_case(epoch, name)
                measure_copies(client, name)
            del client, epoch
        finally:
            run_cli("cluster", "down", "--directory", "cluster")


if __name__ == "__main__":
    main()
