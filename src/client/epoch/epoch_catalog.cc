#include "client/epoch/epoch_catalog.h"

#include "protocol/data/write_set.h"

namespace epochstore::client {

std::optional<ObjectState> EpochCatalog::find_declared(std::string_view name) const {
  const MutexLock lock(mutex_);
  const auto declaration = declarations_.find(name);
  if (declaration == declarations_.end()) return std::nullopt;
  return declaration->second.get_state();
}

ObjectStates EpochCatalog::list_declared() const {
  const MutexLock lock(mutex_);
  ObjectStates states;
  for (const auto& [name, declaration] : declarations_) states[name] = declaration.get_state();
  return states;
}

std::optional<std::string> EpochCatalog::find_name(uint64_t object_hash) const {
  const MutexLock lock(mutex_);
  for (const auto& [name, declaration] : declarations_) {
    if (WriteSet::hash_object(name) == object_hash) return name;
  }
  return std::nullopt;
}

void EpochCatalog::add_user(std::string_view name, const std::optional<ArraySpec>& array,
                            EpochNumber absent_at, bool has_rotated_cells) {
  const MutexLock lock(mutex_);
  Declaration& declaration = declarations_[std::string(name)];
  ++declaration.user_count;
  declaration.array = array;
  declaration.absent_at = absent_at;
  declaration.has_rotated_cells = has_rotated_cells;
}

void EpochCatalog::update_spec(std::string_view name, const std::optional<ArraySpec>& array) {
  const MutexLock lock(mutex_);
  declarations_[std::string(name)].array = array;
}

void EpochCatalog::record_deletion(std::string_view name, bool was_user) {
  const MutexLock lock(mutex_);
  declarations_[std::string(name)].user_count -= was_user ? 1 : 0;
}

void EpochCatalog::record_final_spec(std::string_view name, const std::optional<ArraySpec>& array) {
  const MutexLock lock(mutex_);
  ObjectState& state = final_states_[std::string(name)];
  state = declarations_[std::string(name)].get_state();
  state.exists = true;
  state.array = array;
}

ObjectStates EpochCatalog::take_final_states() {
  const MutexLock lock(mutex_);
  return std::exchange(final_states_, {});
}

bool EpochCatalog::claim_record(std::string identity) {
  const MutexLock lock(mutex_);
  return claimed_records_.insert(std::move(identity)).second;
}

}  // namespace epochstore::client
