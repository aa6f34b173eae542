#pragma once

#include "simulator/writer_workload.h"

// Phases that require progress while a disk fault lasts. They start on a healthy cluster.
namespace epochstore::simulation {

// The disk of a running server fails or hangs. Epochs must commit, the leader must count the server
// as down, and its groups must move if another server can take them.
Task<Status> write_with_failed_disk(TestEnvironment& environment, ClusterNode& server,
                                    WriterWorkload& job);

// Every server gets flipped bits, each in other values. Epochs must commit after their detection.
Task<Status> write_after_disjoint_corruption(TestEnvironment& environment, WriterWorkload& job);

// All servers lose power, and those of two failure domains their disks. `corrupted_server` is null,
// or may hold undetected damage, and is then one of those.
Task<Status> erase_two_domains(TestEnvironment& environment, const ClusterNode* corrupted_server);

}  // namespace epochstore::simulation
