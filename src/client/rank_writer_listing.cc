// How a rank lists the objects that exist if its epoch commits.
#include <absl/cleanup/cleanup.h>

#include "client/array/object_metadata.h"
#include "client/context.h"
#include "client/rank_writer.h"
#include "client/read/key_lister.h"
#include "protocol/data/catalog.h"
#include "protocol/data/placement.h"

namespace epochstore::client {
namespace {

// Returns the objects of a committed epoch that is at least `min_epoch`.
Task<Result<ObjectStates>> list_committed_objects(Context& context, EpochSession& session,
                                                  EpochNumber min_epoch) {
  ObjectStates states;
  if (min_epoch == 0) co_return states;
  ++session.server_wait_count;
  const absl::Cleanup end_listing = [&] { --session.server_wait_count; };
  const ReadTarget target{.container = session.container->id,
                          .epoch = min_epoch,
                          .is_lower_bound = true,
                          .object = kCatalogObject};
  const auto entries =
      co_await context.dispatcher.call(list_all_keys(context, target, list_all_groups(context)));
  CO_RETURN_IF_ERROR(entries);
  for (const auto& [name, value] : *entries) {
    auto spec = decode_catalog_entry(name, value);
    CO_RETURN_IF_ERROR(spec);
    states[name] = {true, *std::move(spec)};
  }
  co_return states;
}

}  // namespace

Task<Result<std::vector<ObjectInfo>>> RankWriter::list_objects() {
  if (!is_writable()) co_return co_await get_closed_error();
  const EpochNumber min_epoch = session_->epoch->container->observed_epoch;
  auto states = co_await list_committed_objects(context_, *session_->epoch, min_epoch);
  if (!is_writable()) co_return co_await get_closed_error();
  CO_RETURN_IF_ERROR(states);

  for (const auto& dependency : session_->dependencies) {
    if (dependency->epoch <= min_epoch) continue;
    for (const auto& [name, state] : dependency->catalog.list_declared()) (*states)[name] = state;
  }
  for (const auto& [name, entry] : catalog_) {
    (*states)[name] = entry.object ? ObjectState{true, entry.object->array} : ObjectState();
  }
  std::vector<ObjectInfo> objects;
  for (auto& [name, state] : *states) {
    if (state.exists) objects.push_back({name, std::move(state.array)});
  }
  co_return objects;
}

}  // namespace epochstore::client
