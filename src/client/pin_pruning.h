#pragma once

#include "common/identifiers.h"
#include "common/task.h"
#include "protocol/schema/coordinator_service.pb.h"

// Releases the pins that killed processes of this credential left on this host. Failures are
// ignored, since the next client tries again. Used on the loop only.
namespace epochstore::client {

struct Context;

// Checks `info.pins_to_check`, which the coordinator sends when a client opens the container.
Task<> prune_listed_pins(Context& context, const wire::ContainerInfo& info);
// Asks the coordinator for pins to check first.
Task<> prune_pins(Context& context, ContainerId container);

}  // namespace epochstore::client
