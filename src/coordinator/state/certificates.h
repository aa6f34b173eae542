#pragma once

#include <vector>

#include "coordinator/state/membership.h"
#include "protocol/data/digest.h"

namespace epochstore::coordinator {

// Which members have certified the written groups of a commit.
struct CommitCopies {
  struct MissingCopy {
    ServerId server;
    GroupId group;
    bool is_group_degraded = false;  // The other members do not make up for it.

    auto operator<=>(const MissingCopy&) const = default;
  };

  uint32_t min_copy_count = kReplicaCount;  // Also covers the groups of earlier epochs.
  uint64_t map_version = 0;                 // When the commit applied.
  ServerMask servers;                       // All members of those groups.
  std::vector<MissingCopy> missing_copies;  // Ascending.
};

// Fails unless the certificates are current and for groups of `layout`, and their digests add up to
// `expected`.
Result<CommitCopies> check_certificates(const stored::CommitEpoch& command, const Digest& expected,
                                        const Membership& membership, const GroupLayout& layout);

}  // namespace epochstore::coordinator
