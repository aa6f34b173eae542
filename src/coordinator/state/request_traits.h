#pragma once

#include <optional>

#include "protocol/schema/message.pb.h"
#include "runtime/network/network.h"

namespace epochstore::coordinator {

// How the coordinator authorizes and orders one request.
struct RequestTraits {
  Access required_access = Access::kCluster;  // The weakest access that suffices.
  bool is_logged = false;
  std::optional<uint64_t> container;  // The container that it names by id.
  uint64_t token = 0;
};

// Empty if a coordinator does not serve this kind of message.
std::optional<RequestTraits> get_request_traits(const wire::Message& request);

}  // namespace epochstore::coordinator
