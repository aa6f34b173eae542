// Access to wire::GroupDigests.
#pragma once

#include "common/identifiers.h"
#include "protocol/data/digest.h"
#include "protocol/schema/control_service.pb.h"

namespace epochstore {

inline void add_group_digest(GroupId group, const Digest& digest, wire::GroupDigests& digests) {
  digests.add_groups(group.value);
  digests.add_batch_counts(digest.batch_count);
  digests.add_highs(digest.sum.high);
  digests.add_lows(digest.sum.low);
}

inline bool has_parallel_lists(const wire::GroupDigests& digests) {
  const int count = digests.groups_size();
  return digests.batch_counts_size() == count && digests.highs_size() == count &&
         digests.lows_size() == count;
}

// Requires has_parallel_lists(digests).
inline Digest get_group_digest(const wire::GroupDigests& digests, int index) {
  return {digests.batch_counts(index), {digests.highs(index), digests.lows(index)}};
}

}  // namespace epochstore
