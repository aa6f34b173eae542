"""Storing, restoring or replacing a file gives no other user more access."""

import os
import stat
import struct

import pytest
from copy_support import run_cli
from harness import EXECUTABLE, run_command

from epochstore.dataset import export_netcdf

ACCESS_LIST, DEFAULT_LIST = "system.posix_acl_access", "system.posix_acl_default"
OTHER_ID = 54321


def get_mode(path):
    return stat.S_IMODE(path.stat().st_mode)


def make_access_list():
    """Only the owner and the user OTHER_ID can read, although the mode shows 0640."""
    owner, user, group, mask, other = 0x01, 0x02, 0x04, 0x10, 0x20
    entries = [(owner, 6, -1), (user, 4, OTHER_ID), (group, 0, -1), (mask, 4, -1), (other, 0, -1)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


@pytest.fixture
def source(output_directory):
    directory = output_directory / "source"
    (directory / "private/group").mkdir(parents=True)
    (directory / "private/group/state").write_text("1")
    (directory / "private").chmod(0o700)
    (directory / "private/group").chmod(0o770)
    return directory


@pytest.mark.parametrize("path", ["private/group/state", "*/state"])
@pytest.mark.parametrize("uses_commands", [True, False])
def test_parents_of_selected_files_keep_their_modes(
    container, source, output_directory, uses_commands, path
):
    def restore_file(target):
        if uses_commands:
            run_cli("get-files", container.name, target, "--include", path)
        else:
            container.acquire_snapshot().restore_files(target, [path])
        return get_mode(target / "private"), get_mode(target / "private/group")

    if uses_commands:
        run_cli("put-files", container.name, source, "--include", path)
    else:
        with container.open_epoch(1) as epoch:
            epoch.add_files(source, [path])
    assert restore_file(output_directory / "new") == (0o700, 0o770)
    existing = output_directory / "existing"
    (existing / "private/group").mkdir(parents=True)
    (existing / "private").chmod(0o755)
    (existing / "private/group").chmod(0o700)
    assert restore_file(existing) == (0o700, 0o700)


def test_moved_files_wait_in_a_private_directory(container, source):
    with container.start_checkpointer() as checkpointer, checkpointer.open_checkpoint() as epoch:
        epoch.add_files(source, mode="move")
        (path,) = source.glob(".epochstore-staging-*/*/*")
        assert get_mode(path.parent) == 0o700


@pytest.fixture(params=["get", "export_netcdf"])
def replace_file(request, container):
    with container.open_epoch(1) as epoch:
        epoch.require_key_value("results")["key"] = b"value"
    if request.param == "export_netcdf":
        return lambda path: export_netcdf(container.acquire_snapshot(), path)
    return lambda path: run_command(EXECUTABLE, "get", container.name, "results", "key", "-o", path)


@pytest.mark.skipif(os.geteuid() != 0, reason="gives a file to another user")
def test_replaced_file_keeps_its_owner_and_group(replace_file, output_directory):
    path = output_directory / "output"
    path.touch(0o640)
    os.chown(path, OTHER_ID, OTHER_ID)
    replace_file(path)
    status = path.stat()
    assert (status.st_uid, status.st_gid, get_mode(path)) == (OTHER_ID, OTHER_ID, 0o640)
    assert status.st_size > 0


def test_replaced_file_keeps_its_access_control_list(replace_file, output_directory):
    with_list, without_list = output_directory / "with", output_directory / "without"
    for path in with_list, without_list:
        path.touch(0o640)
    os.setxattr(with_list, ACCESS_LIST, make_access_list())
    replace_file(with_list)
    assert os.getxattr(with_list, ACCESS_LIST) == make_access_list()
    os.setxattr(output_directory, DEFAULT_LIST, make_access_list())
    replace_file(without_list)
    assert ACCESS_LIST not in os.listxattr(without_list)


@pytest.mark.skipif(os.geteuid() != 0, reason="gives a file to another group")
def test_group_that_cannot_be_kept_passes_no_access_on(container, output_directory):
    run_cli("put", container.name, "results", "key", "value")
    path = output_directory / "output"
    path.touch()
    path.chmod(0o664)
    os.chown(path, -1, OTHER_ID)
    command = EXECUTABLE, "get", container.name, "results", "key", "-o", path
    run_command("setpriv", "--bounding-set=-all", "--inh-caps=-all", *command)
    assert (path.read_text(), get_mode(path)) == ("value", 0o644)
