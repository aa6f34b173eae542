#pragma once

#include <sys/types.h>

#include "benchmarks/real_size/options.h"
#include "common/file.h"

namespace epochstore::rank_benchmark {

enum class Phase : uint8_t {
  kAllocate,
  kCopyMemory,  // One memcpy of the state.
  kSendTcp,     // The state passes once through a loopback connection.
  kStoreTcp,    // The same, but into buffers as large as a server's, where it is hashed.
  kGenerate,
  kTouchFreeMemory,
  kOpenContainer,
  kWrite,
  kClear,
  kRestart,
  kVerify,
};

// The driver sends a Command to every rank, and each answers with a Reply, or exits after an error.
struct Command {
  Phase phase = Phase::kAllocate;
  uint32_t container_index = 0;
  uint32_t epoch = 0;
};

struct Reply {
  double blocked_seconds = 0;  // Of kWrite: from open_epoch() until commit_async() has returned.
  double blocked_cpu_seconds = 0;   // The calling thread's CPU time in that interval.
  double receiver_cpu_seconds = 0;  // Of kSendTcp and kStoreTcp.
  uint32_t min_copy_count = 0;
  pid_t agent_pid = 0;  // Of kOpenContainer.
};

std::string get_container_name(uint32_t index);

// Executes the commands that arrive on `socket`, until it is closed.
Status run_rank(const Options& options, uint32_t rank, const std::filesystem::path& config_path,
                const ScopedDescriptor& socket);

}  // namespace epochstore::rank_benchmark
