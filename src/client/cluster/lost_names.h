#pragma once

#include <string>
#include <vector>

#include "client/read/read_target.h"
#include "client/session/catalog_cache.h"
#include "client/session/dispatcher.h"
#include "common/error.h"
#include "common/task.h"
#include "protocol/data/placement.h"

// A lost epoch may have created objects that no intact record names. Servers therefore fail the
// lookup of any unlisted name in a group that lost its catalog with kDataLost, in all later epochs.
// So does a listing of the objects, and likewise one of the container's attributes. Two stated
// facts override that error:
//
// - The surviving object names match the epoch's name digest; see CatalogVerifier.
// - An epoch that replaces the container's contents, or discards its lost names, stores its number.
//   From then on, a name that only earlier losses hide is absent.
namespace epochstore::client {

struct ClusterContext;

// The record with that number, as a varint. A second varint is 1 if that epoch has erased the
// records of the lost names. Otherwise, the rank that creates such a name erases them. No object
// has a name with a NUL.
inline ObjectId get_replacement_object_id() { return get_object_id({"\0", 1}); }
inline constexpr std::string_view kReplacementKey = "replacement_epoch";
std::string encode_replacement(EpochNumber epoch);  // With the 1.

// Returns that number in the view of `target`, or 0. Runs on the caller's side.
Task<Result<EpochNumber>> read_replacement_epoch(ClusterContext& context, Dispatcher& dispatcher,
                                                 ReadTarget target);

// Fails with kDataLost if a listing of `target` in `groups` may lack keys. Runs on the loop.
Task<Status> check_for_lost_keys(ClusterContext& context, ReadTarget target,
                                 std::vector<GroupId> groups);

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

// These fail with kDataLost if the result may lack an object or a definition. The `object` of
// `view` is ignored. They run on the caller's side.
Task<Result<Page<KeyValuePair>>> list_complete_catalog_page(ClusterContext& context,
                                                            Dispatcher& dispatcher, ReadTarget view,
                                                            ListOptions options);
Task<Result<std::vector<KeyValuePair>>> list_complete_catalog(ClusterContext& context,
                                                              Dispatcher& dispatcher,
                                                              ReadTarget view);

// The lookup of `name` in the view of `catalog` has failed with `error`, a kDataLost. Returns that
// error again, unless the loss provably hides no such object. Runs on the caller's side.
Task<Result<ObjectState>> resolve_lost_name(ClusterContext& context, Dispatcher& dispatcher,
                                            ReadTarget catalog, std::string name, Status error);

}  // namespace epochstore::client
