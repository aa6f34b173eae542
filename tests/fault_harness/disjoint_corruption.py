"""Damages the stored copies or fragments of one value."""

import os
import random
from collections.abc import Callable
from contextlib import suppress
from functools import reduce
from itertools import product
from operator import xor
from pathlib import Path

from deployment import Deployment, HarnessError

ARCHIVE_CONTAINER = "archive"
PIECE_BYTES = 16384  # The unit of payload checksums.
ROW_CELL_BYTES = 256


def flip_bit(directory: Path, container_id: int, marker: bytes) -> bool:
    """Flips a bit of each segment's first copy of marker, and returns whether there was one."""
    was_found = False
    for path in directory.glob(f"*-{container_id}-*.segment"):
        with suppress(FileNotFoundError), path.open("r+b") as file:
            if (offset := file.read().find(marker)) >= 0:
                os.pwrite(file.fileno(), bytes([marker[0] ^ 1]), offset)
                os.fsync(file.fileno())
                was_found = True
    return was_found


def divide_elements(dividend: int, divisor: int) -> int:
    """In GF(2^8) with the polynomial of docs/internals/erasure-coding.md."""
    powers = [1]
    while len(powers) < 255:
        powers.append(powers[-1] << 1 ^ (0x11D if powers[-1] & 0x80 else 0))
    return powers[powers.index(dividend) - powers.index(divisor)] if dividend else 0


def list_fragment_markers(value: bytes, data_count: int) -> list[bytes]:
    """Returns 64 bytes of each fragment that an incompressible value can have.

    A key-value object stores it in `data_count` equal cells. An array stores it as a row of small
    cells, of which the first can belong to any fragment.
    """

    def list_cell_ends(cell_bytes: int) -> list[bytes]:
        return [value[: (index + 1) * cell_bytes][-64:] for index in range(data_count)]

    value_cells = list_cell_ends(len(value) // data_count)
    row_cells = list_cell_ends(ROW_CELL_BYTES)
    divisions = [dict(enumerate(value_cells))] + [
        dict(enumerate(row_cells[index:] + row_cells[:index])) for index in range(data_count)
    ]
    markers = value_cells + row_cells
    for fragments, parity_index in product(divisions, (data_count, data_count + 1)):
        terms = [
            [divide_elements(byte, parity_index ^ index) for byte in fragment]
            for index, fragment in fragments.items()
        ]
        markers.append(bytes(reduce(xor, column) for column in zip(*terms, strict=True)))
    return list(dict.fromkeys(markers))


def create_archive(deployment: Deployment) -> int:
    """Returns the id of a new container, whose contents the history checker does not model."""
    deployment.query_cluster(
        "container", "create", ARCHIVE_CONTAINER, "--code", deployment.options.code
    )
    return int(deployment.query_cluster("container", "show", ARCHIVE_CONTAINER)["id"])


def corrupt_every_replica(
    deployment: Deployment, container_id: int, generator: random.Random
) -> Callable[[], None]:
    """Stores a value, and damages another piece of it on each replica, or two of its fragments.

    Returns the check that the replicas are repaired, and that their container commits again.
    """

    def run_command(*arguments: object) -> None:
        command = [*arguments, "--config", deployment.config_path]
        deployment.wait_until(
            f"success of {arguments[:3]}", lambda: deployment.run_cli(*command).returncode == 0
        )

    # Random bytes do not compress, so the segments contain them verbatim.
    seed = generator.randbytes(3 * PIECE_BYTES // 2)
    value = random.Random(seed).randbytes(3 * PIECE_BYTES)
    (deployment.directory / "input").write_bytes(value)
    run_command("put", ARCHIVE_CONTAINER, "table", "key", "--input", "input")
    deployment.wait_until_healthy()
    is_coded = deployment.options.code != "1+2"
    offsets = [0, len(value) - 64] if is_coded else [0, PIECE_BYTES, 2 * PIECE_BYTES]
    damaged_servers: set[int] = set()
    # A rebalance can move a copy to a server that the first pass has already searched.
    for server in deployment.list_processes("server") * 2:
        assert server.data_directory
        if server.index in damaged_servers:
            continue
        for offset in offsets if is_coded else [offsets[len(damaged_servers) % 3]]:
            if flip_bit(server.data_directory, container_id, value[offset : offset + 64]):
                damaged_servers.add(server.index)
    if len(damaged_servers) < len(offsets):
        raise HarnessError(f"damaged {len(damaged_servers)} servers; expected {len(offsets)}")

    def check_repair() -> None:
        run_command("verify", ARCHIVE_CONTAINER)
        run_command("get", ARCHIVE_CONTAINER, "table", "key", "-o", "value")
        if (deployment.directory / "value").read_bytes() != value:
            raise HarnessError("the repaired value differs from the stored one")
        run_command("put", ARCHIVE_CONTAINER, "table", "key", "")

    return check_repair
