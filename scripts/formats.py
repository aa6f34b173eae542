#!/usr/bin/env python3
"""Records a release's formats in formats/, or checks the sources against those records.

Usage: formats.py record|check    See docs/internals/upgrades.md.
"""

import re
import subprocess
import sys
import tempfile
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
FIRST_RECORDED_RELEASE = (0, 9)
# Archives outlive clusters, and old logs are frozen.
EXCLUDED_MODULES = {"archive", "migration"}
# A process and its agent are of the same build.
AGENT_SCHEMA = "agent.proto"

# From a key, such as "epochstore.wire.Message#9", to its definition.
Record = dict[str, str]


def read_code(path: Path) -> str:
    return re.sub(r"//.*", "", path.read_text())


def search_file(path: Path, pattern: str) -> str:
    match = re.search(pattern, path.read_text())
    assert match, f"{path} has no match of {pattern}"
    return match[1]


def get_protocol_version(root: Path) -> int:
    return int(search_file(root / "cmake/formats.cmake", r"set\(protocol_version (\d+)\)"))


def compute_fingerprint(root: Path) -> str:
    with tempfile.TemporaryDirectory() as directory:
        output = Path(directory) / "version.cc"
        script = root / "cmake/generate_version.cmake"
        subprocess.run(["cmake", f"-DOUTPUT={output}", "-P", script], check=True)
        return search_file(output, r"0x([0-9a-f]{8})")


def describe_schema(code: str) -> Record:
    """A definition is the field's name, its oneof if it has one, its type and its options."""
    record = {}
    package, scopes = "", []
    for statement, terminator in re.findall(r"([^{};]*)([{};])", code):
        words = statement.split()
        if terminator == "{":
            scopes.append(words)
        elif terminator == "}":
            scopes.pop()
        elif words[:1] == ["package"]:
            package = words[1]
        elif scopes and (field := re.fullmatch(r"(.*?)(\w+) = (\d+)(.*)", " ".join(words))):
            type_name = ".".join([package, *(name for kind, name in scopes if kind != "oneof")])
            oneof = f"oneof {scopes[-1][1]} " if scopes[-1][0] == "oneof" else ""
            definition = f"{field[2]} {oneof}{field[1]}{field[4]}"
            record[f"{type_name}#{field[3]}"] = " ".join(definition.split())
    return record


def describe_constants(path: str, code: str) -> Record:
    constants = re.findall(r"constexpr [\w ]+ (k\w+Version) = (\d+);", code)
    record = {f"{path}:{name}": value for name, value in constants}
    for name, body in re.findall(r"enum class (ErrorCode|RecordKind)[^{;]*\{([^}]*)", code):
        value = -1
        for enumerator, explicit_value in re.findall(r"(k\w+)(?: = (\d+))?", body):
            value = int(explicit_value or value + 1)
            record[f"{name}:{enumerator}"] = str(value)
    return record


def describe_formats(root: Path) -> Record:
    record = {"fingerprint": compute_fingerprint(root)}
    for path in sorted([*root.glob("src/**/*.*"), root / "include/epochstore/status.h"]):
        relative_path = path.relative_to(root)
        if relative_path.parts[1] in EXCLUDED_MODULES or path.name == AGENT_SCHEMA:
            continue
        if path.suffix == ".proto":
            record |= describe_schema(read_code(path))
        elif path.suffix in {".h", ".cc"} and "test" not in path.stem.split("_"):
            record |= describe_constants(str(relative_path), read_code(path))
    return record


def load_record(root: Path, protocol_version: int) -> Record | None:
    path = root / f"formats/{protocol_version}.txt"
    if not path.exists():
        return None
    return dict(line.split(" ", 1) for line in path.read_text().splitlines())


def save_record(root: Path, protocol_version: int, record: Record) -> None:
    (root / "formats").mkdir(exist_ok=True)
    text = "".join(f"{key} {definition}\n" for key, definition in record.items())
    (root / f"formats/{protocol_version}.txt").write_text(text)


def get_encoding(definition: str) -> list[str]:
    """Omits what does not reach the wire: the field's name, and its deprecation."""
    return definition.replace("[deprecated = true]", "").split()[1:]


def find_incompatibilities(previous: Record, current: Record) -> list[str]:
    problems = []
    for key, definition in previous.items():
        if "#" in key and key not in current:
            if "deprecated" not in definition:
                problems.append(f"{key} ({definition}) was removed without a deprecation")
        elif "#" in key:
            if get_encoding(current[key]) != get_encoding(definition):
                problems.append(f"{key} changed from `{definition}` to `{current[key]}`")
        elif ":" in key and current.get(key) != definition:
            # A gated format adds a second constant. Deleting the gate keeps the higher value.
            scope = key.rpartition(":")[0]
            values = [int(previous[other]) for other in previous if other.startswith(f"{scope}:")]
            kept_values = [
                int(current[other]) for other in current if other.startswith(f"{scope}:")
            ]
            is_gate_deletion = "/" in scope and len(values) > 1 and max(values) in kept_values
            if not is_gate_deletion or int(current.get(key, definition)) not in values:
                problems.append(f"{key} changed from {definition} to {current.get(key)}")
    return problems


def check_formats(root: Path) -> list[str]:
    version = get_protocol_version(root)
    current = describe_formats(root)
    released, previous = load_record(root, version), load_record(root, version - 1)
    if released:
        keys = sorted({key for key, _ in released.items() ^ current.items()} - {"release"})
        advice = f"differs from release {released['release']}: raise protocol_version"
        return [f"{key} {advice} in cmake/formats.cmake" for key in keys]
    if previous:
        return find_incompatibilities(previous, current)
    releases = re.findall(r"^## (\d+)\.(\d+)", (root / "CHANGELOG.md").read_text(), re.MULTILINE)
    if tuple(map(int, releases[1])) < FIRST_RECORDED_RELEASE:
        return []
    return ["formats/ has no record: run `scripts/formats.py record` in the last release's tree"]


def record_formats(root: Path) -> Record:
    release = search_file(root / "CMakeLists.txt", r"project\(epochstore VERSION ([\d.]+)")
    return {"release": release} | describe_formats(root)


def main() -> None:
    if sys.argv[1:] not in (["record"], ["check"]):
        sys.exit(__doc__)
    if problems := check_formats(REPOSITORY):
        sys.exit("\n".join(problems))
    if sys.argv[1] == "record":
        save_record(REPOSITORY, get_protocol_version(REPOSITORY), record_formats(REPOSITORY))


if __name__ == "__main__":
    main()
