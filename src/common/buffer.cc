#include "common/buffer.h"

#include <algorithm>
#include <cstdlib>
#include <new>

#include "common/coding.h"
#include "common/error.h"
#include "common/memory_reserve.h"

namespace epochstore {

Buffer Buffer::allocate(size_t size) {
  auto storage = std::make_shared_for_overwrite<char[]>(size);
  return {std::shared_ptr<char>(storage, storage.get()), size};
}

Buffer Buffer::allocate_aligned(size_t size) {
  do {
    if (void* storage = std::aligned_alloc(kDiskBlockBytes, round_up(size, kDiskBlockBytes))) {
      return {std::shared_ptr<char>(static_cast<char*>(storage), std::free), size};
    }
  } while (release_memory_reserve(size));
  throw std::bad_alloc();
}

Buffer Buffer::copy_from(std::string_view bytes) {
  Buffer buffer = allocate(bytes.size());
  write_bytes(buffer.data(), bytes);
  return buffer;
}

Buffer Buffer::slice(size_t offset, size_t size) const {
  EPOCHSTORE_CHECK(offset <= size_ && size <= size_ - offset);
  return {std::shared_ptr<char>(data_, data() + offset), size};
}

bool Buffer::try_extend(const Buffer& next) {
  if (data() + size_ != next.data() || data_.owner_before(next.data_) ||
      next.data_.owner_before(data_)) {
    return false;
  }
  size_ += next.size_;
  return true;
}

size_t get_total_size(const BufferList& buffers) {
  size_t size = 0;
  for (const Buffer& buffer : buffers) size += buffer.size();
  return size;
}

BufferList slice_buffers(const BufferList& buffers, size_t offset, size_t max_bytes) {
  BufferList slices;
  for (const Buffer& buffer : buffers) {
    const size_t skipped_bytes = std::min(offset, buffer.size());
    const size_t size = std::min(buffer.size() - skipped_bytes, max_bytes);
    if (size != 0) slices.push_back(buffer.slice(skipped_bytes, size));
    offset -= skipped_bytes;
    max_bytes -= size;
  }
  return slices;
}

Buffer concatenate_buffers(const BufferList& buffers) {
  if (buffers.size() == 1) return buffers.front();
  Buffer result = Buffer::allocate(get_total_size(buffers));
  char* output = result.data();
  for (const Buffer& buffer : buffers) output = std::copy_n(buffer.data(), buffer.size(), output);
  return result;
}

void fill_with_pattern(const Buffer& output, std::string_view pattern) {
  if (pattern.find_first_not_of('\0') == std::string_view::npos) {
    std::fill_n(output.data(), output.size(), 0);
    return;
  }
  size_t size = std::min(pattern.size(), output.size());
  std::copy_n(pattern.data(), size, output.data());
  for (; size < output.size(); size *= 2) {
    std::copy_n(output.data(), std::min(size, output.size() - size), output.data() + size);
  }
}

}  // namespace epochstore
