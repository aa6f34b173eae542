#include "client/array/chunk_piece.h"

#include <cstring>
#include <span>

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

}  // namespace epochstore::client
