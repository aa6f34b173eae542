"""Enforces the rules of docs/internals/architecture.md#source-layout on the includes in src/."""

import re
import unittest
from pathlib import Path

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
    # A listing uses the transport, and DirectTransport implements list_catalog() as a listing.
    [
        "client/cluster_context",
        "client/read/catalog_reader",
        "client/read/catalog_verifier",
        "client/read/key_lister",
        "client/read/lost_names",
        "client/session/direct_transport",
    ],
    # A RankBuffer allocates from the WriteBuffer, which flushes RankBuffers to bound their memory.
    ["client/write/rank_buffer", "client/write/write_buffer"],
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


def find_cycles(sources: dict[str, str]) -> list[list[str]]:
    """Returns each set of two or more components that depend on each other, directly or not."""
    edges: dict[str, set[str]] = {}
    for path, source in sources.items():
        headers = [header for _, header in INCLUDE_PATTERN.findall(source) if header in sources]
        edges.setdefault(path.rpartition(".")[0], set()).update(name[:-2] for name in headers)
    dependencies = {}
    for start in (name for name in edges if f"{name}.cc" in sources):
        reached, frontier = {start}, {start}
        while frontier := set().union(*(edges[name] for name in frontier)) - reached:
            reached |= frontier
        dependencies[start] = reached
    cycles = {
        tuple(sorted(other for other in reached if name in dependencies.get(other, ())))
        for name, reached in dependencies.items()
    }
    return sorted(list(cycle) for cycle in cycles if len(cycle) > 1)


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
        sources = {
            str(path.relative_to(REPOSITORY / "src")): path.read_text("utf-8")
            for path in (REPOSITORY / "src").rglob("*")
            if path.suffix in {".h", ".cc"} and not TEST_FILE_PATTERN.fullmatch(path.stem)
        }
        self.assertEqual(find_cycles(sources), ALLOWED_CYCLES)

    def test_cycle_through_a_header_without_source_is_reported(self):
        includes = {"a.cc": "link.h", "link.h": "b.h", "b.cc": "a.h", "c.cc": "a.h"}
        sources = {path: f'#include "{header}"' for path, header in includes.items()}
        self.assertEqual(find_cycles({"a.h": "", "b.h": "", **sources}), [["a", "b"]])

    def test_forbidden_includes_are_reported(self):
        allowed = ["client/context.h", "protocol/settings.h", "epochstore/types.h"]
        forbidden = ["cli/session.h", "server/server.h", "storage/store.h", "../cli/session.h"]
        source = "".join(f'#include "{header}"\n' for header in allowed + forbidden)
        source += "#include <sys/stat.h>\n#include <agent/agent.h>\n"
        self.assertEqual(find_forbidden_includes("client", source), [*forbidden, "agent/agent.h"])


if __name__ == "__main__":
    unittest.main()
