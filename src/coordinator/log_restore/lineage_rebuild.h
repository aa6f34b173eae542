#pragma once

#include "coordinator/log_restore/group_rebuild.h"

namespace epochstore::coordinator {

// Returns a lineage that admits the recorded revisions, and their predecessors. Fails with
// kConflict if two records have the same revision number from different leaderships. Appends to
// `undecided` if a record is too old for that comparison.
Result<stored::Lineage> rebuild_lineage(const Inventories& inventories,
                                        std::vector<std::string>& undecided);

// `newest` proves that a record from this revision on precedes it, unless rebuild_lineage() fails.
uint64_t get_min_verified_revision(const wire::ClusterRecord& newest);
// Whether `record` is proved to precede `newest`.
bool is_verified_record(const wire::ClusterRecord& record, const wire::ClusterRecord& newest);

}  // namespace epochstore::coordinator
