#pragma once

#include "simulator/test_environment.h"

namespace epochstore::simulation {

// Runs on a healthy cluster. Epochs append to a container until its quota aborts one, in some seeds
// while nodes restart. That epoch must be invisible, and another container unaffected. Above the
// quota a deletion must commit, and then any number of epochs that overwrite each other.
Task<Status> run_quota_workload(TestEnvironment& environment);

}  // namespace epochstore::simulation
