"""Plots the surface temperature of the newest committed epoch while Veros runs."""

import argparse
from pathlib import Path

import xarray
from matplotlib.figure import Figure

import epochstore


def plot_snapshot(snapshot: epochstore.Snapshot, path: Path) -> None:
    dataset = xarray.open_dataset(snapshot, engine="epochstore", decode_times=False)
    interior = slice(2, -2)
    surface = dataset["temp"].isel(xt=interior, yt=interior, zt=-1)
    figure = Figure()
    axes = figure.subplots()
    mesh = axes.pcolormesh(surface["xt"], surface["yt"], surface)
    figure.colorbar(mesh, label="Surface temperature (°C)")
    axes.set_title(f"Epoch {snapshot.epoch}, day {float(dataset['time']) / 86400:g}")
    figure.savefig(path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("container")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--last-epoch", type=int, help="exit once this epoch is committed")
    arguments = parser.parse_args()

    container = epochstore.connect().open_container(arguments.container)
    plotted_epoch = 0
    while arguments.last_epoch is None or plotted_epoch < arguments.last_epoch:
        container.wait_for_epoch(plotted_epoch + 1)
        with container.acquire_snapshot() as snapshot:
            plot_snapshot(snapshot, arguments.output_directory / f"epoch-{snapshot.epoch}.png")
            plotted_epoch = snapshot.epoch


if __name__ == "__main__":
    main()
