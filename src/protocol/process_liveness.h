#pragma once

#include "protocol/schema/common.pb.h"

namespace epochstore {

// True only if `process` ran on this host, in this boot and PID namespace, and has exited. A paused
// process, or one that cannot be inspected, is not proven dead.
bool is_proven_dead(const wire::ProcessIdentity& process);

}  // namespace epochstore
