#pragma once

#include "client/rank_writer.h"
#include "migration/containers/epoch_view.h"
#include "protocol/group_layout.h"

namespace epochstore::migration {

// Makes the epoch of `rank` equal to `source`, lost data included, by writing how that differs
// from `base`: the previous epoch of the same container as `rank`, or null if there is none.
Task<Status> copy_epoch(const EpochView& source, const EpochView* base, client::RankWriter& rank,
                        const GroupLayout& layout);

// Reads both views in full, and fails with kCorruption at their first difference.
Task<Status> verify_epoch(const EpochView& source, const EpochView& copy);

}  // namespace epochstore::migration
