#include "client/files/fetch_locks.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <cerrno>

#include "common/hash.h"

// Each lock is one byte of an empty file. That is never deleted, and is not in the output
// directory, whose file system may have no locks, or share them among all hosts.
namespace epochstore::files {

FetchLocks::FetchLocks(int directory_descriptor) {
  auto file = open_file(fmt::format("/dev/shm/epochstore-fetch-locks-{}", ::geteuid()),
                        O_RDWR | O_CREAT | O_NOFOLLOW | O_NONBLOCK, 0600);
  struct stat status{};
  // Another user could hold the locks of their file forever.
  if (!file.is_ok() || ::fstat(file->get(), &status) != 0 || status.st_uid != ::geteuid() ||
      ::fstat(directory_descriptor, &status) != 0) {
    return;
  }
  file_ = *std::move(file);
  directory_hash_ = compute_hash64(std::to_string(status.st_ino), status.st_dev);
}

bool FetchLocks::try_lock(std::string_view path) const {
  return set_lock(path, F_WRLCK) || (errno != EAGAIN && errno != EACCES);
}

void FetchLocks::unlock(std::string_view path) const { set_lock(path, F_UNLCK); }

bool FetchLocks::set_lock(std::string_view path, int16_t type) const {
  const struct flock range{
      .l_type = type,
      .l_whence = SEEK_SET,
      .l_start = static_cast<off_t>(compute_hash64(path, directory_hash_) >> 2),
      .l_len = 1};
  return ::fcntl(file_.get(), F_OFD_SETLK, &range) == 0;
}

}  // namespace epochstore::files
