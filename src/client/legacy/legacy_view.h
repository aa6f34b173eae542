#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/identifiers.h"
#include "common/task.h"
#include "epochstore/status.h"
#include "epochstore/types.h"
#include "protocol/data/record.h"

namespace epochstore::client {

struct Context;
struct ReadTarget;

struct LegacyAttribute {
  std::string name;
  std::string value;        // An encoded AttributeValue.
  bool may_be_key = false;  // The same record is also shown as a key of another object.
};

// Reads an epoch up to a container's last_legacy_epoch. There the attributes of one object and the
// keys of another can have the same object id, and this class separates them; the rules are in
// docs/internals/storage-format.md. Its tasks run on the loop.
class LegacyView {
 public:
  LegacyView(Context& context, ContainerId container, EpochNumber epoch)
      : context_(context), container_(container), epoch_(epoch) {}

  // Returns one page of the object names that are not lost, as keys.
  Task<Result<Page<KeyValuePair>>> list_object_names(std::string start_key);
  // With `may_omit_lost_keys`, lost data is no error, and a lost value is empty.
  Task<Result<std::vector<LegacyAttribute>>> read_attributes(std::string object_name,
                                                             bool may_omit_lost_keys = false);
  Task<Result<Page<KeyValuePair>>> list_keys(ObjectId object, ListOptions options);
  // `values` were read for `keys` of `object`. Clears those that are another object's attributes.
  Task<Status> remove_attributes(ObjectId object, std::span<const std::string> keys,
                                 std::span<std::optional<std::string>> values);

 private:
  ReadTarget make_target(const ObjectId& object, bool may_omit_lost_keys = false) const;
  // If `object` is the id of both keys and attributes, returns the group of the attributes.
  Task<Result<std::optional<GroupId>>> find_shared_group(ObjectId object);
  // Whether the record, which is stored in `group`, cannot be a key.
  bool is_certain_attribute(const ObjectId& object, GroupId group,
                            const KeyValuePair& record) const;

  Context& context_;
  const ContainerId container_;
  const EpochNumber epoch_;
  std::optional<std::map<ObjectId, GroupId>> shared_groups_;  // Loaded on first use.
};

}  // namespace epochstore::client
