"""What the tests of rollback, archives and file trees share."""

import contextlib
import json
import subprocess
import uuid

import numpy as np
from harness import EXECUTABLE, TIMEOUT_SECONDS, start_process

DTYPES = ["i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8", "f2", "f4", "f8", "c8", "c16", "?", "S3"]
NAMES = ["temperature", "a/b", "../escape", "/root", "..", "zarr.json", "_epochstore", "a%2Fb"]
NAMES += ["__x", "a\\b\n", "é" * 500, "é" * 501]


def run_cli(*arguments, exit_code=0, env=None):
    """Returns the JSON result, or standard error if `exit_code` is not 0."""
    command = [EXECUTABLE, *map(str, arguments), "--json"]
    result = subprocess.run(
        command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, env=env
    )
    assert result.returncode == exit_code and (exit_code or not result.stderr), result.stderr
    return result.stderr if exit_code else json.loads(result.stdout)


def start_rank(arguments, rank, rank_count, **options):
    share = ["--rank", rank, "--rank-count", rank_count]
    return start_process(EXECUTABLE, *arguments, "--json", *share, **options)


def run_ranks(arguments_by_rank, should_succeed=True):
    """Runs one process per item at once, and returns their JSON results or error messages."""
    with contextlib.ExitStack() as stack:
        processes = [
            stack.enter_context(start_rank(arguments, rank, len(arguments_by_rank)))
            for rank, arguments in enumerate(arguments_by_rank)
        ]
        return collect_results(processes, should_succeed)


def collect_results(processes, should_succeed=True):
    streams = [process.communicate(timeout=TIMEOUT_SECONDS) for process in processes]
    assert all((process.returncode == 0) == should_succeed for process in processes), streams
    return [json.loads(output) if should_succeed else error for output, error in streams]


def make_launch_option(container_name, *options):
    return "--launch", run_cli("launch", container_name, *options)["token"]


@contextlib.contextmanager
def write_epoch(container):
    """Yields the next epoch, and then ends the run so that commands may write the container."""
    takeover = container.take_over(uuid.uuid4().hex)
    takeover.snapshot.release()
    with container.open_epoch(takeover.next_epoch, run_id=takeover.run_id) as epoch:
        yield epoch
    container.release_ownership(takeover)


def write_random_array(epoch, name, generator):
    dtype = np.dtype(generator.choice(DTYPES))

    def generate_values(shape):
        if dtype.kind == "b":
            return np.asarray(generator.random(shape) < 0.5)
        data = generator.bytes(int(np.prod(shape)) * dtype.itemsize)
        return np.frombuffer(data, dtype).reshape(shape)

    shape = tuple(generator.integers(0, 40, generator.integers(4)).tolist())
    array = epoch.require_array(
        name,
        shape,
        dtype,
        chunk_shape=generator.integers(1, 12, len(shape)).tolist(),
        fill_value=generate_values(())[()] if generator.random() < 0.5 else None,
        dimension_names=["z", "y", "x"][: len(shape)] if generator.random() < 0.5 else None,
        compression=bool(generator.random() < 0.5),
    )
    for _ in range(generator.integers(5)):
        box = tuple(slice(*sorted(generator.integers(-5, size + 6, 2).clip(0))) for size in shape)
        operation = generator.integers(4)
        if operation == 0:
            array.punch(box)
        elif operation == 1:
            array[box] = array.fill_value
        else:
            array[box] = generate_values(np.empty(shape)[box].shape)
    return array


def write_random_epoch(container, seed):
    """Replaces or deletes some objects, and returns the epoch's number."""
    generator = np.random.default_rng(seed)
    values = ["text é", b"\xff\0", np.float32("nan"), np.uint64([2**64 - 1]), ["a", ""], 1j, True]
    with write_epoch(container) as epoch:
        epoch.attrs[f"seed {seed}"] = seed
        for name in NAMES:
            operation = generator.integers(6)
            if operation > 0:
                epoch.delete_object(name)
            if operation < 2:
                continue
            if operation == 2:
                writer = epoch.require_key_value(name)
                for _ in range(generator.choice([0, 16, 100])):
                    key = generator.bytes(generator.integers(9)).decode(errors="surrogateescape")
                    writer[key] = generator.bytes(generator.choice([0, 9, 200_000]))
            else:
                writer = write_random_array(epoch, name, generator)
            for index in generator.integers(len(values), size=3):
                writer.attrs[f"attribute/{index}"] = values[index]
    return epoch.number


def read_contents(container, epoch=None):
    """Returns everything that a reader can observe at `epoch`."""
    with container.acquire_snapshot(epoch) as snapshot:
        contents = {"": [repr(snapshot._read_all_attributes(""))]}
        for name, is_array in snapshot.list_objects():
            contents[name] = [repr(snapshot._read_all_attributes(name))]
            if not is_array:
                contents[name] += snapshot.open_key_value(name).list_items()
                continue
            array = snapshot.open_array(name)
            contents[name].append(array._handle.get_spec())
            for value in np.array([0, 1]).astype(array.dtype):
                fill_value = np.array(value, array.dtype)
                contents[name].append(array._override_fill_value(fill_value)[...].tobytes())
        return contents
