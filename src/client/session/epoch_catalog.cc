#include "client/session/epoch_catalog.h"

#include "protocol/data/write_set.h"

namespace epochstore::client {

std::optional<ObjectState> EpochCatalog::find_committed(std::string_view name,
                                                        EpochNumber min_epoch) const {
  const std::scoped_lock lock(mutex_);
  const auto lookup = lookups_.find(name);
  if (lookup == lookups_.end() || lookup->second.min_epoch < min_epoch) return std::nullopt;
  return lookup->second.state;
}

void EpochCatalog::cache_committed(std::string_view name, EpochNumber min_epoch,
                                   ObjectState state) {
  const std::scoped_lock lock(mutex_);
  Lookup& lookup = lookups_[std::string(name)];
  if (min_epoch >= lookup.min_epoch) lookup = {min_epoch, std::move(state)};
}

std::optional<ObjectState> EpochCatalog::find_declared(std::string_view name) const {
  const std::scoped_lock lock(mutex_);
  const auto declaration = declarations_.find(name);
  if (declaration == declarations_.end()) return std::nullopt;
  return ObjectState{declaration->second.user_count != 0, declaration->second.array};
}

ObjectStates EpochCatalog::list_declared() const {
  const std::scoped_lock lock(mutex_);
  ObjectStates states;
  for (const auto& [name, declaration] : declarations_) {
    states[name] = {declaration.user_count != 0, declaration.array};
  }
  return states;
}

std::optional<std::string> EpochCatalog::find_name(uint64_t object_hash) const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, declaration] : declarations_) {
    if (WriteSet::hash_object(name) == object_hash) return name;
  }
  return std::nullopt;
}

void EpochCatalog::add_user(std::string_view name, const std::optional<ArraySpec>& array) {
  const std::scoped_lock lock(mutex_);
  Declaration& declaration = declarations_[std::string(name)];
  ++declaration.user_count;
  declaration.array = array;
}

void EpochCatalog::update_spec(std::string_view name, const std::optional<ArraySpec>& array) {
  const std::scoped_lock lock(mutex_);
  declarations_[std::string(name)].array = array;
}

void EpochCatalog::record_deletion(std::string_view name, bool was_user) {
  const std::scoped_lock lock(mutex_);
  declarations_[std::string(name)].user_count -= was_user ? 1 : 0;
}

bool EpochCatalog::claim_record(std::string identity) {
  const std::scoped_lock lock(mutex_);
  return claimed_records_.insert(std::move(identity)).second;
}

}  // namespace epochstore::client
