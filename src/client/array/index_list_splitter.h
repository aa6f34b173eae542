#pragma once

#include <span>
#include <vector>

#include "client/array/chunk_piece.h"
#include "epochstore/types.h"
#include "protocol/data/region.h"

namespace epochstore::client {

// Splits a validated index list. Time and memory are proportional to its runs of consecutive
// indexes, apart from one scan.
class IndexListSplitter : public SelectionSplitter {
 public:
  IndexListSplitter(const ArraySpec& spec, std::span<const uint64_t> indexes,
                    int64_t memory_stride);

  bool get_next_piece(ChunkPiece& piece) override;

 private:
  // Elements that are consecutive in the list, in memory and in one chunk.
  struct Segment {
    uint64_t chunk_index = 0;  // Row-major in the chunk grid. At most the element's index.
    uint64_t list_position = 0;
    Run run;
  };

  // Adds the longest prefix of `count` consecutive elements that is a segment; returns its length.
  uint64_t add_segment(uint64_t index, uint64_t count, uint64_t list_position);
  bool load_next_chunk();
  std::string encode_key(uint64_t chunk_index) const;

  const ArraySpec& spec_;
  int64_t memory_stride_;
  Shape grid_shape_;
  std::vector<Segment> segments_;        // By chunk, and then in list order.
  size_t loaded_count_ = 0;              // Of `segments_`.
  std::vector<Segment> chunk_segments_;  // Of the current chunk, by offset.
  size_t next_segment_ = 0;              // In `chunk_segments_`.
  RunList runs_;                         // Reused between pieces.
};

}  // namespace epochstore::client
