#include "client/legacy/legacy_id_index.h"

#include <algorithm>

#include "client/cluster_context.h"
#include "client/read/key_lister.h"

namespace epochstore::client {
namespace {

constexpr uint32_t kNamesPerPage = 1 << 16;
constexpr size_t kMaxCachedIndexCount = 4;

}  // namespace

Task<Result<std::vector<std::string>>> LegacyIdIndex::list_colliding_names(ClusterContext& context,
                                                                           CatalogVersion version,
                                                                           std::string name) {
  CO_RETURN_IF_ERROR(co_await add_catalog_names(context, version));
  co_return find_colliding_names(name);
}

Task<Result<bool>> LegacyIdIndex::has_names(ClusterContext& context, CatalogVersion version) {
  CO_RETURN_IF_ERROR(co_await add_catalog_names(context, version));
  co_return !names_.empty();
}

std::vector<std::string> LegacyIdIndex::find_colliding_names(std::string_view name) const {
  std::vector<std::string> names;
  for (auto [entry, end] = names_.equal_range(get_legacy_object_id(name)); entry != end; ++entry) {
    if (entry->second != name) names.push_back(entry->second);
  }
  return names;
}

void LegacyIdIndex::add_name(std::string_view name) {
  const ObjectId id = get_legacy_object_id(name);
  const auto [begin, end] = names_.equal_range(id);
  if (std::none_of(begin, end, [name](const auto& entry) { return entry.second == name; })) {
    names_.emplace_hint(end, id, name);
  }
}

Task<Status> LegacyIdIndex::add_catalog_names(ClusterContext& context, CatalogVersion version) {
  if (has_catalog_names_) co_return Status();
  // The processes of a host share the first page.
  std::optional<std::string> start_key = "";
  if (const CatalogListing listing = co_await context.catalogs.wait_for_listing(version)) {
    for (const KeyValuePair& entry : listing->entries) add_name(entry.key);
    start_key = listing->next_start_key;
  }
  const ReadTarget target{.container = version.container,
                          .epoch = version.epoch,
                          .is_lower_bound = version.open_epoch != 0,
                          .object = kCatalogObject,
                          .may_omit_lost_keys = true};
  while (start_key) {
    const ListOptions options{.start_key = *start_key, .limit = kNamesPerPage};
    auto page = co_await list_key_page(context, target, list_all_groups(context), options);
    CO_RETURN_IF_ERROR(page);
    for (const KeyValuePair& entry : page->entries) add_name(entry.key);
    start_key = std::move(page->next_start_key);
  }
  has_catalog_names_ = true;
  co_return Status();
}

std::shared_ptr<LegacyIdIndex> LegacyIdCache::find_or_add_index(EpochNumber epoch) {
  const std::scoped_lock lock(mutex_);
  const auto found = std::ranges::find(entries_, epoch, &Entry::first);
  if (found != entries_.end()) {
    std::rotate(found, found + 1, entries_.end());
  } else {
    if (entries_.size() == kMaxCachedIndexCount) entries_.erase(entries_.begin());
    entries_.emplace_back(epoch, std::make_shared<LegacyIdIndex>());
  }
  return entries_.back().second;
}

}  // namespace epochstore::client
