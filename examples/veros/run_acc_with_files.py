"""Runs the `acc` setup of Veros, and checkpoints the model's own HDF5 restart files."""

import argparse
import tempfile

from veros import restart, runtime_settings

import epochstore

RESTART_NAME = "restart.h5"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("container")
    parser.add_argument("--step-count", type=int, default=100)
    parser.add_argument("--checkpoint-interval", type=int, default=10)
    arguments = parser.parse_args()
    # EpochStore compresses the file, and an I/O thread would close it after write_restart().
    runtime_settings.update(hdf5_gzip_compression=False, use_io_threads=False, loglevel="error")

    # Importing the core of Veros locks its runtime settings.
    from veros.setups.acc import ACCSetup

    container = epochstore.connect().open_container(arguments.container)
    with tempfile.TemporaryDirectory() as directory, container.start_checkpointer() as checkpointer:
        settings = {"restart_output_filename": f"{directory}/{RESTART_NAME}"}
        if checkpointer.restart_epoch > 0:
            with checkpointer.open_restart() as snapshot:
                snapshot.restore_files(f"{directory}/input", RESTART_NAME)
            settings["restart_input_filename"] = f"{directory}/input/{RESTART_NAME}"
        model = ACCSetup(override=settings)
        model.setup()
        state = model.state

        first_step = round(float(state.variables.time) / state.settings.dt_tracer) + 1
        for step in range(first_step, arguments.step_count + 1):
            model.step(state)
            if step % arguments.checkpoint_interval == 0 or step == arguments.step_count:
                with checkpointer.open_checkpoint() as checkpoint:
                    restart.write_restart(state, force=True)
                    checkpoint.add_files(directory, RESTART_NAME)
                    checkpoint.attrs["step"] = step
                print(f"Wrote the checkpoint of step {step}", flush=True)


if __name__ == "__main__":
    main()
