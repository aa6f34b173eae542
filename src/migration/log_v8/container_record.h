// Operations on the container state that coordinators send and servers store.
#pragma once

#include "epochstore/status.h"
#include "epochstore/types.h"
#include "migration/log_v8/wire.pb.h"

namespace epochstore::migration::log_v8 {

inline constexpr uint64_t kDefaultStallTimeoutMs = 120'000;

bool contains_epoch(const google::protobuf::RepeatedPtrField<wire::EpochRange>& ranges,
                    EpochNumber epoch);
// Returns the id of the container's last wire::LogRebuild, or 0.
uint64_t get_rebuild_id(const wire::ContainerInfo& info);

// Moves the digests of `epoch` and of lower epochs below the floor, and clears `missed`.
void drop_digests_through(EpochNumber epoch, wire::GroupHistory& history);
// The same, but `missed` keeps the first commits above `lagging_epoch`, which a member has
// installed.
void drop_missed_digests_through(EpochNumber epoch, EpochNumber lagging_epoch,
                                 wire::GroupHistory& history);
// `epoch` is above every epoch of `history`.
void append_commit(EpochNumber epoch, const wire::Digest& digest, wire::GroupHistory& history);

}  // namespace epochstore::migration::log_v8
