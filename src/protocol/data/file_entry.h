#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "epochstore/status.h"
#include "epochstore/types.h"

// The index of a stored file tree: a key-value object with one entry per path.
namespace epochstore {

inline constexpr std::string_view kFileIndexObject = "_epochstore/files";
inline constexpr uint64_t kMaxFileBytes = uint64_t{1} << 48;

// A regular file, a directory or a symbolic link.
struct FileEntry {
  std::string path;   // Relative to the tree's root.
  uint32_t mode = 0;  // The type and the permission bits of st_mode.
  uint64_t size = 0;  // Of a regular file.
  int64_t modification_seconds = 0;
  uint32_t modification_nanoseconds = 0;
  std::string link_target;
  // Each of `tree_count` processes stored a tree of its own. Only with several trees can a path
  // occur twice.
  uint32_t tree_index = 0;
  uint32_t tree_count = 1;
  uint64_t checksum = 0;  // The sum of the blocks' hashes, or 0 if no process knew all of them.
  // Not stored: a directory that has no entry, and exists as the parent of one.
  bool is_implicit = false;
  // Not stored: a directory that has an entry, but was read only as the parent of a selected one.
  bool is_unselected = false;
};

KeyValuePair encode_file_entry(const FileEntry& entry);
// Refuses a path that is not strictly below the tree's root.
Result<FileEntry> decode_file_entry(const KeyValuePair& pair);

// Equal for entries with the same type and contents, whatever their permissions and times.
std::string encode_file_contents(const FileEntry& entry);

}  // namespace epochstore
