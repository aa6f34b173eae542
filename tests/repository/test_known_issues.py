"""Compares the statuses in journal/bugs with the known issues and the expected-to-fail tests."""

import re
import unittest

from test_includes import REPOSITORY

BUG_PATH_PATTERN = r"journal/bugs/[\w-]+/[\w-]+\.md"


def read_files(*patterns: str) -> dict[str, str]:
    return {
        str(path.relative_to(REPOSITORY)): path.read_text("utf-8")
        for pattern in patterns
        for path in REPOSITORY.glob(pattern)
    }


class KnownIssueTest(unittest.TestCase):
    def setUp(self) -> None:
        self.bugs = read_files("journal/bugs/*/*.md")
        self.open_bugs = self.find_bugs("\nStatus: open\n")
        self.unfixed_bugs = self.bugs.keys() - self.find_bugs("\nStatus: fixed\n")

    def find_bugs(self, text: str) -> set[str]:
        return {path for path, bug in self.bugs.items() if text in bug}

    def test_known_issues_list_every_open_bug_and_no_fixed_one(self) -> None:
        page = (REPOSITORY / "docs/reference/known-issues.md").read_text("utf-8")
        listed_bugs = set(re.findall(BUG_PATH_PATTERN, page))
        self.assertEqual(self.open_bugs - listed_bugs, set())
        self.assertEqual(listed_bugs - self.unfixed_bugs, set())

    def test_every_open_bug_has_a_failing_test(self) -> None:
        """A Python test names its bug as the `reason`. A C++ test is named by its bug's file."""
        python_tests = "".join(read_files("tests/*/test_*.py", "bindings/tests/*.py").values())
        tested_bugs = set(re.findall(f'reason="({BUG_PATH_PATTERN})"', python_tests))
        self.assertEqual(tested_bugs - self.unfixed_bugs, set())
        cpp_tests = "".join(read_files("src/**/*_test.cc", "tests/**/*_test.cc").values())
        for name in re.findall(r"TEST\w*\(\w+,\s+(KnownIssue\w+)", cpp_tests):
            bugs = self.find_bugs(name) & self.unfixed_bugs
            self.assertTrue(bugs, f"no bug with the status open or limit names {name}")
            tested_bugs |= bugs
        self.assertEqual(self.open_bugs - tested_bugs, set())


if __name__ == "__main__":
    unittest.main()
