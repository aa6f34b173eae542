"""Opens clusters that SIGKILL stopped under a release, whose logs must be replayed.

Each archive holds what that release reports for a copy of it; see create_killed_clusters.py.
Never change an existing archive.
"""

import json
from pathlib import Path

import pytest
from killed_cluster import describe_state, extract_archive, list_differences, probe_state
from test_released_formats import run_cluster

ARCHIVES = sorted((Path(__file__).parent / "released_formats/killed").glob("*.tar.xz"))


def test_an_archive_exists():
    assert ARCHIVES


@pytest.mark.parametrize("archive_path", ARCHIVES, ids=lambda path: path.name)
def test_killed_cluster_opens_whole(archive_path, output_directory):
    with extract_archive(archive_path, output_directory):
        expected = json.loads((output_directory / "expected.json").read_text())
        with run_cluster(output_directory) as client:
            state = describe_state(output_directory, client)
            assert list_differences(state, expected["state"]) == []
        # The second start reads what the first one stored.
        with run_cluster(output_directory) as client:
            state = describe_state(output_directory, client)
            assert list_differences(state, expected["state"]) == []
            outcomes = probe_state(output_directory, client)
            assert list_differences(outcomes, expected["outcomes"]) == []
