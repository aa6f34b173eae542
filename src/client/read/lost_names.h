#pragma once

#include <string>
#include <vector>

#include "client/read/read_target.h"
#include "client/session/catalog_cache.h"
#include "client/session/dispatcher.h"
#include "common/error.h"
#include "common/task.h"
#include "protocol/data/placement.h"

// A lost epoch may have created objects that no intact record names. The lookup of any unlisted
// name in a group that lost its catalog therefore fails with kDataLost, in all later epochs. So
// does a listing of the objects, and likewise one of the container's attributes.
//
// An epoch that replaces the container's contents, or discards its lost names, deletes those
// objects, but cannot send tombstones without their names. It stores its number instead. From then
// on, a name that only earlier losses hide is absent, and the rank that creates it first erases
// what is left of it.
namespace epochstore::client {

struct ClusterContext;

// The record with that number, as a varint. No object has a name with a NUL.
inline ObjectId get_replacement_object_id() { return get_object_id({"\0", 1}); }
inline constexpr std::string_view kReplacementKey = "replacement_epoch";

// Returns that number in the view of `target`, or 0. Runs on the caller's side.
Task<Result<EpochNumber>> read_replacement_epoch(ClusterContext& context, Dispatcher& dispatcher,
                                                 ReadTarget target);

// Fails with kDataLost if a listing of `target` in `groups` may lack keys. Runs on the loop.
Task<Status> check_for_lost_keys(ClusterContext& context, ReadTarget target,
                                 std::vector<GroupId> groups);
// The same for the container's attributes under their legacy id. The migration cannot copy the
// names that such a loss hides, and a lost key range need not include the current id.
Task<Status> check_for_lost_legacy_attributes(ClusterContext& context, ReadTarget target);

// Returns the groups that have lost a key range in the view of `target`. Runs on the loop.
Task<Result<std::vector<GroupId>>> list_groups_with_lost_keys(ClusterContext& context,
                                                              ReadTarget target);

// Runs the task `list(target)` on the loop, for the catalog or the container's attributes. Fails
// with kDataLost if the result may lack a name. Runs on the caller's side.
template <typename List>
auto list_complete_names(ClusterContext& context, Dispatcher& dispatcher, ReadTarget target,
                         List list) -> decltype(list(target)) {
  target.min_lost_name_epoch = 1;
  auto result = co_await dispatcher.call(list(target));
  if (result.status().code() != ErrorCode::kDataLost) co_return result;
  const Result<EpochNumber> epoch = co_await read_replacement_epoch(context, dispatcher, target);
  if (epoch.status().code() != ErrorCode::kDataLost) CO_RETURN_IF_ERROR(epoch);
  if (epoch.is_ok() && *epoch != 0) {
    target.min_lost_name_epoch = *epoch;
    result = co_await dispatcher.call(list(target));
    if (result.status().code() != ErrorCode::kDataLost) co_return result;
  }
  co_return make_error(ErrorCode::kDataLost,
                       "{}, as a rollback, an import or `epochstore loss discard` does",
                       result.status().message());
}

// The lookup of `name` in the view of `catalog` has failed with kDataLost. Returns that error
// again, unless a replacement has followed the loss. Runs on the caller's side.
Task<Result<ObjectState>> resolve_lost_name(ClusterContext& context, Dispatcher& dispatcher,
                                            ReadTarget catalog, std::string name, Status error);

}  // namespace epochstore::client
