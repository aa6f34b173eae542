#!/usr/bin/env python3
"""Writes journal/bugs/README.md from the title and the status line of each bug file.

Usage: index_bugs.py [--check]    With --check, fails if the index is out of date.
"""

import re
import sys
from pathlib import Path

BUG_DIRECTORY = Path(__file__).resolve().parents[1] / "journal/bugs"
STATUSES = ["open", "limit", "fixed"]
HEADER_PATTERN = re.compile(rf"# (.+)\n\nStatus: ({'|'.join(STATUSES)})\n")
INTRODUCTION = """# Bugs

Each file records one bug, and starts with its title and a line `Status: open`, `limit` or `fixed`.
A *limit* has no possible fix, so the product behaves safely and the manual states it.
`scripts/index_bugs.py` writes this page.
"""


def parse_header(path: Path) -> tuple[str, str]:
    """Returns the title and the status."""
    match = HEADER_PATTERN.match(path.read_text("utf-8"))
    if not match:
        sys.exit(f"{path}: expected a title, an empty line, and `Status: ` with one of {STATUSES}")
    return match[1], match[2]


def format_area(directory: Path) -> str:
    headers = {path.name: parse_header(path) for path in directory.glob("*.md")}
    lines = [f"\n## {directory.name}\n", "| Status | Bug |", "|---|---|"]
    for name in sorted(headers, key=lambda name: (STATUSES.index(headers[name][1]), name)):
        title, status = headers[name]
        lines.append(f"| {status} | [{title}]({directory.name}/{name}) |")
    return "\n".join(lines) + "\n"


def main() -> None:
    areas = sorted(path for path in BUG_DIRECTORY.iterdir() if path.is_dir())
    index = INTRODUCTION + "".join(map(format_area, areas))
    index_path = BUG_DIRECTORY / "README.md"
    if "--check" not in sys.argv[1:]:
        index_path.write_text(index, "utf-8")
    elif index_path.read_text("utf-8") != index:
        sys.exit(f"{index_path} is out of date; run scripts/index_bugs.py")


if __name__ == "__main__":
    main()
