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

}  // namespace epochstore::simulation
