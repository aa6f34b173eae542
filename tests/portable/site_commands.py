"""An operator's commands on the login host."""

import json
from typing import Any

from hosts import Namespaces

OPERATOR_ENVIRONMENT = (
    "export PATH=/opt/epochstore/bin:$PATH EPOCHSTORE_CONFIG=/srv/site/cluster.toml"
)


def query_cluster(hosts: dict[str, Namespaces], arguments: str) -> Any:
    return json.loads(
        hosts["login"].run_script(f"{OPERATOR_ENVIRONMENT}\nepochstore {arguments} --json")
    )
