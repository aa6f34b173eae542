#include "storage/aggregation/view_digest.h"

#include <absl/numeric/int128.h>

#include "protocol/data/region_slice.h"
#include "storage/read/chunk_overlay.h"

namespace epochstore::storage {
namespace {

constexpr size_t kMaxCachedRegionCount = 4096;

constexpr int kPrimeBits = 61;
constexpr uint64_t kPrime = (uint64_t{1} << kPrimeBits) - 1;

// `number` is below 2^124.
uint64_t reduce_modulo_prime(absl::uint128 number) {
  return ((absl::Uint128Low64(number) & kPrime) + absl::Uint128Low64(number >> kPrimeBits)) %
         kPrime;
}

void add_product(uint64_t& sum, uint64_t weight, uint64_t factor) {
  sum = reduce_modulo_prime(absl::uint128(weight & kPrime) * factor + sum);
}

uint64_t divide_modulo_prime(uint64_t dividend, uint64_t divisor) {
  for (uint64_t exponent = kPrime - 2; exponent != 0; exponent /= 2) {
    if (exponent % 2 != 0) dividend = reduce_modulo_prime(absl::uint128(dividend) * divisor);
    divisor = reduce_modulo_prime(absl::uint128(divisor) * divisor);
  }
  return dividend;
}

}  // namespace

uint64_t hash_runs(const RunList& runs) {
  absl::uint128 sum = 0;
  for (const Run& run : runs) {
    sum += kPrime + (mix_bits(run.get_end()) & kPrime) - (mix_bits(run.offset) & kPrime);
  }
  return reduce_modulo_prime(sum);
}

void ViewDigestBuilder::add_value(const Entry& value) {
  const uint64_t seed = hash_record_identity(key_hash_, value.kind, {value.order.epoch});
  const std::string_view content =
      is_inline_size(value.payload_bytes) ? value.inline_payload : value.checksums;
  add_product(digest_.visibility, compute_hash64(content, seed + value.payload_bytes), 1);
}

void ViewDigestBuilder::add_chunk_bytes(EpochNumber view_epoch, const Entry& update,
                                        uint64_t runs_hash) {
  add_product(digest_.visibility, hash_record_identity(key_hash_, update.kind, {view_epoch}),
              runs_hash);
  const uint64_t weight = update.order.rank == kMergedRank
                              ? update.order.sequence
                              : hash_record_identity(key_hash_, update.kind, update.order);
  add_product(digest_.provenance, weight, runs_hash);
}

void ViewDigestBuilder::add_hidden_count(EpochNumber view_epoch, uint64_t hidden_count) {
  add_product(digest_.visibility, mix_bits(key_hash_ - view_epoch), hidden_count);
}

void ViewDigestBuilder::add_tombstone(const Entry& tombstone) {
  const uint64_t seed = hash_record_identity(key_hash_, tombstone.kind, tombstone.order);
  add_product(digest_.visibility, compute_hash64(tombstone.region, seed), 1);
}

void ViewDigestBuilder::add_digest(const ViewDigest& other_keys) {
  add_product(digest_.visibility, other_keys.visibility, 1);
  add_product(digest_.provenance, other_keys.provenance, 1);
}

OrderKey ViewDigestBuilder::make_merged_order(EpochNumber last_epoch, const RunList& runs) const {
  return {last_epoch, kMergedRank, divide_modulo_prime(digest_.provenance, hash_runs(runs))};
}

Task<uint64_t> ViewDigestBuilder::hash_region(std::string_view region, WorkSlicer& slicer) {
  const uint64_t encoding_hash = compute_hash64(region);
  if (const auto cached = region_hashes_.find(encoding_hash); cached != region_hashes_.end()) {
    co_return cached->second;
  }
  uint64_t sum = 0;
  for (RegionCursor cursor(region, {0, kMaxChunkBytes}); cursor.read_slice(runs_);) {
    sum = (sum + hash_runs(runs_)) % kPrime;
    if (slicer.add_cost(runs_.size() * kRunWorkCost)) co_await slicer.start_next_slice();
  }
  if (region_hashes_.size() == kMaxCachedRegionCount) region_hashes_.clear();
  region_hashes_.emplace(encoding_hash, sum);
  co_return sum;
}

}  // namespace epochstore::storage
