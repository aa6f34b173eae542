#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/buffer.h"
#include "epochstore/status.h"

namespace epochstore::rank_benchmark {

// The memory of one rank of a model: one tile of each field. No two tiles are equal.
class ModelState {
 public:
  static constexpr uint64_t kLevelCount = 50;
  static constexpr uint64_t kTileSide = 90;
  static constexpr uint64_t kTileElementCount = kLevelCount * kTileSide * kTileSide;
  static constexpr uint64_t kTileBytes = kTileElementCount * sizeof(uint64_t);

  // The elements are random bits, or with `is_ocean` smooth numbers that compress like an ocean
  // model's state. They are uninitialized until generate_tiles().
  ModelState(uint32_t rank, uint64_t byte_count, bool is_ocean);

  static uint64_t count_fields(uint64_t byte_count);
  uint64_t get_field_count() const { return memory_.size() / kTileBytes; }
  std::span<uint64_t> get_tile(uint64_t field) const;

  void generate_tiles() const;
  void clear_tiles() const;
  // Fails with kCorruption unless every tile is as generate_tiles() leaves it.
  Status verify_tiles() const;
  // Copies as many bytes as the state has within it, which overwrites the tiles.
  void copy_tiles() const;

 private:
  void generate_tile(uint64_t field, std::span<uint64_t> elements) const;

  const uint32_t rank_;
  const Buffer memory_;
  std::vector<uint64_t> ocean_tile_;  // Empty for random bits.
};

}  // namespace epochstore::rank_benchmark
