#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace epochstore::storage {

// A segment's disk::Directory in contiguous memory. A lookup searches the directory of every
// segment, and the message would cost three dependent CPU cache misses per comparison.
class IndexDirectory {
 public:
  struct Block {
    std::string_view last_key;
    std::string_view filter;
    uint64_t offset = 0;  // From the start of the index.
    uint64_t checksum = 0;
    uint32_t size = 0;
  };

  // Returns null if `encoded` is malformed.
  static std::shared_ptr<const IndexDirectory> decode(std::string_view encoded);

  IndexDirectory() = default;
  IndexDirectory(const IndexDirectory&) = delete;
  IndexDirectory& operator=(const IndexDirectory&) = delete;

  std::span<const Block> get_blocks() const { return blocks_; }
  const Block& get_block(int index) const { return blocks_[static_cast<size_t>(index)]; }
  int get_block_count() const { return static_cast<int>(blocks_.size()); }
  // Returns the first block from `first_index` on that has a key at or above `sort_key`, or the
  // block count.
  int find_block(std::string_view sort_key, int first_index = 0) const;
  size_t get_memory_bytes() const {
    return bytes_.size() + blocks_.size() * (sizeof(Block) + sizeof(uint64_t));
  }

 private:
  std::string bytes_;  // All last keys, then all filters.
  std::vector<Block> blocks_;
  std::vector<uint64_t> key_words_;  // The first word of each last key, which has its group.
};

}  // namespace epochstore::storage
