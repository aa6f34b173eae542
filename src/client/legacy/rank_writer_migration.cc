// How rank 0 moves an upgraded container's attributes; see migrated_attributes.h.
#include <absl/cleanup/cleanup.h>

#include "client/context.h"
#include "client/legacy/legacy_view.h"
#include "client/legacy/migrated_attributes.h"
#include "client/rank_writer.h"
#include "client/write/rank_buffer.h"
#include "protocol/data/placement.h"

namespace epochstore::client {
namespace {

constexpr size_t kMaxConcurrentObjectCount = 64;

// Lost attributes must not prevent further epochs, so the migration copies what is left.
Task<Result<std::vector<LegacyAttribute>>> read_remaining_attributes(LegacyView& view,
                                                                     std::string object_name) {
  auto attributes = co_await view.read_attributes(object_name);
  if (attributes.status().code() != ErrorCode::kDataLost) co_return attributes;
  attributes = co_await view.read_attributes(object_name, /*may_omit_lost_keys=*/true);
  CO_RETURN_IF_ERROR(attributes);
  for (LegacyAttribute& attribute : *attributes) {
    if (attribute.value.empty()) attribute.value = kLostAttributeValue;
  }
  // Only a deletion ends this marker's effect, so the container itself gets none.
  if (!object_name.empty()) {
    attributes->push_back(
        {.name = std::string(kLostAttributesKey.substr(kMigratedKeyPrefix.size())),
         .may_be_key = true});
  }
  co_return attributes;
}

// Returns the attributes of each object that a key of `objects` names. Runs on the loop.
Task<Result<std::vector<std::vector<LegacyAttribute>>>> read_attribute_lists(
    LegacyView& view, std::span<const KeyValuePair> objects) {
  std::vector<Task<Result<std::vector<LegacyAttribute>>>> reads;
  for (const KeyValuePair& object : objects) {
    reads.push_back(read_remaining_attributes(view, object.key));
  }
  std::vector<std::vector<LegacyAttribute>> lists;
  for (auto& attributes : co_await wait_for_all(std::move(reads))) {
    CO_RETURN_IF_ERROR(attributes);
    lists.push_back(*std::move(attributes));
  }
  co_return lists;
}

}  // namespace

Task<Status> RankWriter::migrate_attributes() {
  EpochSession& epoch = *session_->epoch;
  ++epoch.server_wait_count;
  const absl::Cleanup end_wait = [&] { --epoch.server_wait_count; };
  LegacyView view(context_, epoch.container->id, epoch.container->last_legacy_epoch);
  const KeyValuePair container_entry;
  CO_RETURN_IF_ERROR(co_await migrate_objects(view, {&container_entry, 1}));
  for (std::optional<std::string> start_key = ""; start_key;) {
    auto page = co_await context_.dispatcher.call(view.list_object_names(*start_key));
    CO_RETURN_IF_ERROR(page);
    for (std::span<const KeyValuePair> objects = page->entries; !objects.empty();) {
      const size_t count = std::min(objects.size(), kMaxConcurrentObjectCount);
      CO_RETURN_IF_ERROR(co_await migrate_objects(view, objects.first(count)));
      objects = objects.subspan(count);
    }
    start_key = std::move(page->next_start_key);
  }
  co_return Status();
}

Task<Status> RankWriter::migrate_objects(LegacyView& view, std::span<const KeyValuePair> objects) {
  const auto lists = co_await context_.dispatcher.call(read_attribute_lists(view, objects));
  CO_RETURN_IF_ERROR(lists);
  // The limit preserves a key of the same name that a concurrent epoch has written since the
  // upgrade.
  const std::string limit = encode_epoch_limit(session_->epoch->container->last_legacy_epoch);
  for (size_t index = 0; index < objects.size(); ++index) {
    const std::string& object_name = objects[index].key;
    const GroupId group = get_catalog_group(object_name, group_count_);
    for (const LegacyAttribute& attribute : (*lists)[index]) {
      if (context_.write_buffer.is_full()) CO_RETURN_IF_ERROR(co_await wait_for_space());
      const std::string key = std::string(kMigratedKeyPrefix) + attribute.name;
      buffer_->add_record(
          group, make_maintenance_put(get_attribute_object_id(object_name), key, attribute.value));
      if (attribute.may_be_key) continue;
      buffer_->add_record(group, {.kind = RecordKind::kEraseKey,
                                  .object = get_legacy_attribute_object_id(object_name),
                                  .key = attribute.name,
                                  .region = limit});
    }
  }
  co_return Status();
}

}  // namespace epochstore::client
