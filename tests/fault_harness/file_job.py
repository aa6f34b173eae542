"""Checkpoints and restores a directory until SIGTERM, in containers on ever new layouts.

It runs beside the faults, so any command may fail with an error that a fault explains. A command
that succeeds must be right. The first violation ends the process with an exception.
"""

import argparse
import json
import random
import shutil
import signal
import subprocess
import threading
from dataclasses import dataclass, field
from pathlib import Path

CODES = ("2+2", "1+2")
CHECKPOINTS_PER_LAYOUT = 8
MIN_LAYOUT_COUNT = 3
MAX_LAYOUT_COUNT = 12
# An abort or a conflict, and a timeout.
FAULT_EXIT_CODES = (1, 4)

Tree = dict[str, bytes]


def make_tree(step: int) -> Tree:
    """Files appear, vanish, grow and shrink between steps."""
    generator = random.Random(step)
    tree = {
        f"rank-{index}/restart": generator.randbytes(generator.choice([0, 100, 70_000, 1_500_000]))
        for index in generator.sample(range(6), 4)
    }
    return tree | {"step": str(step).encode()}


def read_tree(directory: Path) -> Tree:
    paths = [path for path in directory.rglob("*") if path.is_file()]
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


@dataclass
class Container:
    name: str
    confirmed_steps: list[int] = field(default_factory=list)
    min_step: int = 0  # The highest one that was confirmed or restored.


class FileJob:
    def __init__(self, executable: Path, config_path: Path, directory: Path) -> None:
        self.executable = executable
        self.config_path = config_path
        self.directory = directory
        self.containers: list[Container] = []
        self.step = 0
        self.aborted_steps: set[int] = set()

    def run_cli(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        command = [self.executable, *arguments, "--json", "--config", self.config_path]
        result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
        print(arguments, result.returncode, result.stderr.strip(), flush=True)
        return result

    def run_checked(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        result = self.run_cli(*arguments)
        if result.returncode not in (0, *FAULT_EXIT_CODES):
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def has_succeeded(self, *arguments: object) -> bool:
        return self.run_checked(*arguments).returncode == 0

    def add_container(self) -> None:
        """A layout is refused while faults leave too few failure domains."""
        code = CODES[len(self.containers) % len(CODES)]
        if self.run_cli("cluster", "add-layout", "--code", code, "--group-count", 8).returncode:
            return
        name = f"files-{self.step}"
        if self.has_succeeded("container", "create", name, "--code", code):
            self.containers.append(Container(name))

    def put_checkpoint(self, container: Container) -> None:
        source = self.directory / "source"
        shutil.rmtree(source, ignore_errors=True)
        for name, contents in make_tree(self.step).items():
            (source / name).parent.mkdir(parents=True, exist_ok=True)
            (source / name).write_bytes(contents)
        result = self.run_checked("put-files", container.name, source, "--run-id", "files")
        if "epoch_aborted" in result.stderr:
            self.aborted_steps.add(self.step)
        if result.returncode == 0:
            container.confirmed_steps.append(self.step)
            container.min_step = self.step

    def check_restore(self, container: Container) -> bool:
        """Returns whether the command succeeded."""
        output_directory = self.directory / "output"
        shutil.rmtree(output_directory, ignore_errors=True)
        if not self.has_succeeded("get-files", container.name, output_directory):
            return False
        tree = read_tree(output_directory)
        step = int(tree["step"])
        if step < container.min_step:
            raise RuntimeError(f"{container.name} has step {step} after {container.min_step}")
        if step in self.aborted_steps:
            raise RuntimeError(f"{container.name} has step {step}, which was reported as aborted")
        if tree != make_tree(step):
            raise RuntimeError(f"the files of {container.name} differ from those of step {step}")
        container.min_step = step
        return True

    def run_step(self) -> None:
        self.step += 1
        if not self.containers or (
            len(self.containers[-1].confirmed_steps) >= CHECKPOINTS_PER_LAYOUT
            and len(self.containers) < MAX_LAYOUT_COUNT
        ):
            self.add_container()
        if self.containers:
            self.put_checkpoint(self.containers[-1])
        if readable := self.list_written_containers():
            self.check_restore(random.choice([readable[-1], random.choice(readable)]))

    def list_written_containers(self) -> list[Container]:
        return [container for container in self.containers if container.confirmed_steps]

    def audit_containers(self) -> None:
        """Needs a cluster without faults."""
        containers = self.list_written_containers()
        for container in containers:
            if not self.check_restore(container):
                raise RuntimeError(f"{container.name} cannot be restored")
        print(json.dumps({item.name: len(item.confirmed_steps) for item in containers}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("executable", "config_path", "directory"):
        parser.add_argument(name, type=Path)
    job = FileJob(**vars(parser.parse_args()))
    is_stopped = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: is_stopped.set())
    while not is_stopped.wait(0.3) or len(job.list_written_containers()) < MIN_LAYOUT_COUNT:
        job.run_step()
    job.audit_containers()


if __name__ == "__main__":
    main()
