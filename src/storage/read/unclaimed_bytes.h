#pragma once

#include <cstdint>
#include <vector>

#include "protocol/data/region.h"

namespace epochstore::storage {

// The bytes of a chunk that no newer version has supplied. The first claims merge with a run
// list. Later ones use a bitmap, which keeps the cost linear in the number of runs when thousands
// of ranks interleave in one chunk.
class UnclaimedBytes {
 public:
  // `runs` is not empty.
  explicit UnclaimedBytes(const RunList& runs);

  bool is_empty() const { return remaining_bytes_ == 0; }
  bool may_overlap(const RegionBounds& bounds) const {
    return bounds.begin < end_ && bounds.end > begin_;
  }
  // Removes `runs`, and replaces `claimed` with the parts of them that were unclaimed.
  void claim_runs(const RunList& runs, RunList& claimed);

 private:
  void claim_from_list(const RunList& runs, RunList& claimed);
  void claim_from_bitmap(const RunList& runs, RunList& claimed);
  // Also refines an existing bitmap.
  void build_bitmap(int max_unit_shift);
  // Calls visit(word, mask of the run's bits, chunk offset of the word) for the words of each run.
  void visit_words(const RunList& runs, auto visit);

  const uint32_t begin_;
  const uint32_t end_;
  uint64_t remaining_bytes_;
  size_t list_cost_ = 0;  // The runs that the merges have passed.
  RunList runs_;
  RunList spare_runs_;
  std::vector<uint64_t> words_;  // Empty while `runs_` is in use.
  int unit_shift_ = 0;           // A bit stands for 2^unit_shift_ bytes, usually one array element.
};

}  // namespace epochstore::storage
