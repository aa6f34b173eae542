#include "client/read/lost_names.h"

#include "client/cluster_context.h"
#include "client/read/key_lister.h"
#include "common/coding.h"
#include "common/error.h"
#include "protocol/data/stored_object.h"

namespace epochstore::client {

Task<Result<EpochNumber>> read_replacement_epoch(ClusterContext& context, Dispatcher& dispatcher,
                                                 ReadTarget target) {
  target.object = get_replacement_object_id();
  const auto value =
      co_await context.reads.get_value(dispatcher, target, std::string(kReplacementKey));
  CO_RETURN_IF_ERROR(value);
  const EpochNumber epoch = ByteReader(value->value_or("")).read_varint();
  // A writer's view is a lower bound, so another server may not have a replacement above it yet.
  co_return epoch <= target.epoch ? epoch : 0;
}

Task<Status> check_for_lost_keys(ClusterContext& context, ReadTarget target,
                                 std::vector<GroupId> groups) {
  // The prefix is not UTF-8, so the servers scan no names, and rarely any keys.
  const ListOptions options{.prefix = std::string(16, '\xff'), .limit = 1};
  co_return get_status(co_await list_key_page(context, target, std::move(groups), options));
}

Task<Status> check_for_lost_legacy_attributes(ClusterContext& context, ReadTarget target) {
  target.object = get_legacy_attribute_object_id("");
  return check_for_lost_keys(context, std::move(target),
                             {get_catalog_group("", context.monitor.get_group_count())});
}

Task<Result<std::vector<GroupId>>> list_groups_with_lost_keys(ClusterContext& context,
                                                              ReadTarget target) {
  target.lists_stored_objects = true;
  const uint32_t group_count = context.monitor.get_group_count();
  const ListOptions options{
      .prefix = encode_object_id(kGroupLossObject), .limit = group_count, .include_values = true};
  const auto page = co_await list_key_page(context, target, list_all_groups(context), options);
  CO_RETURN_IF_ERROR(page);
  std::vector<GroupId> groups;
  for (const KeyValuePair& entry : page->entries) {
    const std::optional<StoredObject> object = decode_stored_object(entry.value);
    if (object && object->id == kGroupLossObject && object->group.value < group_count) {
      groups.push_back(object->group);
    }
  }
  co_return groups;
}

Task<Result<ObjectState>> resolve_lost_name(ClusterContext& context, Dispatcher& dispatcher,
                                            ReadTarget catalog, std::string name, Status error) {
  const Result<EpochNumber> replacement =
      co_await read_replacement_epoch(context, dispatcher, catalog);
  CO_RETURN_IF_ERROR(replacement);
  const EpochNumber epoch = *replacement;
  if (epoch == 0) co_return error;

  catalog.min_lost_name_epoch = epoch;
  const std::vector groups{get_catalog_group(name, context.monitor.get_group_count())};
  const ListOptions options{.prefix = name, .limit = 1, .include_values = true};
  const auto page = co_await dispatcher.call(list_key_page(context, catalog, groups, options));
  if (page.status().code() == ErrorCode::kDataLost) co_return error;
  CO_RETURN_IF_ERROR(page);
  if (page->entries.empty() || page->entries.front().key != name) {
    co_return ObjectState{.may_have_remains = true};
  }
  co_return decode_object_state(name, page->entries.front().value);
}

}  // namespace epochstore::client
