#pragma once

#include <array>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/buffer.h"

namespace epochstore::simulation {

// The bytes of a simulated file, in copy-on-write blocks. The current and the durable version of a
// file and its unsynced writes therefore share their memory, and unwritten ranges need none.
class FileContents {
 public:
  FileContents() = default;
  explicit FileContents(std::string_view bytes) { write_bytes(0, bytes); }

  size_t get_size() const { return size_; }
  // Added bytes are zero.
  void resize(size_t size);

  // Both functions extend the file as needed.
  void write_bytes(size_t offset, std::string_view bytes);
  // `offset` is a multiple of kDiskBlockBytes.
  void write_contents(size_t offset, const FileContents& source);

  // The range is within the file.
  void copy_bytes(size_t offset, std::span<char> destination) const;
  // Returns fewer than `size` bytes at the end of the file.
  std::string read_bytes(size_t offset, size_t size) const;

 private:
  using Block = std::array<char, kDiskBlockBytes>;

  Block& get_exclusive_block(size_t index);

  size_t size_ = 0;
  std::vector<std::shared_ptr<Block>> blocks_;  // A null block, and all bytes past size_, are zero.
};

}  // namespace epochstore::simulation
