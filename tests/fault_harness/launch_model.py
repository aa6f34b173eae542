"""One launch of a model that uses the checkpointer. It records what it does, and judges nothing.

Usage: launch_model.py CONFIG HISTORY_DIRECTORY NAME SEED RANK_COUNT

Each line of standard input names a method of Model, so that the driver can kill or suspend the
launch between any two. Like an MPI job, the launch exits at the first error of any rank.
"""

import os
import random
import sys
import threading
from array import array
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import mpi4py
import numpy as np
from launch_contents import ARRAY_SHAPE, CONTAINER, ROW_COUNT, History, make_value, read_contents

import epochstore

Value = TypeVar("Value")


class ThreadCommunicator(NamedTuple):
    """Stands in for mpi4py's. The ranks are threads, each with a client of its own."""

    rank: int
    size: int
    barrier: threading.Barrier
    contributions: dict[int, list[int]]

    def Allreduce(self, _source: object, values: "array[int]", _operation: object) -> None:  # noqa: N802
        self.contributions[self.rank] = values.tolist()
        self.barrier.wait()
        values[:] = array("q", map(max, zip(*self.contributions.values(), strict=True)))
        self.barrier.wait()


class Model:
    def __init__(self, config: str, history: History, name: str, seed: str, size: int) -> None:
        self.history = history
        self.name = name
        self.random = random.Random(seed)
        self.size = size
        self.pool = ThreadPoolExecutor(size)
        self.config = config
        self.restart_stacks = [ExitStack() for _ in range(size)]
        self.items: dict[str, str] = {}  # The state in memory.
        self.stored_items: dict[str, str] = {}  # Of the restart, or the last committed checkpoint.
        self.step = 0

    def run_ranks(self, function: Callable[[int], Value]) -> list[Value]:
        return list(self.pool.map(function, range(self.size)))

    def record_event(self, event_type: str, **fields: object) -> None:
        self.history.record_event(event_type, launch=self.name, **fields)

    def open_container(self) -> None:
        self.containers = self.run_ranks(
            lambda _: epochstore.connect(self.config).open_container(CONTAINER)
        )

    def take_over(self) -> None:
        shared = (self.size, threading.Barrier(self.size), {})
        self.checkpointers = self.run_ranks(
            lambda rank: self.containers[rank].start_checkpointer(
                ThreadCommunicator(rank, *shared), force=True
            )
        )
        self.record_event("takeover", committed_epoch=self.containers[0].get_committed_epoch())

    def acquire_pin(self) -> None:
        self.pin = self.containers[0].acquire_snapshot()
        self.record_event("pin")

    def read_restart(self) -> None:
        def read_snapshot(rank: int) -> dict[str, Any]:
            stack = self.restart_stacks[rank]
            return read_contents(stack.enter_context(self.checkpointers[rank].open_restart()))

        for checkpointer, contents in zip(
            self.checkpointers, self.run_ranks(read_snapshot), strict=True
        ):
            self.record_event("restart", epoch=checkpointer.restart_epoch, **contents)
        if contents["lost_objects"]:
            raise epochstore.DataLostError("the restart epoch has lost data")
        self.items, self.stored_items = dict(contents["items"]), contents["items"]

    def finish_restart(self) -> None:
        self.run_ranks(lambda rank: self.restart_stacks[rank].close())
        self.record_event("finish_restart")

    def advance_state(self) -> None:
        """Adds an array, a key and an attribute, and deletes or overwrites older ones."""
        self.step += 1
        label = f"{self.name}.{self.step}"

        def list_items(name: str) -> list[str]:
            return [name] if "/" in name else [f"{name}/{row}" for row in range(ROW_COUNT)]

        for prefix in ["mean-", "table/", "attributes/"]:
            items = [item for item in self.items if item.startswith(prefix)]
            names = sorted({item if "/" in prefix else item.split("/")[0] for item in items})
            self.random.shuffle(names)
            for name in names[3:]:
                for item in list_items(name):
                    del self.items[item]
            for name in [
                prefix + label,
                *(name for name in names[:3] if self.random.random() < 0.2),
            ]:
                self.items |= {item: f"{label}:{item}" for item in list_items(name)}
        self.items |= {item: f"{label}:{item}" for item in list_items("state")}

    def open_checkpoint(self) -> None:
        self.advance_state()
        self.epochs = self.run_ranks(
            lambda rank: self.checkpointers[rank].open_checkpoint(incremental=True)
        )
        epoch = self.epochs[0]
        kept_tags = set() if epoch.is_full else set(self.stored_items.values())
        written_tags = sorted(set(self.items.values()) - kept_tags)
        self.record_event(
            "checkpoint", epoch=epoch.number, items=self.items, written_tags=written_tags
        )

    def write_items(self, rank: int) -> None:
        epoch = self.epochs[rank]
        for index, item in enumerate(sorted(self.items | self.stored_items)):
            tag = self.items.get(item)
            if index % self.size != rank or (
                tag == self.stored_items.get(item) and not epoch.is_full
            ):
                continue
            name, part = item.split("/")
            if name in ("table", "attributes"):
                mapping = epoch.require_key_value(name) if name == "table" else epoch.attrs
                if tag:
                    mapping[part] = make_value(tag)
                else:
                    del mapping[part]
            elif tag:
                rows = epoch.require_array(name, ARRAY_SHAPE, "uint8", compression=False)
                rows[int(part)] = np.frombuffer(make_value(tag), "uint8")
            else:
                epoch.delete_object(name)

    def write_checkpoint(self) -> None:
        self.run_ranks(self.write_items)

    def commit_checkpoint(self) -> None:
        self.run_ranks(lambda rank: self.epochs[rank].__exit__(None, None, None))

    def wait_for_checkpoint(self) -> None:
        for outcome in self.run_ranks(lambda rank: self.checkpointers[rank].wait_for_checkpoint()):
            self.record_event(
                "outcome",
                epoch=outcome.epoch,
                is_committed=not outcome.is_aborted,
                message=outcome.abort_reason,
            )
        if not outcome.is_aborted:
            self.stored_items = dict(self.items)

    def finish_run(self) -> None:
        self.run_ranks(lambda rank: self.checkpointers[rank].finish_run())


def main(config: str, history_directory: str, name: str, seed: str, rank_count: str) -> None:
    mpi4py.rc.initialize = False  # Only its constants are used.
    model = Model(config, History(Path(history_directory), name), name, seed, int(rank_count))
    for line in sys.stdin:
        try:
            getattr(model, line.strip())()
        except epochstore.Error as error:
            model.record_event(
                "error", step=line.strip(), error=type(error).__name__, message=str(error)
            )
            break
        print(flush=True)
    os._exit(0)  # An exit handler would wait for ranks that are blocked in a collective call.


if __name__ == "__main__":
    main(*sys.argv[1:])
