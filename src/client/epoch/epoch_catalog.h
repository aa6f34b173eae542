#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "client/session/catalog_cache.h"
#include "common/mutex.h"
#include "epochstore/types.h"

namespace epochstore::client {

// What the ranks of one client share about the catalog in one epoch. It only predicts what the
// servers check at seal. Thread-safe.
class EpochCatalog {
 public:
  // Returns the object's state if this epoch commits; empty if no local rank has used the name.
  std::optional<ObjectState> find_declared(std::string_view name) const;
  ObjectStates list_declared() const;
  // Returns the name that a local rank has used and that has this WriteSet hash.
  std::optional<std::string> find_name(uint64_t object_hash) const;
  // A rank starts to use the object, changes its shape, or deletes it.
  void add_user(std::string_view name, const std::optional<ArraySpec>& array, EpochNumber absent_at,
                bool has_rotated_cells);
  void update_spec(std::string_view name, const std::optional<ArraySpec>& array);
  void record_deletion(std::string_view name, bool was_user);
  // A rank finishes with the object. If the epoch commits, all ranks that kept it agree on `array`.
  void record_final_spec(std::string_view name, const std::optional<ArraySpec>& array);
  ObjectStates take_final_states();

  // Returns true for the first caller with this `identity`. A record whose effect does not depend
  // on its rank is sent only by that caller.
  bool claim_record(std::string identity);

 private:
  struct Declaration {
    size_t user_count = 0;
    std::optional<ArraySpec> array;
    EpochNumber absent_at = 0;
    bool has_rotated_cells = false;

    ObjectState get_state() const {
      return {.exists = user_count != 0,
              .array = array,
              .absent_at = absent_at,
              .has_rotated_cells = has_rotated_cells};
    }
  };

  mutable Mutex mutex_;
  std::map<std::string, Declaration, std::less<>> declarations_ ABSL_GUARDED_BY(mutex_);
  ObjectStates final_states_ ABSL_GUARDED_BY(mutex_);
  std::set<std::string> claimed_records_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace epochstore::client
