#pragma once

#include <array>
#include <optional>

#include "protocol/data/batch.h"

// The 2+1 code: a batch's two halves and their XOR. A fragment is itself a batch, with the key of
// the whole one, in a *fragment group* that only holds pending batches. Servers therefore store,
// flush, list and stream fragments like any batch, and keep one digest per fragment index.
namespace epochstore {

inline constexpr uint32_t kFragmentCount = 3;
inline constexpr uint32_t kFragmentGroupShift = 30;

inline GroupId make_fragment_group(GroupId group, uint32_t index) {
  return GroupId(group.value | (index + 1) << kFragmentGroupShift);
}
inline bool is_fragment_group(GroupId group) { return group.value >> kFragmentGroupShift != 0; }
inline uint32_t get_fragment_index(GroupId group) {
  return (group.value >> kFragmentGroupShift) - 1;
}
// The identity for any other group.
inline GroupId get_base_group(GroupId group) {
  return GroupId(group.value & ((1U << kFragmentGroupShift) - 1));
}

// Empty for a batch that stays whole: a tiny or huge one, or one with catalog records, which
// servers check before the commit.
std::optional<std::array<Batch, kFragmentCount>> split_batch(const Buffer& encoding);
// Takes fragments of different indexes, and verifies the result. Fails with kCorruption.
Result<Batch> join_fragments(const Batch& first, const Batch& second);
// What `batch` adds to a digest. For a fragment, that is the hash of the whole batch.
Hash128 get_digest_hash(const BatchView& batch);

}  // namespace epochstore
