"""Times copies, listings and datasets on inputs of unusual shapes, and verifies each result.

Run it with scripts/python.sh. It starts a local cluster in DIRECTORY.
"""

import argparse
import json
import uuid
from pathlib import Path

import numpy as np
import xarray
from copy_rates import LEVEL, compare_trees, measure_step, run_cli, start_cluster

import epochstore
from epochstore.dataset import write_dataset

GENERATOR = np.random.default_rng()


def create_container() -> epochstore.Container:
    return epochstore.connect().create_container(uuid.uuid4().hex)


def write_case(epoch: epochstore.Epoch, label: str) -> None:
    if label == "500,000 keys":
        pairs = {str(key): GENERATOR.bytes(100) for key in range(500_000)}
        epoch.require_key_value("table").update(pairs)
    elif label == "half of 512 MiB":  # Half of every chunk is unwritten.
        array = epoch.require_array("field", (128, *LEVEL.shape), chunk_shape=(128, 64, 64))
        array[:64] = LEVEL
    elif label == "one row of 8 GiB":
        epoch.require_array("field", (2048, *LEVEL.shape))[0, 0] = LEVEL[0]
    else:
        for index in range(1 if label == "1 array" else 5000):
            array = epoch.require_array(str(index), 100)
            array[...] = GENERATOR.random(100)
            array.attrs["units"] = "K"


def measure_copies(directory: Path) -> None:
    labels = ["1 array", "5,000 arrays", "500,000 keys", "half of 512 MiB", "one row of 8 GiB"]
    for label in labels:
        container, target = create_container(), uuid.uuid4().hex
        with container.open_epoch(1) as epoch:
            write_case(epoch, label)
        archives = directory / container.name, directory / target
        with measure_step(f"{label}: export"):
            run_cli("export", container.name, archives[0])
        with measure_step("  import"):
            run_cli("import", target, archives[0])
        with measure_step("  rollback"):
            run_cli("container", "rollback", target, "--epoch", 1)
        run_cli("export", target, archives[1])
        compare_trees(*archives)


def measure_small_files(directory: Path) -> None:
    source, target, name = directory / "input", directory / "output", create_container().name
    source.mkdir()
    for index in range(20_000):
        (source / str(index)).write_bytes(GENERATOR.bytes(1000))
    with measure_step("20,000 files: put"):
        run_cli("put-files", name, source)
    with measure_step("  get"):
        run_cli("get-files", name, target)
    compare_trees(source, target)


def measure_retention(_: Path) -> None:
    container = create_container()
    container.set_retention(3000)
    for first, end, label in (1, 101, "first"), (101, 2901, "next"), (2901, 3001, "last"):
        with measure_step(f"{label} {end - first} retained commits"):
            for number in range(first, end):
                with container.open_epoch(number) as epoch:
                    epoch.require_array("step", ())[...] = number
    with measure_step("  list, Python"):
        assert len(container.list_retained_epochs()) == 3000
    with measure_step("  list, CLI"):
        listing = run_cli("epoch", "list", container.name, "--retained", "--json")
    assert len(json.loads(listing)) == 3000
    with measure_step("  rollback, Python"):
        container.rollback(1)
    assert container.acquire_snapshot().open_array("step")[...] == 1


def measure_ranks(_: Path) -> None:
    for count in 4800, 20_000:
        container = create_container()
        ranks = [
            container.open_epoch(1, run_id="job", rank=rank, writer_count=count)
            for rank in range(count)
        ]
        for rank, epoch in enumerate(ranks):
            epoch.require_array("rank", count)[rank] = rank
        with measure_step(f"{count} ranks: commit_async"):
            for future in [epoch.commit_async() for epoch in ranks]:
                future.result()
        with measure_step("  epoch show"):
            profile = run_cli("epoch", "show", container.name, 1, "--json")
        assert json.loads(profile)["logical_bytes"] == 8 * count
        assert (container.acquire_snapshot().open_array("rank")[:] == range(count)).all()


def measure_datasets(_: Path) -> None:
    field = xarray.Dataset({"t": (("z", "y", "x"), GENERATOR.random((50, 900, 1800), "float32"))})
    series = xarray.Dataset({f"v{index}": ("x", GENERATOR.random(99)) for index in range(2000)})
    for label, dataset in ("2,000 variables", series), ("324 MB", field):
        container = create_container()
        with measure_step(f"{label}: write_dataset"):
            write_dataset(container, dataset)
        with measure_step("  load_dataset"):
            loaded = xarray.load_dataset(container.name, engine="epochstore")
        assert loaded.identical(dataset)
    for count in 1000, 1_000_000:
        points = {
            name: xarray.DataArray(GENERATOR.integers(0, length, count), dims="point")
            for name, length in field.sizes.items()
        }
        with measure_step(f"  isel of {count} points"):
            loaded = xarray.open_dataset(container.name, engine="epochstore").isel(points).load()
        assert loaded.identical(field.isel(points))


def main() -> None:
    cases = {
        "copies": measure_copies,
        "files": measure_small_files,
        "datasets": measure_datasets,
        "ranks": measure_ranks,
        "retention": measure_retention,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--cases", nargs="+", choices=cases, default=cases)
    arguments = parser.parse_args()
    for name in arguments.cases:
        with start_cluster(arguments.directory) as directory:
            cases[name](directory)


if __name__ == "__main__":
    main()
