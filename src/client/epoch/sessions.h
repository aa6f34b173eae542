#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/cluster/catalog_reader.h"
#include "client/epoch/epoch_catalog.h"
#include "client/epoch/rank_writes.h"
#include "client/session/caller_state.h"
#include "client/write/outgoing_batch.h"
#include "common/identifiers.h"
#include "common/mutex.h"
#include "common/task.h"
#include "protocol/data/digest.h"
#include "protocol/data/placement.h"
#include "protocol/group_list.h"
#include "protocol/schema/coordinator_service.pb.h"
#include "protocol/schema/epoch_service.pb.h"
#include "runtime/runtime.h"

// State that callers share with the loop. Constant and atomic fields may be used on either side.
namespace epochstore::client {

struct ContainerState {
  const ContainerId id;
  const std::string name;
  const uint64_t rebuild_id;  // See wire::JoinEpochRequest.
  const GroupLayout layout;
  // The highest committed epoch that this client has seen. Only the loop changes it.
  std::atomic<EpochNumber> observed_epoch = 0;
  std::atomic<bool> has_accepted_loss = false;     // See wire::ContainerInfo.
  std::atomic<bool> allows_rotated_cells = false;  // By the cluster version, as of the last join.
  // Callers of wait_for_epoch(), by epoch and a random id. Belongs to the loop.
  std::map<EpochNumber, std::map<uint64_t, std::function<void(Status)>>> commit_waiters;
  mutable CatalogCache catalog;

  EpochNumber observe_epoch(EpochNumber epoch) {
    if (epoch > observed_epoch) observed_epoch = epoch;
    return observed_epoch;
  }
  // `response` is a JoinEpochResponse, a ContainerInfo or the EpochInfo of a commit.
  EpochNumber observe_epoch(EpochNumber epoch, const auto& response) {
    if (response.has_catalog_epoch()) {
      const EpochNumber catalog_epoch = std::min(response.catalog_epoch(), epoch);
      catalog.set_unchanged_range(catalog_epoch, epoch);
      if (has_accepted_loss) catalog.limit_unchanged_range(catalog_epoch);
    }
    return observe_epoch(epoch);
  }
  EpochNumber observe_description(const wire::ContainerInfo& info) {
    if (info.has_accepted_loss()) has_accepted_loss = true;
    return observe_epoch(info.highest_committed_epoch(), info);
  }
  // The lower bound of a lookup in the catalog of `epoch`. An epoch that discards lost names
  // changes the result without changing the catalog; see cluster/lost_names.h.
  EpochNumber find_lookup_epoch(EpochNumber epoch) const {
    return has_accepted_loss ? epoch : catalog.find_catalog_epoch(epoch);
  }
};

// Whether `status` says that an epoch has not committed and never will.
inline bool is_abort(const Status& status) {
  return status.code() == ErrorCode::kEpochAborted || status.code() == ErrorCode::kFenced;
}

struct RankSession;

// All ranks of this client in one epoch.
struct EpochSession : BatchEpoch {
  EpochSession(std::shared_ptr<ContainerState> state, EpochNumber number)
      : BatchEpoch(state->id, number), container(std::move(state)) {}

  const std::shared_ptr<ContainerState> container;
  EpochCatalog catalog;
  CatalogReader catalog_reader;
  CatalogCache catalog_at_abort;  // For the ranks that continue after an abort.
  std::atomic<bool> should_record_name_digest = false;  // Until a rank has finished.
  std::atomic<bool> has_progress = false;               // Since the last heartbeat.
  // Calls that wait for servers: for a catalog lookup, or for buffer space that any epoch holds.
  std::atomic<size_t> server_wait_count = 0;
  // Of all batches so far, as the write buffer counts them.
  std::atomic<size_t> buffered_bytes = 0;

  // The remaining fields belong to the loop.
  wire::EpochOrigin origin;
  Duration writer_timeout{};
  std::vector<std::weak_ptr<RankSession>> ranks;
  std::optional<std::vector<GroupId>> groups_with_lost_keys;  // Listed at the first creation.
  size_t unfinished_rank_count = 0;
  uint64_t added_bytes = 0;  // The sum over its ranks.
  std::vector<wire::FinishEpochRequest::Rank> unsent_finishes;
  RankWrites unsent_writes;          // Cover at least `unsent_finishes`.
  GroupList written_groups;          // By all ranks of this client.
  RankWrites::PartNames part_names;  // Of the ranks' updates, for the message of a conflict.
  bool is_abort_requested = false;
  // The reason for which a rank has aborted before its finish. The epoch then cannot commit.
  std::optional<std::string> abandon_reason;
  bool has_unanswered_claim = false;  // See claim_file_records().
  bool has_conflict = false;          // The cause of the abort in `outcome`.
  std::optional<Result<CommitResult>> outcome;
  Status last_unreachable_error;
  Notifier on_change;  // Of `outcome` or `last_unreachable_error`.
};

// The epochs that a rank depends on. Thread-safe: the loop adds late ones while the rank writes.
class DependencyList {
 public:
  // Returns false if `session` is already in the list.
  bool add_epoch(const std::shared_ptr<EpochSession>& session) {
    const MutexLock lock(mutex_);
    const auto matches = std::ranges::equal_range(sessions_, session->epoch, {},
                                                  [](const auto& entry) { return entry->epoch; });
    if (std::ranges::find(matches, session) != matches.end()) return false;
    sessions_.insert(matches.end(), session);
    return true;
  }
  // In ascending order.
  std::vector<std::shared_ptr<EpochSession>> list_epochs() const {
    const MutexLock lock(mutex_);
    return sessions_;
  }

 private:
  mutable Mutex mutex_;
  std::vector<std::shared_ptr<EpochSession>> sessions_ ABSL_GUARDED_BY(mutex_);
};

struct RankSession {
  const uint32_t rank;
  const uint64_t id;
  const bool is_independent;
  const uint32_t writer_count = 1;
  std::shared_ptr<EpochSession> epoch;  // Set by the join, before a caller sees the session.
  bool may_conflict = false;            // Likewise. See wire::JoinEpochResponse.
  DependencyList dependencies;
  std::atomic<bool> is_checkpoint = false;  // Its number came from the leader, and is never reused.
  std::atomic<bool> is_commit_called = false;
  std::atomic<bool> is_outcome_observed = false;
  uint64_t logical_bytes = 0;  // Belongs to the rank's task until it finishes, then to the loop.
  std::atomic<bool> adds_data = false;  // It has written an element, a value or an attribute.

  // The remaining fields belong to the loop.
  uint64_t takeover_count = 0;  // Its caller's, at the join.
  size_t pending_batch_count = 0;
  std::vector<wire::FinishEpochRequest::Dependency> late_dependencies;
  bool is_conflict_reported = false;   // By a later open_epoch().
  std::optional<Digest> final_digest;  // Set once the rank has submitted its last batch.
  bool is_finished = false;            // Its finish has been, or will be, sent.
  Time acknowledgement_time;
  uint64_t added_bytes = 0;  // See wire::FinishEpochRequest::Rank.
  // See wire::WriteCost.
  uint64_t stored_bytes = 0;
  Duration server_wait_time{};
  Time flush_time;  // When `final_digest` was set.

  // `result` is about to be returned to the application.
  void observe_outcome(const Result<CommitResult>& result) {
    if (result.is_ok() || is_abort(result.status())) is_outcome_observed = true;
  }
};

}  // namespace epochstore::client
