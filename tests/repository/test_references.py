"""Rejects functions that a header in src/ declares and that no program uses.

The compiler reports unused functions only within one source file, and a fix that nothing calls
passes its own unit test.
"""

import functools
import re
import unittest
from pathlib import Path

from test_includes import INCLUDE_PATTERN, REPOSITORY, TEST_FILE_PATTERN

SOURCE_DIRECTORIES = ["src", "include", "bindings", "benchmarks"]
COMMENT_OR_STRING_PATTERN = re.compile(r'//.*|/\*.*?\*/|"(?:\\.|[^"\\\n])*"')
# clang-format attaches `&`, `*` and `>` to a type, and puts spaces around binary operators.
DECLARATION_PATTERN = re.compile(
    r"(?!(?:return|co_return|co_await|co_yield|else|case|new|throw|define)\b)"
    r"(?:\b\w+|(?<=[\w)*&<])>)[&*>]*\s+(?:\w+(?:<\w+>)?::)*([a-z]\w*)\("
)
OVERRIDE_PATTERN = re.compile(r"\w+\([^;{}]*\b(?:override|final)\b")
IDENTIFIER_PATTERN = re.compile(r"\b[a-z]\w*")
# The language calls these. `lock` is the variable of a scoped lock.
IMPLICIT_NAME_PATTERN = re.compile(
    r"await_\w+|(initial|final)_suspend|get_return_object|return_(value|void)|unhandled_exception"
    r"|operator|begin|end|lock"
)
# Functions through which tests observe private state.
TEST_ACCESSORS = ["src/common/task.h: get_task_count"]


def is_product_file(path: str) -> bool:
    return "tests" not in Path(path).parts and not TEST_FILE_PATTERN.fullmatch(Path(path).stem)


def find_unreferenced_functions(sources: dict[str, str]) -> list[str]:
    """A name is used if a translation unit with its header has it outside a declaration."""
    declared_names, used_names = {}, {}
    for path, source in sources.items():
        code = COMMENT_OR_STRING_PATTERN.sub("", source)
        declared_names[path] = set(DECLARATION_PATTERN.findall(OVERRIDE_PATTERN.sub("", code)))
        used_names[path] = set(IDENTIFIER_PATTERN.findall(DECLARATION_PATTERN.sub("(", code)))

    @functools.cache
    def list_visible_files(path: str) -> set[str]:
        files = {path}
        for _, header in INCLUDE_PATTERN.findall(sources[path]):
            for directory in [".", "src", "include", Path(path).parent]:
                if (file := str(Path(directory, header))) in sources:
                    files |= list_visible_files(file)
        return files

    for path in filter(is_product_file, sources):
        files = list_visible_files(path)
        names = set().union(*(used_names[file] for file in files))
        for file in files:
            declared_names[file] -= names
    return sorted(
        f"{path}: {name}"
        for path, names in declared_names.items()
        if path.startswith("src/") and path.endswith(".h") and is_product_file(path)
        for name in names
        if not IMPLICIT_NAME_PATTERN.fullmatch(name)
    )


def load_sources() -> dict[str, str]:
    return {
        str(path.relative_to(REPOSITORY)): path.read_text("utf-8")
        for directory in SOURCE_DIRECTORIES
        for path in (REPOSITORY / directory).rglob("*")
        if path.suffix in {".h", ".cc"}
    }


class ReferenceTest(unittest.TestCase):
    def test_every_function_is_used(self) -> None:
        self.assertEqual(find_unreferenced_functions(load_sources()), TEST_ACCESSORS)

    def test_unreferenced_functions_are_reported(self) -> None:
        sources = {
            "src/a/a.h": "int get_used();\nResult<int> get_tested();\nconst A& get_unused() const;",
            "src/a/a.cc": '#include "a/a.h"\n// get_unused()\nconst A& A::get_unused() const {}',
            "src/a/a_test.cc": '#include "a/a.h"\nint value = get_tested();',
            "src/b/b.cc": '#include "a/a.h"\nbool is_positive() { return 0 > get_used(); }',
            "src/c/c.cc": "int value = other.get_unused();",
        }
        expected = ["src/a/a.h: get_tested", "src/a/a.h: get_unused"]
        self.assertEqual(find_unreferenced_functions(sources), expected)


if __name__ == "__main__":
    unittest.main()
