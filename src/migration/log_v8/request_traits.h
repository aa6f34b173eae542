#pragma once

#include <optional>

#include "migration/log_v8/definitions.h"
#include "migration/log_v8/wire.pb.h"

namespace epochstore::migration::log_v8 {

// How the coordinator authorizes and orders one request.
struct RequestTraits {
  Access required_access = Access::kCluster;  // The weakest access that suffices.
  std::optional<uint64_t> container;          // The container that it names by id.
  uint64_t token = 0;
};

// Empty unless the message is a logged request.
std::optional<RequestTraits> get_request_traits(const wire::Message& request);

}  // namespace epochstore::migration::log_v8
