#include "client/host/agent_limits.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

namespace epochstore::client {
namespace {

// Above a process's read window. Responses that do not fit cross the socket instead.
constexpr size_t kMaxResponsePoolBytes = size_t{256} << 20;
// A thread's buffer pool, malloc arena and stack.
constexpr uint64_t kThreadAddressSpaceBytes = uint64_t{400} << 20;
constexpr uint32_t kMinExpectedProcessCount = 32;
constexpr uint64_t kDescriptorsPerProcess = 2;  // Its socket and its pidfd.
constexpr uint64_t kDescriptorsPerThread = 6;   // Its event loop, and memfds in transit.
// The standard streams, the listener, the main thread and its coordinator connections.
constexpr uint64_t kFixedDescriptorCount = 16;
constexpr uint64_t kMinSocketCount = 6;  // One group's members, for reads and for writes.

// Processes get half of the address space, and threads an eighth.
uint64_t get_process_address_space_bytes(const AgentLimits& limits) {
  return limits.address_space_bytes / 2 / limits.expected_process_count;
}

// Processes get a third of the descriptors.
uint64_t get_thread_descriptor_count(const AgentLimits& limits) {
  const uint64_t count = limits.descriptor_count - limits.descriptor_count / 3;
  return count - std::min(count, kFixedDescriptorCount);
}

uint64_t get_hard_limit(decltype(RLIMIT_AS) resource) {
  rlimit limit{};
  ::getrlimit(resource, &limit);
  return limit.rlim_max;
}

}  // namespace

size_t AgentLimits::get_max_batch_pool_bytes() const {
  return get_process_address_space_bytes(*this) - get_response_pool_bytes();
}

size_t AgentLimits::get_response_pool_bytes() const {
  return std::min<uint64_t>(get_process_address_space_bytes(*this) / 4, kMaxResponsePoolBytes);
}

uint64_t AgentLimits::get_max_process_count() const {
  return descriptor_count / 3 / kDescriptorsPerProcess;
}

uint32_t AgentLimits::limit_thread_count(uint32_t requested_count, size_t server_count) const {
  const uint64_t max_count =
      std::min(address_space_bytes / 8 / kThreadAddressSpaceBytes,
               get_thread_descriptor_count(*this) / (2 * server_count + kDescriptorsPerThread));
  return static_cast<uint32_t>(std::clamp<uint64_t>(max_count, 1, requested_count));
}

uint64_t AgentLimits::get_max_socket_count(uint32_t thread_count) const {
  const uint64_t count = get_thread_descriptor_count(*this) / thread_count;
  return std::max(count, kDescriptorsPerThread + kMinSocketCount) - kDescriptorsPerThread;
}

AgentLimits read_agent_limits(uint32_t local_rank_count) {
  const auto cpu_count = static_cast<uint32_t>(::sysconf(_SC_NPROCESSORS_ONLN));
  return {get_hard_limit(RLIMIT_AS), get_hard_limit(RLIMIT_NOFILE),
          local_rank_count != 0 ? local_rank_count : std::max(cpu_count, kMinExpectedProcessCount)};
}

}  // namespace epochstore::client
