#pragma once

#include <optional>

#include "client/copy/copy.h"
#include "epochstore/client.h"

namespace epochstore::client {

// This process's share of a copy. By default a single process uses several threads, and each rank
// of a larger job uses one.
WorkShare make_work_share(const Communicator& communicator,
                          std::optional<uint32_t> thread_count = {});

// Collective. Commits `epoch` with exactly the contents of `source`, which `plan` describes. The
// run of `run_id` and `owner_generation` has just taken `container` over.
Result<CommitResult> commit_copy(const Container& container, EpochNumber epoch,
                                 const std::string& run_id, uint64_t owner_generation,
                                 const Snapshot& source, const CopyPlan& plan,
                                 const Communicator& communicator, const WorkShare& share);

}  // namespace epochstore::client
