#include "client/agent/shared_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <cerrno>
#include <fstream>

#include "common/error.h"
#include "runtime/process_limits.h"

namespace epochstore::client {
namespace {

// A larger file would raise SIGXFSZ.
Status check_file_size(size_t byte_count) {
  if (rlimit limit{}; ::getrlimit(RLIMIT_FSIZE, &limit) == 0 && limit.rlim_cur < byte_count) {
    return make_error(ErrorCode::kLimitExceeded,
                      "shared memory of {} bytes exceeds `ulimit -f` of {} bytes", byte_count,
                      limit.rlim_cur);
  }
  return {};
}

Status check_address_space(size_t byte_count) {
  const uint64_t limit = get_address_space_limit();
  if (limit == RLIM_INFINITY) return {};
  uint64_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count;
  const uint64_t used_bytes = page_count * static_cast<uint64_t>(::sysconf(_SC_PAGESIZE));
  if (used_bytes + byte_count <= limit - limit / 8) return {};
  return make_error(
      ErrorCode::kLimitExceeded,
      "shared memory of {} bytes does not fit `ulimit -v` of {} bytes, of which {} are in use",
      byte_count, limit, used_bytes);
}

}  // namespace

Status allocate_file_space(int descriptor, size_t byte_count) {
  RETURN_IF_ERROR(check_file_size(byte_count));
  const int error_number = ::posix_fallocate(descriptor, 0, static_cast<off_t>(byte_count));
  return error_number == 0 ? Status() : make_system_error(error_number, "allocate shared memory");
}

Result<ScopedDescriptor> create_shared_memory(size_t byte_count) {
  RETURN_IF_ERROR(check_file_size(byte_count));
  ScopedDescriptor descriptor(::memfd_create("epochstore", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!descriptor.is_open() || ::ftruncate(descriptor.get(), static_cast<off_t>(byte_count)) != 0 ||
      ::fcntl(descriptor.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW) != 0) {
    return make_system_error(errno, "create shared memory");
  }
  return descriptor;
}

Result<Buffer> map_shared_memory(int descriptor, bool is_writable) {
  struct stat file_status{};
  if (::fstat(descriptor, &file_status) != 0) return make_system_error(errno, "stat shared memory");
  const auto size = static_cast<size_t>(file_status.st_size);
  RETURN_IF_ERROR(check_address_space(size));
  void* const address = ::mmap(nullptr, size, is_writable ? PROT_READ | PROT_WRITE : PROT_READ,
                               MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) return make_system_error(errno, "map shared memory");
  ::madvise(address, size, MADV_DONTFORK);
  // A core dump would allocate every page.
  ::madvise(address, size, MADV_DONTDUMP);
  return Buffer({static_cast<char*>(address), [size](char* start) { ::munmap(start, size); }},
                size);
}

}  // namespace epochstore::client
