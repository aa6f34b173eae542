#pragma once

#include "simulator/test_environment.h"

// Checks on a cluster whose faults have ended. They wait for as long as their condition is false.
namespace epochstore::simulation {

// Reads each retained epoch whole through the client, and requires that every replica of every
// group has the same view of it.
Task<Status> check_retained_epochs(TestEnvironment& environment, const ContainerHandle& container);
// As the operator would, ends the pins and named snapshots that killed readers left.
Task<Status> release_leaked_pins(TestEnvironment& environment, const ContainerHandle& container);
Task<> wait_for_freed_space(TestEnvironment& environment, uint64_t max_bytes_per_server);

}  // namespace epochstore::simulation
