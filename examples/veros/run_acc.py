"""Runs the `acc` setup of Veros under MPI, resuming from the container's newest checkpoint."""

import argparse
import os
import signal
from typing import Any

from mpi4py import MPI
from veros import runtime_settings

import epochstore


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("container")
    parser.add_argument("--step-count", type=int, default=100)
    parser.add_argument("--checkpoint-interval", type=int, default=10)
    parser.add_argument(
        "--kill-step", type=int, help="the last rank sends itself SIGKILL during this checkpoint"
    )
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    communicator = MPI.COMM_WORLD
    runtime_settings.update(num_proc=(1, communicator.size), diskless_mode=True, loglevel="error")

    # Importing the core of Veros locks its runtime settings.
    from veros.setups.acc import ACCSetup
    from veros_adapter import (
        list_restart_variables,
        read_checkpoint,
        write_checkpoint,
        write_variable,
    )

    model = ACCSetup()
    model.setup()
    state = model.state
    container = epochstore.connect().open_container(arguments.container)
    with container.start_checkpointer(communicator) as checkpointer:
        if checkpointer.restart_epoch > 0:
            read_checkpoint(checkpointer, state)
            if communicator.rank == 0:
                print(f"Resuming after step {get_step(state)}")

        while get_step(state) < arguments.step_count:
            model.step(state)
            step = get_step(state)
            if step == arguments.kill_step and communicator.rank == communicator.size - 1:
                epoch = checkpointer.open_checkpoint()
                write_variable(epoch, next(list_restart_variables(state)))
                os.kill(os.getpid(), signal.SIGKILL)
            if step % arguments.checkpoint_interval == 0 or step == arguments.step_count:
                write_checkpoint(checkpointer, state)

        # No later checkpoint replaces the last one, so it gets a second attempt.
        if checkpointer.wait_for_checkpoint().is_aborted:
            write_checkpoint(checkpointer, state)


def get_step(state: Any) -> int:
    return round(float(state.variables.time) / state.settings.dt_tracer)


if __name__ == "__main__":
    main()
