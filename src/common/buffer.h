#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

namespace epochstore {

inline constexpr size_t kDiskBlockBytes = 4096;

// A reference-counted byte range. Copies and slices share the bytes, which must not change once
// they have been handed to the network or a disk. The reference count is thread-safe.
class Buffer {
 public:
  Buffer() = default;
  Buffer(std::shared_ptr<char> data, size_t size) : data_(std::move(data)), size_(size) {}

  // The contents are uninitialized.
  static Buffer allocate(size_t size);
  // Aligned to kDiskBlockBytes, as O_DIRECT requires.
  static Buffer allocate_aligned(size_t size);
  static Buffer copy_from(std::string_view bytes);

  char* data() const { return data_.get(); }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::string_view view() const { return {data(), size_}; }
  // The address modulo kDiskBlockBytes.
  size_t get_block_offset() const { return reinterpret_cast<uintptr_t>(data()) % kDiskBlockBytes; }
  Buffer slice(size_t offset, size_t size) const;
  // Extends this buffer over `next` if that follows it in the same allocation.
  bool try_extend(const Buffer& next);
  // Returns null unless the allocation has a deleter of this type.
  template <typename Deleter>
  Deleter* find_deleter() const {
    return std::get_deleter<Deleter>(data_);
  }

 private:
  std::shared_ptr<char> data_;
  size_t size_ = 0;
};

using BufferList = std::vector<Buffer>;

size_t get_total_size(const BufferList& buffers);
// Returns up to `max_bytes` of the concatenation of `buffers`, starting at `offset`.
BufferList slice_buffers(const BufferList& buffers, size_t offset, size_t max_bytes);
Buffer concatenate_buffers(const BufferList& buffers);
// Repeats `pattern`; an empty one gives zeros.
void fill_with_pattern(const Buffer& output, std::string_view pattern);

constexpr size_t round_down(size_t value, size_t multiple) { return value / multiple * multiple; }

constexpr uint64_t subtract_saturating(uint64_t left, uint64_t right) {
  return left > right ? left - right : 0;
}

constexpr size_t round_up(size_t value, size_t multiple) {
  return (value + multiple - 1) / multiple * multiple;
}

}  // namespace epochstore
