#include "common/system_calls.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/syscall.h>

#include <array>
#include <charconv>
#include <string_view>

namespace epochstore {
namespace {

// Old kernel headers lack the number, which is the same on every supported architecture.
constexpr int kPidfdOpenSystemCall = 434;

}  // namespace

bool close_descriptors_from(int first_descriptor) {
  ::close(first_descriptor);  // Makes room in a full descriptor table.
  const ScopedDescriptor directory(::open("/proc/self/fd", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open()) return false;
  alignas(dirent64) std::array<char, 4096> entries;
  while (true) {
    const ssize_t byte_count =
        ::syscall(SYS_getdents64, directory.get(), entries.data(), entries.size());
    if (byte_count <= 0) return byte_count == 0;
    for (ssize_t offset = 0; offset < byte_count;) {
      const auto* entry = reinterpret_cast<const dirent64*>(entries.data() + offset);
      offset += entry->d_reclen;
      const std::string_view name = entry->d_name;
      int descriptor = -1;
      std::from_chars(name.begin(), name.end(), descriptor);
      if (descriptor >= first_descriptor && descriptor != directory.get()) ::close(descriptor);
    }
  }
}

ScopedDescriptor open_pidfd(pid_t pid) {
  return ScopedDescriptor(static_cast<int>(::syscall(kPidfdOpenSystemCall, pid, 0)));
}

}  // namespace epochstore
