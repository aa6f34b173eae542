"""`epochstore verify` while replicas move."""

import json
import os
import signal

from harness import EXECUTABLE, TIMEOUT_SECONDS, list_pins, run_command, start_process


def test_verify_follows_replicas_that_move(ocean, make_fault_environment):
    with ocean.open_epoch(1) as epoch:
        epoch.attrs["step"] = 1
    environment = make_fault_environment(STOPPING_ISATTY="1")
    with start_process(EXECUTABLE, "verify", "ocean", "--json", env=environment) as process:
        assert os.WIFSTOPPED(os.waitpid(process.pid, os.WUNTRACED)[1])
        assert list_pins(ocean)
        run_command(EXECUTABLE, "node", "remove", 0)
        process.send_signal(signal.SIGCONT)
        report = json.loads(process.communicate(timeout=TIMEOUT_SECONDS)[0])
    assert report["problems"] == []
    assert (process.returncode, report["verified_replica_count"]) == (0, 48)
