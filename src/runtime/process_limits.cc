#include "runtime/process_limits.h"

#include <fcntl.h>
#include <malloc.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <climits>

namespace epochstore {
namespace {

using Resource = decltype(RLIMIT_AS);

uint64_t get_soft_limit(Resource resource) {
  rlimit limit{};
  getrlimit(resource, &limit);
  return limit.rlim_cur;
}

uint64_t raise_soft_limit(Resource resource) {
  rlimit limit{};
  getrlimit(resource, &limit);
  const rlimit raised_limit{limit.rlim_max, limit.rlim_max};
  return setrlimit(resource, &raised_limit) == 0 ? limit.rlim_max : limit.rlim_cur;
}

}  // namespace

uint64_t get_descriptor_limit() { return get_soft_limit(RLIMIT_NOFILE); }

uint64_t get_address_space_limit() { return get_soft_limit(RLIMIT_AS); }

void raise_address_space_limit() { raise_soft_limit(RLIMIT_AS); }

uint64_t raise_descriptor_limit() { return raise_soft_limit(RLIMIT_NOFILE); }

void reserve_descriptor_table() {
  constexpr uint64_t kMaxReservedCount = 32'768;  // At 8 bytes each.
  const auto count = static_cast<int>(std::min(raise_descriptor_limit(), kMaxReservedCount));
  const int descriptor = fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, count - 1);
  if (descriptor >= 0) close(descriptor);
}

void retain_freed_memory(uint64_t retained_bytes) {
  constexpr int kMaxMmapThresholdBytes = 32 << 20;  // The largest value that glibc accepts.
  mallopt(M_MMAP_THRESHOLD, kMaxMmapThresholdBytes);
  mallopt(M_TRIM_THRESHOLD, static_cast<int>(std::min<uint64_t>(retained_bytes, INT_MAX)));
}

void release_freed_memory() { malloc_trim(0); }

}  // namespace epochstore
