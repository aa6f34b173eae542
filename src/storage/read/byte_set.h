#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "protocol/data/region.h"

namespace epochstore::storage {

// A subset of one range of a chunk. The first operations merge with a run list. Later ones use a
// bitmap, which keeps the cost linear in the number of runs when thousands of ranks interleave in
// one chunk. All operations ignore the bytes outside the range.
class ByteSet {
 public:
  // An empty set.
  explicit ByteSet(Run range) : range_(range) {}
  // The set of `runs`, which is not empty.
  explicit ByteSet(const RunList& runs);

  Run get_range() const { return range_; }
  uint64_t get_byte_count() const { return byte_count_; }
  bool is_empty() const { return byte_count_ == 0; }
  bool is_full() const { return byte_count_ == range_.length; }

  // Removes `runs`, and replaces `claimed` with the parts of them that were in the set. Returns
  // false if it stopped at the end of `claimed`, to limit the size of that list.
  [[nodiscard]] bool claim_runs(const RunList& runs, RunList& claimed);
  void remove_runs(const RunList& runs);
  void add_runs(const RunList& runs);
  bool overlaps_runs(const RunList& runs);

  // Returns the number of runs and bitmap words that were visited since the last call.
  uint64_t take_step_count() { return std::exchange(step_count_, 0); }

 private:
  // Chooses the representation for an operation on `runs`. Returns whether it is the bitmap.
  bool prepare_operation(const RunList& runs);
  // Also refines an existing bitmap.
  void build_bitmap(int max_unit_shift);
  // Calls visit(word, mask of the run's bits, chunk offset of the word) for the words of each run,
  // until it returns false. Returns whether it never did.
  bool visit_words(std::span<const Run> runs, auto visit);

  const Run range_;
  uint64_t byte_count_ = 0;
  uint64_t step_count_ = 0;
  size_t list_cost_ = 0;  // The runs that the merges have passed.
  RunList runs_;
  RunList spare_runs_;
  std::vector<uint64_t> words_;  // Empty while `runs_` is in use.
  int unit_shift_ = 0;           // A bit stands for 2^unit_shift_ bytes, usually one array element.
};

}  // namespace epochstore::storage
