#pragma once

#include <string_view>

#include "epochstore/types.h"
#include "protocol/schema/coordinator_service.pb.h"

// The log states which objects each retained epoch has, as the sum of the hashes of their names.
// After a loss, the surviving names of an epoch are complete if they have that sum. The seal
// reports how an epoch changes the sum. Where it is unknown, as after an upgrade, a client reports
// the sum of a complete listing.
namespace epochstore {

// Part of the log format. Sums wrap around.
uint64_t hash_object_name(std::string_view name);

void add_name_change(const wire::NameChange& change, wire::NameChange& total);
inline bool changes_names(const wire::NameChange& change) {
  return change.sum() != 0 || change.is_assumed();
}

// Returns null if `epoch` is not among the retained epochs of `info`, or its sum is unknown.
const wire::NameDigest* find_name_digest(const wire::ContainerInfo& info, EpochNumber epoch);
// Whether the sum of the highest committed epoch is unknown.
bool lacks_name_digest(const wire::ContainerInfo& info);

}  // namespace epochstore
