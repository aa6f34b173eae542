"""What a proxy between two network namespaces can see and change."""

import json
import sys

import proxied_cluster
import pytest
from harness import BUILD_DIRECTORY, EXECUTABLE, make_python_command, run_command
from test_operator_commands import run_isolated_script


def run_scenario(directory, scenario):
    command = f"{sys.executable} {proxied_cluster.__file__} {directory} {scenario}"
    return json.loads(run_isolated_script(directory, command))


def test_altered_traffic_gives_no_wrong_answer_and_shows_no_data(output_directory):
    report = run_scenario(output_directory, "alter")
    assert report["invalid_frame_count"] > 0
    assert not report["has_seen_data"] and not report["has_seen_container_name"]


def test_replayed_connections_are_refused(output_directory):
    report = run_scenario(output_directory, "replay")
    assert report["refusal_count"] >= report["connection_count"] > 0


def test_proxy_cannot_turn_encryption_off(output_directory):
    report = run_scenario(output_directory, "downgrade")
    assert not report["has_downgraded"]
    assert not report["has_seen_data"] and not report["has_seen_container_name"]


def test_trusted_network_exposes_only_bulk_data(output_directory):
    report = run_scenario(output_directory, "trusted")
    assert report["has_seen_data"] and not report["has_seen_container_name"]


def test_client_without_trusted_network_encrypts_beside_a_trusting_agent(output_directory):
    assert not run_scenario(output_directory, "mixed")["has_seen_data"]


@pytest.mark.parametrize("option", ["--defined-only", "--undefined-only"])
def test_client_library_shares_no_openssl_symbol(option):
    symbols = run_command("nm", "--dynamic", option, BUILD_DIRECTORY / "lib/libepochstore.so")
    assert symbols and not any(prefix in symbols for prefix in [" SSL_", " EVP_", " OPENSSL_"])


def test_unknown_value_of_the_loopback_setting_is_refused(container, monkeypatch):
    monkeypatch.setenv("EPOCHSTORE_ENCRYPT_LOOPBACK", "true")
    message = 'EPOCHSTORE_ENCRYPT_LOOPBACK is "true"; expected 0 or 1'
    assert message in run_command(EXECUTABLE, "container", "list", should_succeed=False)
    assert message in run_command(*make_python_command(container, ""), should_succeed=False)
