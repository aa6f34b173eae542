"""The commands put-files and get-files."""

import os
import random
import stat
import sys
import uuid
from pathlib import Path

import h5py
import pytest
from copy_support import make_run_option, run_cli, run_ranks, write_epoch
from harness import EXECUTABLE, run_command
from test_guides import read_examples


def write_random_tree(root, seed):
    generator = random.Random(seed)
    directories = [root, root / "empty", root / "a b", root / "a b/\udcff\n"]
    for directory in directories:
        directory.mkdir()
    for index, size in enumerate([0, 1, 5000, 2**20, 2**20 + 1, 9 * 2**20, *range(300)]):
        path = generator.choice(directories[:1] + directories[2:]) / f"{seed}-{index}.nc"
        path.write_bytes(generator.randbytes(size))
        path.chmod(generator.choice([0o644, 0o400, 0o755]))
    (root / f"latest-{seed}").symlink_to("../outside")
    return root


def read_tree(root):
    entries = {}
    for path in root.rglob("*"):
        status = path.lstat()
        entry = entries[path.relative_to(root)] = [status.st_mode]
        if not stat.S_ISDIR(status.st_mode):
            contents = path.readlink() if path.is_symlink() else path.read_bytes()
            entry += [status.st_mtime_ns, contents]
    return entries


@pytest.mark.parametrize("rank_count", [1, 3])
def test_shared_tree_replaces_the_previous_one(container, output_directory, rank_count):
    with write_epoch(container) as epoch:
        epoch.require_array("grid", ())[...] = 1
    for seed in 2, 3:
        source = write_random_tree(output_directory / f"source-{seed}", seed)
        command = ["put-files", container.name, source, "--shared", *make_run_option()]
        assert run_ranks([command] * rank_count)[0]["epoch"] == seed
    for seed in 2, 3:
        target = output_directory / f"target-{seed}"
        command = ["get-files", container.name, target, "--shared", "--epoch", seed]
        run_ranks([command] * (4 - rank_count))
        assert read_tree(target) == read_tree(output_directory / f"source-{seed}")
    assert container.acquire_snapshot().open_array("grid")[...] == 1


def test_each_host_stores_its_own_tree(container, output_directory):
    sources = [write_random_tree(output_directory / f"source-{rank}", rank) for rank in range(2)]

    def put_trees(namelists):
        for source, text in zip(sources, namelists, strict=True):
            (source / "namelist").write_text(text)
        run_option = make_run_option()
        run_ranks([["put-files", container.name, source, *run_option] for source in sources])

    put_trees(["same", "same"])
    run_cli("get-files", container.name, output_directory / "union")
    assert read_tree(output_directory / "union") == read_tree(sources[1]) | read_tree(sources[0])

    put_trees(["one", "two"])
    assert "namelist" in run_cli("get-files", container.name, output_directory, exit_code=1)
    targets = [output_directory / f"target-{rank}" for rank in range(2)]
    run_ranks([["get-files", container.name, target, "--epoch", 2] for target in targets])
    assert list(map(read_tree, targets)) == list(map(read_tree, sources))

    options = ["--shared", *make_run_option()]
    commands = [["put-files", container.name, source, *options] for source in sources]
    assert all("rank 1 differ" in error for error in run_ranks(commands, should_succeed=False))


def test_bad_input_commits_nothing(container, output_directory):
    command = ["put-files", container.name, output_directory]
    assert "is empty" in run_cli(*command, exit_code=2)
    assert "not exist" in run_cli(*command[:2], output_directory / "absent", exit_code=3)
    (output_directory / "file").touch()
    assert "--run-id" in run_cli(*command, "--rank", 0, "--rank-count", 2, exit_code=2)
    assert "below" in run_cli(*command, "--rank", 2, "--rank-count", 2, exit_code=2)
    os.mkfifo(output_directory / "pipe")
    assert "pipe is not a regular file" in run_cli(*command, exit_code=2)
    assert "has no files" in run_cli("get-files", *command[1:], exit_code=3)
    assert container.get_next_epoch() == 1


def test_nothing_is_written_outside_the_directory(container, output_directory):
    source, target, outside = (output_directory / name for name in ("source", "target", "outside"))
    for directory in source / "data", target, outside:
        directory.mkdir(parents=True)
    (source / "data/file").touch()
    (source / "first").write_text("new")
    (source / "link").symlink_to(outside)
    run_cli("put-files", container.name, source)
    (target / "first").write_text("old")
    (target / "data").symlink_to(outside)
    expected = read_tree(target)
    assert "symbolic link" in run_cli("get-files", container.name, target, exit_code=1)
    assert read_tree(target) == expected
    (target / "data").unlink()

    entry = container.acquire_snapshot().open_key_value("_epochstore/files")["data/file"]
    for path, exit_code in ("../outside/file", 6), (f"{outside}/file", 6), ("link/file", 1):
        with write_epoch(container) as epoch:
            epoch.require_key_value("_epochstore/files")[path] = entry
        run_cli("get-files", container.name, target, exit_code=exit_code)
        with write_epoch(container) as epoch:
            del epoch.require_key_value("_epochstore/files")[path]
    assert list(outside.iterdir()) == []


def test_unmodified_veros_restarts_from_stored_files(client, output_directory):
    directories = [EXECUTABLE.parent, Path(sys.executable).parent, os.environ["PATH"]]
    environment = os.environ | {"PATH": os.pathsep.join(map(str, directories))}
    commands = read_examples("restart-files.md", "sh").replace("restarts", uuid.uuid4().hex)
    commands += "veros run acc/acc.py -s runlen 172800 -s restart_output_filename expected.h5\n"
    run_command("bash", "-ec", commands, cwd=output_directory, env=environment)
    with (
        h5py.File(output_directory / "expected.h5") as expected,
        h5py.File(output_directory / "final.h5") as actual,
    ):
        assert actual["core/u"][...].any() and actual["core/time"][...] == 172800
        for group in expected.values():
            for variable in group.values():
                assert actual[variable.name][...].tobytes() == variable[...].tobytes()
