#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/buffer_pool.h"
#include "epochstore/status.h"
#include "protocol/coding/cells.h"
#include "protocol/coding/erasure_code.h"

// The bytes of a fragment are its block table, if it is compressed, followed by its payload. Both
// have the format of an ordinary record's. Parity covers those bytes of the data fragments, and is
// never compressed.
namespace epochstore {

struct Fragment {
  std::string_view block_table;
  std::string_view payload;
};

struct FragmentInfo {
  uint32_t decoded_bytes = 0;  // Can be 0. Equal to `stored_bytes` unless it is compressed.
  uint32_t stored_bytes = 0;   // With the block table.
  uint32_t checksum = 0;       // See compute_fragment_checksum().

  bool operator==(const FragmentInfo&) const = default;
};

// `block_checksums` is the result of compute_block_checksums(), so no payload is hashed twice.
uint32_t compute_fragment_checksum(std::string_view block_table, std::string_view block_checksums);

struct IndexedFragment {
  uint32_t index = 0;
  std::string_view bytes;
};

// Describes all fragments of a coded record. Every member stores the same one.
struct Descriptor {
  CellGrid grid;
  std::array<FragmentInfo, kMaxFragmentCount> fragments{};  // The data, then the parity.

  // Returns nothing unless `encoded` is the encoding of a consistent descriptor.
  static std::optional<Descriptor> decode(std::string_view encoded);
  // Reads only the first byte of `encoded`, which is not empty.
  static uint8_t decode_data_count(std::string_view encoded);
  std::string encode() const;
  // Each size is below 2^28, and so takes at most 4 bytes.
  static constexpr size_t get_max_encoded_bytes(size_t data_count) {
    return 1 + 4 * (4 + 2 * data_count) + sizeof(uint32_t) * (data_count + kParityCount);
  }

  uint32_t get_fragment_count() const { return grid.data_count + kParityCount; }
  std::span<const FragmentInfo> get_data_fragments() const {
    return std::span(fragments).first(grid.data_count);
  }
  // Sums over the data fragments: the size of the record's data, and of one stored copy of it.
  uint64_t count_decoded_bytes() const;
  uint64_t count_stored_bytes() const;

  // Returns nothing unless `bytes` has the size of fragment `index`, and a valid block table.
  std::optional<Fragment> split_fragment(uint32_t index, std::string_view bytes) const;
  // Whether `fragment` is fragment `index`, provided that `block_checksums` match its payload.
  bool matches_fragment(uint32_t index, const Fragment& fragment,
                        std::string_view block_checksums) const;
  // Whether `bytes` are those of fragment `index`.
  bool verify_fragment(uint32_t index, std::string_view bytes) const;

  // Returns the verified bytes of fragment `index`, from the first `grid.data_count` of `sources`.
  // Fails with kCorruption if there are fewer, or if one is damaged or repeated.
  Result<Buffer> decode_fragment(uint32_t index, std::span<const IndexedFragment> sources,
                                 BufferPool& pool) const;

  bool operator==(const Descriptor&) const = default;
};

}  // namespace epochstore
