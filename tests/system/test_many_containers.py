"""Commands that cover all containers must not call the leader for each."""

import json
import re

from harness import EXECUTABLE, run_command, start_cluster

import epochstore


def test_commands_do_not_call_the_leader_per_container(output_directory, monkeypatch):
    with start_cluster(output_directory / "cluster") as config_path:
        monkeypatch.setenv("EPOCHSTORE_CONFIG", str(config_path))
        client = epochstore.connect()
        names = [f"run-{index}" for index in range(1000)]
        containers = [client.create_container(name, group_count=1) for name in names]

        def sum_series(text, pattern):
            return sum(map(float, re.findall(rf"^epochstore_{pattern} (\S+)", text, re.M)))

        with containers[-1].acquire_snapshot(), containers[500].open_epoch(1):
            first_text = run_command(EXECUTABLE, "metrics")
            pins = json.loads(run_command(EXECUTABLE, "snapshot", "list", "--json"))
            path = output_directory / "job.toml"
            run_command(EXECUTABLE, "credential", "issue", *names, "--output", path)
            text = run_command(EXECUTABLE, "metrics")
        assert [pin["container"] for pin in pins] == ["run-999"]
        assert text.count("\nepochstore_container_used_bytes{") == 1000
        assert sum_series(text, 'container_pins{container="run-999"}') == 1
        assert sum_series(text, 'container_missing_ranks{container="run-500"}') == 1
        frames = 'network_received_frames_total{node="coordinator-0"}'
        assert 0 < sum_series(text, frames) - sum_series(first_text, frames) < 1000
