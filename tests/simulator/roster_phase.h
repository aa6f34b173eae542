#pragma once

#include "simulator/test_environment.h"

namespace epochstore::simulation {

// Adds, replaces and removes coordinators between partitions and restarts, while a client acquires
// and lists pins at every coordinator that claims to lead. Each list must have all earlier pins.
Task<Status> change_roster_with_faults(TestEnvironment& environment);

}  // namespace epochstore::simulation
