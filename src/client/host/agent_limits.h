#pragma once

#include <cstddef>
#include <cstdint>

// Divides an agent's `ulimit -v` and `ulimit -n` among its threads and processes. The agent
// inherits the hard limits of one rank, so every process of the job computes the same division.
namespace epochstore::client {

struct AgentLimits {
  uint64_t address_space_bytes = UINT64_MAX;
  uint64_t descriptor_count = UINT64_MAX;
  uint32_t expected_process_count = 1;

  // The shared memory of one process for its batches, and for the responses that it receives.
  size_t get_max_batch_pool_bytes() const;
  size_t get_response_pool_bytes() const;
  uint64_t get_max_process_count() const;
  // Returns how many of `requested_count` threads can each connect to all servers; at least 1.
  uint32_t limit_thread_count(uint32_t requested_count, size_t server_count) const;
  // The server connections of one of `thread_count` threads.
  uint64_t get_max_socket_count(uint32_t thread_count) const;
};

// `local_rank_count` is 0 if unknown.
AgentLimits read_agent_limits(uint32_t local_rank_count);

}  // namespace epochstore::client
