"""Runs `epochstore mount`, which needs access to /dev/fuse."""

import contextlib
import subprocess
from pathlib import Path
from typing import NamedTuple

from harness import EXECUTABLE, TIMEOUT_SECONDS, start_process


class Mount(NamedTuple):
    process: subprocess.Popen
    path: Path  # The directory of the epoch.

    def stop(self):
        """Returns standard error."""
        self.process.terminate()
        _, error = self.process.communicate(timeout=TIMEOUT_SECONDS)
        assert self.process.returncode == 0, error
        return error


def is_mounted(directory):
    return f" {directory} " in Path("/proc/self/mounts").read_text()


@contextlib.contextmanager
def start_mount_process(container_name, directory, *arguments, **options):
    try:
        command = EXECUTABLE, "mount", container_name, directory, *arguments
        # A mount keeps ignoring the signals that its parent ignores, as under nohup.
        with start_process("env", "--default-signal=HUP,INT", *command, **options) as process:
            yield process
    finally:
        if is_mounted(directory):
            subprocess.run(["fusermount3", "-uz", directory], check=True)


@contextlib.contextmanager
def mount_snapshot(container_name, directory, *arguments, **options):
    with start_mount_process(container_name, directory, *arguments, **options) as process:
        line = process.stdout.readline()
        assert line, process.stderr.read()
        mount = Mount(process, Path(line.rstrip("\n")))
        yield mount
        if process.poll() is None:
            mount.stop()
