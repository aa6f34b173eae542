"""Writes and reads a cluster whose connections all pass a proxy in another network namespace.

Usage, as root in private network and PID namespaces: proxied_cluster.py DIRECTORY SCENARIO
Prints what the proxy saw and did, as JSON. A wrong answer is a failed assertion.
"""

import asyncio
import collections
import contextlib
import json
import os
import random
import subprocess
import sys
import threading
from pathlib import Path

from harness import EXECUTABLE, run_command, wait_until

import epochstore

PROXY_HOST = "192.0.2.1"
NODE_HOST = "192.0.2.2"
PORTS = range(7400, 7404)
PROTECTION_OFFSET = 40  # In both greetings.
CONTAINER_NAME = "secret-container"
OBJECT_NAME = "secret-object"
KEY = "secret-key"
# Compression would hide a plaintext value that is not random.
MARKER = random.Random(1).randbytes(32)


class Proxy:
    """Records each direction of each connection. `edit_bytes` may change what it forwards."""

    def __init__(self):
        self.streams = []
        self.client_streams = []  # Pairs of a port and one of `streams`.
        self.edit_bytes = lambda stream, data: data
        self.loop = asyncio.new_event_loop()
        for port in PORTS:
            self.loop.run_until_complete(asyncio.start_server(self.relay, PROXY_HOST, port))
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    async def forward_bytes(self, reader, writer, stream):
        self.streams.append(stream)
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(1 << 16):
                writer.write(self.edit_bytes(stream, data))
                stream += data
                await writer.drain()

    async def relay(self, client_reader, client_writer):
        port = client_writer.get_extra_info("sockname")[1]
        with contextlib.suppress(OSError), contextlib.closing(client_writer):
            node_reader, node_writer = await asyncio.open_connection(NODE_HOST, port)
            self.client_streams.append((port, stream := bytearray()))
            await asyncio.gather(
                self.forward_bytes(client_reader, node_writer, stream),
                self.forward_bytes(node_reader, client_writer, bytearray()),
            )

    async def replay_connections(self):
        for port, stream in list(self.client_streams):
            reader, writer = await asyncio.open_connection(NODE_HOST, port)
            with contextlib.suppress(OSError), contextlib.closing(writer):
                writer.write(bytes(stream))
                await asyncio.wait_for(reader.read(), 60)  # The node closes the connection.

    def has_seen(self, pattern):
        return any(pattern in stream for stream in self.streams)


def create_node_namespace():
    """Returns the prefix of a command that runs in it."""
    holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
    namespace = f"/proc/{holder.pid}/ns/net"
    wait_until(lambda: os.readlink(namespace) != os.readlink("/proc/self/ns/net"))
    run_command("ip", "link", "add", "veth0", "type", "veth", "peer", "veth0", "netns", holder.pid)
    enter = ["nsenter", f"--net={namespace}"]
    for prefix, host in [([], PROXY_HOST), (enter, NODE_HOST)]:
        run_command(*prefix, "ip", "address", "add", f"{host}/24", "dev", "veth0")
        for device in ["veth0", "lo"]:
            run_command(*prefix, "ip", "link", "set", device, "up")
    return enter


def start_nodes(directory, enter, is_trusted):
    (directory / "cluster.key").write_text(os.urandom(32).hex())
    (directory / "cluster.key").chmod(0o600)
    config = f'format_version = 1\ncluster_id = "{os.urandom(16).hex()}"\ngroup_count = 16\n'
    config += f'key_file = "cluster.key"\ntrusted_network = {json.dumps(is_trusted)}\n'
    nodes = [("coordinator", 0), ("server", 0), ("server", 1), ("server", 2)]
    for (role, index), port in zip(nodes, PORTS, strict=True):
        config += f'[[{role}s]]\nid = {index}\ndata_directory = "data/{role}-{index}"\n'
        config += f'address = "{PROXY_HOST}:{port}"\nlisten_address = "{NODE_HOST}:{port}"\n'
        config += f'failure_domain = "rack-{index}"\n' * (role == "server")
    (directory / "cluster.toml").write_text(config)
    os.environ["EPOCHSTORE_CONFIG"] = str(directory / "cluster.toml")
    for role, index in nodes:
        subprocess.Popen([*enter, EXECUTABLE, role, "--id", str(index)], stdout=sys.stderr)
    check_command = [EXECUTABLE, "cluster", "status", "--check"]
    wait_until(lambda: subprocess.run(check_command, capture_output=True).returncode == 0)


def make_value(epoch):
    return MARKER + random.Random(epoch).randbytes(epoch * 7919 % 300_000)


def check_value(container, epoch):
    with container.acquire_snapshot() as snapshot:
        assert snapshot.epoch == epoch
        assert snapshot.open_key_value(OBJECT_NAME)[KEY] == make_value(epoch)


def run_epoch(container, number):
    with container.open_epoch(number) as epoch:
        epoch.require_key_value(OBJECT_NAME)[KEY] = make_value(number)
    check_value(container, number)


def sum_metric(name):
    lines = run_command(EXECUTABLE, "metrics").splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(f"epochstore_{name}"))


def alter_traffic(proxy, container, report):
    """Flips a bit of, repeats or drops one of every 100 reads, until each has happened 15 times."""
    generator = random.Random(2)
    counts = collections.Counter(dict.fromkeys(["flip", "repeat", "drop"], 0))

    def edit_bytes(stream, data):
        # A damaged greeting is a refusal; downgrade_greetings() covers those.
        if len(stream) < 1000 or generator.random() > 0.01:
            return data
        counts[kind := generator.choice(list(counts))] += 1
        index = generator.randrange(len(data))
        flipped = data[:index] + bytes([data[index] ^ 4]) + data[index + 1 :]
        return {"flip": flipped, "repeat": data + data, "drop": data[:index]}[kind]

    proxy.edit_bytes = edit_bytes
    number = 1
    while min(counts.values()) < 15:
        run_epoch(container, number := number + 1)
    proxy.edit_bytes = lambda stream, data: data
    report["invalid_frame_count"] = sum_metric("network_invalid_frames_total")
    return number


def downgrade_greetings(proxy, report):
    def edit_bytes(stream, data):
        return data if stream else data[:PROTECTION_OFFSET] + b"\0" + data[PROTECTION_OFFSET + 1 :]

    proxy.edit_bytes = edit_bytes
    result = subprocess.run([EXECUTABLE, "cluster", "status", "--check"], capture_output=True)
    proxy.edit_bytes = lambda stream, data: data
    report["has_downgraded"] = result.returncode == 0


def connect_without_trust(directory):
    """Returns a client whose config lacks trusted_network, and one that started an agent before."""
    os.environ["EPOCHSTORE_AGENT"] = "on"
    trusting_client = epochstore.connect()
    with trusting_client.create_container("trusting").open_epoch(1) as epoch:
        epoch.require_key_value("table")["key"] = b"value"
    config = (directory / "cluster.toml").read_text().replace("trusted_network = true\n", "")
    (directory / "untrusted.toml").write_text(config)
    return epochstore.connect(directory / "untrusted.toml"), trusting_client


def main(directory, scenario):
    enter = create_node_namespace()
    proxy = Proxy()
    start_nodes(directory, enter, is_trusted=scenario in ("trusted", "mixed"))
    clients = connect_without_trust(directory) if scenario == "mixed" else [epochstore.connect()]
    container = clients[0].create_container(CONTAINER_NAME)
    run_epoch(container, number := 1)
    report = {}
    if scenario == "alter":
        number = alter_traffic(proxy, container, report)
    elif scenario == "replay":
        epochstore.connect().create_container("deleted")
        run_command(EXECUTABLE, "container", "delete", "deleted")
        report["connection_count"] = len(proxy.client_streams)
        failure_count = sum_metric("network_failed_handshakes_total")
        asyncio.run_coroutine_threadsafe(proxy.replay_connections(), proxy.loop).result()
        report["refusal_count"] = sum_metric("network_failed_handshakes_total") - failure_count
        assert "deleted" not in run_command(EXECUTABLE, "container", "list")
    elif scenario == "downgrade":
        downgrade_greetings(proxy, report)
    check_value(container, number)
    report["has_seen_container_name"] = proxy.has_seen(CONTAINER_NAME.encode())
    report["has_seen_data"] = any(map(proxy.has_seen, [MARKER, OBJECT_NAME.encode(), KEY.encode()]))
    print(json.dumps(report), flush=True)
    os._exit(0)  # Ends the PID namespace with the nodes.


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2])
