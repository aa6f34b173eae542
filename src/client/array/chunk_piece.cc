#include "client/array/chunk_piece.h"

#include <algorithm>
#include <cstring>
#include <span>
#include <utility>

namespace epochstore::client {
namespace {

constexpr uint32_t kCacheLineBytes = 64;
// The processor does not foresee the rows of a box, so each store would wait for memory. Loading
// them into the second-level cache this far ahead halves the cost of the copy.
constexpr uint32_t kPrefetchBytes = 4096;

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
    : memory_(static_cast<char*>(memory)),
      row_bytes_(piece.blocks.front().length),
      loops_(piece.loops) {
  if (loops_.empty()) loops_.push_back({.count = 1});
  write_cursor_.indexes.resize(loops_.size());
  write_cursor_.row_offset = piece.blocks.front().memory_offset;
  prefetch_cursor_ = write_cursor_;
  if (row_bytes_ >= kCacheLineBytes) prefetch_bytes(std::min(kPrefetchBytes, piece.byte_count));
}

void PieceWriter::append_bytes(std::string_view bytes) {
  while (!bytes.empty()) {
    if (row_bytes_ < kCacheLineBytes && write_cursor_.column == 0 && bytes.size() >= row_bytes_) {
      ChunkPiece::Loop loop = loops_.back();
      loop.count =
          std::min<size_t>(loop.count - write_cursor_.indexes.back(), bytes.size() / row_bytes_);
      copy_box({&loop, 1}, row_bytes_, memory_ + write_cursor_.row_offset, bytes.data());
      bytes.remove_prefix(size_t{loop.count} * row_bytes_);
      advance_rows(write_cursor_, loop.count);
      continue;
    }
    const std::span<char> output =
        advance_bytes(write_cursor_, std::min<size_t>(bytes.size(), kPrefetchBytes / 4));
    if (row_bytes_ >= kCacheLineBytes) prefetch_bytes(output.size());
    copy_bytes(output.data(), bytes.data(), output.size());
    bytes.remove_prefix(output.size());
  }
}

void PieceWriter::prefetch_bytes(size_t byte_count) {
  while (byte_count != 0) {
    const std::span<char> bytes = advance_bytes(prefetch_cursor_, byte_count);
    for (size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes) {
      __builtin_prefetch(&bytes[offset], /*rw=*/0, /*locality=*/2);
    }
    __builtin_prefetch(&bytes.back(), /*rw=*/0, /*locality=*/2);
    byte_count -= bytes.size();
  }
}

std::span<char> PieceWriter::advance_bytes(Cursor& cursor, size_t max_bytes) const {
  const std::span bytes(memory_ + cursor.row_offset + cursor.column,
                        std::min<size_t>(max_bytes, row_bytes_ - cursor.column));
  cursor.column += bytes.size();
  if (cursor.column == row_bytes_) {
    cursor.column = 0;
    advance_rows(cursor, 1);
  }
  return bytes;
}

// `row_count` does not pass the end of the innermost loop.
void PieceWriter::advance_rows(Cursor& cursor, uint32_t row_count) const {
  for (size_t depth = loops_.size(); depth-- > 0; row_count = 1) {
    const ChunkPiece::Loop& loop = loops_[depth];
    if (cursor.indexes[depth] + row_count < loop.count) {
      cursor.indexes[depth] += row_count;
      cursor.row_offset += row_count * loop.memory_stride;
      return;
    }
    cursor.row_offset -= std::exchange(cursor.indexes[depth], 0) * loop.memory_stride;
  }
}

}  // namespace epochstore::client
