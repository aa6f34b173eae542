#pragma once

#include "simulator/test_environment.h"

namespace epochstore::simulation {

// Runs on a healthy, empty cluster. On small disks, checkpoints must go on committing while a
// killed reader leaves a pin of each, and the next client on its host must release those. On disks
// without one free block, a deletion must commit and make room for the next epoch.
Task<Status> run_full_disk_workload(TestEnvironment& environment);

}  // namespace epochstore::simulation
