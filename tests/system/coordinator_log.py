"""Decodes a coordinator's raft.log with protoc and the schemas of the checkout that wrote it."""

import dataclasses
import re
import struct
import subprocess
import tempfile
from pathlib import Path

from harness import REPOSITORY

BLOCK_BYTES = 4096
FRAME_HEADER = struct.Struct("<QII")  # Checksum, frame version, message size.
# The records of consensus.proto, with the types of their `bytes` fields.
SCHEMA = """
    syntax = "proto3";
    import "coordinator/state/stored.proto";
    message Entry { uint64 term = 1; epochstore.coordinator.stored.LogEntry command = 2; }
    message Snapshot { uint64 index = 1; epochstore.coordinator.stored.Snapshot state = 3; }
    message Record { Snapshot snapshot = 3; uint64 first_index = 4; repeated Entry entries = 5; }
    message Log { repeated Record records = 1; }
"""


@dataclasses.dataclass
class Log:
    snapshot_index: int
    entries: list[str]  # Those after the snapshot, in protobuf's text format.

    def get_last_index(self):
        return self.snapshot_index + len(self.entries)

    def list_command_types(self):
        """Returns the fields of stored.Command, and `request.FIELD` for those of its message."""
        text = "".join(self.entries)
        requests = "".join(re.findall(r"(?ms)^ {10}message \{$(.*?)^ {10}\}$", text))
        return {
            *re.findall(r"(?m)^ {8}(\w+)", text),
            *(f"request.{name}" for name in re.findall(r"(?m)^ {12}(\w+)", requests)),
        }


def list_schema_command_types():
    """Returns every body of stored.Command, and every request that the leader logs."""
    source_directory = REPOSITORY / "src/coordinator/state"
    schema = (source_directory / "stored.proto").read_text()
    body = re.search(r"(?s)message Command \{.*?oneof body \{(.*?)\}", schema)[1]
    types = set(re.findall(r"(\w+) = \d+;", body))
    traits = (source_directory / "request_traits.cc").read_text()
    for cases in re.findall(r"((?:case Message::\w+:\s+)+)return describe_write", traits):
        for name in re.findall(r"::k(\w+)", cases):
            types.add("request." + re.sub(r"\B([A-Z])", r"_\1", name).lower())
    return types


def read_log(path):
    contents, offset, encoded = path.read_bytes(), 0, b""
    while offset < len(contents) and (size := FRAME_HEADER.unpack_from(contents, offset)[2]):
        # Field 1 of Log, with its size as a varint of four bytes.
        encoded += bytes([0x0A, *(size >> shift & 0x7F | 0x80 for shift in (0, 7, 14)), size >> 21])
        encoded += contents[offset + FRAME_HEADER.size :][:size]
        offset += -(-(FRAME_HEADER.size + size) // BLOCK_BYTES) * BLOCK_BYTES
    with tempfile.TemporaryDirectory() as directory:
        (Path(directory) / "log.proto").write_text(SCHEMA)
        command = ["protoc", "--decode=Log", "-I", directory, "-I", REPOSITORY / "src", "log.proto"]
        text = subprocess.check_output(command, input=encoded).decode()
    snapshot_index = int(match[1]) if (match := re.search(r"(?m)^    index: (\d+)", text)) else 0
    entries = {}
    for record in text.split("records {\n")[1:]:
        first_index = int(re.search(r"(?m)^  first_index: (\d+)", record)[1])
        entries = {index: entry for index, entry in entries.items() if index < first_index}
        entries.update(enumerate(re.split(r"(?m)^  entries \{$", record)[1:], first_index))
    return Log(snapshot_index, [entries[index] for index in entries if index > snapshot_index])
