"""The core needs only NumPy, and the package's modules import each other without a cycle."""

import ast
import graphlib
import importlib.util
import sys
from pathlib import Path

from harness import EXECUTABLE, run_command

import epochstore

PACKAGE_DIRECTORY = Path(epochstore.__file__).resolve().parent


def list_imports():
    """Returns what each module imports, including in functions and for type checking."""
    imports = {}
    for path in PACKAGE_DIRECTORY.rglob("*.py"):
        parts = path.relative_to(PACKAGE_DIRECTORY.parent).with_suffix("").parts
        names = imports[".".join(parts)] = set()
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Import):
                names.update(alias.name for alias in node.names)
            elif isinstance(node, ast.ImportFrom):
                relative_name = "." * node.level + (node.module or "")
                module = importlib.util.resolve_name(relative_name, ".".join(parts[:-1]))
                names.update([module], (f"{module}.{alias.name}" for alias in node.names))
    return imports


def test_modules_have_no_import_cycle():
    imports = list_imports()
    assert "epochstore.reader" in imports["epochstore.client"]
    graphlib.TopologicalSorter(imports).prepare()


def test_core_imports_no_connector_and_none_of_their_libraries():
    allowed_names = {"_typeshed", "epochstore", "mpi4py", "numpy", *sys.stdlib_module_names}
    connectors = "epochstore._schema", "epochstore._xarray", "epochstore._netcdf"
    for module, names in list_imports().items():
        if not module.startswith((*connectors, "epochstore.dataset")):
            assert {name.partition(".")[0] for name in names} <= allowed_names, module
            assert not any(name.startswith(connectors) for name in names), module


def test_version_is_that_of_the_executable():
    assert epochstore.__version__ in run_command(EXECUTABLE, "--version").split()
