#include "storage/read/unclaimed_bytes.h"

#include <algorithm>
#include <bit>

namespace epochstore::storage {
namespace {

constexpr uint64_t kAllBits = ~uint64_t{0};
constexpr uint32_t kMaxUnitBytes = 64;
// Building the bitmap costs about as much as kListPassCount merges with the list, and one more run
// in a merge for each kSpanBytesPerRun that it spans.
constexpr size_t kListPassCount = 3;
constexpr size_t kSpanBytesPerRun = 4096;

// The lowest set bit of the result is the largest power of two that divides all boundaries.
uint32_t combine_boundaries(const RunList& runs) {
  uint32_t bits = 0;
  for (const Run& run : runs) bits |= run.offset | run.length;
  return bits;
}

}  // namespace

UnclaimedBytes::UnclaimedBytes(const RunList& runs)
    : begin_(runs.front().offset),
      end_(runs.back().get_end()),
      remaining_bytes_(count_bytes(runs)),
      runs_(runs) {}

void UnclaimedBytes::claim_runs(const RunList& runs, RunList& claimed) {
  list_cost_ += runs_.size();
  if (words_.empty() &&
      list_cost_ <= kListPassCount * runs_.size() + (end_ - begin_) / kSpanBytesPerRun) {
    claim_from_list(runs, claimed);
  } else {
    const int unit_shift = std::countr_zero(combine_boundaries(runs) | kMaxUnitBytes);
    if (words_.empty() || unit_shift < unit_shift_) build_bitmap(unit_shift);
    claim_from_bitmap(runs, claimed);
  }
  remaining_bytes_ -= count_bytes(claimed);
}

void UnclaimedBytes::claim_from_list(const RunList& runs, RunList& claimed) {
  intersect_runs(runs_, runs, claimed);
  if (claimed.empty()) return;
  subtract_runs(runs_, claimed, spare_runs_);
  runs_.swap(spare_runs_);
}

void UnclaimedBytes::visit_words(const RunList& runs, auto visit) {
  // Local copies stay in registers across the visitor's stores.
  const int shift = unit_shift_;
  uint64_t* const words = words_.data();
  const Run span{begin_, end_ - begin_};
  for (const Run run : runs) {
    if (run.offset >= span.get_end()) break;
    if (run.get_end() <= span.offset) continue;
    const uint32_t first_bit = (std::max(run.offset, span.offset) - span.offset) >> shift;
    const uint32_t last_bit = (std::min(run.get_end(), span.get_end()) - 1 - span.offset) >> shift;
    uint64_t mask = kAllBits << first_bit % 64;
    for (uint32_t index = first_bit / 64; index <= last_bit / 64; ++index, mask = kAllBits) {
      if (index == last_bit / 64) mask &= kAllBits >> (63 - last_bit % 64);
      visit(words[index], mask, span.offset + (64 * index << shift));
    }
  }
}

void UnclaimedBytes::build_bitmap(int max_unit_shift) {
  if (!words_.empty()) claim_from_bitmap({{begin_, end_ - begin_}}, runs_);
  unit_shift_ =
      std::min(max_unit_shift, std::countr_zero(combine_boundaries(runs_) | begin_ | end_));
  words_.assign((((end_ - begin_) >> unit_shift_) + 63) / 64, 0);
  visit_words(runs_, [](uint64_t& word, uint64_t mask, uint32_t) { word |= mask; });
}

void UnclaimedBytes::claim_from_bitmap(const RunList& runs, RunList& claimed) {
  claimed.clear();
  visit_words(runs,
              [&claimed, shift = unit_shift_](uint64_t& word, uint64_t mask, uint32_t offset) {
                uint64_t bits = word & mask;
                word ^= bits;
                while (bits != 0) {
                  const auto first_bit = static_cast<uint32_t>(std::countr_zero(bits));
                  const auto bit_count = static_cast<uint32_t>(std::countr_one(bits >> first_bit));
                  append_run(claimed, offset + (first_bit << shift), bit_count << shift);
                  bits &= bits + (uint64_t{1} << first_bit);  // The carry clears those bits.
                }
              });
}

}  // namespace epochstore::storage
