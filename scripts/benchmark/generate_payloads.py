"""Runs a regional ocean model in Veros, and saves its state for --payload-directory.

The model has the physics of Veros's `acc` setup, with ETOPO5 bathymetry, Levitus temperature and
salinity, and COADS winds, from the Debian package ferret-datasets. Run it with scripts/python.sh.
It writes evenly spaced horizontal planes of the restart variables to two directories:

  restart   as they are
  ocean     without land columns and constant fields
"""

import argparse
import os
from pathlib import Path

os.environ.update(VEROS_BACKEND="numpy", VEROS_DISKLESS_MODE="1", VEROS_LOGLEVEL="warning")

import numpy as np
from scipy import interpolate, io, ndimage
from veros import veros_routine
from veros.core.operators import at, update
from veros.setups.acc import ACCSetup

DATA_DIRECTORY = Path("/usr/share/ferret-vis/data")
SPACING_DEGREES = 0.25
LEVEL_COUNT = 50
TIME_STEP_SECONDS = 900


def parse_arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("output_directory", type=Path)
    add("--west", type=float, default=280, help="degrees east, 20 to 330 (default: %(default)s)")
    add("--south", type=float, default=24, help="degrees north (default: %(default)s)")
    add("--point-count", type=int, default=90, help="per side (default: %(default)s)")
    add("--step-count", type=int, default=48, help="of 15 minutes (default: %(default)s)")
    add("--plane-step", type=int, default=7, help="keeps every n-th plane (default: %(default)s)")
    add("--state-directory", type=Path, help="also gets each whole variable, and the ocean mask")
    arguments = parser.parse_args()
    if min(arguments.point_count, arguments.step_count, arguments.plane_step) < 1:
        parser.error("--point-count, --step-count and --plane-step must be positive")
    if not 20 <= arguments.west <= 359 - SPACING_DEGREES * arguments.point_count:
        parser.error("--west and --point-count must keep the grid within 20 to 359 degrees east")
    if not DATA_DIRECTORY.is_dir():
        parser.error(f"{DATA_DIRECTORY} is missing; run scripts/install_dependencies.sh test")
    return arguments


def interpolate_field(file_name, variable_name, coordinates, first_index=...):
    """Returns the variable at `coordinates` (x, y[, z]). Missing values get their neighbour's."""
    dataset = io.netcdf_file(DATA_DIRECTORY / file_name, mmap=False)
    variable = dataset.variables[variable_name]
    values = variable.data[first_index].astype("f8").T
    axes = [dataset.variables[name].data.astype("f8") for name in variable.dimensions[::-1]]
    is_missing = values < -1e9
    if is_missing.any():
        sampling = (1, 1, 50)[: values.ndim]
        values = values[tuple(ndimage.distance_transform_edt(is_missing, sampling, False, True))]
    interpolator = interpolate.RegularGridInterpolator(
        axes[: values.ndim], values, bounds_error=False, fill_value=None
    )
    return interpolator(tuple(np.meshgrid(*coordinates, indexing="ij")))


class RegionalSetup(ACCSetup):
    def __init__(self, arguments):
        super().__init__()
        self.arguments = arguments

    @veros_routine
    def set_parameter(self, state):
        ACCSetup.__dict__["set_parameter"].function(self, state)
        settings = state.settings
        settings.nx = settings.ny = self.arguments.point_count
        settings.nz = LEVEL_COUNT
        settings.dt_mom = settings.dt_tracer = TIME_STEP_SECONDS
        settings.A_h = (SPACING_DEGREES * settings.degtom) ** 3 * 4e-11 / SPACING_DEGREES
        settings.x_origin, settings.y_origin = self.arguments.west, self.arguments.south
        settings.enable_cyclic_x = settings.enable_streamfunction = False
        settings.eke_k_max = settings.K_iso_steep = 1000 * SPACING_DEGREES
        settings.iso_dslope = settings.iso_slopec = 0.002

    @veros_routine
    def set_grid(self, state):
        variables = state.variables
        thickness = np.geomspace(25, 1, LEVEL_COUNT)
        variables.dzt = thickness * 5400 / thickness.sum()
        variables.dxt = update(variables.dxt, at[...], SPACING_DEGREES)
        variables.dyt = update(variables.dyt, at[...], SPACING_DEGREES)

    @veros_routine
    def set_topography(self, state):
        variables = state.variables
        height = interpolate_field("etopo5.cdf", "ROSE", (variables.xt, variables.yt))
        bottom_index = 1 + np.searchsorted(variables.zt, ndimage.gaussian_filter(height, 1))
        labels, _ = ndimage.label(np.pad(bottom_index[2:-2, 2:-2] < LEVEL_COUNT - 1, 2))
        is_largest_basin = labels == 1 + np.bincount(labels.ravel())[1:].argmax()
        variables.kbot = np.where(is_largest_basin, bottom_index, 0)

    @veros_routine
    def set_initial_conditions(self, state):
        variables = state.variables
        grid = (variables.xt, variables.yt, -variables.zt)
        temperature = interpolate_field("levitus_climatology.cdf", "TEMP", grid)
        salinity = interpolate_field("levitus_climatology.cdf", "SALT", grid)
        variables.temp = update(variables.temp, at[...], (temperature * variables.maskT)[..., None])
        variables.salt = update(variables.salt, at[...], (salinity * variables.maskT)[..., None])
        east, north, speed = (
            interpolate_field("coads_climatology.cdf", name, grid[:2], 0)
            for name in ("UWND", "VWND", "WSPD")
        )
        variables.surface_taux = 1.6e-3 * speed * east * variables.maskU[:, :, -1]
        variables.surface_tauy = 1.6e-3 * speed * north * variables.maskV[:, :, -1]
        stress = np.hypot(variables.surface_taux, variables.surface_tauy)
        variables.forc_tke_surface = (stress / 1024) ** 1.5
        variables.t_star = temperature[:, :, -1].mean(axis=0)
        variables.t_rest = variables.dzt[-1] / (30 * 86400) * variables.maskT[:, :, -1]


def collect_restart_fields(state):
    """Returns the floating-point restart variables that span the horizontal grid, by name."""
    fields = {}
    for prefix, owner in {"core": state, **state.diagnostics}.items():
        for name, metadata in (owner.var_meta or {}).items():
            if metadata.active and metadata.write_to_restart:
                field = np.asarray(getattr(owner.variables, name))
                if field.dtype == "f8" and field.shape[:2] == state.variables.kbot.shape:
                    fields[f"{prefix}.{name}"] = field
    return fields


def stack_planes(fields):
    """Turns fields of (x, y, ...) into planes of (y, x), the memory order of Fortran models."""
    return np.concatenate([field.T.reshape(-1, *field.shape[1::-1]) for field in fields])


def remove_land_columns(planes, is_ocean):
    """Closes the gaps, and cuts each plane's remaining points into rows of the grid's width."""
    points = planes[:, is_ocean.T]
    width = is_ocean.sum(axis=0).max()
    return points[:, : points.shape[1] // width * width].reshape(len(planes), -1, width)


def save_array(path, array):
    path.parent.mkdir(parents=True, exist_ok=True)
    np.save(path, np.ascontiguousarray(array))


def main():
    arguments = parse_arguments()
    model = RegionalSetup(arguments)
    model.setup()
    for _ in range(arguments.step_count):
        model.step(model.state)
    fields = collect_restart_fields(model.state)
    is_ocean = model.state.variables.kbot > 0
    # A constant field has one value in the water, and may have another below the sea floor.
    varying_fields = [field for field in fields.values() if len(np.unique(field)) > 2]
    payloads = {
        "restart": stack_planes(fields.values()),
        "ocean": remove_land_columns(stack_planes(varying_fields), is_ocean),
    }
    for name, planes in payloads.items():
        path = arguments.output_directory / name / "planes.npy"
        sample = planes[:: arguments.plane_step]
        save_array(path, sample)
        print(f"{path}: shape {sample.shape}, {np.mean(sample == 0):.0%} zeros")
    if arguments.state_directory:
        for name, array in {**fields, "is_ocean": is_ocean}.items():
            save_array(arguments.state_directory / f"{name}.npy", array)


if __name__ == "__main__":
    main()
