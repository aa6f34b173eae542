#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "client/rank_writer.h"
#include "client/session/core_options.h"
#include "client/session/dispatcher.h"
#include "client/snapshot_reader.h"
#include "epochstore/retention.h"
#include "protocol/settings.h"

// The client library without threads or system calls. Methods mean what their namesakes in
// include/epochstore mean. An argument that is a reference, view or span must outlive the task.
// A task may be cancelled at any time. Destroy tasks first, then handles, then the core, which
// sends nothing more, like a killed process.
namespace epochstore::client {

struct CallerState;
struct Context;
struct ContainerState;

// See wire::RestartChoice.
struct RestartChoice {
  std::optional<EpochNumber> epoch;
  bool omits_lost = false;
};

struct Takeover {
  std::shared_ptr<SnapshotReader> snapshot;  // Of the highest committed epoch.
  EpochNumber next_epoch = 0;
  uint64_t owner_generation = 0;
  std::optional<RestartChoice> restart_choice;
};

// A copyable handle.
class ContainerClient {
 public:
  ContainerClient(Context& context, std::shared_ptr<ContainerState> state,
                  std::shared_ptr<CallerState> caller)
      : context_(&context), state_(std::move(state)), caller_(std::move(caller)) {}

  const std::string& get_name() const;
  ContainerId get_id() const;
  uint64_t get_rebuild_id() const;
  const GroupLayout& get_layout() const;
  EpochNumber get_observed_epoch() const;
  ContainerClient create_separate_handle() const;

  // Only reports an operator's restart choice; api/restart.h carries it out.
  Task<Result<Takeover>> take_over(TakeoverOptions options,
                                   std::vector<uint64_t> calling_openers = {}) const;
  Task<Status> release_ownership(std::string run_id, uint64_t owner_generation) const;
  // Starts release_ownership() in the background, for a destructor.
  void abandon_ownership(std::string run_id, uint64_t owner_generation) const;

  Task<Result<std::unique_ptr<RankWriter>>> open_epoch(EpochNumber epoch,
                                                       EpochOptions options) const;
  Task<Result<std::vector<std::unique_ptr<RankWriter>>>> open_epochs(
      EpochNumber epoch, std::span<const EpochOptions> options) const;

  Task<Result<std::shared_ptr<SnapshotReader>>> acquire_snapshot(SnapshotOptions options) const;
  Task<Result<std::shared_ptr<SnapshotReader>>> open_unpinned_snapshot(EpochNumber epoch) const;
  Task<Status> acquire_lease(uint64_t lease_id, EpochNumber epoch,
                             std::chrono::milliseconds time_to_live) const;
  Task<Status> renew_lease(uint64_t lease_id) const;
  Task<Status> release_lease(uint64_t lease_id) const;
  Task<Result<EpochNumber>> create_named_snapshot(std::string name,
                                                  std::optional<EpochNumber> epoch) const;
  Task<Status> delete_named_snapshot(std::string name) const;
  Task<Result<std::vector<NamedSnapshot>>> list_named_snapshots() const;
  Task<Result<std::vector<RetainedEpoch>>> list_retained_epochs() const;
  Task<Result<RetentionPolicy>> get_retention() const;
  Task<Status> set_retention(RetentionPolicy policy) const;
  Task<Result<Quota>> get_quota() const;
  Task<Status> set_quota(std::optional<uint64_t> quota_bytes) const;

  Task<Result<EpochNumber>> get_committed_epoch() const;
  Task<Result<EpochNumber>> get_next_epoch() const;
  Task<Result<EpochNumber>> wait_for_epoch(EpochNumber epoch,
                                           std::optional<std::chrono::milliseconds> timeout) const;

 private:
  // The caller has asked for a snapshot, and thus knows the highest committed epoch.
  void record_query() const;

  Context* context_;
  std::shared_ptr<ContainerState> state_;
  std::shared_ptr<CallerState> caller_;
};

// Constructed and destroyed on the loop.
class ClientCore {
 public:
  // Without a `dispatcher`, every call is made on the loop.
  ClientCore(Runtime& runtime, const ClusterDefinition& cluster, CoreOptions options,
             Dispatcher* dispatcher = nullptr);
  ~ClientCore();

  // Optional: checks within `timeout` that the cluster is reachable and accepts the credentials.
  Task<Status> connect(Duration timeout);
  // Waits up to `timeout` for the pin releases and aborts of destroyed handles.
  Task<Status> wait_for_cleanup(Duration timeout);
  // For an exit: aborts the epochs up to that of `rank` in which a rank of this client is
  // unfinished.
  void abort_blocking_epochs(std::shared_ptr<RankSession> rank);
  Task<Result<Metrics::Values>> get_metrics();

  Task<Result<ContainerClient>> create_container(std::string name, ContainerOptions options = {});
  Task<Result<ContainerClient>> open_container(std::string name);
  Task<Result<std::vector<std::string>>> list_containers();
  Task<Status> delete_container(std::string name, bool force = false);

  Context& get_context() const { return *context_; }

 private:
  std::unique_ptr<Context> context_;
};

}  // namespace epochstore::client
