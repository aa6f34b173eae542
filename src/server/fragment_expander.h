#pragma once

#include <memory>
#include <vector>

#include "server/context.h"

namespace epochstore::server {

// Whether the replica has a fragment of `epoch` whose whole batch it lacks.
bool has_unexpanded_fragments(const storage::Store& store, ReplicaId replica, EpochNumber epoch);
// Sets the report's fields about fragments. Its digest is that of the replica's whole batches.
void describe_fragments(const storage::Store& store, ReplicaId replica, EpochNumber epoch,
                        wire::SealReport::Group& report);

// Joins fetched fragments of one fragment group and epoch with this server's other fragments.
class FragmentExpander {
 public:
  explicit FragmentExpander(storage::Store& store) : store_(store) {}

  // Returns the whole batches, and the fragments that have no counterpart here. One call at a time.
  Task<Result<std::vector<Batch>>> expand_fragments(std::vector<Batch> fragments);

 private:
  storage::Store& store_;
  std::optional<std::vector<std::unique_ptr<storage::BatchLookup>>> lookups_;
};

}  // namespace epochstore::server
