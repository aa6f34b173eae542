#pragma once

#include "simulator/test_environment.h"

namespace epochstore::simulation {

// Commits epochs at random times to a container of its own with age rules, between jumps of the
// coordinators' wall clocks and outages of all coordinators. Each listing of the retained epochs
// must be what the rules require for some possible commit times, and each listed epoch is readable.
// The cluster must be healthy, and no other fault may be active.
Task<Status> run_retention_workload(TestEnvironment& environment);

}  // namespace epochstore::simulation
