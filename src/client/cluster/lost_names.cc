#include "client/cluster/lost_names.h"

#include "client/cluster/cluster_context.h"
#include "client/cluster/key_lister.h"
#include "common/coding.h"
#include "common/error.h"
#include "protocol/data/stored_object.h"

namespace epochstore::client {
namespace {

struct Replacement {
  EpochNumber epoch = 0;
  bool has_left_remains = false;
};

Task<Result<Replacement>> read_replacement(ClusterContext& context, Dispatcher& dispatcher,
                                           ReadTarget target) {
  target.object = get_replacement_object_id();
  const auto value =
      co_await context.reads.get_value(dispatcher, target, std::string(kReplacementKey));
  CO_RETURN_IF_ERROR(value);
  if (!*value) co_return Replacement();
  ByteReader reader(**value);
  const EpochNumber epoch = reader.read_varint();
  // A writer's view is a lower bound, so another server may not have a replacement above it yet.
  co_return Replacement{epoch <= target.epoch ? epoch : 0, reader.read_varint() != 1};
}

// Answers a listing that has failed with `error` from the surviving names, if they are complete.
Task<Result<Page<KeyValuePair>>> list_verified_page(ClusterContext& context, Dispatcher& dispatcher,
                                                    ReadTarget view, ListOptions options,
                                                    Status error) {
  const auto catalog = co_await dispatcher.call(context.catalog_verifier.verify_catalog(view));
  CO_RETURN_IF_ERROR(catalog);
  if (!(*catalog)->is_complete) co_return error;
  const std::vector<KeyValuePair>& entries = (*catalog)->entries;
  Page<KeyValuePair> page;
  for (auto entry = std::ranges::lower_bound(entries, std::max(options.prefix, options.start_key),
                                             {}, &KeyValuePair::key);
       entry != entries.end() && entry->key.starts_with(options.prefix); ++entry) {
    if (page.entries.size() == options.limit) {
      page.next_start_key = entry->key;
      break;
    }
    if (entry->value.empty()) co_return error;
    page.entries.push_back(*entry);
  }
  co_return page;
}

}  // namespace

std::string encode_replacement(EpochNumber epoch) {
  std::string value;
  append_varint(value, epoch);
  append_varint(value, 1);
  return value;
}

Task<Result<EpochNumber>> read_replacement_epoch(ClusterContext& context, Dispatcher& dispatcher,
                                                 ReadTarget target) {
  const auto replacement = co_await read_replacement(context, dispatcher, std::move(target));
  CO_RETURN_IF_ERROR(replacement);
  co_return replacement->epoch;
}

Task<Status> check_for_lost_keys(ClusterContext& context, ReadTarget target,
                                 std::vector<GroupId> groups) {
  // The prefix is not UTF-8, so the servers scan no names, and rarely any keys.
  const ListOptions options{.prefix = std::string(16, '\xff'), .limit = 1};
  co_return get_status(co_await list_key_page(context, target, std::move(groups), options));
}

Task<Result<std::vector<GroupId>>> list_groups_with_lost_keys(ClusterContext& context,
                                                              ReadTarget target) {
  target.lists_stored_objects = true;
  const ListOptions options{.prefix = encode_object_id(kGroupLossObject),
                            .limit = target.layout.group_count,
                            .include_values = true};
  const auto page = co_await list_key_page(context, target, target.layout.list_groups(), options);
  CO_RETURN_IF_ERROR(page);
  std::vector<GroupId> groups;
  for (const KeyValuePair& entry : page->entries) {
    const std::optional<StoredObject> object = decode_stored_object(entry.value);
    if (object && object->id == kGroupLossObject && target.layout.contains_group(object->group)) {
      groups.push_back(object->group);
    }
  }
  co_return groups;
}

Task<Result<Page<KeyValuePair>>> list_complete_catalog_page(ClusterContext& context,
                                                            Dispatcher& dispatcher, ReadTarget view,
                                                            ListOptions options) {
  view.object = kCatalogObject;
  const auto list = [&](const ReadTarget& target) {
    return list_key_page(context, target, target.layout.list_groups(), options);
  };
  auto page = co_await list_complete_names(context, dispatcher, view, list);
  if (page.status().code() != ErrorCode::kDataLost) co_return page;
  co_return co_await list_verified_page(context, dispatcher, view, options, page.status());
}

Task<Result<std::vector<KeyValuePair>>> list_complete_catalog(ClusterContext& context,
                                                              Dispatcher& dispatcher,
                                                              ReadTarget view) {
  std::vector<KeyValuePair> entries;
  for (std::optional<std::string> start_key = ""; start_key;) {
    const ListOptions options{.start_key = *start_key, .limit = UINT32_MAX, .include_values = true};
    auto page = co_await list_complete_catalog_page(context, dispatcher, view, options);
    CO_RETURN_IF_ERROR(page);
    std::ranges::move(page->entries, std::back_inserter(entries));
    start_key = std::move(page->next_start_key);
  }
  co_return entries;
}

Task<Result<ObjectState>> resolve_lost_name(ClusterContext& context, Dispatcher& dispatcher,
                                            ReadTarget catalog, std::string name, Status error) {
  Result<Replacement> replacement = co_await read_replacement(context, dispatcher, catalog);
  if (replacement.status().code() == ErrorCode::kDataLost) {
    replacement = Replacement{.has_left_remains = true};
  }
  CO_RETURN_IF_ERROR(replacement);
  ObjectState absence{.may_have_remains = replacement->has_left_remains};

  if (const EpochNumber epoch = replacement->epoch; epoch != 0) {
    catalog.min_lost_name_epoch = epoch;
    const std::vector groups{get_catalog_group(name, catalog.layout)};
    const ListOptions options{.prefix = name, .limit = 1, .include_values = true};
    const auto page = co_await dispatcher.call(list_key_page(context, catalog, groups, options));
    if (page.status().code() != ErrorCode::kDataLost) {
      CO_RETURN_IF_ERROR(page);
      if (page->entries.empty() || page->entries.front().key != name) co_return absence;
      co_return decode_object_state(name, page->entries.front().value);
    }
  }
  const auto survivors = co_await dispatcher.call(context.catalog_verifier.verify_catalog(catalog));
  CO_RETURN_IF_ERROR(survivors);
  if (!(*survivors)->is_complete) co_return error;
  const std::vector<KeyValuePair>& entries = (*survivors)->entries;
  const auto entry = std::ranges::lower_bound(entries, name, {}, &KeyValuePair::key);
  if (entry != entries.end() && entry->key == name) co_return error;
  absence.absent_at = (*survivors)->epoch;
  co_return absence;
}

}  // namespace epochstore::client
