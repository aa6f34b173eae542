"""Each package runs a checkpoint outside the checkout."""

import os
import shutil
import sys

from harness import BUILD_DIRECTORY, REPOSITORY, compile_program, run_command, start_cluster

CHECKPOINT_SOURCE = """
import sys, epochstore, xarray
assert epochstore.__file__.startswith(sys.argv[2]), epochstore.__file__
container = epochstore.connect().open_container(sys.argv[1])
with container.open_epoch(1) as epoch:
    epoch.require_array("array", 3)[1:] = 2
print(xarray.open_dataset(container.acquire_snapshot(), engine="epochstore")["array"].values)
maps = open("/proc/self/maps").read().splitlines()
assert all(sys.argv[2] in line for line in maps if "libepochstore" in line)
"""
# The build requirements are in the test environment, so that no package index is needed.
PIP_INSTALL = [sys.executable, "-m", "pip", "install", "--no-index", "--no-deps", "--no-cache-dir"]
# A wheel's build occupies every processor, while other tests depend on timeouts.
LOW_PRIORITY = ["nice", "--adjustment=19"]


def get_environment(**variables):
    return {name: value for name, value in os.environ.items() if name != "PYTHONPATH"} | variables


def copy_sources(destination):
    ignored_names = shutil.ignore_patterns("build", ".*", "__pycache__")
    return shutil.copytree(REPOSITORY, destination, ignore=ignored_names)


def check_python_package(container, site_directory):
    assert (site_directory / "epochstore/py.typed").exists()
    output = run_command(
        *(sys.executable, "-c", CHECKPOINT_SOURCE, container.name, site_directory),
        cwd=site_directory.parent,
        env=get_environment(PYTHONPATH=str(site_directory)),
    )
    assert output == "[0. 2. 2.]\n"


def test_wheel_built_from_the_source_distribution(container, output_directory):
    source_directory = copy_sources(output_directory / "source")
    build_command = [sys.executable, "-m", "build", "--no-isolation", "--outdir", output_directory]
    run_command(*LOW_PRIORITY, *build_command, source_directory, env=get_environment())
    shutil.rmtree(source_directory)
    (wheel,) = output_directory.glob("*.whl")
    run_command(*PIP_INSTALL, "--target", output_directory / "site", wheel, env=get_environment())
    check_python_package(container, output_directory / "site")


def test_pip_install_from_a_git_url(container, output_directory):
    repository = copy_sources(output_directory / "repository")
    git = ["git", "-C", repository, "-c", "user.name=test", "-c", "user.email=test@localhost"]
    for arguments in (
        ["init"],
        ["add", "."],
        ["commit", "--no-gpg-sign", "--message", "Add sources"],
    ):
        run_command(*git, *arguments)
    run_command(
        *LOW_PRIORITY,
        *(*PIP_INSTALL, "--no-build-isolation", "--target", output_directory / "site"),
        f"git+{repository.as_uri()}",
        env=get_environment(),
    )
    check_python_package(container, output_directory / "site")


def check_units(prefix, expected_executable):
    assert (prefix / "lib/sysusers.d/epochstore.conf").is_file()
    for name in "coordinator@", "metrics", "server@":
        unit = (prefix / f"lib/systemd/system/epochstore-{name}.service").read_text()
        assert f'\nExecStart="{expected_executable}" ' in unit


def test_units_name_the_installation_prefix(install_prefix):
    check_units(install_prefix, install_prefix / "bin/epochstore")


def test_debian_package(output_directory):
    run_command("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", output_directory)
    (package,) = output_directory.glob("*.deb")
    assert "libprotobuf" not in run_command("dpkg-deb", "--field", package, "Depends")
    run_command("lintian", "--fail-on", "error", package)
    run_command("dpkg-deb", "--extract", package, output_directory / "root")
    prefix = output_directory / "root/usr"
    check_units(prefix, "/usr/bin/epochstore")
    assert (prefix / "share/epochstore/deploy/prometheus/alerts.yml").is_file()

    source = prefix / "share/epochstore/examples/c/checkpoint.c"
    program = compile_program("gcc", source, "epochstore", prefix, output_directory)
    with start_cluster(output_directory / "cluster", prefix / "bin/epochstore") as config_path:
        options = {"env": get_environment(EPOCHSTORE_CONFIG=str(config_path)), "cwd": prefix}
        run_command(prefix / "bin/epochstore", "container", "create", "ocean", **options)
        assert run_command(program, "ocean", **options) == "epoch 1: 4 5 6\n"
