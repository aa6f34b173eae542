#pragma once

#include <set>
#include <string>

#include "archive/layout.h"
#include "archive/task_log.h"

namespace epochstore::archive {

// Returns the names of the time arrays that have a missing element and whose dates datetime64[ns]
// cannot represent. xarray would decode that element as the reference date. Reads the archive's
// files, so `tasks` must have the records of all tasks.
Result<std::set<std::string>> find_undecodable_times(const Layout& layout,
                                                     const client::CopyPlan& plan,
                                                     const RecordedTasks& tasks,
                                                     const client::WorkShare& share);

}  // namespace epochstore::archive
