import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest
from guides import DEPENDENCY_DIRECTORY, TEST_DIRECTORY, find_package, list_examples, run_transcript
from harness import wait_until
from hosts import Namespaces, can_create_hosts, create_hosts
from site_commands import OPERATOR_ENVIRONMENT, query_cluster


@pytest.fixture
def directory() -> Iterator[Path]:
    if not can_create_hosts():
        end_test = pytest.fail if os.environ.get("CI") == "true" else pytest.skip
        end_test("needs root and namespaces")
    with tempfile.TemporaryDirectory(prefix="epochstore-portable-") as name:
        yield Path(name)


@pytest.fixture
def hosts(directory: Path) -> Iterator[dict[str, Namespaces]]:
    """Hosts of which the first three `store` hosts run the cluster of the operator guide."""
    overlays = [TEST_DIRECTORY / "substitutes", DEPENDENCY_DIRECTORY / "slurm/usr"]
    with create_hosts(directory, overlays) as hosts:
        shutil.copy(find_package(".tar.gz"), directory / "srv")
        [init] = [text for text in list_examples("operators.md", "sh") if "cluster init" in text]
        hosts["login"].run_script(f"tar -xf *.tar.gz -C /opt\n{OPERATOR_ENVIRONMENT}\n{init}")
        installation = list_examples("operators.md", "console")[0]
        run_transcript(installation, {name: hosts[name] for name in hosts if name != "store04"})
        wait_until(lambda: query_cluster(hosts, "cluster status")["healthy"])
        yield hosts
