#include "client/array/chunk_piece.h"

#include <algorithm>
#include <cstring>
#include <span>
#include <utility>

namespace epochstore::client {
namespace {

// The const side is the source.
void copy_bytes(const char* memory, char* data, size_t length) {
  std::memcpy(data, memory, length);
}
void copy_bytes(char* memory, const char* data, size_t length) {
  std::memcpy(memory, data, length);
}

// A non-zero kLength equals `length`, and turns the copy of one element into a move instruction.
template <size_t kLength, typename Memory, typename Data>
Data* copy_rows(ChunkPiece::Loop loop, size_t length, Memory* memory, Data* data) {
  for (int64_t index = 0; index < loop.count; ++index, data += length) {
    copy_bytes(memory + index * loop.memory_stride, data, kLength != 0 ? kLength : length);
  }
  return data;
}

// Returns the address after the last byte of `data` that was used.
template <typename Memory, typename Data>
Data* copy_box(std::span<const ChunkPiece::Loop> loops, size_t length, Memory* memory, Data* data) {
  const ChunkPiece::Loop loop = loops.front();
  if (loops.size() == 1) {
    if (length == 4) return copy_rows<4>(loop, length, memory, data);
    if (length == 8) return copy_rows<8>(loop, length, memory, data);
    return copy_rows<0>(loop, length, memory, data);
  }
  for (int64_t index = 0; index < loop.count; ++index) {
    data = copy_box(loops.subspan(1), length, memory + index * loop.memory_stride, data);
  }
  return data;
}

template <typename Memory, typename Data>
void copy_piece(const ChunkPiece& piece, Memory* memory, Data* data) {
  if (!piece.loops.empty()) {
    const ChunkPiece::Block& block = piece.blocks.front();
    copy_box(std::span(piece.loops), block.length, memory + block.memory_offset, data);
    return;
  }
  for (const ChunkPiece::Block& block : piece.blocks) {
    copy_bytes(memory + block.memory_offset, data + block.data_offset, block.length);
  }
}

}  // namespace

void gather_piece(const ChunkPiece& piece, const void* memory, char* data) {
  copy_piece(piece, static_cast<const char*>(memory), data);
}

void scatter_piece(const ChunkPiece& piece, const char* data, void* memory) {
  copy_piece(piece, static_cast<char*>(memory), data);
}

PieceWriter::PieceWriter(const ChunkPiece& piece, void* memory)
    : row_bytes_(piece.blocks.front().length),
      loops_(piece.loops),
      memory_(static_cast<char*>(memory)),
      row_offset_(piece.blocks.front().memory_offset) {
  if (loops_.empty()) loops_.push_back({.count = 1});
  indexes_.resize(loops_.size());
}

void PieceWriter::append_bytes(std::string_view bytes) {
  while (!bytes.empty()) {
    char* const row = memory_ + row_offset_;
    if (written_row_bytes_ == 0 && bytes.size() >= 2 * size_t{row_bytes_}) {
      ChunkPiece::Loop loop = loops_.back();
      loop.count = std::min<size_t>(loop.count - indexes_.back(), bytes.size() / row_bytes_);
      copy_box({&loop, 1}, row_bytes_, row, bytes.data());
      bytes.remove_prefix(size_t{loop.count} * row_bytes_);
      advance_rows(loop.count);
      continue;
    }
    const size_t length = std::min<size_t>(bytes.size(), row_bytes_ - written_row_bytes_);
    copy_bytes(row + written_row_bytes_, bytes.data(), length);
    bytes.remove_prefix(length);
    written_row_bytes_ += length;
    if (written_row_bytes_ != row_bytes_) continue;
    written_row_bytes_ = 0;
    advance_rows(1);
  }
}

// `row_count` does not pass the end of the innermost loop.
void PieceWriter::advance_rows(uint32_t row_count) {
  for (size_t depth = loops_.size(); depth-- > 0; row_count = 1) {
    const ChunkPiece::Loop& loop = loops_[depth];
    if (indexes_[depth] + row_count < loop.count) {
      indexes_[depth] += row_count;
      row_offset_ += row_count * loop.memory_stride;
      return;
    }
    row_offset_ -= std::exchange(indexes_[depth], 0) * loop.memory_stride;
  }
}

}  // namespace epochstore::client
