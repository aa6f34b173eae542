#include "storage/segment/chunk_image.h"

#include <algorithm>

#include "storage/format/index_format.h"

namespace epochstore::storage {
namespace {

// Small, since a scattered read verifies a piece for each of its short runs.
constexpr size_t kImagePieceBytes = 128;

}  // namespace

ChunkImage::ChunkImage(std::string identity, Buffer data)
    : identity_(std::move(identity)), data_(std::move(data)) {
  checksums_.reserve(data_.size() / kImagePieceBytes + 1);
  while (checksums_.size() * kImagePieceBytes < data_.size()) {
    checksums_.push_back(compute_checksum(checksums_.size()));
  }
}

size_t ChunkImage::get_memory_bytes(size_t data_bytes) {
  return data_bytes + data_bytes / kImagePieceBytes * sizeof(uint32_t);
}

uint32_t ChunkImage::compute_checksum(size_t piece_index) const {
  return compute_block_checksum(
      data_.view().substr(piece_index * kImagePieceBytes, kImagePieceBytes));
}

bool ChunkImage::copy_runs(const RunList& runs, char* output) const {
  size_t piece_index = 0;
  for (const Run& run : runs) {
    if (run.get_end() > data_.size()) return false;
    for (piece_index = std::max(piece_index, run.offset / kImagePieceBytes);
         piece_index * kImagePieceBytes < run.get_end(); ++piece_index) {
      if (compute_checksum(piece_index) != checksums_[piece_index]) return false;
    }
    output = std::copy_n(data_.data() + run.offset, run.length, output);
  }
  return true;
}

}  // namespace epochstore::storage
