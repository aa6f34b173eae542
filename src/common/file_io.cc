#include "common/file_io.h"

#include <fcntl.h>

#include <algorithm>
#include <cerrno>
#include <random>

#include "common/coding.h"
#include "common/error.h"
#include "common/hash.h"

namespace epochstore {

namespace fs = std::filesystem;

Result<std::vector<std::string>> list_directory(const fs::path& path) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(path, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error == std::errc::no_such_file_or_directory) {
    return make_error(ErrorCode::kNotFound, "directory {} does not exist", path.native());
  }
  if (error) return make_system_error(error.value(), "list " + path.native());
  std::ranges::sort(names);
  return names;
}

std::string generate_unique_name() {
  std::random_device device;
  return fmt::format("{:016x}", std::uniform_int_distribution<uint64_t>()(device));
}

uint64_t compute_file_version(const struct stat& status, uint64_t seed) {
  std::string bytes;
  append_fixed(bytes, uint64_t{status.st_ino});
  for (const int64_t field : {status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec,
                              status.st_ctim.tv_sec, status.st_ctim.tv_nsec}) {
    append_fixed(bytes, field);
  }
  return compute_hash64(bytes, seed);
}

Status sync_ancestors(const fs::path& directory) {
  std::error_code error;
  fs::path path = fs::canonical(directory, error);
  if (error) return make_system_error(error.value(), "resolve " + directory.native());
  for (; path.has_relative_path(); path = path.parent_path()) {
    // A directory that this user cannot write has no entry of theirs, and a sync needs read access.
    if (::access(path.parent_path().c_str(), R_OK | W_OK) != 0) break;
    struct stat status{};
    struct stat parent_status{};
    if (::stat(path.c_str(), &status) != 0 ||
        ::stat(path.parent_path().c_str(), &parent_status) != 0) {
      return make_system_error(errno, "stat " + path.native());
    }
    if (status.st_dev != parent_status.st_dev) break;
    RETURN_IF_ERROR(sync_directory(path.parent_path()));
  }
  return {};
}

void evict_cached_pages(const fs::path& path) {
  const auto file = open_file(path, O_RDONLY);
  if (file.is_ok()) ::posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
}

Status rewrite_file(const fs::path& path) {
  const auto file = open_file(path, O_RDWR | O_NOFOLLOW);
  RETURN_IF_ERROR(file);
  std::string buffer(size_t{1} << 20, '\0');
  for (uint64_t offset = 0;; offset += buffer.size()) {
    const auto size = read_at(file->get(), offset, buffer, path);
    RETURN_IF_ERROR(size);
    RETURN_IF_ERROR(write_all(file->get(), {buffer.data(), *size}, path.native()));
    if (*size < buffer.size()) return sync_file(file->get(), path);
  }
}

bool set_mode(int descriptor, uint32_t mode) {
  return ::chmod(fmt::format("/proc/self/fd/{}", descriptor).c_str(), mode) == 0;
}

void grant_owner_access(int descriptor) {
  struct stat status{};
  if (::fstat(descriptor, &status) == 0 && (status.st_mode & S_IRWXU) != S_IRWXU) {
    set_mode(descriptor, (status.st_mode & ALLPERMS) | S_IRWXU);
  }
}

Result<size_t> read_at(int descriptor, uint64_t offset, std::span<char> buffer,
                       const fs::path& path) {
  size_t size = 0;
  while (size < buffer.size()) {
    const ssize_t count =
        ::pread(descriptor, &buffer[size], buffer.size() - size, static_cast<off_t>(offset + size));
    if (count == 0) break;
    if (count < 0 && errno != EINTR) return make_system_error(errno, "read " + path.native());
    if (count > 0) size += static_cast<size_t>(count);
  }
  return size;
}

Status write_at(int descriptor, uint64_t offset, std::string_view bytes, const fs::path& path) {
  if (::lseek(descriptor, static_cast<off_t>(offset), SEEK_SET) < 0) {
    return make_system_error(errno, "seek in " + path.native());
  }
  return write_all(descriptor, bytes, path.native());
}

Status set_file_size(int descriptor, uint64_t size, const fs::path& path) {
  if (::ftruncate(descriptor, static_cast<off_t>(size)) == 0) return {};
  return make_system_error(errno, "resize " + path.native());
}

Status sync_file(int descriptor, const fs::path& path) {
  return ::fsync(descriptor) == 0 ? Status() : make_system_error(errno, "sync " + path.native());
}

Status close_written_file(ScopedDescriptor file, const fs::path& path) {
  // Linux flushes on the close of every duplicate.
  const int duplicate = ::dup(file.get());
  if (duplicate >= 0 && ::close(duplicate) == 0) return {};
  return make_system_error(errno, "write " + path.native());
}

}  // namespace epochstore
