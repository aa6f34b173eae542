#pragma once

#include "coordinator/log_restore/group_rebuild.h"

namespace epochstore::coordinator {

// Returns a lineage that admits the recorded revisions, and their predecessors. Fails with
// kConflict if two records have the same revision number from different leaderships.
Result<stored::Lineage> rebuild_lineage(const Inventories& inventories);

}  // namespace epochstore::coordinator
