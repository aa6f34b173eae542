#include "client/array/chunk_piece.h"

#include <algorithm>
#include <cstring>
#include <ranges>
#include <span>
#include <utility>

#include "common/prefetch.h"

namespace epochstore::client {
namespace {

constexpr uint32_t kCacheLineBytes = 64;
// The processor does not foresee the rows of a box, so each store would wait for memory. Loading
// them into the second-level cache this far ahead halves the cost of the copy.
constexpr uint32_t kPrefetchBytes = 4096;
constexpr uint32_t kPrefetchRowCount = 4;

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
    if (length == 1) return copy_rows<1>(loop, length, memory, data);
    if (length == 2) return copy_rows<2>(loop, length, memory, data);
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
    Memory* const element = memory + block.memory_offset;
    if (block.length == 8) {
      copy_bytes(element, data + block.data_offset, 8);
    } else if (block.length == 4) {
      copy_bytes(element, data + block.data_offset, 4);
    } else {
      copy_bytes(element, data + block.data_offset, block.length);
    }
  }
}

// Copies `range` of the data of a box. `memory` is its first block, which has `length` bytes.
char* gather_box_range(std::span<const ChunkPiece::Loop> loops, uint32_t length, const char* memory,
                       Run range, char* output) {
  if (loops.empty()) return std::copy_n(memory + range.offset, range.length, output);
  const int64_t stride = loops.front().memory_stride;
  uint32_t item_bytes = length;  // Of one iteration of the outermost loop.
  for (const ChunkPiece::Loop& loop : loops.subspan(1)) item_bytes *= loop.count;
  const auto gather_partial_item = [&](uint32_t offset, uint32_t byte_count) {
    output = gather_box_range(loops.subspan(1), length, memory, {offset, byte_count}, output);
    memory += stride;
    range.length -= byte_count;
  };
  memory += range.offset / item_bytes * stride;
  if (const uint32_t offset = range.offset % item_bytes; offset != 0) {
    gather_partial_item(offset, std::min(range.length, item_bytes - offset));
  }
  if (range.length >= item_bytes) {
    absl::InlinedVector<ChunkPiece::Loop, 4> whole_items(loops.begin(), loops.end());
    whole_items.front().count = range.length / item_bytes;
    output = copy_box(std::span<const ChunkPiece::Loop>(whole_items), length, memory, output);
    memory += whole_items.front().count * stride;
    range.length %= item_bytes;
  }
  if (range.length != 0) gather_partial_item(0, range.length);
  return output;
}

// Returns the distance from the first block of `piece` to the byte at `data_offset` of its data.
int64_t get_memory_offset(const ChunkPiece& piece, uint32_t data_offset) {
  if (piece.loops.empty()) return data_offset;
  const uint32_t row_bytes = piece.blocks.front().length;
  int64_t memory_offset = data_offset % row_bytes;
  uint32_t row_index = data_offset / row_bytes;
  for (const ChunkPiece::Loop& loop : piece.loops | std::views::reverse) {
    memory_offset += row_index % loop.count * loop.memory_stride;
    row_index /= loop.count;
  }
  return memory_offset;
}

}  // namespace

const char* PieceSource::operator()(std::span<const Run> ranges, char* output) const {
  if (ranges.front().length == piece_.byte_count) {
    copy_piece(piece_, memory_, output);
    return output;
  }
  if (piece_.blocks.size() != 1 && data_.empty()) {
    data_ = Buffer::allocate(piece_.byte_count);
    copy_piece(piece_, memory_, data_.data());
  }
  const ChunkPiece::Block& block = piece_.blocks.front();
  const char* const source = data_.empty() ? memory_ + block.memory_offset : data_.data();
  for (size_t index = 0; const Run& range : ranges) {
    // A short copy waits for each cache line that it writes, and the output is rarely cached.
    if (range.length < kPrefetchBytes) prefetch_bytes({output + kPrefetchBytes, range.length});
    // The processor does not foresee the cells of a fragment.
    const size_t lead_index = index++ + kPrefetchRowCount;
    if (lead_index < ranges.size() && ranges[lead_index].length < kPrefetchBytes) {
      const Run& lead = ranges[lead_index];
      prefetch_bytes({source + get_memory_offset(piece_, lead.offset),
                      std::min(lead.length, block.length) + kCacheLineBytes - 1});
    }
    output = gather_box_range(piece_.loops, block.length, source, range, output);
  }
  return source + get_memory_offset(piece_, ranges.back().get_end() - 1) + 1;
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
