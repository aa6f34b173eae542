"""The operator guide's commands for many hosts. The fixture `hosts` runs the installation."""

from guides import list_examples, run_transcript
from harness import wait_until
from hosts import Namespaces
from site_commands import query_cluster


def read_exit_codes(host: Namespaces, unit_count: int) -> list[str]:
    def list_codes() -> list[str]:
        return host.run_script("find /run -maxdepth 1 -name '*.exit' -exec cat {} +").split()

    wait_until(lambda: len(list_codes()) == unit_count)
    return list_codes()


def test_add_remove_and_stop_servers(hosts: dict[str, Namespaces]) -> None:
    installation, addition, start, removal = list_examples("operators.md", "console")
    [environment] = [line + "\n" for line in installation.splitlines() if "export" in line]
    old_hosts = {name: hosts[name] for name in ("store01", "store02", "store03")}
    new_hosts = {"store04": hosts["store04"]}

    run_transcript(environment + addition, old_hosts)
    run_transcript(installation + start, new_hosts)

    def get_new_server() -> dict:
        return query_cluster(hosts, "cluster status")["nodes"][-1]

    wait_until(lambda: get_new_server()["state"] == "up" and get_new_server()["group_count"] > 0)
    assert get_new_server()["failure_domain"] == "rack1"
    assert "0.0.0.0:7401" in hosts["store04"].run_script("ss --listening --tcp --numeric")

    run_transcript(environment + removal, new_hosts)
    assert read_exit_codes(hosts["store04"], 1) == ["0"]
    run_transcript(environment + "store*# epochstore cluster down", old_hosts)
    for host in old_hosts.values():
        assert read_exit_codes(host, 5) == ["0"] * 5
