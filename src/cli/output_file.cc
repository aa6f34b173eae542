#include "cli/output_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>
#include <fstream>
#include <iostream>
#include <random>

#include "common/access_rights.h"
#include "common/error.h"
#include "common/file.h"

namespace epochstore::cli {
namespace {

namespace fs = std::filesystem;
using WriteFunction = std::function<Status(std::ostream&)>;

Status write_file(const fs::path& path, const std::string& description,
                  const WriteFunction& write) {
  std::ofstream file(path, std::ios::binary);
  if (!file) return make_system_error(errno, "open " + description);
  Status status = write(file);
  if (file.flush()) file.close();
  return file ? status : make_system_error(errno, "write " + description);
}

// Also follows a link to a file that does not exist yet.
fs::path follow_links(fs::path path) {
  constexpr int kMaxLinkCount = 40;
  std::error_code error;
  for (int count = 0; count < kMaxLinkCount && fs::is_symlink(path, error); ++count) {
    path = path.parent_path() / fs::read_symlink(path, error);
  }
  return path;
}

}  // namespace

Status write_output(const std::string& path, const WriteFunction& write) {
  // Opening /dev/stdout would truncate a file to which the shell appends.
  if (path == "-" || path == "/dev/stdout") {
    Status status = write(std::cout);
    return std::cout.flush() ? status : make_system_error(errno, "write standard output");
  }
  struct stat previous{};
  const bool exists = ::stat(path.c_str(), &previous) == 0;
  if (exists && (!S_ISREG(previous.st_mode) || path.starts_with("/dev/fd/"))) {
    return write_file(path, path, write);
  }
  if (exists && ::access(path.c_str(), W_OK) != 0) return make_system_error(errno, "open " + path);

  const fs::path target = follow_links(path);
  const fs::path temporary_path =
      target.parent_path() /
      fmt::format(".epochstore-{}-{:08x}", ::getpid(), std::random_device()());
  const mode_t mode = exists ? 0600 : 0666;
  const ScopedDescriptor file(
      ::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  if (!file.is_open()) return make_system_error(errno, "open " + path);
  const absl::Cleanup remove_temporary_file = [&] { ::unlink(temporary_path.c_str()); };
  RETURN_IF_ERROR(write_file(temporary_path, path, write));
  if ((exists && !copy_access_rights(target.c_str(), file.get())) || ::fsync(file.get()) != 0 ||
      ::rename(temporary_path.c_str(), target.c_str()) != 0) {
    return make_system_error(errno, "write " + path);
  }
  return {};
}

}  // namespace epochstore::cli
