#pragma once

#include <optional>

#include "protocol/schema/message.pb.h"

namespace epochstore::coordinator {

// How the coordinator orders one request. protocol/permissions.h says who may send it.
struct RequestTraits {
  bool is_logged = false;
  std::optional<uint64_t> container;  // The container that it names by id.
};

// Empty if a coordinator does not serve this kind of message.
std::optional<RequestTraits> get_request_traits(const wire::Message& request);

}  // namespace epochstore::coordinator
