#pragma once

#include <cmath>
#include <cstdint>
#include <span>

// Pseudo-random numbers that any process can recompute from their coordinates.
namespace epochstore::bench {

inline constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;

// A bijection in which every output bit depends on every input bit.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 32)) * 0xd6e8feb86659fd93;
  value = (value ^ (value >> 32)) * 0xd6e8feb86659fd93;
  return value ^ (value >> 32);
}

template <typename... Numbers>
constexpr uint64_t hash_numbers(Numbers... numbers) {
  uint64_t hash = 0;
  ((hash = mix_bits(hash + kGoldenRatio + static_cast<uint64_t>(numbers))), ...);
  return hash;
}

// Returns a number in [0, 1).
constexpr double convert_to_fraction(uint64_t hash) {
  return static_cast<double>(hash >> 11) * 0x1p-53;
}

// Stores elements first_index, first_index + 1, ... of the sequence that `stream` identifies. The
// elements of one sequence are distinct.
void fill_payload(uint64_t stream, uint64_t first_index, std::span<uint64_t> elements);
// Stores the elements of that sequence at `indexes`, which has the size of `elements`.
void gather_payload(uint64_t stream, std::span<const uint64_t> indexes,
                    std::span<uint64_t> elements);

class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t generate() { return mix_bits(state_ += kGoldenRatio); }
  uint64_t generate_below(uint64_t limit) { return generate() % limit; }
  // Returns k < `limit` with a probability proportional to about 1 / (k + 1).
  uint64_t generate_zipf(uint64_t limit) {
    const double sample = std::pow(static_cast<double>(limit + 1), convert_to_fraction(generate()));
    return (static_cast<uint64_t>(sample) - 1) % limit;
  }

 private:
  uint64_t state_;
};

}  // namespace epochstore::bench
