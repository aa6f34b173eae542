"""The commands export and import."""

import contextlib
import os
import shutil
import subprocess
import sys
import uuid
import warnings
from pathlib import Path

import numpy as np
import pytest
import xarray
import zarr
from copy_support import (
    make_launch_option,
    read_contents,
    run_cli,
    run_ranks,
    write_epoch,
    write_random_epoch,
)
from harness import EXECUTABLE, TIMEOUT_SECONDS, list_pins, run_command, start_process, wait_until
from test_guides import read_examples

from epochstore.dataset import write_dataset


def write_field(container):
    with write_epoch(container) as epoch:
        epoch.require_array("field", (4, 4), chunk_shape=(2, 2))[:3] = epoch.number
        epoch.require_key_value("table")["key"] = b"value"


@pytest.mark.parametrize("seed", range(8))
def test_import_restores_random_contents(client, container, output_directory, seed):
    write_random_epoch(container, seed)
    target = client.create_container(uuid.uuid4().hex)
    write_random_epoch(target, seed + 100)
    archive = output_directory / "archive"
    rank_count = 1 + seed % 3
    results = run_ranks([["export", container.name, archive, "--epoch", 1]] * rank_count)
    assert any(result["is_complete"] for result in results)
    assert list(output_directory.iterdir()) == [archive] and list_pins(container) == []
    run_ranks(
        [["import", target.name, archive, *make_launch_option(target.name)]] * (4 - rank_count)
    )
    assert read_contents(target, 2) == read_contents(container)

    snapshot = container.acquire_snapshot()
    names = [name for name, is_array in snapshot.list_objects() if is_array]
    expected = [snapshot.open_array(name)[...] for name in names]
    dataset = xarray.open_zarr(archive, decode_cf=False, chunks=None)
    actual = [np.asarray(item.values, item.dtype) for item in dataset.variables.values()]
    assert sorted((item.shape, item.dtype.str, item.tobytes()) for item in actual) == sorted(
        (item.shape, item.dtype.str, item.tobytes()) for item in expected
    )


def test_xarray_reads_an_export_as_it_reads_the_snapshot(client, container, output_directory):
    dataset = xarray.Dataset(
        {"packed": (("time", "x"), [[1.5, np.nan], [2.5, 3.5]], {"range": [1.0, 4.0]})},
        {"time": np.array(["2020-01-01", "2020-01-02"], "M8[ns]"), "label": ("n", ["a", "é"])},
        {"title": "ocean"},
    )
    dataset["packed"].encoding = {"dtype": "int16", "scale_factor": 0.5, "_FillValue": -9}
    with write_epoch(container) as epoch:
        write_dataset(epoch, dataset)
    with write_epoch(container) as epoch:
        epoch.require_array("staggered", 3, dimension_names=["x"])[...] = 1
        epoch.require_array("level", ())[...] = 2
        epoch.require_array("profile", 2, dimension_names=["level"])[...] = 3
        epoch.require_array("filled", (4, 4), fill_value=1e20, chunk_shape=(3, 2))[:2] = 4
        for attribute in "_FillValue", "missing_value":
            for dtype, marker in ("f4", 1e20), ("f2", -99.9), ("i2", -9.0), ("f8", np.nan):
                array = epoch.require_array(f"{dtype}{attribute}", 6, dtype, chunk_shape=4)
                array[:3] = np.array([0, 1, marker]).astype(dtype)
                array.attrs[attribute] = marker
    run_cli("export", container.name, output_directory)
    with warnings.catch_warnings(action="error"):
        actual = xarray.open_zarr(output_directory).load()
    xarray.testing.assert_identical(actual, xarray.load_dataset(container.acquire_snapshot()))
    assert zarr.open_array(output_directory / "filled", mode="r").chunks == (3, 2)

    run_cli("import", f"{container.name}-restored", output_directory)
    restored = client.open_container(f"{container.name}-restored")
    assert read_contents(restored) == read_contents(container)


def test_missing_text_is_missing_in_zarr(container, output_directory):
    values = {"text": ["é", None, "north"], "empty": ["", None, "_"], "bytes": [b"\xff", None, b""]}
    with write_epoch(container) as epoch:
        variables = {name: ("x", np.array(items, object)) for name, items in values.items()}
        write_dataset(epoch, xarray.Dataset(variables))
        for name, marker in ("unwritten", "n/a"), ("unwritten_bytes", b"\xe9"):
            array = epoch.require_array(name, 3, "S3", chunk_shape=2, dimension_names=["x"])
            array[0] = b"a"
            array.attrs["_FillValue"] = marker
        epoch.open_array("unwritten").attrs["_Encoding"] = "utf-8"
    run_cli("export", container.name, output_directory)
    actual = xarray.open_zarr(output_directory).load()
    assert {name: item.fillna("?").values.tolist() for name, item in actual.items()} == {
        "text": ["é", "?", "north"],
        "empty": ["", "?", "_"],
        "bytes": ["\xff", "?", ""],
        "unwritten": ["a", "?", "?"],
        "unwritten_bytes": ["a", "?", "?"],
    }
    assert actual.isnull().equals(xarray.load_dataset(container.acquire_snapshot()).isnull())


def test_references_follow_escaped_names(container, output_directory):
    node_names = {
        "ice_%": "ice_%25",
        "t/ime": "t%2Fime",
        "__bounds": "%5F_bounds",
        ".crs": "%2Ecrs",
    }
    node_names |= {"area%": "area%25", "other%": "other%25"}
    attributes = {"grid_mapping": ".crs: ice_%", "cell_measures": "area: area%"}
    time_attributes = {"units": "days since 2000-01-01", "bounds": "__bounds"}
    dataset = xarray.Dataset(
        {
            "growth": (("t/ime", "cell"), [[0.1, 0.2]], attributes),
            "__bounds": (("t/ime", "side"), [[0, 1]]),
            ".crs": 0,
            "area%": ("cell", [1, 2]),
            "unrelated": ("ice_%25", [1, 2, 3]),
        },
        {"ice_%": ("cell", [15, 80]), "t/ime": ("t/ime", [0], time_attributes)},
        {"coordinates": "other%"},
    ).assign({"other%": ("side", [1, 2])})
    with write_epoch(container) as epoch:
        write_dataset(epoch, dataset)
    run_cli("export", container.name, output_directory)
    with warnings.catch_warnings(action="error"):
        actual = xarray.open_zarr(output_directory, decode_coords="all").load()
    assert set(actual.coords) == set(node_names.values())
    expected = xarray.load_dataset(container.acquire_snapshot(), decode_coords="all")
    expected = expected.rename_dims({"ice_%25": "ice_%25_"}).rename(node_names)
    xarray.testing.assert_identical(actual, expected)


@pytest.mark.parametrize("seed", range(4))
def test_zarr_and_the_engine_agree_on_random_markers(container, output_directory, seed):
    generator = np.random.default_rng(seed)
    dtypes = ["i1", "i4", "u2", "f2", "f4", "f8", "?"]

    def draw_number(dtype):
        with np.errstate(all="ignore"):
            return generator.choice([0, 1, -9, 0.1, 300, 2**24 + 1, 1e20, np.nan]).astype(dtype)

    with write_epoch(container) as epoch:
        for index in range(60):
            dtype = generator.choice(dtypes)
            name = generator.choice(["x", "x_6", "level"])
            length = int(generator.integers(5, 7))
            fill_value = draw_number(dtype) if index % 2 else None
            array = epoch.require_array(
                f"v{index}", length, dtype, fill_value=fill_value, dimension_names=[name]
            )
            array[:4] = [draw_number(dtype) for _ in range(4)]
            for attribute in "_FillValue", "missing_value":
                if generator.random() < 0.5:
                    with contextlib.suppress(ValueError):  # It contradicts `fill_value`.
                        array.attrs[attribute] = draw_number(generator.choice(dtypes))
        epoch.require_array("level", ())
    run_cli("export", container.name, output_directory)
    with warnings.catch_warnings(action="ignore"):
        actual = xarray.open_zarr(output_directory).load()
        xarray.testing.assert_equal(actual, xarray.load_dataset(container.acquire_snapshot()))


def test_incomplete_export_is_refused_and_resumed(container, output_directory):
    write_field(container)
    expected = read_contents(container)
    export = ["export", container.name, output_directory]
    assert "--snapshot" in run_cli(*export, "--rank", 0, "--rank-count", 2, exit_code=2)
    assert not run_cli(*export, "--epoch", 1, "--rank", 0, "--rank-count", 2)["is_complete"]
    assert list(output_directory.rglob("zarr.json")) == []
    assert "incomplete" in run_cli("import", container.name, output_directory, exit_code=2)

    write_field(container)
    (output_directory / "field/c/0/0").unlink()
    assert run_cli(*export) == {"epoch": 1, "is_complete": True, "written_bytes": 3 * 32}
    assert "holds an export of epoch 1" in run_cli(*export, exit_code=1)
    error = run_cli("export", container.name, output_directory / "field", exit_code=1)
    assert "neither empty nor an export" in error
    run_cli("import", container.name, output_directory)
    assert read_contents(container, 3) == expected


def test_damaged_archive_is_not_imported(container, output_directory):
    write_field(container)
    run_cli("export", container.name, output_directory)
    paths = [path for path in output_directory.rglob("*") if path.is_file()]
    paths = [path for path in paths if path.name != "zarr.json"]
    assert len(paths) == 9
    for path in paths:
        original = path.read_bytes()
        altered = bytearray(original)
        altered[len(altered) // 2] ^= 1
        for contents in altered, original[: len(original) // 2]:
            path.write_bytes(contents)
            run_cli("import", container.name, output_directory, exit_code=6)
        path.unlink()
        exit_code = 3 if path.name == "manifest.json" else 6
        run_cli("import", container.name, output_directory, exit_code=exit_code)
        path.write_bytes(original)
    assert container.get_committed_epoch() == 1
    run_cli("import", container.name, output_directory)


def test_failed_import_leaves_no_container(client, container, output_directory):
    write_field(container)
    run_cli("export", container.name, output_directory)
    flip_bit(next(output_directory.glob("_epochstore/masks/*/*")))
    name = uuid.uuid4().hex
    initial_names = client.list_containers()
    run_cli("import", name, output_directory, exit_code=6)
    assert client.list_containers() == initial_names


def test_failed_import_can_be_repeated(client, container, output_directory):
    write_field(container)
    run_cli("export", container.name, output_directory)
    flip_bit(next(output_directory.glob("_epochstore/masks/*/*")))
    name = uuid.uuid4().hex
    run_cli("import", name, output_directory, exit_code=6)
    run_cli("export", container.name, output_directory)
    run_cli("import", name, output_directory)
    assert read_contents(client.open_container(name)) == read_contents(container)


def test_cancelled_import_keeps_the_container_of_another_job(client, container, output_directory):
    write_field(container)
    run_cli("export", container.name, output_directory)
    name = uuid.uuid4().hex
    options = [*make_launch_option(name, "--create"), "--rank=0", "--rank-count=2"]
    with start_process(EXECUTABLE, "import", name, output_directory, *options) as process:
        target = client.open_container(name)
        wait_until(lambda: target.get_next_epoch() > 1)
        process.terminate()
        process.wait(TIMEOUT_SECONDS)
    takeover = target.take_over(force=True)
    assert target.open_epoch(takeover.next_epoch).commit().epoch == takeover.next_epoch


def test_deeply_nested_manifest_is_refused(container, output_directory):
    (output_directory / "_epochstore").mkdir()
    manifest = '{"format_version": 1, "snapshot": ' + "[" * 500_000 + "]" * 500_000 + "}"
    (output_directory / "_epochstore/manifest.json").write_text(manifest)
    for command in "import", "export":
        assert "nested" in run_cli(command, container.name, output_directory, exit_code=6)


def read_data_files(archive):
    paths = [path for path in archive.rglob("*") if path.is_file() and path.parent.name != "logs"]
    return {path: path.read_bytes() for path in paths}


def flip_bit(path):
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 2] ^= 1
    path.write_bytes(contents)


DAMAGES = {
    "delete": Path.unlink,
    "truncate": lambda path: os.truncate(path, path.stat().st_size // 2),
    "extend": lambda path: path.write_bytes(path.read_bytes() + b"x"),
    "alter": flip_bit,
}


@pytest.mark.parametrize("damage", DAMAGES)
def test_repeated_export_repairs_every_file(container, output_directory, damage):
    write_field(container)
    export = ["export", container.name, output_directory]
    run_cli(*export)
    expected = read_data_files(output_directory)
    assert len(expected) == 10
    for path in expected:
        DAMAGES[damage](path)
        assert run_cli(*export)["is_complete"]
        assert read_data_files(output_directory) == expected, path
    assert run_cli(*export)["written_bytes"] == 0
    for path in (output_directory / "_epochstore/logs").iterdir():
        if path.stat().st_size > 0:
            DAMAGES[damage](path)
    assert run_cli(*export)["is_complete"]
    run_cli("import", container.name, output_directory)
    assert read_contents(container, 2) == read_contents(container, 1)


@pytest.mark.parametrize("damage", DAMAGES)
def test_last_rank_repairs_the_files_of_other_ranks(container, output_directory, damage):
    write_field(container)
    export = ["export", container.name, output_directory, "--epoch", 1, "--rank-count", 2]
    assert not run_cli(*export, "--rank", 0)["is_complete"]
    expected = read_data_files(output_directory)
    del expected[output_directory / "_epochstore/manifest.json"]
    assert len(expected) == 4  # Two chunks, a mask and a key range.
    for path in expected:
        DAMAGES[damage](path)
    assert run_cli(*export, "--rank", 1)["is_complete"]
    assert read_data_files(output_directory).items() >= expected.items()


def test_archive_that_cannot_be_repaired_is_no_longer_complete(container, output_directory):
    write_field(container)
    export = ["export", container.name, output_directory, "--epoch", 1]
    run_cli(*export)
    chunk = output_directory / "field/c/0/0"
    chunk.unlink()
    chunk.mkdir()
    assert "Is a directory" in run_cli(*export, exit_code=1)
    assert list(output_directory.rglob("zarr.json")) == []
    chunk.rmdir()
    assert run_cli(*export)["is_complete"]

    shutil.rmtree(output_directory / "_epochstore/logs")
    assert not run_cli(*export, "--rank", 0, "--rank-count", 2)["is_complete"]
    assert not (output_directory / "zarr.json").exists()

    write_field(container)
    (output_directory / "_epochstore/manifest.json").unlink()
    assert "nor an export of epoch 2" in run_cli(*export[:3], exit_code=1)


def test_writing_commands_yield_to_a_running_job(container, output_directory):
    with container.open_epoch(1) as epoch:
        epoch.attrs["step"] = 1
    run_cli("export", container.name, output_directory)
    for command in "import", "put-files":
        assert "is running" in run_cli(command, container.name, output_directory, exit_code=1)
    assert container.get_next_epoch() == 2


def test_progress_lines_need_no_terminal(container, output_directory):
    with write_epoch(container) as epoch:
        epoch.require_array("field", 4, chunk_shape=1)[:] = 1
    for command in "export", "import":
        arguments = [command, container.name, output_directory, "--threads=1", "--progress"]
        result = subprocess.run([EXECUTABLE, *arguments], capture_output=True, check=True)
        assert result.stderr == b"rank 0: 25%\nrank 0: 50%\nrank 0: 75%\nrank 0: 100%\n"


def test_archive_guide(client, container, output_directory):
    write_field(container)
    expected = read_contents(container)
    write_field(container)
    directories = [EXECUTABLE.parent, Path(sys.executable).parent, os.environ["PATH"]]
    environment = os.environ | {"PATH": os.pathsep.join(map(str, directories))}
    for language, interpreter in ("sh", ["bash", "-e"]), ("python", [sys.executable]):
        source = read_examples("archives.md", language).replace("ocean", container.name)
        run_command(*interpreter, "-c", source, cwd=output_directory, env=environment)
    assert container.get_committed_epoch() == 4
    for suffix in "", "-experiment", "-restored":
        assert read_contents(client.open_container(container.name + suffix)) == expected
