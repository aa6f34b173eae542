#pragma once

#include "protocol/schema/message.pb.h"

namespace epochstore::client {

// If `response` is a delta, replaces it with the whole packed map. `known_map` is packed, and is at
// least as new as the version that the request named.
void expand_map_delta(const wire::ClusterMap& known_map, wire::Message& response);

}  // namespace epochstore::client
