// Operations on the container state that coordinators send and servers store.
#pragma once

#include "common/identifiers.h"
#include "epochstore/status.h"
#include "epochstore/types.h"
#include "protocol/data/digest.h"
#include "protocol/schema/control_service.pb.h"

namespace epochstore {

inline constexpr uint64_t kDefaultStallTimeoutMs = 120'000;

bool contains_epoch(const google::protobuf::RepeatedPtrField<wire::EpochRange>& ranges,
                    EpochNumber epoch);
// Returns when the retained epoch at `index` committed, or 0 if `info` does not say.
uint64_t get_commit_unix_ms(const wire::ContainerInfo& info, int index);
// Returns the id of the container's last wire::LogRebuild, or 0.
uint64_t get_rebuild_id(const wire::ContainerInfo& info);
// Omits the last revisions if they changed only pins, since a rebuild replaces all pins.
uint64_t get_base_number(const wire::LogRevision& revision);
// Empty for a group that `container` does not list.
const wire::GroupHistory& get_group_history(const wire::ContainerDirective& container,
                                            GroupId group);

// Moves the digests of `epoch` and of lower epochs below the floor, and clears `missed`.
void drop_digests_through(EpochNumber epoch, wire::GroupHistory& history);
// The same, but `missed` keeps the first commits above `lagging_epoch`, which a member has
// installed.
void drop_missed_digests_through(EpochNumber epoch, EpochNumber lagging_epoch,
                                 wire::GroupHistory& history);
// Keeps the higher count.
void merge_accepted_losses(const wire::GroupHistory& source, wire::GroupHistory& target);
void add_to_total(const Digest& digest, wire::GroupHistory& history);
// `epoch` is above every epoch of `history`.
void append_commit(EpochNumber epoch, const wire::Digest& digest, wire::GroupHistory& history);

// Fails with kVersionMismatch if no sequence of commits and releases turns `stored`, which a server
// holds, into `successor`.
Status check_container_successor(const wire::ContainerDirective& stored,
                                 const wire::ContainerDirective& successor);

}  // namespace epochstore
