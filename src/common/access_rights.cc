#include "common/access_rights.h"

#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cerrno>
#include <vector>

namespace epochstore {
namespace {

// If `path` has no list, this removes the one that the new file has inherited from its directory.
bool copy_access_control_list(const char* path, int descriptor) {
  constexpr const char* kName = "system.posix_acl_access";
  std::vector<char> list(XATTR_SIZE_MAX);
  const ssize_t size = ::getxattr(path, kName, list.data(), list.size());
  if (size >= 0)
    return ::fsetxattr(descriptor, kName, list.data(), static_cast<size_t>(size), 0) == 0;
  if (errno != ENODATA) return errno == ENOTSUP;
  return ::fremovexattr(descriptor, kName) == 0 || errno == ENODATA;
}

}  // namespace

bool copy_access_rights(const char* path, int descriptor, mode_t max_mode) {
  struct stat status{};
  if (::stat(path, &status) != 0) return false;
  // Only root can keep another user as the owner.
  const bool has_group = ::fchown(descriptor, status.st_uid, status.st_gid) == 0 ||
                         ::fchown(descriptor, static_cast<uid_t>(-1), status.st_gid) == 0;
  mode_t mode = status.st_mode & max_mode;
  if (!has_group || !copy_access_control_list(path, descriptor)) {
    const mode_t common_bits = (mode >> 3) & mode & S_IRWXO;
    mode = (mode & S_IRWXU) | common_bits << 3 | common_bits;
  }
  return ::fchmod(descriptor, mode) == 0;
}

}  // namespace epochstore
