#include "common/file.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>
#include <cstdlib>

#include "common/access_rights.h"
#include "common/error.h"

namespace epochstore {
namespace {

Status write_and_rename(int descriptor, const std::string& temporary_path,
                        const std::filesystem::path& path, std::string_view contents, mode_t mode) {
  RETURN_IF_ERROR(write_all(descriptor, contents, path.native()));
  const bool has_mode = does_path_exist(path) ? copy_access_rights(path.c_str(), descriptor, mode)
                                              : ::fchmod(descriptor, mode) == 0;
  if (!has_mode || ::fsync(descriptor) != 0 ||
      ::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_system_error(errno, "write " + path.native());
  }
  return {};
}

}  // namespace

Result<ScopedDescriptor> open_file(const std::filesystem::path& path, int flags, mode_t mode) {
  ScopedDescriptor file(::open(path.c_str(), flags | O_CLOEXEC, mode));
  if (file.is_open()) return file;
  const int error_number = errno;
  Status error = make_system_error(error_number, "open " + path.native());
  return error_number == ENOENT ? Status(ErrorCode::kNotFound, error.message()) : error;
}

Result<std::string> read_whole_file(const std::filesystem::path& path, size_t max_bytes) {
  const auto file = open_file(path, O_RDONLY);
  RETURN_IF_ERROR(file);
  return read_all(file->get(), max_bytes, path.native());
}

Result<std::string> read_all(int descriptor, size_t max_bytes, const std::string& description) {
  std::string contents;
  std::array<char, 65536> block;
  while (contents.size() <= max_bytes) {
    const ssize_t byte_count = ::read(descriptor, block.data(), block.size());
    if (byte_count == 0) return contents;
    if (byte_count > 0) {
      contents.append(block.data(), static_cast<size_t>(byte_count));
    } else if (errno != EINTR) {
      return make_system_error(errno, "read " + description);
    }
  }
  return make_error(ErrorCode::kLimitExceeded, "{} is larger than the limit of {} bytes",
                    description, max_bytes);
}

Status write_all(int descriptor, std::string_view bytes, std::string_view description) {
  while (!bytes.empty()) {
    const ssize_t byte_count = ::write(descriptor, bytes.data(), bytes.size());
    if (byte_count >= 0) {
      bytes.remove_prefix(static_cast<size_t>(byte_count));
    } else if (const int error_number = errno; error_number != EINTR) {
      return make_system_error(error_number, fmt::format("write {}", description));
    }
  }
  return {};
}

Status replace_file(const std::filesystem::path& path, std::string_view contents, mode_t mode) {
  std::string temporary_path = path.native() + ".XXXXXX";
  const ScopedDescriptor file(::mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.is_open()) return make_system_error(errno, "create " + path.native());
  if (Status status = write_and_rename(file.get(), temporary_path, path, contents, mode);
      !status.is_ok()) {
    ::unlink(temporary_path.c_str());
    return status;
  }
  return sync_directory(get_absolute_path(path).parent_path());
}

Status sync_directory(const std::filesystem::path& path) {
  const auto directory = open_file(path, O_RDONLY | O_DIRECTORY);
  RETURN_IF_ERROR(directory);
  if (::fsync(directory->get()) != 0) return make_system_error(errno, "sync " + path.native());
  return {};
}

Status ensure_directory(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  return error ? make_system_error(error.value(), "create directory " + path.native()) : Status();
}

void spread_subdirectories(const std::filesystem::path& path) {
  const auto directory = open_file(path, O_RDONLY | O_DIRECTORY);
  int flags = 0;
  if (!directory.is_ok() || ::ioctl(directory->get(), FS_IOC_GETFLAGS, &flags) != 0) return;
  flags |= FS_TOPDIR_FL;
  ::ioctl(directory->get(), FS_IOC_SETFLAGS, &flags);
}

Result<ScopedDescriptor> lock_directory(const std::filesystem::path& path) {
  auto directory = open_file(path, O_RDONLY | O_DIRECTORY);
  RETURN_IF_ERROR(directory);
  while (::flock(directory->get(), LOCK_EX) != 0) {
    if (errno != EINTR) return make_system_error(errno, "lock " + path.native());
  }
  return directory;
}

bool does_path_exist(const std::filesystem::path& path) {
  return ::access(path.c_str(), F_OK) == 0;
}

std::filesystem::path get_absolute_path(const std::filesystem::path& path) {
  std::error_code error;
  const auto absolute_path = std::filesystem::absolute(path, error);
  if (error) return path;
  // The last component stays, so that a symbolic link to a config keeps its own directory.
  const auto parent = std::filesystem::weakly_canonical(absolute_path.parent_path(), error);
  return error ? absolute_path : parent / absolute_path.filename();
}

std::filesystem::path resolve_symbolic_links(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::path target = std::filesystem::canonical(path, error);
  return error ? path : target;
}

}  // namespace epochstore
