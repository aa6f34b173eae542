#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "epochstore/checkpointer.h"
#include "epochstore/future.h"
#include "epochstore/limits.h"
#include "epochstore/reader.h"
#include "epochstore/retention.h"
#include "epochstore/status.h"
#include "epochstore/types.h"
#include "epochstore/writer.h"

namespace epochstore {

struct ClientOptions {
  // A write blocks while this much is not yet acknowledged, over all ranks of this client. Each
  // writing thread can exceed it by the record that it is adding. If unset, it is 128 MiB, and
  // after a commit_async() the client also uses spare memory to hold an epoch of that size.
  std::optional<size_t> write_buffer_bytes;
  // A call fails with kTimeout once the nodes that it needs have been unreachable for this long.
  std::chrono::milliseconds unreachable_timeout = std::chrono::minutes(5);
  // The same limit for connect().
  std::chrono::milliseconds connect_timeout = std::chrono::seconds(10);
  // Polled on the calling thread about every 50 ms of a blocking call; true ends the call with
  // kInterrupted. An interrupted write aborts its epoch.
  std::function<bool()> should_interrupt;
  // Opening a container releases the pins of exited processes, and the epochs that only they
  // retain.
  bool prunes_pins = true;
};

struct Takeover {
  // The epoch to restart from: the highest committed one, and no epoch of an earlier run follows
  // it. If an operator has chosen a restart epoch, the takeover has committed this one as a copy of
  // that.
  Snapshot snapshot;
  EpochNumber next_epoch = 0;
  uint64_t owner_generation = 0;  // For EpochOptions.
};

// Thread-safe handle. It keeps its client alive, as do epochs and snapshots.
class Container {
 public:
  const std::string& get_name() const;
  // Equal in every process. A container that is created again under the same name, or in another
  // cluster, has a different identity.
  std::string get_identity() const;
  // Identifies the last `cluster rebuild-log` before this client first opened the container, or is
  // 0. A later rebuild fences the client's writes.
  uint64_t get_rebuild_id() const;

  // Returns a handle whose epochs do not depend on this one's, like the handle of a new client.
  Container create_separate_handle() const;
  // Returns the highest committed epoch that this client has seen. Does not block.
  EpochNumber get_observed_epoch() const;

  // Collective; call it once per launch. Takes the container over, and returns the checkpointer
  // that restarts the job and numbers its epochs.
  Result<Checkpointer> start_checkpointer(Communicator communicator = {},
                                          const CheckpointerOptions& options = {}) const;
  // Makes a run the owner; one of its processes calls this. It aborts all undecided epochs, and
  // fences their runs and the previous owner. While the owner is alive, other runs get kFenced from
  // open_epoch(), and kConflict from take_over() without `force`. If the owner has just died on
  // another host, both calls first wait for its writer_timeout.
  Result<Takeover> take_over(const TakeoverOptions& options) const;
  // Lets other runs write although this process lives on. Has no effect after a later takeover.
  Status release_ownership(std::string_view run_id, uint64_t owner_generation) const;
  // The same in the background, for a caller that is interrupted and must not wait.
  void abandon_ownership(std::string_view run_id, uint64_t owner_generation) const;

  // Joins `epoch` as one rank; the first caller creates it.
  Result<Epoch> open_epoch(EpochNumber epoch, const EpochOptions& options) const;
  // Joins many ranks of this process in one round trip.
  Result<std::vector<Epoch>> open_epochs(EpochNumber epoch,
                                         std::span<const EpochOptions> options) const;

  // Fails with kNoSpace, naming the holders, if one more held epoch would leave no room for the
  // next checkpoint. That never applies to a container's first pin, or to a pinned or named epoch.
  // Coordinators that have used up the reserve on their full drives refuse every new pin.
  Result<Snapshot> acquire_snapshot(const SnapshotOptions& options = {}) const;
  // Like acquire_snapshot() of an epoch, but accepts epoch 0 at any time.
  Result<Snapshot> borrow_snapshot(EpochNumber epoch) const;
  // Takes no pin, for the ranks of a job in which one process holds it. Reads fail with
  // kSnapshotReleased once `epoch` is no longer retained.
  Result<Snapshot> open_unpinned_snapshot(EpochNumber epoch) const;
  // A lease is a pin that outlives its process, and ends only by release_lease() or its
  // `time_to_live`. Every client of the same credential that knows the random, nonzero `lease_id`
  // may renew or release it. The renewal of a lease that has ended fails with kSnapshotReleased.
  Status acquire_lease(uint64_t lease_id, EpochNumber epoch,
                       std::chrono::milliseconds time_to_live) const;
  Status renew_lease(uint64_t lease_id) const;
  Status release_lease(uint64_t lease_id) const;
  // Retains `epoch` (default: the highest committed one) under `name` until it is deleted.
  Result<EpochNumber> create_named_snapshot(std::string_view name,
                                            std::optional<EpochNumber> epoch = {}) const;
  Status delete_named_snapshot(std::string_view name) const;
  // In ascending byte order of their names.
  Result<std::vector<NamedSnapshot>> list_named_snapshots() const;
  // Returns the committed epochs that are readable now, ascending. acquire_snapshot() accepts
  // exactly these, subject to its limit on held epochs.
  Result<std::vector<RetainedEpoch>> list_retained_epochs() const;
  Result<RetentionPolicy> get_retention() const;
  // Releases at once the epochs that `policy` does not retain. Needs the cluster key, and fails
  // with kNoSpace if the policy would leave no room for the next checkpoint.
  Status set_retention(const RetentionPolicy& policy) const;
  Result<Quota> get_quota() const;
  // An empty `quota_bytes` removes the quota. Deletes nothing, and needs the cluster key.
  Status set_quota(std::optional<uint64_t> quota_bytes) const;

  // Linearizable. Returns 0 before the first commit.
  Result<EpochNumber> get_committed_epoch() const;
  // Returns the lowest number above every epoch that was ever opened. It ignores an aborted epoch
  // that skipped over half of the remaining numbers.
  Result<EpochNumber> get_next_epoch() const;
  // Waits until the highest committed epoch is at least `epoch`, and returns it.
  Result<EpochNumber> wait_for_epoch(EpochNumber epoch,
                                     std::optional<std::chrono::milliseconds> timeout = {}) const;

  struct State;
  explicit Container(std::shared_ptr<State> state) : state_(std::move(state)) {}
  const State& get_state() const { return *state_; }

 private:
  std::shared_ptr<State> state_;
};

// Thread-safe handle on one library thread and its connections, which any number of ranks and
// readers share. In a child process after fork() every call fails; connect again there.
class Client {
 public:
  // An empty `config_path` means the value of EPOCHSTORE_CONFIG.
  static Result<Client> connect(const std::filesystem::path& config_path = {},
                                const ClientOptions& options = {});

  Result<Container> create_container(std::string_view name,
                                     const ContainerOptions& options = {}) const;
  Result<Container> open_container(std::string_view name) const;
  Result<std::vector<std::string>> list_containers() const;
  // Fails with kConflict while the container has pins, and without `force` also while it has named
  // snapshots or open epochs.
  Status delete_container(std::string_view name, bool force = false) const;

  // Differs between clusters, also if one replaces another at the same addresses.
  std::string get_cluster_identity() const;
  // This client's counters and gauges, by Prometheus series name.
  Result<std::map<std::string, double>> get_metrics() const;

  struct State;
  explicit Client(std::shared_ptr<State> state) : state_(std::move(state)) {}

 private:
  std::shared_ptr<State> state_;
};

}  // namespace epochstore
