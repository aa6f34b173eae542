#include "client/rank_catalog.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <ranges>

#include "client/array/object_metadata.h"
#include "client/cluster/key_lister.h"
#include "client/cluster/lost_names.h"
#include "client/context.h"
#include "common/coding.h"
#include "protocol/data/catalog.h"
#include "protocol/data/placement.h"

namespace epochstore::client {
namespace {

Task<Result<ObjectStates>> list_committed_objects(Context& context, EpochSession& session,
                                                  EpochNumber min_epoch) {
  ObjectStates states;
  if (min_epoch == 0) co_return states;
  ++session.server_wait_count;
  const absl::Cleanup end_listing = [&] { --session.server_wait_count; };
  const ReadTarget view{.container = session.container->id,
                        .layout = session.container->layout,
                        .epoch = min_epoch,
                        .is_lower_bound = true};
  const auto entries = co_await list_complete_catalog(context, context.dispatcher, view);
  CO_RETURN_IF_ERROR(entries);
  for (const auto& [name, value] : *entries) {
    auto spec = decode_catalog_entry(name, value);
    CO_RETURN_IF_ERROR(spec);
    states[name] = {true, *std::move(spec)};
  }
  co_return states;
}

}  // namespace

std::string make_record_identity(RecordKind kind, std::initializer_list<std::string_view> fields) {
  std::string identity(1, static_cast<char>(kind));
  for (const std::string_view field : fields) append_length_prefixed(identity, field);
  return identity;
}

RankCatalog::Entry* RankCatalog::find_entry(std::string_view name) {
  const auto entry = entries_.find(name);
  return entry != entries_.end() ? &entry->second : nullptr;
}

RankCatalog::Entry& RankCatalog::add_entry(const Object& object) {
  const auto [position, is_new] = entries_.try_emplace(object->name);
  Entry& entry = position->second;
  if (is_new) entry = {.base = object->array, .absent_at = object->absent_at};
  if (!entry.object) entry.object = object;
  rank_.epoch->has_progress.store(true, std::memory_order_relaxed);
  return entry;
}

void RankCatalog::declare_object(WritableObject& object) {
  if (std::exchange(object.is_declared, true)) return;
  rank_.epoch->catalog.add_user(object.name, object.array, object.absent_at,
                                object.has_rotated_cells);
}

void RankCatalog::record_deletion(WritableObject& object, bool was_found) {
  const Entry first_entry{
      .base = object.array, .absent_at = object.absent_at, .replaces_any_base = !was_found};
  Entry& entry = entries_.try_emplace(object.name, first_entry).first->second;
  entry.was_deleted = true;
  object.is_deleted = true;
  rank_.epoch->catalog.record_deletion(object.name, /*was_user=*/object.is_declared);
  entry.object = nullptr;
}

RankCatalog::Absence RankCatalog::get_absence(std::string_view name) const {
  const auto absence = absences_.find(name);
  return absence != absences_.end() ? absence->second : Absence();
}

void RankCatalog::record_absence(std::string_view name, Absence absence) {
  absences_[std::string(name)] = absence;
}

// The check at seal and the visible entry depend only on the set of the ranks' last declarations.
// A rank therefore declares when it finishes, and not at all if another rank has sent the same.
std::vector<Declaration> RankCatalog::list_declarations(RankWrites& writes) {
  EpochCatalog& shared_catalog = rank_.epoch->catalog;
  std::vector<Declaration> declarations;
  for (const auto& [name, entry] : entries_) {
    const auto add_declaration = [&](RecordKind kind, const wire::CatalogValue& value) {
      std::string payload = value.SerializeAsString();
      if (!shared_catalog.claim_record(make_record_identity(kind, {name, payload}))) return;
      if (kind == RecordKind::kPut) shared_catalog.record_final_spec(name, entry.object->array);
      declarations.push_back({kind, name, std::move(payload)});
    };
    wire::CatalogValue value;
    *value.mutable_base() = encode_object_spec(entry.base);
    value.set_absent_at(entry.absent_at);
    value.set_replaces_any_base(entry.replaces_any_base);
    value.set_expects_no_object(entry.expects_no_object);
    if (entry.was_deleted) add_declaration(RecordKind::kEraseKey, value);
    if (!entry.object || !entry.object->is_declared) continue;
    if (entry.is_created) writes.add_creation(name, rank_.epoch->epoch);
    value.set_expects_object(!entry.is_required);
    value.set_is_creation(entry.is_created);
    encode_write_epoch(entry.object->write_epoch.value_or(rank_.epoch->epoch), value);
    value.set_has_rotated_cells(entry.object->has_rotated_cells);
    *value.mutable_spec() = encode_object_spec(entry.object->array);
    if (entry.object->array == entry.base) value.clear_base();
    add_declaration(RecordKind::kPut, value);
  }
  return declarations;
}

Task<Result<ObjectState>> RankCatalog::look_up_object(std::string_view name, bool needs_servers) {
  EpochSession& session = *rank_.epoch;
  const EpochNumber min_epoch = session.container->observed_epoch;
  const auto dependencies = rank_.dependencies.list_epochs();
  for (const auto& dependency : std::views::reverse(dependencies)) {
    if (dependency->epoch <= min_epoch) break;
    if (auto declared = dependency->catalog.find_declared(name)) co_return *std::move(declared);
  }
  CatalogCache& cache = session.container->catalog;
  if (auto cached = cache.find_object(name, min_epoch)) co_return *std::move(cached);
  if (auto cached = session.catalog_at_abort.find_object(name, min_epoch))
    co_return *std::move(cached);

  ++session.server_wait_count;
  const absl::Cleanup end_lookup = [&] { --session.server_wait_count; };
  const CatalogVersion version{session.container->id, session.container->layout,
                               session.container->find_lookup_epoch(min_epoch), session.epoch};
  if (!needs_servers) {
    const auto listing = co_await context_.dispatcher.call(context_.catalogs.get_listing(version));
    CO_RETURN_IF_ERROR(listing);
    if (auto listed = find_listed_object(*listing, name)) co_return *std::move(listed);
    co_return Status(ErrorCode::kUnavailable, "the first page of the catalog lacks the name");
  }
  co_return co_await session.catalog_reader.find_object(context_, context_.dispatcher, cache,
                                                        version, name, rank_.writer_count);
}

Task<Result<bool>> RankCatalog::is_name_known(std::string name) {
  EpochSession& session = *rank_.epoch;
  ++session.server_wait_count;
  const absl::Cleanup end_lookup = [&] { --session.server_wait_count; };
  const ReadTarget catalog{.container = session.container->id,
                           .layout = session.container->layout,
                           .epoch = session.container->observed_epoch,
                           .is_lower_bound = true,
                           .object = kCatalogObject,
                           .may_omit_lost_keys = true};
  const std::vector groups{get_catalog_group(name, session.container->layout)};
  const ListOptions options{.prefix = name, .limit = 1};
  const auto page =
      co_await context_.dispatcher.call(list_key_page(context_, catalog, groups, options));
  CO_RETURN_IF_ERROR(page);
  co_return !page->entries.empty() && page->entries.front().key == name;
}

// A salvage marks every id that its group may have records of, since the catalog entries are in
// other groups.
Task<Status> RankCatalog::check_for_loss_markers(std::string name) {
  EpochSession& session = *rank_.epoch;
  ++session.server_wait_count;
  const absl::Cleanup end_lookup = [&] { --session.server_wait_count; };
  ReadTarget target{.container = session.container->id,
                    .layout = session.container->layout,
                    .epoch = session.container->observed_epoch,
                    .is_lower_bound = true,
                    .object = get_object_id(name)};
  if (!session.groups_with_lost_keys) {
    auto listed_groups = co_await list_groups_with_lost_keys(context_, target);
    CO_RETURN_IF_ERROR(listed_groups);
    session.groups_with_lost_keys = *std::move(listed_groups);
  }
  const std::vector<GroupId> groups = session.groups_with_lost_keys.value();
  CO_RETURN_IF_ERROR(co_await check_for_lost_keys(context_, target, groups));
  const std::vector attribute_groups{get_catalog_group(name, session.container->layout)};
  if (!std::ranges::includes(groups, attribute_groups)) co_return Status();
  target.object = get_attribute_object_id(name);
  co_return co_await check_for_lost_keys(context_, target, attribute_groups);
}

Task<Result<std::vector<ObjectInfo>>> RankCatalog::list_objects() {
  const EpochNumber min_epoch = rank_.epoch->container->observed_epoch;
  auto states = co_await list_committed_objects(
      context_, *rank_.epoch, rank_.epoch->container->find_lookup_epoch(min_epoch));
  CO_RETURN_IF_ERROR(states);
  co_return apply_undecided_changes(*std::move(states), min_epoch);
}

std::optional<std::vector<ObjectInfo>> RankCatalog::list_last_known_objects() const {
  std::optional<ObjectStates> states = rank_.epoch->catalog_at_abort.list_last_known();
  if (!states) return std::nullopt;
  return apply_undecided_changes(*std::move(states), rank_.epoch->container->observed_epoch);
}

std::vector<ObjectInfo> RankCatalog::apply_undecided_changes(ObjectStates states,
                                                             EpochNumber min_epoch) const {
  for (const auto& dependency : rank_.dependencies.list_epochs()) {
    if (dependency->epoch <= min_epoch) continue;
    for (const auto& [name, state] : dependency->catalog.list_declared()) states[name] = state;
  }
  for (const auto& [name, entry] : entries_) {
    states[name] = entry.object ? ObjectState{true, entry.object->array} : ObjectState();
  }
  std::vector<ObjectInfo> objects;
  for (auto& [name, state] : states) {
    if (state.exists) objects.push_back({name, std::move(state.array)});
  }
  return objects;
}

}  // namespace epochstore::client
