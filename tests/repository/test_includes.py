"""Enforces the rules of docs/internals/source-layout.md on the includes in src/."""

import re
import unittest
from pathlib import Path
from posixpath import dirname

REPOSITORY = Path(__file__).resolve().parents[2]

# Lowest first. `epochstore` is the include prefix of the public headers.
LAYERS = [
    {"epochstore"},
    {"common"},
    {"runtime"},
    {"protocol"},
    {"config", "storage", "consensus", "migration"},
    {"client", "server", "coordinator"},
    {"agent", "archive", "cluster", "migration/containers"},
    {"mount"},
    {"cli"},
]
LAYER_INDEXES = {module: index for index, layer in enumerate(LAYERS) for module in layer}
# The only module that may include each of these. The client library is built without them.
SOLE_INCLUDERS = {
    "storage": "server",
    "consensus": "coordinator",
    "server": "cli",
    "coordinator": "cli",
}
# The only sets of components that may depend on each other. A component is a source file and its
# header.
ALLOWED_CYCLES = [
    # The listings run on a ClusterContext, which owns their caches.
    [
        "client/cluster/catalog_reader",
        "client/cluster/catalog_verifier",
        "client/cluster/cluster_context",
        "client/cluster/key_lister",
        "client/cluster/lost_names",
    ],
    # A RankBuffer allocates from the WriteBuffer, which flushes RankBuffers to bound their memory.
    ["client/epoch/rank_buffer", "client/epoch/write_buffer"],
]
# The directories of client/, lowest first. Each includes only earlier ones.
CLIENT_DIRECTORIES = [
    f"client/{name}".rstrip("/")
    for name in (
        *("array", "host", "session", "read", "write", "transport", "agent", "cluster", "epoch"),
        *("", "library", "copy", "files", "api"),
    )
]
# The only sets of subdirectories of one module that may depend on each other.
ALLOWED_DIRECTORY_CYCLES = [
    # A record's checks cover its compressed or coded payload, whose decoders fill regions.
    ["protocol/coding", "protocol/compression", "protocol/data"],
    # Reads and exports load other servers' fragments, and those servers find them with a read.
    ["storage/coding", "storage/manifest", "storage/read", "storage/write"],
]
TEST_FILE_PATTERN = re.compile(r"test_.*|.*_(test|fuzzer)")
INCLUDE_PATTERN = re.compile(r'^\s*(?:#\s*include|import)\s*(["<])([^">]+)', re.MULTILINE)


def get_module(path: str) -> str:
    nested_module = "/".join(path.split("/")[:2])
    return nested_module if nested_module in LAYER_INDEXES else path.split("/")[0]


def is_include_allowed(module: str, included_module: str) -> bool:
    return included_module == module or (
        LAYER_INDEXES.get(included_module, len(LAYERS)) < LAYER_INDEXES[module]
        and SOLE_INCLUDERS.get(included_module, module) == module
    )


def find_forbidden_includes(module: str, source: str) -> list[str]:
    forbidden_includes = []
    for delimiter, header in INCLUDE_PATTERN.findall(source):
        prefix = get_module(header)
        is_external = prefix == "google" or (delimiter == "<" and prefix not in LAYER_INDEXES)
        if not is_external and not is_include_allowed(module, prefix):
            forbidden_includes.append(header)
    return forbidden_includes


def read_sources() -> dict[str, str]:
    return {
        str(path.relative_to(REPOSITORY / "src")): path.read_text("utf-8")
        for path in (REPOSITORY / "src").rglob("*")
        if path.suffix in {".h", ".cc"} and not TEST_FILE_PATTERN.fullmatch(path.stem)
    }


def list_edges(sources: dict[str, str], get_node) -> dict[str, set[str]]:
    """Maps each node, which `get_node` derives from a path, to the nodes that it includes."""
    edges: dict[str, set[str]] = {}
    for path, source in sources.items():
        headers = [header for _, header in INCLUDE_PATTERN.findall(source) if header in sources]
        edges.setdefault(get_node(path), set()).update(map(get_node, headers))
    return edges


def find_cycles(edges: dict[str, set[str]], nodes: set[str]) -> list[list[str]]:
    """Returns each set of two or more `nodes` that depend on each other, directly or not."""
    dependencies = {}
    for start in nodes:
        reached, frontier = {start}, {start}
        while frontier := set().union(*(edges.get(name, ()) for name in frontier)) - reached:
            reached |= frontier
        dependencies[start] = reached
    cycles = {
        tuple(sorted(other for other in reached if name in dependencies.get(other, ())))
        for name, reached in dependencies.items()
    }
    return sorted(list(cycle) for cycle in cycles if len(cycle) > 1)


def find_component_cycles(sources: dict[str, str]) -> list[list[str]]:
    edges = list_edges(sources, lambda path: path.rpartition(".")[0])
    return find_cycles(edges, {name for name in edges if f"{name}.cc" in sources})


def find_subdirectory_cycles(sources: dict[str, str]) -> list[list[str]]:
    """Ignores a module's own directory, which has both shared headers and what joins its parts."""
    edges = {name: used for name, used in list_edges(sources, dirname).items() if "/" in name}
    return find_cycles(edges, set(edges))


class IncludeTest(unittest.TestCase):
    def test_modules_include_only_lower_layers(self):
        directories = [path.parent for path in REPOSITORY.glob("src/*/CMakeLists.txt")]
        directories.append(REPOSITORY / "include/epochstore")
        top_modules = {module.split("/")[0] for module in LAYER_INDEXES}
        self.assertEqual({directory.name for directory in directories}, top_modules)
        violations = [
            f"{path.relative_to(REPOSITORY)} includes {header}"
            for directory in directories
            for path in directory.rglob("*")
            if path.suffix in {".h", ".cc", ".proto"} and not TEST_FILE_PATTERN.fullmatch(path.stem)
            for header in find_forbidden_includes(
                get_module(str(path.relative_to(directory.parent))), path.read_text("utf-8")
            )
        ]
        self.assertFalse(violations, "\n".join(violations))

    def test_components_have_no_other_cycles(self):
        self.assertEqual(find_component_cycles(read_sources()), ALLOWED_CYCLES)

    def test_subdirectories_have_no_other_cycles(self):
        self.assertEqual(find_subdirectory_cycles(read_sources()), ALLOWED_DIRECTORY_CYCLES)

    def test_client_directories_include_only_lower_ones(self):
        edges = list_edges(read_sources(), dirname)
        directories = {name for name in edges if get_module(name) == "client"}
        self.assertEqual(directories, set(CLIENT_DIRECTORIES))
        for index, name in enumerate(CLIENT_DIRECTORIES):
            self.assertFalse(edges[name] & set(CLIENT_DIRECTORIES[index + 1 :]), name)

    def test_mutexes_have_annotations(self):
        """Clang's thread-safety analysis checks a Mutex, but not a std::mutex."""
        paths = [path for path, source in read_sources().items() if "std::mutex " in source]
        self.assertEqual(paths, ["common/mutex.h"])

    def test_cycle_of_subdirectories_is_reported(self):
        includes = {"m/a/x.cc": "m/b/y.h", "m/b/z.cc": "m/a/w.h", "m/c/v.cc": "m/a/w.h"}
        sources = {path: f'#include "{header}"' for path, header in includes.items()}
        sources |= {"m/a/w.h": "", "m/b/y.h": ""}
        self.assertEqual(find_subdirectory_cycles(sources), [["m/a", "m/b"]])

    def test_cycle_through_a_header_without_source_is_reported(self):
        includes = {"a.cc": "link.h", "link.h": "b.h", "b.cc": "a.h", "c.cc": "a.h"}
        sources = {path: f'#include "{header}"' for path, header in includes.items()}
        self.assertEqual(find_component_cycles({"a.h": "", "b.h": "", **sources}), [["a", "b"]])

    def test_forbidden_includes_are_reported(self):
        allowed = ["client/context.h", "protocol/settings.h", "epochstore/types.h"]
        forbidden = ["cli/session.h", "server/server.h", "storage/store.h", "../cli/session.h"]
        source = "".join(f'#include "{header}"\n' for header in allowed + forbidden)
        source += "#include <sys/stat.h>\n#include <agent/agent.h>\n"
        self.assertEqual(find_forbidden_includes("client", source), [*forbidden, "agent/agent.h"])


if __name__ == "__main__":
    unittest.main()
