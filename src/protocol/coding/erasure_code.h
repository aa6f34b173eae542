#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

// A systematic Reed-Solomon code over GF(2^8). Of its `data_count + kParityCount` fragments, the
// first `data_count` are the data, and any `data_count` determine the others. The coefficients are
// part of the disk format; see docs/internals/erasure-coding.md.
namespace epochstore {

inline constexpr uint32_t kParityCount = 2;
inline constexpr uint32_t kMaxDataCount = 12;
inline constexpr uint32_t kMaxFragmentCount = kMaxDataCount + kParityCount;

// Computes one or two fragments from `data_count` others. Immutable, and therefore thread-safe.
class FragmentTransform {
 public:
  // `source_indexes` has `data_count` distinct fragment indexes.
  FragmentTransform(std::span<const uint32_t> source_indexes,
                    std::span<const uint32_t> target_indexes);

  // Writes `byte_count` bytes to each of `outputs`. Both lists are in the order of the
  // constructor's indexes. A source of fewer bytes counts as padded with zeros.
  void apply(std::span<const std::string_view> sources, std::span<char* const> outputs,
             size_t byte_count) const;

 private:
  static constexpr size_t kTableBytesPerCoefficient = 32;  // As ec_init_tables() requires.

  size_t source_count_;
  size_t target_count_;
  alignas(64) std::array<uint8_t, kTableBytesPerCoefficient * kMaxDataCount * kParityCount> tables_;
};

// Writes `byte_count` bytes of both parity fragments; shorter `data` counts as padded with zeros.
// No checksum covers the parity yet, so two data fragments are decoded from it and compared.
// Returns false if they differ.
[[nodiscard]] bool encode_parity(std::span<const std::string_view> data,
                                 std::span<char* const, kParityCount> parity, size_t byte_count);

}  // namespace epochstore
