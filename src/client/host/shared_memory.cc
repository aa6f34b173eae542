#include "client/host/shared_memory.h"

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

// The kernel maps a huge page only at a multiple of its size.
Result<Buffer> map_aligned(size_t size, int protection, int flags, int descriptor) {
  const size_t reserved_bytes = size + kHugePageBytes;
  void* const start =
      ::mmap(nullptr, reserved_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) return make_system_error(errno, "reserve address space");
  const Buffer reservation(
      {static_cast<char*>(start), [=](char* address) { ::munmap(address, reserved_bytes); }},
      reserved_bytes);
  ::madvise(start, reserved_bytes, MADV_DONTFORK);
  const auto address = reinterpret_cast<uintptr_t>(start);
  Buffer memory = reservation.slice(round_up(address, kHugePageBytes) - address, size);
  if (::mmap(memory.data(), size, protection, flags | MAP_FIXED, descriptor, 0) == MAP_FAILED) {
    return make_system_error(errno, "map memory");
  }
  ::madvise(memory.data(), size, MADV_DONTFORK);
  // A core dump would allocate every page.
  ::madvise(memory.data(), size, MADV_DONTDUMP);
  return memory;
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
  return map_aligned(size, is_writable ? PROT_READ | PROT_WRITE : PROT_READ, MAP_SHARED,
                     descriptor);
}

Result<Buffer> map_private_memory(size_t byte_count) {
  Result<Buffer> memory =
      map_aligned(byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1);
  if (memory.is_ok()) ::madvise(memory->data(), byte_count, MADV_HUGEPAGE);
  return memory;
}

std::optional<uint64_t> find_buffer_offset(const Buffer& mapping, const Buffer& buffer) {
  if (std::less()(buffer.data(), mapping.data()) ||
      std::greater_equal()(buffer.data(), mapping.data() + mapping.size())) {
    return std::nullopt;
  }
  return static_cast<uint64_t>(buffer.data() - mapping.data());
}

}  // namespace epochstore::client
