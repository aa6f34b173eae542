#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <vector>

#include "epochstore/status.h"

namespace epochstore::bench {

// Elements from real data, which any process can recompute. An array is a mosaic of the source's
// planes, so that a block of it has the neighbours that it has in the source, and no repetition.
// Each cell of the mosaic selects its plane, and an offset for the low bits of the non-zero
// elements, by a hash of the stream and its position. A stale or misplaced element thus differs.
class SampledPayload {
 public:
  // Reads the directory's .npy files that have 8-byte elements. The largest gives the plane shape.
  static Result<SampledPayload> load_directory(const std::filesystem::path& directory);

  // Like fill_payload(). `elements` lie within one row; a `row_length` of 0 means one dimension.
  void fill_elements(uint64_t stream, uint64_t row_length, uint64_t first_index,
                     std::span<uint64_t> elements) const;
  uint64_t get_fingerprint() const { return fingerprint_; }

 private:
  std::vector<uint64_t> elements_;
  uint64_t width_ = 0;
  uint64_t height_ = 0;
  uint64_t fingerprint_ = 0;
};

}  // namespace epochstore::bench
