#pragma once

#include <sys/types.h>
#include <unistd.h>

#include <filesystem>
#include <string>
#include <string_view>
#include <utility>

#include "epochstore/status.h"

// Blocking file access for start-up and tools. Protocol code uses Disk instead.
namespace epochstore {

// Owns a file descriptor; a negative value means none.
class ScopedDescriptor {
 public:
  explicit ScopedDescriptor(int value = -1) : value_(value) {}
  ScopedDescriptor(ScopedDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  ScopedDescriptor& operator=(ScopedDescriptor&& other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~ScopedDescriptor() {
    if (is_open()) ::close(value_);
  }

  int get() const { return value_; }
  bool is_open() const { return value_ >= 0; }

 private:
  int value_;
};

// Fails with kNotFound if `path` does not exist.
Result<ScopedDescriptor> open_file(const std::filesystem::path& path, int flags, mode_t mode = 0);
// Reads until the end of the file. Fails with kLimitExceeded beyond `max_bytes`.
Result<std::string> read_whole_file(const std::filesystem::path& path, size_t max_bytes);
// The same, from the descriptor's current offset.
Result<std::string> read_all(int descriptor, size_t max_bytes, const std::string& description);
Status write_all(int descriptor, std::string_view bytes, std::string_view description);
// Durably replaces `path`; a concurrent reader sees the old or the new contents. A new file gets
// `mode`, and an existing one keeps its access rights, limited to `mode`.
Status replace_file(const std::filesystem::path& path, std::string_view contents, mode_t mode);
Status sync_directory(const std::filesystem::path& path);
Status ensure_directory(const std::filesystem::path& path);
// Asks the file system to put each new subdirectory into a block group of its own, as `chattr +T`
// does. It is a hint, which only ext4 supports.
void spread_subdirectories(const std::filesystem::path& path);
// Waits for an exclusive lock on the directory, which lasts as long as the result.
Result<ScopedDescriptor> lock_directory(const std::filesystem::path& path);
bool does_path_exist(const std::filesystem::path& path);
std::filesystem::path get_absolute_path(const std::filesystem::path& path);
// Returns `path` itself if it does not exist.
std::filesystem::path resolve_symbolic_links(const std::filesystem::path& path);

}  // namespace epochstore
