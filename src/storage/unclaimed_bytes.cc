#include "storage/unclaimed_bytes.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace epochstore::storage {
namespace {

constexpr uint64_t kAllBits = ~uint64_t{0};
constexpr uint32_t kMaxListClaimCount = 16;
constexpr size_t kMaxListLength = 1024;

}  // namespace

UnclaimedBytes::UnclaimedBytes(const RunList& runs)
    : begin_(runs.front().offset / 64 * 64),
      end_(runs.back().get_end()),
      remaining_bytes_(count_bytes(runs)),
      runs_(runs) {}

void UnclaimedBytes::claim_runs(const RunList& runs, RunList& claimed) {
  claimed.clear();
  if (words_.empty() && list_claim_count_ < kMaxListClaimCount && runs_.size() <= kMaxListLength) {
    ++list_claim_count_;
    claim_from_list(runs, claimed);
  } else {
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

void UnclaimedBytes::claim_from_bitmap(const RunList& runs, RunList& claimed) {
  if (words_.empty()) {
    words_.resize((end_ - begin_ + 63) / 64);
    for (const Run& run : runs_) fill_bits(run.offset, run.get_end(), kAllBits);
  }
  for (const Run& run : runs) {
    const uint32_t end = std::min(run.get_end(), end_);
    for (uint32_t offset = std::max(run.offset, begin_);
         (offset = skip_bits(offset, end, 0)) < end;) {
      const uint32_t claimed_end = skip_bits(offset, end, kAllBits);
      append_run(claimed, offset, claimed_end - offset);
      fill_bits(offset, claimed_end, 0);
      offset = claimed_end;
    }
  }
}

uint32_t UnclaimedBytes::skip_bits(uint32_t offset, uint32_t end, uint64_t pattern) const {
  if (offset >= end) return end;
  const size_t last_index = (end - 1 - begin_) / 64;
  size_t index = (offset - begin_) / 64;
  uint64_t bits = (words_[index] ^ pattern) & (kAllBits << offset % 64);
  while (bits == 0 && index != last_index) bits = words_[++index] ^ pattern;
  return std::min(end, begin_ + static_cast<uint32_t>(64 * index + std::countr_zero(bits)));
}

void UnclaimedBytes::fill_bits(uint32_t offset, uint32_t end, uint64_t pattern) {
  uint64_t* word = &words_[(offset - begin_) / 64];
  uint64_t* const last_word = &words_[(end - 1 - begin_) / 64];
  uint64_t mask = kAllBits << offset % 64;
  if (word != last_word) {
    *word ^= (*word ^ pattern) & std::exchange(mask, kAllBits);
    std::fill(word + 1, last_word, pattern);
  }
  *last_word ^= (*last_word ^ pattern) & mask & (kAllBits >> (63 - (end - 1) % 64));
}

}  // namespace epochstore::storage
