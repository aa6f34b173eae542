#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "epochstore/types.h"

namespace epochstore::client {

struct ObjectState {
  bool exists = false;
  std::optional<ArraySpec> array;  // Empty for a key-value object.
};
using ObjectStates = std::map<std::string, ObjectState>;  // By object name.

// What the ranks of one client share about the catalog in one epoch. It only predicts what the
// servers check at seal. Thread-safe.
class EpochCatalog {
 public:
  // Returns the result of an earlier lookup that saw at least `min_epoch`.
  std::optional<ObjectState> find_committed(std::string_view name, EpochNumber min_epoch) const;
  void cache_committed(std::string_view name, EpochNumber min_epoch, ObjectState state);

  // Returns the object's state if this epoch commits; empty if no local rank has used the name.
  std::optional<ObjectState> find_declared(std::string_view name) const;
  ObjectStates list_declared() const;
  // Returns the name that a local rank has used and that has this WriteSet hash.
  std::optional<std::string> find_name(uint64_t object_hash) const;
  // A rank starts to use the object, changes its shape, or deletes it.
  void add_user(std::string_view name, const std::optional<ArraySpec>& array);
  void update_spec(std::string_view name, const std::optional<ArraySpec>& array);
  void record_deletion(std::string_view name, bool was_user);

  // Returns true for the first caller with this `identity`. A record whose effect does not depend
  // on its rank is sent only by that caller.
  bool claim_record(std::string identity);

 private:
  struct Lookup {
    EpochNumber min_epoch = 0;
    ObjectState state;
  };
  struct Declaration {
    size_t user_count = 0;
    std::optional<ArraySpec> array;
  };

  mutable std::mutex mutex_;
  std::map<std::string, Lookup, std::less<>> lookups_;
  std::map<std::string, Declaration, std::less<>> declarations_;
  std::set<std::string> claimed_records_;
};

}  // namespace epochstore::client
