#pragma once

#include <optional>
#include <string>

#include "protocol/rpc/channel.h"

// Which coordinator requests of different processes can be sent as one.
namespace epochstore::agent {

// Returns equal keys for requests that can, and an empty key for one that is always sent alone.
std::string make_sharing_key(const wire::Message& request,
                             std::optional<Duration> unreachable_timeout);
// Makes `shared`, which has the same key, cover `request` too. Returns the bytes that this adds.
size_t merge_request(const wire::Message& request, wire::Message& shared);

// A decision never changes, so it also answers a request that was made after its own was sent.
bool is_decision(const Response& response);
// Whether the response to merged finishes may differ from what each would get alone.
bool may_concern_one_rank(const Response& response);

}  // namespace epochstore::agent
