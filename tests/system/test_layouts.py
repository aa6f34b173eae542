"""Containers with an erasure code, on a subset of the groups, or in an added layout."""

import json
import os
import shutil
import signal

import numpy as np
import pytest
import xarray
from harness import EXECUTABLE, run_command, start_cluster, wait_until
from mount_support import mount_snapshot

import epochstore
from epochstore.dataset import write_dataset

VALUES = np.random.default_rng(1).integers(0, 256, (1024, 4096), dtype=np.uint8)


@pytest.fixture
def cluster_client(output_directory, monkeypatch):
    with start_cluster(output_directory / "cluster", server_count=6) as config_path:
        monkeypatch.setenv("EPOCHSTORE_CONFIG", str(config_path))
        yield epochstore.connect(config_path)


def run_json_command(*arguments):
    return json.loads(run_command(EXECUTABLE, *arguments, "--json"))


def list_codes():
    return {entry["name"]: entry["code"] for entry in run_json_command("container", "list")}


def commit_values(container, values=VALUES):
    with container.open_epoch(container.get_next_epoch(), independent=True) as epoch:
        array = epoch.require_array("field", values.shape, dtype="uint8", chunk_shape=(64, 4096))
        array[...] = values
        array.attrs["units"] = "K"
        epoch.require_key_value("state")["step"] = b"7"


def check_values(container, values=VALUES):
    with container.acquire_snapshot() as snapshot:
        assert [entry.name for entry in snapshot.list_objects()] == ["field", "state"]
        assert np.array_equal(snapshot.open_array("field")[...], values)
        assert snapshot.open_array("field").attrs["units"] == "K"
        assert dict(snapshot.open_key_value("state")) == {"step": b"7"}


def test_running_client_and_its_agent_use_an_added_layout(cluster_client):
    before = cluster_client.create_container("before")
    commit_values(before)
    layout = run_json_command("cluster", "add-layout", "--group-count", 40)
    assert layout == {"code": "1+2", "first_group": 16, "group_count": 40}
    after = cluster_client.create_container("after")
    small = cluster_client.create_container("small", group_count=2)
    for container, group_count in ((before, 16), (after, 40), (small, 2)):
        commit_values(container)
        check_values(container)
        assert run_json_command("container", "show", container.name)["group_count"] == group_count
        report = run_json_command("verify", container.name)
        assert report["verified_replica_count"] == 3 * group_count
    layouts = run_json_command("cluster", "status")["layouts"]
    assert [layout["container_count"] for layout in layouts] == [1, 2]


def test_clone_and_rollback_convert_between_layouts(cluster_client):
    source = cluster_client.create_container("source")
    commit_values(source)
    run_json_command(
        "container", "rollback", "source", "--target", "coded", "--code", "4+2", "--force"
    )
    coded = cluster_client.open_container("coded")
    small = cluster_client.create_container("small", code="2+2", group_count=3)
    for origin, target in (coded, "clone"), (coded, "small"), (small, "source"):
        run_json_command("container", "rollback", origin.name, "--target", target, "--force")
        check_values(cluster_client.open_container(target))
    assert list_codes() == {"source": "1+2", "coded": "4+2", "clone": "4+2", "small": "2+2"}
    commit_values(coded, VALUES[::-1])
    check_values(coded, VALUES[::-1])
    run_json_command("container", "rollback", "coded", "--epoch", 1, "--force")
    check_values(coded)


def test_import_and_launch_create_their_target_with_a_code(cluster_client, output_directory):
    commit_values(cluster_client.create_container("coded", code="4+2"))
    archive = output_directory / "archive"
    run_json_command("export", "coded", archive)
    run_json_command("import", "plain", archive)
    run_json_command("import", "imported", archive, "--code", "2+2")
    token = run_json_command("launch", "launched", "--create", "--code", "3+2")["token"]
    run_json_command("import", "launched", archive, "--launch", token)
    output = run_command(EXECUTABLE, "import", "plain", archive, "--code=4+2", should_succeed=False)
    assert '--code is "4+2", but container "plain" exists with the code 1+2' in output
    assert list_codes() == {"coded": "4+2", "plain": "1+2", "imported": "2+2", "launched": "3+2"}
    for name in list_codes():
        check_values(cluster_client.open_container(name))


def test_mount_shows_a_coded_container_without_two_servers(cluster_client, output_directory):
    (output_directory / "tree").mkdir()
    (output_directory / "tree/restart").write_bytes(VALUES.tobytes())
    container = cluster_client.create_container("coded", code="4+2")
    run_json_command("put-files", "coded", output_directory / "tree", "--assume-closed")
    dataset = xarray.Dataset({"field": (("y", "x"), VALUES)})
    write_dataset(container, dataset)
    for node in run_json_command("cluster", "status")["nodes"]:
        if node["name"] in ("server-1", "server-4"):
            os.kill(node["pid"], signal.SIGKILL)
    (output_directory / "mount").mkdir()
    with mount_snapshot("coded", output_directory / "mount") as mount:
        assert (mount.path / "files/restart").read_bytes() == VALUES.tobytes()
        with xarray.open_dataset(mount.path / "arrays.nc") as mounted:
            assert np.array_equal(mounted["field"], VALUES)


def test_show_reports_the_cost_of_redundancy_and_a_quota_counts_one_copy(cluster_client):
    def wait_for_ratio(name, minimum, maximum):
        def has_ratio():
            ratio = run_json_command("container", "show", name)["stored_per_used_byte"]
            return ratio is not None and minimum <= ratio <= maximum

        wait_until(has_ratio)

    coded = cluster_client.create_container("coded", code="4+2", quota_bytes=9_000_000)
    commit_values(coded)
    commit_values(cluster_client.create_container("plain"))
    with cluster_client.create_container("keys", code="4+2", group_count=1).open_epoch(1) as epoch:
        entries = epoch.require_key_value("entries")
        for index, row in enumerate(VALUES):
            entries[str(index)] = row[:500].tobytes()
    wait_for_ratio("coded", 1.5, 1.55)
    wait_for_ratio("plain", 3, 3.1)
    wait_for_ratio("keys", 6, 6.6)
    assert coded.get_quota().used_bytes == pytest.approx(VALUES.nbytes, rel=0.02)
    commit_values(coded)
    with pytest.raises(epochstore.EpochAbortedError, match="quota_exceeded"):
        commit_values(coded)


def test_coded_commit_survives_two_erased_servers_and_the_loss_of_the_log(
    cluster_client, output_directory
):
    directory = output_directory / "cluster"
    commit_values(cluster_client.create_container("coded", code="4+2"))
    run_command(EXECUTABLE, "cluster", "down", "--directory", directory)
    for name in ("coordinator-0", "server-1", "server-4"):
        shutil.rmtree(directory / "data" / name)
        run_command(EXECUTABLE, "node", "format", name, "--directory", directory)
    run_command(EXECUTABLE, "cluster", "up", "--directory", directory, "--no-wait")
    wait_until(lambda: all(node["pid"] for node in run_json_command("cluster", "status")["nodes"]))
    run_command(EXECUTABLE, "cluster", "rebuild-log", "--force")
    check_values(epochstore.connect().open_container("coded"))


def test_unsuitable_options_are_refused_with_the_cause(cluster_client):
    for options, message in (
        ({"code": "8+2"}, r"8\+2 needs 10 failure domains, and the active servers are in 6"),
        ({"code": "4+3"}, r'code is "4\+3"; expected one of 1\+2 to 12\+2'),
        ({"code": "4+2", "replication": "deferred"}, "replication cannot be deferred"),
        ({"group_count": 0}, "group_count is 0"),
        ({"group_count": 17}, "has 16 groups"),
    ):
        with pytest.raises(epochstore.InvalidArgumentError, match=message):
            cluster_client.create_container("refused", **options)
    assert len(run_json_command("cluster", "status")["layouts"]) == 1
    assert cluster_client.list_containers() == []
