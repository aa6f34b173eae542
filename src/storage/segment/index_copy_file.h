#pragma once

#include <string>
#include <utility>

#include "storage/segment/store_context.h"

namespace epochstore::storage {

// The file of a segment's index copy (index_copy_format.h). The manifest does not list it. It is
// deleted when its last reference is released.
class IndexCopyFile {
 public:
  IndexCopyFile(StoreContext& context, std::string name)
      : context_(context), name_(std::move(name)) {}
  IndexCopyFile(const IndexCopyFile&) = delete;
  IndexCopyFile& operator=(const IndexCopyFile&) = delete;
  ~IndexCopyFile() {
    set_planned_bytes(0);
    if (may_exist_ && context_.on_release) context_.on_release({.name = name_, .size = size_});
  }

  const std::string& get_name() const { return name_; }
  uint64_t get_size() const { return size_; }
  bool may_exist() const { return may_exist_; }
  uint64_t get_planned_bytes() const { return planned_bytes_; }
  bool is_planned() const { return planned_bytes_ != 0; }
  // Keeps that much space from further data until the file is written.
  void set_planned_bytes(uint64_t byte_count) {
    context_.space.record_planned_bytes(std::exchange(planned_bytes_, byte_count), byte_count);
  }
  // Call before a write, or for a file that a restart has found.
  void set_size(uint64_t size) {
    may_exist_ = true;
    set_planned_bytes(0);
    context_.space.record_resize(std::exchange(size_, size), size);
  }
  void record_removal() {
    set_size(0);
    may_exist_ = false;
  }

  bool is_verified = false;  // This process has written or verified the file.

 private:
  StoreContext& context_;
  const std::string name_;
  uint64_t size_ = 0;
  uint64_t planned_bytes_ = 0;
  bool may_exist_ = false;
};

}  // namespace epochstore::storage
