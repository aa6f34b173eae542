"""Checks the relative links of Markdown pages, and the page paths that other files cite."""

import os
import re
import tempfile
import unittest
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
SOURCE_DIRECTORIES = [
    "benchmarks",
    "bindings",
    "cmake",
    "deploy",
    "docs",
    "examples",
    "include",
    "journal",
    "packaging",
    "scripts",
    "spec",
    "src",
    "tests",
]
CODE_BLOCK_PATTERN = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CITATION_PATTERN = re.compile(r"\b(?:docs|journal)/[\w/.-]+\.md(?:#[\w-]+)?")


def list_source_files() -> list[Path]:
    paths = list(REPOSITORY.glob("*.md"))
    for name in SOURCE_DIRECTORIES:
        for directory, subdirectories, file_names in os.walk(REPOSITORY / name):
            subdirectories[:] = [entry for entry in subdirectories if entry[0] not in "._"]
            paths += [Path(directory, file_name) for file_name in file_names]
    return paths


def read_prose(page: Path) -> str:
    return CODE_BLOCK_PATTERN.sub("", page.read_text("utf-8"))


def list_anchors(page: Path) -> set[str]:
    """Returns the anchors that GitHub derives from the headings of `page`."""
    headings = re.findall(r"^#+ +(.*)", read_prose(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def is_target_valid(path: Path, anchor: str) -> bool:
    return path.is_file() and anchor in list_anchors(path) if anchor else path.exists()


def find_broken_links(page: Path) -> list[str]:
    broken_links = []
    for link in re.findall(r"\]\(([^)\s:]+)\)", re.sub(r"`[^`]*`", "", read_prose(page))):
        path, _, anchor = link.partition("#")
        if not is_target_valid(page.parent / path if path else page, anchor):
            broken_links.append(link)
    return broken_links


def find_broken_citations(source_file: Path) -> list[str]:
    broken_citations = []
    for citation in CITATION_PATTERN.findall(source_file.read_text("utf-8", errors="replace")):
        path, _, anchor = citation.partition("#")
        if not is_target_valid(REPOSITORY / path, anchor):
            broken_citations.append(citation)
    return broken_citations


class LinkTest(unittest.TestCase):
    def test_links_and_citations_resolve(self):
        errors = []
        for path in list_source_files():
            find_broken = find_broken_links if path.suffix == ".md" else find_broken_citations
            errors += [f"{path.relative_to(REPOSITORY)}: {link}" for link in find_broken(path)]
        if errors:
            self.fail("missing files or anchors:\n" + "\n".join(errors))

    def test_missing_files_and_anchors_are_reported(self):
        with tempfile.TemporaryDirectory() as directory:
            page = Path(directory, "page.md")
            page.write_text(
                "# A `server`'s disk\n"
                "```sh\n# comment\n[a](in-code-block.md)\n```\n"
                "[a](#a-servers-disk) [`b`](page.md) [c](https://host/d) `e[0](f)`\n"
                "[g](missing.md) [`h`](page.md#comment)\n"
            )
            self.assertEqual(find_broken_links(page), ["missing.md", "page.md#comment"])


if __name__ == "__main__":
    unittest.main()
