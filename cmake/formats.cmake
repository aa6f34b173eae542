# Raise it in the first change of a format after a release; see docs/internals/upgrades.md.
set(protocol_version 9)

# Besides the schemas, these define what processes exchange.
set(format_definition_files include/epochstore/status.h src/coordinator/state/state_machine.h
    src/protocol/data/batch.cc src/protocol/data/record.h)
