#pragma once

#include "archive/layout.h"
#include "archive/task_log.h"
#include "archive/zarr_metadata.h"

namespace epochstore::archive {

// Reads the archive's files, so `tasks` must have the records of all tasks.
Result<DecodingDefects> find_decoding_defects(const Layout& layout, const client::CopyPlan& plan,
                                              const RecordedTasks& tasks,
                                              const client::WorkShare& share);

}  // namespace epochstore::archive
