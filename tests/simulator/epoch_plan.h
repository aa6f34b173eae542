#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "simulator/client_process.h"
#include "simulator/model.h"
#include "simulator/scenario.h"

namespace epochstore::simulation {

using Schema = std::map<std::string, ObjectSpec>;

enum class RankFailure : uint8_t {
  kNone,
  kAbort,
  kDropHandle,
  kHang,  // Stops writing while its process sends heartbeats.
  kNeverStart,
};

// A rollback, or a clone if `source` is another container.
struct PlannedRollback {
  ContainerHandle source;
  EpochNumber source_epoch = 0;
  ContainerState source_state;
  uint64_t owner_generation = 0;
};

// The calls that the ranks of one epoch will make.
struct EpochPlan {
  EpochNumber epoch = 0;
  bool is_independent = false;
  std::vector<OperationList> operations_by_rank;
  RankFailure failure = RankFailure::kNone;
  uint32_t failing_rank = 0;
  bool has_conflict = false;
  bool changes_schema = false;
  std::optional<PlannedRollback> rollback;  // The ranks then have no operations.
};

// The operations are valid for `schema`, which is updated as if the epoch had committed.
EpochPlan generate_epoch_plan(Random& random, const WorkloadOptions& options, EpochNumber epoch,
                              uint32_t writer_count, Schema& schema);
Schema extract_schema(const ContainerState& state);

Selection generate_selection(Random& random, const Shape& shape);
Hyperslab select_all_elements(const Shape& shape);
std::string generate_key(Random& random, const WorkloadOptions& options);

}  // namespace epochstore::simulation
