#pragma once

#include <vector>

#include "client/read/read_target.h"
#include "common/task.h"
#include "epochstore/types.h"

namespace epochstore::client {

struct ClusterContext;

// Returns one page of the keys in `groups`. Each server is asked for about its share of the page,
// so the cost does not grow with limit times server count. Runs on the loop.
Task<Result<Page<KeyValuePair>>> list_key_page(ClusterContext& context, ReadTarget target,
                                               std::vector<GroupId> groups, ListOptions options);
// Returns all pages, with values. Runs on the loop.
Task<Result<std::vector<KeyValuePair>>> list_all_keys(ClusterContext& context, ReadTarget target,
                                                      std::vector<GroupId> groups);

}  // namespace epochstore::client
