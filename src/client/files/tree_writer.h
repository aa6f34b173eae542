#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "client/files/file_format.h"
#include "common/file.h"

namespace epochstore::files {

// The file operations of a download. It follows no symbolic link below the output directory, so
// neither a stored link nor one that was there before leads out of it. A `temporary_name` is in the
// same directory as its entry. Thread-safe.
class TreeWriter {
 public:
  // `root` is `directory`, which `process_count` processes may fill at once.
  TreeWriter(std::filesystem::path directory, ScopedDescriptor root, uint32_t process_count)
      : directory_(std::move(directory)), root_(std::move(root)), process_count_(process_count) {}

  // Returns whether the path exists, and fails if it has another type, size or link target.
  Result<bool> check_existing_entry(const FileEntry& entry) const;
  Result<std::string> read_existing_block(const FileBlock& block) const;
  Status make_existing_error(const FileEntry& entry) const;

  // Gives a new directory its stored mode, and full access for its owner. An existing one only
  // loses the access for other users that the stored mode lacks.
  Status create_directory(const FileEntry& entry) const;
  // An inherited setgid bit stays, so that files get the group of the output directory.
  Status set_directory_mode(const FileEntry& entry, uint32_t added_bits) const;
  // These make the directory's entries durable, unless it is unreadable or cannot be synced.
  Status sync_directory(const FileEntry& entry) const;
  Status sync_root() const;

  // No later step creates the file: if it is deleted meanwhile, its blocks must not become holes.
  Status create_temporary_file(const FileEntry& entry, const std::string& temporary_name) const;
  Status write_block(const FileBlock& block, const std::string& temporary_name,
                     std::string_view bytes) const;
  // Sets the time and the mode, but leaves the file readable, or creates the symbolic link.
  Status finish_temporary_file(const FileEntry& entry, const std::string& temporary_name) const;
  // Makes the contents, the mode and the time durable.
  Status sync_temporary_file(const FileEntry& entry, const std::string& temporary_name) const;
  // Gives the file its own name, or returns false if that exists. The temporary name may remain.
  Result<bool> publish_file(const FileEntry& entry, const std::string& temporary_name) const;
  // Ignores errors.
  Status remove_temporary_file(const FileEntry& entry, const std::string& temporary_name) const;

 private:
  // Gets an entry's parent directory and its name. Returns false with errno set.
  using Operation = std::function<bool(int, const char*)>;

  // Sets the mode that `compute_mode` returns for the directory's current one.
  Status change_directory_mode(const FileEntry& entry,
                               const std::function<uint32_t(uint32_t)>& compute_mode) const;
  // Opens the entry's own name if `temporary_name` is empty.
  Result<ScopedDescriptor> open_entry(const FileEntry& entry, const std::string& temporary_name,
                                      int flags) const;
  // Sets `error_number`, if given, to the errno of a failure.
  Status run_in_parent(const FileEntry& entry, std::string_view verb, const Operation& operation,
                       int* error_number = nullptr) const;
  Status try_in_parent(const FileEntry& entry, std::string_view verb, const Operation& operation,
                       bool should_grant_access, int& error_number) const;

  const std::filesystem::path directory_;
  const ScopedDescriptor root_;
  const uint32_t process_count_;
};

}  // namespace epochstore::files
