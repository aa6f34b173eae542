#pragma once

#include "simulator/test_environment.h"

namespace epochstore::simulation {

// Analysis jobs in the reader processes, and a writer that returns too late.
class ReaderWorkload {
 public:
  explicit ReaderWorkload(TestEnvironment& environment)
      : environment_(environment), history_(environment.history), random_(environment.random) {}

  void start();
  // Waits until each reader has read its snapshot once more and released it.
  Task<> stop();

 private:
  using Container = client::ContainerClient;

  Task<> start_sessions(ClientProcess& process);
  Task<> run_session(ClientProcess& process, ContainerHandle handle);
  Task<Status> run_random_action(SimulatedNode& node, const Container& container);

  Task<Status> read_latest_snapshot(SimulatedNode& node, const Container& container);
  Task<Status> read_old_epoch(SimulatedNode& node, const Container& container);
  Task<Status> read_borrowed_epoch(SimulatedNode& node, const Container& container);
  Task<Status> read_until_pin_expires(SimulatedNode& node, const Container& container);
  Task<Status> read_without_pin(SimulatedNode& node, ContainerId container,
                                const client::SnapshotReader& snapshot);
  Task<Status> read_named_snapshot(SimulatedNode& node, const Container& container);
  Task<Status> hold_snapshot(SimulatedNode& node, ContainerId container,
                             client::SnapshotReader& snapshot);
  Task<Status> query_epoch_numbers(const Container& container);
  Task<Status> open_closed_epoch(const Container& container);
  Task<> send_late_batches();
  EpochNumber pick_recent_epoch(ContainerId container);

  TestEnvironment& environment_;
  History& history_;
  Random& random_;
  bool is_stopping_ = false;
  uint64_t named_snapshot_count_ = 0;
  TaskScope tasks_;
};

}  // namespace epochstore::simulation
