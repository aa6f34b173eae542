"""Compares a real cluster with a NumPy model while its servers crash, pause and lose their disks.

Unlike tests/fault_harness, names change their kind, data type, shape and chunk grid, and each
epoch has other clients, whose catalog caches have missed the epochs in between.
"""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

import numpy
from harness import EXECUTABLE, run_command, wait_until

import epochstore

CLIENT_COUNT = 6
MAX_PIN_COUNT = 4
DATA_TYPES = ["f8", "f8", "f4", "f4", "f2", "i1", "u2", "i4", "i8", "c8", "c16", "bool", "S7"]
SHAPE_LIMITS = [(60_000,), (300, 400), (12, 90, 110), (5, 7, 30, 40)]
NAMES = [
    f"ocean/member{member:02}/{variable}"
    for member in range(40)
    for variable in ("u", "v", "w", "temp", "salt", "dtemp", "dsalt", "tke")
]
HOT_NAME_COUNT = 10


@dataclass(frozen=True)
class Array:
    values: numpy.ndarray
    options: dict


def generate_values(generator, shape, dtype):
    """Returns random bits, a constant, a smooth field, or such a field with a masked part."""
    count = int(numpy.prod(shape))
    kind = generator.choice(["random", "constant", "smooth", "masked"])
    if kind == "random" and dtype.kind != "b":
        return numpy.frombuffer(generator.randbytes(count * dtype.itemsize), dtype).reshape(shape)
    phases = numpy.arange(count) * (kind != "constant") / 97 + generator.uniform(0, 6)
    values = 50 + 50 * numpy.sin(phases)
    if kind == "masked":
        values[numpy.cos(phases * 7) > 0] = numpy.nan if dtype.kind in "fc" else 0
    return values.astype(dtype).reshape(shape)


def generate_index(generator, shape):
    kind = generator.randrange(8)
    if kind == 0 or 0 in shape:
        return ...
    if kind == 1:
        count = int(numpy.prod(shape))
        return numpy.unravel_index(generator.sample(range(count), min(count, 300)), shape)
    bounds = [sorted(generator.sample(range(length + 1), 2)) for length in shape]
    return tuple(slice(*bound, generator.randint(1, 3) if kind == 2 else 1) for bound in bounds)


def generate_shape(generator, dimension_count):
    return tuple(generator.randint(1, limit) for limit in SHAPE_LIMITS[dimension_count - 1])


def generate_object(generator):
    if generator.randrange(5) == 0:
        return {}
    shape = generate_shape(generator, generator.randint(1, len(SHAPE_LIMITS)))
    dtype = numpy.dtype(generator.choice(DATA_TYPES))
    fill_value = numpy.array(generator.choice([0, 7])).astype(dtype)[()]
    options = {"fill_value": fill_value, "compression": generator.randrange(6) != 0}
    if generator.randrange(2) == 0:
        options["chunk_shape"] = tuple(generator.randint(1 + size // 5, 1 + size) for size in shape)
    return Array(numpy.full(shape, fill_value, dtype), options)


def require_object(epoch, name, state):
    if isinstance(state, dict):
        return epoch.require_key_value(name)
    return epoch.require_array(name, state.values.shape, state.values.dtype, **state.options)


class ModelCheck:
    """A model maps names to Array or dict objects, which are replaced and never modified."""

    def __init__(self, config_path, seed):
        self.generator = random.Random(seed)
        epochstore.connect(config_path).create_container("model")
        self.containers = [
            epochstore.connect(config_path).open_container("model") for _ in range(CLIENT_COUNT)
        ]
        self.model = {}
        self.pins = []
        self.counts = Counter()

    def choose_name(self):
        return self.generator.choice(self.generator.choice([NAMES, NAMES[:HOT_NAME_COUNT]]))

    def change_definition(self, ranks, model, name):
        """Every rank makes the same change, as the API requires."""
        state = model.get(name)
        if isinstance(state, Array) and self.generator.randrange(3) != 0:
            self.counts["resizes"] += 1
            shape = generate_shape(self.generator, state.values.ndim)
            for rank in ranks:
                rank.open_array(name).resize(shape)
            values = numpy.full(shape, state.options["fill_value"], state.values.dtype)
            overlap = tuple(map(slice, map(min, shape, state.values.shape)))
            values[overlap] = state.values[overlap]
            model[name] = replace(state, values=values)
            return
        if model.pop(name, None) is not None:
            self.counts["deletions"] += 1
            for rank in ranks:
                rank.delete_object(name)
        if self.generator.randrange(4) != 0:
            self.counts["creations"] += 1
            model[name] = generate_object(self.generator)
            for rank in ranks:
                require_object(rank, name, model[name])

    def write_object(self, rank, model, name):
        generator = self.generator
        self.counts["writes"] += 1
        writer = require_object(rank, name, model[name])
        if isinstance(model[name], dict):
            table = model[name] = dict(model[name])
            key = f"key{generator.randrange(8)}"
            if generator.randrange(4) == 0:
                writer.delete_keys([key])
                table.pop(key, None)
            else:
                value = generate_values(generator, (20_000,), numpy.dtype("f8")).tobytes()
                writer[key] = table[key] = value[: int(len(value) ** generator.random())]
            return
        values = model[name].values.copy()
        model[name] = replace(model[name], values=values)
        index = generate_index(generator, values.shape)
        if generator.randrange(6) == 0:
            writer.punch(index)
            values[index] = model[name].options["fill_value"]
        else:
            update = generate_values(generator, values[index].shape, values.dtype)
            writer[index] = values[index] = update

    def write_epoch(self, number):
        generator = self.generator
        containers = generator.sample(self.containers, generator.choice([1, 1, 2, CLIENT_COUNT]))
        options = {"run_id": f"run{number}", "writer_count": len(containers)}
        model = dict(self.model)
        ranks = [
            container.open_epoch(number, rank=rank, independent=True, **options)
            for rank, container in enumerate(containers)
        ]
        for name in NAMES if not model else [self.choose_name()] * generator.randrange(3):
            self.change_definition(ranks, model, name)
        declared_names = list(model) if generator.randrange(3) == 0 else []
        for rank in ranks:
            for name in declared_names:
                require_object(rank, name, model[name])
            for _ in range(generator.randrange(16)):
                name = self.choose_name()
                if len(ranks) == 1 and generator.randrange(12) == 0:
                    self.change_definition(ranks, model, name)
                if name in model:
                    self.write_object(rank, model, name)
        if generator.randrange(12) == 0:
            for rank in ranks:
                rank.abort()
            self.counts["deliberate_aborts"] += 1
            return
        decisions = [rank.commit_async() for rank in ranks]
        errors = [decision.exception() for decision in decisions]
        assert len(set(map(type, errors))) == 1, f"the ranks' outcomes differ: {errors}"
        if errors[0]:
            raise errors[0]
        self.model = model
        self.counts["commits"] += 1

    def compare_object(self, snapshot, model, name, is_partial):
        self.counts["reads"] += 1
        if isinstance(model[name], dict):
            is_equal = dict(snapshot.open_key_value(name).list_items("")) == model[name]
        else:
            array, values = snapshot.open_array(name), model[name].values
            assert (array.shape, array.dtype) == (values.shape, values.dtype), name
            index = generate_index(self.generator, values.shape) if is_partial else ...
            is_equal = array[index].tobytes() == values[index].tobytes()
        assert is_equal, f"{name} differs from the model at epoch {snapshot.epoch}"

    def compare_snapshot(self, snapshot, model):
        assert [item.name for item in snapshot.list_objects()] == sorted(model), (
            f"epoch {snapshot.epoch}"
        )
        for name in model:
            self.compare_object(snapshot, model, name, is_partial=False)

    def read_pinned_epochs(self):
        generator = self.generator
        self.pins.append((generator.choice(self.containers).acquire_snapshot(), self.model))
        for snapshot, model in self.pins:
            for name in filter(model.__contains__, [self.choose_name() for _ in range(4)]):
                self.compare_object(snapshot, model, name, generator.randrange(2) == 0)
        if len(self.pins) > MAX_PIN_COUNT:
            index = generator.randrange(MAX_PIN_COUNT) if generator.randrange(30) == 0 else -1
            snapshot, model = self.pins.pop(index)
            if index != -1:
                self.compare_snapshot(snapshot, model)
            snapshot.release()


def inject_faults(executable, directory, generator, stop_event):
    """Fails one server at a time, or kills all nodes. Returns the count of each fault."""
    counts = Counter()
    status_command = [executable, "cluster", "status", "--directory", directory]
    check_command = [*status_command, "--check"]
    while not stop_event.wait(generator.uniform(0, 4)):
        nodes = json.loads(run_command(*status_command, "--json"))["nodes"]
        server = generator.choice([node for node in nodes if node["role"] == "server"])
        fault = generator.choice(["kill", "pause", "erase", "erase", "kill_all"])
        counts[fault] += 1
        for node in nodes if fault == "kill_all" else [server]:
            os.kill(node["pid"], signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
        time.sleep(generator.uniform(2, 5))
        if fault == "pause":
            os.kill(server["pid"], signal.SIGCONT)
        if fault == "erase":
            shutil.rmtree(server["data_directory"])
        run_command(executable, "cluster", "up", "--directory", directory, "--no-wait")
        wait_until(lambda: subprocess.run(check_command, capture_output=True).returncode == 0)
    return counts


def run_check(options, directory):
    check = ModelCheck(directory / "cluster.toml", options.seed)
    stop_event = threading.Event()
    deadline = time.monotonic() + options.seconds
    with ThreadPoolExecutor() as executor:
        faults = executor.submit(
            inject_faults, options.executable, directory, random.Random(options.seed), stop_event
        )
        try:
            number = 0
            while time.monotonic() < deadline and not faults.done():
                number += 1
                try:
                    check.write_epoch(number)
                except epochstore.EpochAbortedError as error:
                    print(error, flush=True)
                    assert "conflict" not in str(error), "no fault explains a conflict"
                    check.counts["aborts"] += 1
                check.read_pinned_epochs()
        finally:
            stop_event.set()
    for snapshot, model in check.pins:
        check.compare_snapshot(snapshot, model)
        snapshot.release()
    run_command(options.executable, "verify", "model", "--config", directory / "cluster.toml")
    assert check.counts["commits"] > 0
    for path in directory.glob("logs/server-*.log"):
        assert "is damaged" not in path.read_text(errors="replace"), path
    print(json.dumps({"counts": check.counts, "faults": faults.result()}))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--executable", type=Path, default=EXECUTABLE)
    parser.add_argument("--set", action="append", default=[], help="a cluster setting, NAME=VALUE")
    options = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="epochstore-model-"))
    print(f"seed {options.seed} in {directory}, which remains after a failure", flush=True)
    arguments = ["--directory", directory, "--servers", 5, "--group-count", 12]
    arguments += [f"--set={setting}" for setting in ["rebuild_delay_ms=3000", *options.set]]
    try:
        run_command(options.executable, "cluster", "up", *arguments)
        run_check(options, directory)
    finally:
        run_command(options.executable, "cluster", "down", "--directory", directory)
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
