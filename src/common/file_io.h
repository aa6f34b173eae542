#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "common/file.h"

namespace epochstore {

// Returns the names in ascending order.
Result<std::vector<std::string>> list_directory(const std::filesystem::path& path);
// Returns a file name that no other process chooses.
std::string generate_unique_name();

// Returns a hash of the inode number, the size and the times, which a write or a replacement
// changes.
uint64_t compute_file_version(const struct stat& status, uint64_t seed = 0);

// Makes the entry of `directory` durable, and those of its ancestors on the same file system.
Status sync_ancestors(const std::filesystem::path& directory);
// Asks the kernel to serve the next read from the disk.
void evict_cached_pages(const std::filesystem::path& path);
// Writes the file's own bytes again, and syncs them. After a failed writeback, Linux marks the
// pages as clean, so neither a read nor another fsync() shows that the disk lacks them.
Status rewrite_file(const std::filesystem::path& path);

// Unlike fchmod(), these accept an O_PATH descriptor. The first returns false with errno set.
bool set_mode(int descriptor, uint32_t mode);
void grant_owner_access(int descriptor);

// `path` is only for error messages in the following.

// Returns less than the size of `buffer` only at the end of the file.
Result<size_t> read_at(int descriptor, uint64_t offset, std::span<char> buffer,
                       const std::filesystem::path& path);
Status write_at(int descriptor, uint64_t offset, std::string_view bytes,
                const std::filesystem::path& path);
Status set_file_size(int descriptor, uint64_t size, const std::filesystem::path& path);
Status sync_file(int descriptor, const std::filesystem::path& path);
// Returns the write errors that a network file system reports only when a file is closed.
Status close_written_file(ScopedDescriptor file, const std::filesystem::path& path);

}  // namespace epochstore
