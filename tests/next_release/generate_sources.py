"""Writes the sources in which the stand-in for the next release differs from this one.

Usage: generate_sources.py OUTPUT_DIRECTORY

It has the next protocol version, a new request that `epochstore mark` sends, and a new log command
that the leader proposes after each decision, behind a gate. Both are members of a oneof, so no
class changes its layout, and the build can link this release's other object files.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "scripts"))

import formats

VERSION = formats.get_protocol_version(formats.REPOSITORY)
UNGATED_EPOCH = 777_777_777  # The command after its decision lacks the gate, as if by mistake.

# Each text is inserted after the first occurrence of its anchor.
INSERTIONS = [
    ("src/protocol/schema/message.proto", "oneof body {", "Empty mark_cluster = 9000;"),
    ("src/coordinator/state/stored.proto", " Request request = 1;", "wire.Empty mark = 9000;"),
    (
        "src/coordinator/state/request_traits.cc",
        "switch (request.body_case()) {",
        "case wire::Message::kMarkCluster: return RequestTraits{.is_logged = true};",
    ),
    (
        "src/coordinator/state/state_machine.cc",
        "case Message::kEndCalls:",
        "case Message::kMarkCluster:",
    ),
    (
        "src/coordinator/state/state_machine.cc",
        "switch (command.body_case()) {",
        "case stored::Command::kMark: return {};",
    ),
    (
        "src/coordinator/leader.cc",
        '#include "coordinator/leader.h"',
        '#include "protocol/cluster_version.h"',
    ),
    (
        "src/coordinator/leader.cc",
        "void Leader::record_decision(EpochId id) {",
        f"""if (get_cluster_version(context_.get_membership().get_map()) >= {VERSION + 1} ||
            id.epoch == {UNGATED_EPOCH}) {{
          stored::Command command;
          command.mutable_mark();
          context_.proposer.propose_command(std::move(command), [this](const Reply& reply) {{
            if (reply.is_ok()) context_.increment_metric("marks_total");
          }});
        }}""",
    ),
    (
        "src/cli/main.cc",
        "CommandTable table(root);",
        """table.add_command(root, "mark", "", +[](Session& session, const int&) {
          wire::Message request;
          request.mutable_mark_cluster();
          return session.call_leader(std::move(request)).status();
        });""",
    ),
]


def main() -> None:
    root, output = formats.REPOSITORY, Path(sys.argv[1])
    shutil.rmtree(output, ignore_errors=True)
    pattern = r"set\(format_definition_files ([^)]*)"
    definition_files = formats.search_file(root / "cmake/formats.cmake", pattern).split()
    paths = [
        *(path.relative_to(root) for path in root.glob("src/**/*.proto")),
        *definition_files,
        *(path for path, _, _ in INSERTIONS),
        "cmake/formats.cmake",
        "cmake/generate_version.cmake",
    ]
    for path in paths:
        (output / path).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(root / path, output / path)
    for path, anchor, addition in INSERTIONS:
        text = (output / path).read_text()
        assert anchor in text, f"{path} no longer has the anchor {anchor!r}"
        (output / path).write_text(text.replace(anchor, f"{anchor}\n{addition}", 1))
    with (output / "cmake/formats.cmake").open("a") as file:
        file.write(f"set(protocol_version {VERSION + 1})\n")
    formats.save_record(output, VERSION, formats.record_formats(root))


if __name__ == "__main__":
    main()
