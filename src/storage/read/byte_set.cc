#include "storage/read/byte_set.h"

#include <algorithm>
#include <bit>

#include "protocol/data/region_slice.h"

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

// Calls visit(run) for each sequence of set `bits`, whose lowest bit is at the chunk's `offset`.
void visit_bit_runs(uint64_t bits, uint32_t offset, int unit_shift, auto visit) {
  while (bits != 0) {
    const auto first_bit = static_cast<uint32_t>(std::countr_zero(bits));
    const auto bit_count = static_cast<uint32_t>(std::countr_one(bits >> first_bit));
    visit(Run{offset + (first_bit << unit_shift), bit_count << unit_shift});
    bits &= bits + (uint64_t{1} << first_bit);  // The carry clears those bits.
  }
}

}  // namespace

ByteSet::ByteSet(const RunList& runs)
    : range_{runs.front().offset, runs.back().get_end() - runs.front().offset},
      byte_count_(count_bytes(runs)),
      runs_(runs) {}

bool ByteSet::visit_words(std::span<const Run> runs, auto visit) {
  // Local copies stay in registers across the visitor's stores.
  const int shift = unit_shift_;
  uint64_t* const words = words_.data();
  const Run span = range_;
  uint64_t word_count = 0;
  for (const Run run : runs) {
    if (run.offset >= span.get_end()) break;
    if (run.get_end() <= span.offset) continue;
    const uint32_t first_bit = (std::max(run.offset, span.offset) - span.offset) >> shift;
    const uint32_t last_bit = (std::min(run.get_end(), span.get_end()) - 1 - span.offset) >> shift;
    uint64_t mask = kAllBits << first_bit % 64;
    for (uint32_t index = first_bit / 64; index <= last_bit / 64; ++index, mask = kAllBits) {
      if (index == last_bit / 64) mask &= kAllBits >> (63 - last_bit % 64);
      ++word_count;
      if (!visit(words[index], mask, span.offset + (64 * index << shift))) {
        step_count_ += word_count;
        return false;
      }
    }
  }
  step_count_ += word_count;
  return true;
}

bool ByteSet::prepare_operation(const RunList& runs) {
  list_cost_ += runs_.size();
  step_count_ += runs_.size() + runs.size();
  if (words_.empty() &&
      list_cost_ <= kListPassCount * runs_.size() + range_.length / kSpanBytesPerRun) {
    return false;
  }
  const int unit_shift = std::countr_zero(combine_boundaries(runs) | kMaxUnitBytes);
  if (words_.empty() || unit_shift < unit_shift_) build_bitmap(unit_shift);
  return true;
}

void ByteSet::build_bitmap(int max_unit_shift) {
  const std::vector<uint64_t> old_words = std::exchange(words_, {});
  const int old_shift = unit_shift_;
  unit_shift_ = std::min(
      max_unit_shift, std::countr_zero(combine_boundaries(runs_) | range_.offset | range_.length));
  words_.resize(((range_.length >> unit_shift_) + 63) / 64);
  step_count_ += words_.size();
  const auto set_bits = [this](Run run) {
    visit_words({&run, 1}, [](uint64_t& word, uint64_t mask, uint32_t) {
      word |= mask;
      return true;
    });
  };
  std::ranges::for_each(std::exchange(runs_, {}), set_bits);
  spare_runs_ = RunList();
  for (uint32_t index = 0; index < old_words.size(); ++index) {
    visit_bit_runs(old_words[index], range_.offset + (64 * index << old_shift), old_shift,
                   set_bits);
  }
}

bool ByteSet::claim_runs(const RunList& runs, RunList& claimed) {
  bool is_finished = true;
  if (prepare_operation(runs)) {
    claimed.clear();
    const auto add_run = [&claimed](Run run) { append_run(claimed, run.offset, run.length); };
    is_finished =
        visit_words(runs, [&, shift = unit_shift_](uint64_t& word, uint64_t mask, uint32_t offset) {
          visit_bit_runs(word & mask, offset, shift, add_run);
          word &= ~mask;
          return claimed.size() <= kMaxSliceRunCount;
        });
  } else {
    intersect_runs(runs_, runs, claimed);
    if (claimed.empty()) return true;
    subtract_runs(runs_, claimed, spare_runs_);
    runs_.swap(spare_runs_);
  }
  step_count_ += claimed.size();
  byte_count_ -= count_bytes(claimed);
  return is_finished;
}

void ByteSet::remove_runs(const RunList& runs) {
  if (is_empty()) return;
  if (prepare_operation(runs)) {
    visit_words(runs, [this](uint64_t& word, uint64_t mask, uint32_t) {
      byte_count_ -= static_cast<uint64_t>(std::popcount(word & mask)) << unit_shift_;
      word &= ~mask;
      return true;
    });
    return;
  }
  subtract_runs(runs_, runs, spare_runs_);
  runs_.swap(spare_runs_);
  byte_count_ = count_bytes(runs_);
}

void ByteSet::add_runs(const RunList& runs) {
  if (is_full()) return;
  if (prepare_operation(runs)) {
    visit_words(runs, [this](uint64_t& word, uint64_t mask, uint32_t) {
      byte_count_ += static_cast<uint64_t>(std::popcount(~word & mask)) << unit_shift_;
      word |= mask;
      return true;
    });
    return;
  }
  const RunList whole_range{range_};
  subtract_runs(whole_range, runs_, spare_runs_);
  subtract_runs(whole_range, subtract_runs(spare_runs_, runs), runs_);
  byte_count_ = count_bytes(runs_);
}

bool ByteSet::overlaps_runs(const RunList& runs) {
  if (is_empty()) return false;
  if (prepare_operation(runs)) {
    return !visit_words(runs,
                        [](uint64_t word, uint64_t mask, uint32_t) { return (word & mask) == 0; });
  }
  intersect_runs(runs_, runs, spare_runs_);
  return !spare_runs_.empty();
}

}  // namespace epochstore::storage
