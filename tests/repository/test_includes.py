"""Enforces the layers of docs/internals/architecture.md#source-layout on the includes in src/."""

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
    {"config", "storage", "consensus"},
    {"client", "server", "coordinator"},
    {"agent", "archive", "cluster"},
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
TEST_FILE_PATTERN = re.compile(r"test_.*|.*_(test|fuzzer)")
INCLUDE_PATTERN = re.compile(r'^\s*(?:#\s*include|import)\s*(["<])([^">]+)', re.MULTILINE)


def is_include_allowed(module: str, included_module: str) -> bool:
    return included_module == module or (
        LAYER_INDEXES.get(included_module, len(LAYERS)) < LAYER_INDEXES[module]
        and SOLE_INCLUDERS.get(included_module, module) == module
    )


def find_forbidden_includes(module: str, source: str) -> list[str]:
    forbidden_includes = []
    for delimiter, header in INCLUDE_PATTERN.findall(source):
        prefix = header.split("/")[0]
        is_external = prefix == "google" or (delimiter == "<" and prefix not in LAYER_INDEXES)
        if not is_external and not is_include_allowed(module, prefix):
            forbidden_includes.append(header)
    return forbidden_includes


class IncludeTest(unittest.TestCase):
    def test_modules_include_only_lower_layers(self):
        directories = [path.parent for path in REPOSITORY.glob("src/*/CMakeLists.txt")]
        directories.append(REPOSITORY / "include/epochstore")
        self.assertEqual({directory.name for directory in directories}, set(LAYER_INDEXES))
        violations = [
            f"{path.relative_to(REPOSITORY)} includes {header}"
            for directory in directories
            for path in directory.rglob("*")
            if path.suffix in {".h", ".cc", ".proto"} and not TEST_FILE_PATTERN.fullmatch(path.stem)
            for header in find_forbidden_includes(directory.name, path.read_text("utf-8"))
        ]
        self.assertFalse(violations, "\n".join(violations))

    def test_forbidden_includes_are_reported(self):
        allowed = ["client/context.h", "protocol/settings.h", "epochstore/types.h"]
        forbidden = ["cli/session.h", "server/server.h", "storage/store.h", "../cli/session.h"]
        source = "".join(f'#include "{header}"\n' for header in allowed + forbidden)
        source += "#include <sys/stat.h>\n#include <agent/agent.h>\n"
        self.assertEqual(find_forbidden_includes("client", source), [*forbidden, "agent/agent.h"])


if __name__ == "__main__":
    unittest.main()
