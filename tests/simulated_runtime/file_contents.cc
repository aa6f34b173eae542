#include "simulated_runtime/file_contents.h"

#include <algorithm>
#include <cstring>

#include "common/error.h"

namespace epochstore::simulation {

void FileContents::resize(size_t size) {
  if (const size_t tail_bytes = size % kDiskBlockBytes; size < size_ && tail_bytes != 0) {
    Block& block = get_exclusive_block(size / kDiskBlockBytes);
    std::fill(block.begin() + tail_bytes, block.end(), 0);
  }
  size_ = size;
  blocks_.resize(round_up(size, kDiskBlockBytes) / kDiskBlockBytes);
}

void FileContents::write_bytes(size_t offset, std::string_view bytes) {
  resize(std::max(size_, offset + bytes.size()));
  while (!bytes.empty()) {
    const size_t index = offset / kDiskBlockBytes;
    const size_t block_offset = offset % kDiskBlockBytes;
    const size_t byte_count = std::min(bytes.size(), kDiskBlockBytes - block_offset);
    if (byte_count == kDiskBlockBytes) blocks_[index] = std::make_shared_for_overwrite<Block>();
    std::memcpy(get_exclusive_block(index).data() + block_offset, bytes.data(), byte_count);
    offset += byte_count;
    bytes.remove_prefix(byte_count);
  }
}

void FileContents::write_contents(size_t offset, const FileContents& source) {
  EPOCHSTORE_CHECK(offset % kDiskBlockBytes == 0);
  resize(std::max(size_, offset + source.size_));
  const size_t block_count = source.size_ / kDiskBlockBytes;
  std::copy_n(source.blocks_.begin(), block_count, blocks_.begin() + offset / kDiskBlockBytes);
  const size_t shared_bytes = block_count * kDiskBlockBytes;
  write_bytes(offset + shared_bytes, source.read_bytes(shared_bytes, kDiskBlockBytes));
}

void FileContents::copy_bytes(size_t offset, std::span<char> destination) const {
  EPOCHSTORE_CHECK(offset + destination.size() <= size_);
  while (!destination.empty()) {
    const size_t block_offset = offset % kDiskBlockBytes;
    const size_t byte_count = std::min(destination.size(), kDiskBlockBytes - block_offset);
    if (const auto& block = blocks_[offset / kDiskBlockBytes]) {
      std::memcpy(destination.data(), block->data() + block_offset, byte_count);
    } else {
      std::memset(destination.data(), 0, byte_count);
    }
    offset += byte_count;
    destination = destination.subspan(byte_count);
  }
}

std::string FileContents::read_bytes(size_t offset, size_t size) const {
  offset = std::min(offset, size_);
  std::string bytes(std::min(size, size_ - offset), '\0');
  copy_bytes(offset, bytes);
  return bytes;
}

FileContents::Block& FileContents::get_exclusive_block(size_t index) {
  std::shared_ptr<Block>& block = blocks_[index];
  if (!block) block = std::make_shared<Block>();
  if (block.use_count() > 1) block = std::make_shared<Block>(*block);
  return *block;
}

}  // namespace epochstore::simulation
