#include "client/container_replacer.h"

#include <absl/cleanup/cleanup.h>

#include <set>

#include "client/array/object_metadata.h"
#include "client/cluster/key_lister.h"
#include "client/cluster/lost_names.h"
#include "client/cluster/readable_keys.h"
#include "client/context.h"
#include "client/session/active_run.h"
#include "common/error.h"
#include "protocol/data/catalog.h"
#include "protocol/data/placement.h"
#include "protocol/data/stored_object.h"

namespace epochstore::client {
namespace {

constexpr uint32_t kStoredObjectsPerPage = 1 << 16;

// Returns the surviving entries of `object` at a committed epoch that is at least `min_epoch`.
Task<Result<std::vector<KeyValuePair>>> list_committed_keys(Context& context, EpochSession& session,
                                                            EpochNumber min_epoch, ObjectId object,
                                                            std::vector<GroupId> groups) {
  if (min_epoch == 0) co_return std::vector<KeyValuePair>();
  ++session.server_wait_count;
  const absl::Cleanup end_listing = [&] { --session.server_wait_count; };
  const ReadTarget target{.container = session.container->id,
                          .layout = session.container->layout,
                          .epoch = min_epoch,
                          .is_lower_bound = true,
                          .object = object,
                          .may_omit_lost_keys = true};
  co_return co_await context.dispatcher.call(list_all_keys(context, target, std::move(groups)));
}

// Fails with kDataLost if any epoch has lost names, even before a replacement. Runs on the loop.
Task<Status> check_for_lost_names(Context& context, const ContainerState& container) {
  ReadTarget target{.container = container.id,
                    .layout = container.layout,
                    .epoch = container.observed_epoch,
                    .is_lower_bound = true,
                    .object = kCatalogObject,
                    .min_lost_name_epoch = 1};
  const ListOptions options{.limit = 1};
  CO_RETURN_IF_ERROR(
      co_await list_key_page(context, target, container.layout.list_groups(), options));
  target.object = get_attribute_object_id("");
  const std::vector groups{get_catalog_group("", container.layout)};
  co_return (co_await list_key_page(context, target, groups, options)).status();
}

}  // namespace

ContainerReplacer::ContainerReplacer(RankWriter& rank)
    : rank_(rank),
      context_(rank.get_context()),
      session_(*rank.get_session()->epoch),
      layout_(session_.container->layout) {}

Task<Status> ContainerReplacer::check_no_lower_open_epoch() {
  ++session_.server_wait_count;
  const absl::Cleanup end_wait = [&] { --session_.server_wait_count; };
  const Response response = co_await context_.dispatcher.call(
      fetch_container_info(context_.monitor, session_.container->id));
  CO_RETURN_IF_ERROR(response);
  const wire::ContainerInfo& info = response->message.container_info();
  const EpochNumber committed_epoch =
      session_.container->observe_epoch(info.highest_committed_epoch());
  for (const EpochNumber epoch : info.open_epochs()) {
    if (epoch <= committed_epoch || epoch >= session_.epoch) continue;
    co_return make_error(ErrorCode::kConflict,
                         "epoch {} cannot replace the container's contents, since epoch {} was "
                         "opened after the takeover and is undecided",
                         session_.epoch, epoch);
  }
  co_return Status();
}

Task<Result<ContainerContents>> ContainerReplacer::list_committed_contents() {
  // A cached definition may have been lost since, which no commit announces.
  session_.container->catalog.clear_entries();
  const EpochNumber min_epoch = session_.container->observed_epoch;
  const auto entries = co_await list_committed_keys(context_, session_, min_epoch, kCatalogObject,
                                                    layout_.list_groups());
  CO_RETURN_IF_ERROR(entries);
  const std::vector attribute_groups{get_catalog_group("", layout_)};
  const auto attributes = co_await list_committed_keys(
      context_, session_, min_epoch, get_attribute_object_id(""), attribute_groups);
  CO_RETURN_IF_ERROR(attributes);
  ContainerContents contents{.has_commit = min_epoch != 0};
  for (const KeyValuePair& attribute : *attributes)
    contents.attribute_names.push_back(attribute.key);
  for (const auto& [name, value] : *entries) {
    if (value.empty()) {
      contents.lost_object_names.push_back(name);
      continue;
    }
    auto spec = decode_catalog_entry(name, value, &contents.write_epochs[name]);
    CO_RETURN_IF_ERROR(spec);
    contents.objects.push_back({name, *std::move(spec)});
  }
  co_return contents;
}

Task<Status> ContainerReplacer::record_replacement(const ContainerContents& contents) {
  const ContainerState& container = *session_.container;
  if (container.observed_epoch == 0) co_return Status();
  const Status status =
      co_await context_.dispatcher.call(check_for_lost_names(context_, container));
  if (status.code() == ErrorCode::kDataLost) {
    const ObjectId object = get_replacement_object_id();
    const std::string value = encode_replacement(session_.epoch);
    session_.should_record_name_digest = true;
    CO_RETURN_IF_ERROR(
        co_await rank_.add_record(get_group(object, kReplacementKey, layout_),
                                  make_maintenance_put(object, kReplacementKey, value)));
  } else if (!status.is_ok() || !container.has_accepted_loss) {
    co_return status;
  }
  co_return co_await erase_unnamed_records(contents);
}

// A loss leaves the data of lost names in the intact groups, and loss markers under deleted names.
Task<Status> ContainerReplacer::erase_unnamed_records(const ContainerContents& contents) {
  ++session_.server_wait_count;
  const absl::Cleanup end_listing = [&] { --session_.server_wait_count; };
  std::set kept_ids{kGroupLossObject, get_replacement_object_id()};
  const auto keep_name = [&](std::string_view name) {
    kept_ids.insert({get_object_id(name), get_attribute_object_id(name)});
  };
  std::ranges::for_each(contents.objects, keep_name, &ObjectInfo::name);
  std::ranges::for_each(contents.lost_object_names, keep_name);
  const ReadTarget target{.container = session_.container->id,
                          .layout = session_.container->layout,
                          .epoch = session_.container->observed_epoch,
                          .is_lower_bound = true,
                          .lists_stored_objects = true};
  for (std::optional<std::string> start_key = ""; start_key;) {
    const ListOptions options{
        .start_key = *start_key, .limit = kStoredObjectsPerPage, .include_values = true};
    auto page = co_await context_.dispatcher.call(
        list_key_page(context_, target, layout_.list_groups(), options));
    CO_RETURN_IF_ERROR(page);
    for (const KeyValuePair& entry : page->entries) {
      const std::optional<StoredObject> object = decode_stored_object(entry.value);
      if (!object || !layout_.contains_group(object->group)) {
        co_return make_error(ErrorCode::kCorruption, "the listed object id {} is malformed",
                             quote_text(entry.value));
      }
      if (is_permanent_object(object->id) || kept_ids.contains(object->id)) continue;
      const Record tombstone{.kind = RecordKind::kEraseObject, .object = object->id};
      CO_RETURN_IF_ERROR(co_await rank_.add_record(object->group, tombstone));
    }
    start_key = std::move(page->next_start_key);
  }
  co_return Status();
}

// The replacement also ends a loss of an earlier epoch that is found later. So that such a loss
// hides no name, this epoch has a record of each name that it keeps.
Task<Status> ContainerReplacer::discard_lost_names() {
  const EpochNumber source_epoch = session_.container->observed_epoch;
  const Result<ContainerContents> contents = co_await list_committed_contents();
  CO_RETURN_IF_ERROR(contents);
  CO_RETURN_IF_ERROR(co_await record_replacement(*contents));
  for (const ObjectInfo& object : contents->objects) {
    const auto kept = co_await rank_.require_object(object.name, object.array);
    CO_RETURN_IF_ERROR(kept);
    (*kept)->inherit_write_epoch(contents->write_epochs.at(object.name), source_epoch);
  }
  for (const std::string& name : contents->lost_object_names) {
    CO_RETURN_IF_ERROR(co_await rank_.delete_object(name));
  }
  co_return co_await rewrite_container_attributes();
}

Task<Status> ContainerReplacer::rewrite_container_attributes() {
  const ObjectId object = get_attribute_object_id("");
  const ReadTarget target{.container = session_.container->id,
                          .layout = session_.container->layout,
                          .epoch = session_.container->observed_epoch,
                          .is_lower_bound = true,
                          .object = object};
  const GroupId group = get_catalog_group("", layout_);
  const auto records = co_await list_committed_keys(context_, session_, target.epoch, target.object,
                                                    std::vector{group});
  CO_RETURN_IF_ERROR(records);
  for (const KeyValuePair& listed : *records) {
    // The listing does not distinguish a lost value from an empty one.
    const Status status =
        co_await check_value(context_, context_.dispatcher, target, group, listed.key);
    if (status.code() != ErrorCode::kDataLost) CO_RETURN_IF_ERROR(status);
    const Record deletion{.kind = RecordKind::kDeleteKey, .object = object, .key = listed.key};
    CO_RETURN_IF_ERROR(co_await rank_.add_record(
        group, status.is_ok() ? make_maintenance_put(object, listed.key, listed.value) : deletion));
  }
  co_return Status();
}

}  // namespace epochstore::client
