#pragma once

#include <optional>

#include "client/read/read_target.h"
#include "common/task.h"
#include "epochstore/types.h"

namespace epochstore::client {

struct Context;

// Returns one page of the keys in `group`, or in all groups if it is empty. Each server is asked
// for about its share of the page, so the cost does not grow with limit times server count. Runs on
// the loop.
Task<Result<Page<KeyValuePair>>> list_key_page(Context& context, ReadTarget target,
                                               std::optional<GroupId> group, ListOptions options);

}  // namespace epochstore::client
