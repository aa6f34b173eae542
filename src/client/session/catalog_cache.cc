#include "client/session/catalog_cache.h"

#include <algorithm>
#include <utility>

#include "client/array/object_metadata.h"
#include "common/error.h"
#include "protocol/data/catalog.h"

namespace epochstore::client {
namespace {

constexpr size_t kMaxEntryCount = 65'536;

}  // namespace

Result<ObjectState> decode_object_state(std::string_view name,
                                        const std::optional<std::string>& value) {
  if (!value) return ObjectState();
  wire::CatalogValue decoded;
  auto spec = decode_catalog_entry(name, *value, decoded);
  RETURN_IF_ERROR(spec);
  return ObjectState{.exists = true,
                     .array = *std::move(spec),
                     .absent_at = decoded.absent_at(),
                     .write_epoch = decode_write_epoch(decoded),
                     .has_rotated_cells = decoded.has_rotated_cells()};
}

std::optional<ObjectState> find_listed_object(const CatalogListing& listing,
                                              std::string_view name) {
  if (!listing) return std::nullopt;
  const auto entry = std::ranges::lower_bound(listing->entries, name, {}, &KeyValuePair::key);
  if (entry == listing->entries.end() || entry->key != name) {
    if (listing->next_start_key && name >= *listing->next_start_key) return std::nullopt;
    return ObjectState();
  }
  Result<ObjectState> state = decode_object_state(name, entry->value);
  return state.is_ok() ? std::optional(*std::move(state)) : std::nullopt;
}

std::optional<std::string> CatalogPages::find_next_start() const {
  if (pages_.empty()) return "";
  const std::optional<std::string>& start = pages_.back()->next_start_key;
  return start == "" ? std::nullopt : start;
}

std::optional<ObjectState> CatalogPages::find_object(std::string_view name) const {
  if (pages_.empty()) return std::nullopt;
  const auto ends_before_name = [&](const CatalogListing& page) {
    return page->next_start_key <= name;
  };
  return find_listed_object(
      *std::partition_point(pages_.begin(), pages_.end() - 1, ends_before_name), name);
}

EpochNumber CatalogCache::find_first_equal_epoch(EpochNumber epoch) const {
  return epoch <= last_unchanged_epoch_ ? std::min(epoch, first_unchanged_epoch_) : epoch;
}

EpochNumber CatalogCache::find_catalog_epoch(EpochNumber epoch) const {
  const MutexLock lock(mutex_);
  return find_first_equal_epoch(epoch);
}

std::optional<ObjectState> CatalogCache::find_object(std::string_view name,
                                                     EpochNumber min_epoch) const {
  const MutexLock lock(mutex_);
  min_epoch = find_first_equal_epoch(min_epoch);
  if (min_epoch == 0) return ObjectState();
  const auto entry = current_.entries.find(name);
  if (entry != current_.entries.end() && entry->second.epoch >= min_epoch)
    return entry->second.state;
  return current_.listing_epoch >= min_epoch ? current_.listing.find_object(name) : std::nullopt;
}

std::optional<ObjectState> CatalogCache::find_last_known(std::string_view name) const {
  const MutexLock lock(mutex_);
  std::optional<ObjectState> listed = current_.listing.find_object(name);
  const auto entry = current_.entries.find(name);
  if (entry == current_.entries.end()) return listed ? listed : complete_listing_.find_object(name);
  return listed && entry->second.epoch < current_.listing_epoch ? listed : entry->second.state;
}

std::optional<ObjectStates> CatalogCache::list_last_known() const {
  if (!has_complete_listing()) return std::nullopt;
  ObjectStates states;
  {
    const MutexLock lock(mutex_);
    for (const CatalogPages* listing : {&complete_listing_, &current_.listing}) {
      for (const CatalogListing& page : listing->get_pages()) {
        for (const KeyValuePair& entry : page->entries) states.try_emplace(entry.key);
      }
    }
    for (const auto& [name, entry] : current_.entries) states.try_emplace(name);
  }
  for (auto& [name, state] : states) state = find_last_known(name).value_or(ObjectState());
  return states;
}

bool CatalogCache::has_complete_listing() const {
  const MutexLock lock(mutex_);
  return complete_listing_.is_complete();
}

void CatalogCache::add_object(std::string_view name, EpochNumber epoch, ObjectState state) {
  const MutexLock lock(mutex_);
  if (auto& entries = current_.entries;
      entries.size() == kMaxEntryCount && !entries.contains(name)) {
    // Evictions cycle through the names, so that every unused entry eventually leaves.
    const auto next = entries.upper_bound(last_evicted_name_);
    last_evicted_name_ = entries.extract(next != entries.end() ? next : entries.begin()).key();
  }
  Entry& entry = current_.entries[std::string(name)];
  if (epoch >= entry.epoch) entry = {epoch, std::move(state)};
}

void CatalogCache::add_listing(EpochNumber epoch, CatalogPages listing) {
  const MutexLock lock(mutex_);
  if (epoch < find_first_equal_epoch(current_.listing_epoch)) return;
  current_.listing_epoch = epoch;
  if (listing.is_complete()) complete_listing_ = listing;
  current_.listing = std::move(listing);
}

void CatalogCache::set_unchanged_range(EpochNumber first_epoch, EpochNumber last_epoch) {
  const MutexLock lock(mutex_);
  if (last_epoch <= last_unchanged_epoch_) return;
  if (first_epoch > last_unchanged_epoch_) first_unchanged_epoch_ = first_epoch;
  last_unchanged_epoch_ = last_epoch;
}

void CatalogCache::limit_unchanged_range(EpochNumber first_epoch) {
  const MutexLock lock(mutex_);
  first_unchanged_epoch_ = std::max(first_unchanged_epoch_, first_epoch);
}

void CatalogCache::clear_entries() {
  const MutexLock lock(mutex_);
  Contents previous = std::exchange(cleared_, std::exchange(current_, {}));
  if (previous.entries.size() <= kMaxEntryCount) cleared_.entries.merge(previous.entries);
  if (previous.listing_epoch > cleared_.listing_epoch) {
    cleared_.listing = std::move(previous.listing);
    cleared_.listing_epoch = previous.listing_epoch;
  }
}

void CatalogCache::move_entries_to(CatalogCache& target) {
  clear_entries();
  const MutexLock lock(mutex_);
  const MutexLock target_lock(target.mutex_);
  target.current_ = cleared_;
  target.complete_listing_ = complete_listing_;
  target.first_unchanged_epoch_ = first_unchanged_epoch_;
  target.last_unchanged_epoch_ = last_unchanged_epoch_;
}

}  // namespace epochstore::client
