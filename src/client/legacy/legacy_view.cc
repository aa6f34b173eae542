#include "client/legacy/legacy_view.h"

#include <algorithm>
#include <set>

#include "client/array/object_metadata.h"
#include "client/context.h"
#include "client/read/key_lister.h"
#include "protocol/data/key_page.h"
#include "protocol/data/placement.h"

namespace epochstore::client {
namespace {

constexpr uint32_t kNamesPerPage = 1 << 16;

// Returns the attribute if `value` is exactly what encode_attribute() produces for it.
std::optional<Attribute> decode_canonical_attribute(const std::string& value) {
  Result<Attribute> attribute = decode_attribute({}, value);
  if (!attribute.is_ok()) return std::nullopt;
  const Result<std::string> encoded = encode_attribute(*attribute);
  if (!encoded.is_ok() || *encoded != value) return std::nullopt;
  return *std::move(attribute);
}

// Whether `value` is an encoded attribute with at least four header bytes, which include its own
// length. Shorter encodings, such as that of an empty text, also occur as ordinary values.
bool has_attribute_header(const std::string& value) {
  const std::optional<Attribute> attribute = decode_canonical_attribute(value);
  return attribute && !attribute->bytes.empty() && (attribute->is_scalar || attribute->data_type);
}

}  // namespace

ReadTarget LegacyView::make_target(const ObjectId& object, bool may_omit_lost_keys) const {
  return {.container = container_,
          .epoch = epoch_,
          .object = object,
          .may_omit_lost_keys = may_omit_lost_keys};
}

bool LegacyView::is_certain_attribute(const ObjectId& object, GroupId group,
                                      const KeyValuePair& record) const {
  return get_group(object, record.key, context_.monitor.get_group_count()) != group ||
         has_attribute_header(record.value);
}

Task<Result<Page<KeyValuePair>>> LegacyView::list_object_names(std::string start_key) {
  return list_key_page(context_, make_target(kCatalogObject, /*may_omit_lost_keys=*/true),
                       list_all_groups(context_),
                       {.start_key = std::move(start_key), .limit = kNamesPerPage});
}

Task<Result<std::optional<GroupId>>> LegacyView::find_shared_group(ObjectId object) {
  if (!shared_groups_) {
    const auto entries =
        co_await list_all_keys(context_, make_target(kCatalogObject, /*may_omit_lost_keys=*/true),
                               list_all_groups(context_));
    CO_RETURN_IF_ERROR(entries);
    std::set<ObjectId> key_value_ids;
    for (const auto& [name, value] : *entries) {
      if (value.empty()) continue;  // The entry is lost.
      const auto array = decode_catalog_entry(name, value);
      CO_RETURN_IF_ERROR(array);
      if (!*array) key_value_ids.insert(get_legacy_object_id(name));
    }
    shared_groups_.emplace();
    for (const auto& [name, value] : *entries) {
      const ObjectId id = get_legacy_attribute_object_id(name);
      if (!key_value_ids.contains(id)) continue;
      shared_groups_->emplace(id, get_catalog_group(name, context_.monitor.get_group_count()));
    }
  }
  const auto shared = shared_groups_->find(object);
  co_return shared == shared_groups_->end() ? std::nullopt : std::optional(shared->second);
}

Task<Result<std::vector<LegacyAttribute>>> LegacyView::read_attributes(std::string object_name,
                                                                       bool may_omit_lost_keys) {
  const ObjectId object = get_legacy_attribute_object_id(object_name);
  const GroupId group = get_catalog_group(object_name, context_.monitor.get_group_count());
  auto records =
      co_await list_all_keys(context_, make_target(object, may_omit_lost_keys), std::vector{group});
  CO_RETURN_IF_ERROR(records);
  std::vector<LegacyAttribute> attributes;
  for (KeyValuePair& record : *records) {
    bool may_be_key = false;
    if (!is_certain_attribute(object, group, record)) {
      const auto shared_group = co_await find_shared_group(object);
      CO_RETURN_IF_ERROR(shared_group);
      may_be_key = shared_group->has_value();
    }
    if (may_be_key && (record.value.empty() || !decode_canonical_attribute(record.value))) continue;
    attributes.push_back({std::move(record.key), std::move(record.value), may_be_key});
  }
  co_return attributes;
}

Task<Result<Page<KeyValuePair>>> LegacyView::list_keys(ObjectId object, ListOptions options) {
  const auto shared_group = co_await find_shared_group(object);
  CO_RETURN_IF_ERROR(shared_group);
  const ReadTarget target = make_target(object);
  std::vector<GroupId> groups = list_all_groups(context_);
  if (!*shared_group) co_return co_await list_key_page(context_, target, groups, options);

  // A merged listing does not tell a key's group, so the shared group is listed separately.
  const GroupId group = **shared_group;
  std::erase(groups, group);
  while (true) {
    ListOptions shared_options = options;
    shared_options.include_values = true;
    auto shared_page = co_await list_key_page(context_, target, std::vector{group}, shared_options);
    CO_RETURN_IF_ERROR(shared_page);
    std::erase_if(shared_page->entries, [&](const KeyValuePair& record) {
      return is_certain_attribute(object, group, record);
    });
    for (KeyValuePair& record : shared_page->entries) {
      if (!options.include_values) record.value.clear();
    }
    auto other_page = co_await list_key_page(context_, target, groups, options);
    CO_RETURN_IF_ERROR(other_page);
    Page<KeyValuePair> page = merge_key_pages({std::move(shared_page), std::move(other_page)});
    if (page.entries.size() > options.limit) {
      page.next_start_key = page.entries[options.limit].key;
      page.entries.resize(options.limit);
    }
    if (!page.entries.empty() || !page.next_start_key) co_return page;
    options.start_key = *page.next_start_key;
  }
}

Task<Status> LegacyView::remove_attributes(ObjectId object, std::span<const std::string> keys,
                                           std::span<std::optional<std::string>> values) {
  for (size_t index = 0; index < keys.size(); ++index) {
    std::optional<std::string>& value = values[index];
    if (!value || !has_attribute_header(*value)) continue;
    const auto shared_group = co_await find_shared_group(object);
    CO_RETURN_IF_ERROR(shared_group);
    if (*shared_group == get_group(object, keys[index], context_.monitor.get_group_count())) {
      value.reset();
    }
  }
  co_return Status();
}

}  // namespace epochstore::client
