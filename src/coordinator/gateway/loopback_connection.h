#pragma once

#include <array>
#include <memory>

#include "runtime/runtime.h"

namespace epochstore::coordinator {

// Returns the two ends of a connection within this process, with Access::kCluster. Its frames have
// no payload.
std::array<std::unique_ptr<Connection>, 2> make_loopback_connection(Runtime& runtime);

}  // namespace epochstore::coordinator
