#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "common/buffer.h"
#include "protocol/data/region.h"

namespace epochstore::client {

// The intersection of a selection with one chunk, and where its bytes are in the caller's memory.
struct ChunkPiece {
  // Bytes that are contiguous both in memory and in the region's data.
  struct Block {
    int64_t memory_offset = 0;
    uint32_t data_offset = 0;
    uint32_t length = 0;
  };
  struct Loop {
    uint32_t count = 0;
    int64_t memory_stride = 0;
  };

  std::string key;
  std::string region;
  uint32_t byte_count = 0;  // Of the region's data.
  uint32_t row_bytes = 0;   // Of its innermost dimension above length 1; 0 for an index list.
  // Blocks that overlap in the data are in selection order.
  absl::InlinedVector<Block, 1> blocks;
  // Repeat the only block, outermost first, at consecutive offsets of the data.
  absl::InlinedVector<Loop, 4> loops;
};

// Yields the pieces of a selection, which do not overlap: normally one per chunk that it touches.
class SelectionSplitter {
 public:
  virtual ~SelectionSplitter() = default;
  // Returns false after the last piece.
  virtual bool get_next_piece(ChunkPiece& piece) = 0;
};

// `memory` is the first selected element, and `data` has `piece.byte_count` bytes.
void scatter_piece(const ChunkPiece& piece, const char* data, void* memory);

// Like scatter_piece(), for data that arrives in consecutive parts.
class PieceWriter {
 public:
  static bool can_write(const ChunkPiece& piece) { return piece.blocks.size() == 1; }
  PieceWriter(const ChunkPiece& piece, void* memory);

  // The parts have at most `piece.byte_count` bytes in total.
  void append_bytes(std::string_view bytes);

 private:
  // A position in the caller's memory. A row is one repetition of the piece's block.
  struct Cursor {
    absl::InlinedVector<uint32_t, 4> indexes;  // By loop.
    int64_t row_offset = 0;                    // From `memory_`.
    uint32_t column = 0;                       // In bytes.
  };

  // Returns the next `max_bytes`, or the rest of the row if that is less.
  std::span<char> advance_bytes(Cursor& cursor, size_t max_bytes) const;
  void advance_rows(Cursor& cursor, uint32_t row_count) const;
  void prefetch_bytes(size_t byte_count);

  char* const memory_;
  const uint32_t row_bytes_;
  absl::InlinedVector<ChunkPiece::Loop, 4> loops_;  // At least one.
  Cursor write_cursor_;
  Cursor prefetch_cursor_;  // It is ahead, and restarts at the end.
};

// The reverse of scatter_piece(), for any parts of the data.
class PieceSource {
 public:
  PieceSource(const ChunkPiece& piece, const void* memory)
      : piece_(piece), memory_(static_cast<const char*>(memory)) {}

  // Copies `ranges` of the data to consecutive bytes of `output`; see PayloadSource.
  const char* operator()(std::span<const Run> ranges, char* output) const;

 private:
  const ChunkPiece& piece_;
  const char* const memory_;
  // Caches the data of a piece with several blocks, which are not in the order of the data.
  mutable Buffer data_;
};

}  // namespace epochstore::client
