#include "benchmarks/real_size/model_state.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>

#include "benchmarks/checkpoint/payload.h"
#include "common/error.h"

namespace epochstore::rank_benchmark {
namespace {

// With this many random low bits, the compression ratio is about 1.45, like that of Veros's state.
constexpr uint64_t kOceanNoiseMask = (uint64_t{1} << 42) - 1;

}  // namespace

ModelState::ModelState(uint32_t rank, uint64_t byte_count, bool is_ocean)
    : rank_(rank), memory_(Buffer::allocate_aligned(count_fields(byte_count) * kTileBytes)) {
  ::madvise(memory_.data(), memory_.size(), MADV_HUGEPAGE);
  for (uint64_t index = 0; is_ocean && index < kTileElementCount; ++index) {
    const uint64_t row = index / kTileSide;
    const double phase = static_cast<double>(index % kTileSide + row % kTileSide) / 100;
    const double temperature = 12 + std::sin(phase + static_cast<double>(rank));
    ocean_tile_.push_back(std::bit_cast<uint64_t>(temperature) & ~kOceanNoiseMask);
  }
}

uint64_t ModelState::count_fields(uint64_t byte_count) {
  return std::max<uint64_t>((byte_count + kTileBytes / 2) / kTileBytes, 2);
}

std::span<uint64_t> ModelState::get_tile(uint64_t field) const {
  return {reinterpret_cast<uint64_t*>(memory_.data() + field * kTileBytes), kTileElementCount};
}

void ModelState::generate_tile(uint64_t field, std::span<uint64_t> elements) const {
  bench::fill_payload(bench::hash_numbers(rank_, field), 0, elements);
  for (size_t index = 0; index < ocean_tile_.size(); ++index) {
    elements[index] = ocean_tile_[index] | (elements[index] & kOceanNoiseMask);
  }
}

void ModelState::generate_tiles() const {
  for (uint64_t field = 0; field < get_field_count(); ++field) {
    generate_tile(field, get_tile(field));
  }
}

void ModelState::clear_tiles() const { std::memset(memory_.data(), 0, memory_.size()); }

Status ModelState::verify_tiles() const {
  std::vector<uint64_t> expected(kTileElementCount);
  for (uint64_t field = 0; field < get_field_count(); ++field) {
    generate_tile(field, expected);
    if (!std::ranges::equal(expected, get_tile(field))) {
      return make_error(ErrorCode::kCorruption, "rank {} read wrong elements of field {}", rank_,
                        field);
    }
  }
  return {};
}

// The source is half the state away, so neither tile is in the CPU cache.
void ModelState::copy_tiles() const {
  const uint64_t field_count = get_field_count();
  for (uint64_t field = 0; field < field_count; ++field) {
    std::ranges::copy(get_tile((field + field_count / 2) % field_count), get_tile(field).begin());
  }
}

}  // namespace epochstore::rank_benchmark
