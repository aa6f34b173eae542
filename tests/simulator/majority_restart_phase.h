#pragma once

#include "simulator/test_environment.h"

namespace epochstore::simulation {

// Creates containers, decides epochs and pins them, while leaders, generations, witnesses and the
// map change, and while some coordinators are down. Those then restart with one more, which may get
// an old disk, as may a failure domain. The others are down, paused, or cut off from them and still
// leading. Whenever the cluster serves, and it must once all nodes are back, it has to agree with
// all that it has told its clients. The cluster is unusable afterwards.
Task<Status> restart_bare_majority(TestEnvironment& environment);

}  // namespace epochstore::simulation
