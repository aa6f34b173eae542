"""Paths of the stand-in for the next release, which tests/next_release builds."""

from harness import BUILD_DIRECTORY

NEXT_EXECUTABLE = BUILD_DIRECTORY / "next_release/bin/epochstore"
# With these variables, a Python process uses that release's library and agent.
NEXT_LIBRARY_ENVIRONMENT = {"LD_LIBRARY_PATH": str(BUILD_DIRECTORY / "next_release/lib")}
