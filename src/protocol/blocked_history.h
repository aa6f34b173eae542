// A rebuild of the log blocks a group's history if it cannot tell which of the newest commits wrote
// to the group. The history then ends with placeholders: digests that no batches match, from the
// first unknown epoch to the last. Replicas serve none of those epochs unless they have installed
// it. See docs/internals/coordinator-log.md.
#pragma once

#include "common/identifiers.h"
#include "epochstore/types.h"
#include "protocol/schema/control_service.pb.h"

namespace epochstore {

bool is_blocked(const wire::GroupHistory& history);
// Returns the epoch through which `history` has all commits. It is part of a state whose highest
// committed epoch is `committed_epoch`.
EpochNumber get_known_epoch(const wire::GroupHistory& history, EpochNumber committed_epoch);

// Whether `history` proves that the commits to `group` in a server's `record` are its own.
bool confirms_record(const wire::GroupHistory& history, const wire::ContainerDirective& record,
                     GroupId group);

// `epoch` is above every epoch of `history`.
void append_placeholder(EpochNumber epoch, wire::GroupHistory& history);
void remove_placeholders(wire::GroupHistory& history);

}  // namespace epochstore
