#pragma once

#include <array>
#include <bitset>
#include <span>
#include <vector>

#include "common/identifiers.h"
#include "protocol/quorum.h"

namespace epochstore::coordinator {

struct DeferralChoice {
  std::array<ServerId, kReplicaCount> members;
  std::bitset<kReplicaCount> eligible_members;  // By index in `members`; at least one.
  double weight = 1;                            // Proportional to the group's expected bytes.
};

// Returns the index of the deferred member for each of `choices`. The busiest server sets the time
// of a checkpoint, so the weights that the servers receive are evened out, both without a failure
// and after any single one. See journal/design/deferred-replication.md.
std::vector<uint8_t> balance_deferred_members(std::span<const DeferralChoice> choices,
                                              size_t server_count);

}  // namespace epochstore::coordinator
