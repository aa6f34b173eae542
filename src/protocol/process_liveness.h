#pragma once

#include "protocol/schema/common.pb.h"

namespace epochstore {

// Of one container; see wire::ContainerInfo::run_openers.
inline constexpr int kMaxRecentRunCount = 1024;

// Equal for all clients of one process. From 1 to INT64_MAX, so that ranks can reduce it.
uint64_t hash_process(wire::ProcessIdentity process);

// True only if `process` ran on this host, in this boot and PID namespace, and has exited. A paused
// process, or one that cannot be inspected, is not proven dead.
bool is_proven_dead(const wire::ProcessIdentity& process);

}  // namespace epochstore
