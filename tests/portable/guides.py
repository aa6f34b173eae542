"""The packages of scripts/package.sh, and the examples of the guides."""

import fnmatch
import re
from pathlib import Path

from harness import REPOSITORY
from hosts import Namespaces

TEST_DIRECTORY = Path(__file__).parent
DEPENDENCY_DIRECTORY = REPOSITORY / "build/dependencies"


def find_package(suffix: str) -> Path:
    [path] = (REPOSITORY / "build/packages").glob(f"epochstore-*{suffix}")
    return path


def list_examples(guide: str, language: str) -> list[str]:
    text = (REPOSITORY / "docs/guides" / guide).read_text()
    return re.findall(rf"^```{language}\n(.*?)^```", text, re.MULTILINE | re.DOTALL)


def run_transcript(transcript: str, hosts: dict[str, Namespaces]) -> None:
    """Runs, in one shell on each host, the lines `PATTERN# COMMAND` that match its name."""
    lines = [line.split("# ", 1) for line in transcript.splitlines()]
    for name, host in hosts.items():
        host.run_script(
            "\n".join(line for pattern, line in lines if fnmatch.fnmatch(name, pattern))
        )
