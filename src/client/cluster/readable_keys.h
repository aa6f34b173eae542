#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/read/read_target.h"
#include "client/session/dispatcher.h"
#include "common/task.h"
#include "epochstore/types.h"

// What an accepted loss has left of the keys of a key-value object, of attributes or of a catalog.
// Both functions run on the caller's side.
namespace epochstore::client {

struct ClusterContext;

// Fails with kDataLost if the value of `key` in `group` is lost.
Task<Status> check_value(ClusterContext& context, Dispatcher& dispatcher, ReadTarget target,
                         GroupId group, std::string key);

struct ReadablePage : Page<KeyValuePair> {
  std::vector<std::string> lost_keys;  // Known keys in the page's range whose values are lost.
  bool has_unknown_keys = false;       // The loss may also hide keys that no listing shows.
};

// Returns one page of the entries that can be read, with their values. `only_group` is set if all
// keys of the target are in one group.
Task<Result<ReadablePage>> list_readable_page(ClusterContext& context, Dispatcher& dispatcher,
                                              ReadTarget target, std::optional<GroupId> only_group,
                                              ListOptions options);

}  // namespace epochstore::client
