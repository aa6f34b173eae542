#pragma once

#include <string>

#include "client/read/read_target.h"
#include "client/session/catalog_cache.h"
#include "client/session/dispatcher.h"
#include "common/task.h"
#include "protocol/data/placement.h"

// A lost epoch may have created objects that no intact record names. The lookup of any unlisted
// name in a group that lost its catalog therefore fails with kDataLost, in all later epochs.
//
// An epoch that replaces the container's contents deletes those objects too, but cannot send
// tombstones without their names. It stores its number instead. From then on, a name that only
// earlier losses hide is absent, and the rank that creates it first erases what is left of it.
namespace epochstore::client {

struct ClusterContext;

// The record with that number, as a varint. No object has a name with a NUL.
inline ObjectId get_replacement_object_id() { return get_object_id({"\0", 1}); }
inline constexpr std::string_view kReplacementKey = "replacement_epoch";

// The lookup of `name` in the view of `catalog` has failed with kDataLost. Returns that error
// again, unless a replacement has followed the loss. Runs on the caller's side.
Task<Result<ObjectState>> resolve_lost_name(ClusterContext& context, Dispatcher& dispatcher,
                                            ReadTarget catalog, std::string name, Status error);

}  // namespace epochstore::client
