#pragma once

#include "simulator/test_environment.h"

namespace epochstore::simulation {

// The request is not repeated after its timeout.
Task<Response> call_leader_once(TestEnvironment& environment, wire::Message request);

// Stops some servers, starts the others, and may drain one.
Task<> change_servers(TestEnvironment& environment, bool may_drain);

// Creates containers while servers are down and witnesses are replaced. Then restores all
// coordinators from a backup, and starts only some servers. If that log serves, it must have every
// container whose creation returned. The cluster is unusable afterwards.
Task<Status> restore_log_from_backup(TestEnvironment& environment);

}  // namespace epochstore::simulation
