#pragma once

#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "common/lookup.h"
#include "coordinator/state/apply_context.h"
#include "coordinator/state/outcomes.h"
#include "coordinator/state/profile_history.h"
#include "coordinator/state/retention.h"

namespace epochstore::coordinator {

// A container's open epochs, their dependencies, and the outcomes and profiles of the decided ones.
// A `container` argument is the current record of that container.
class EpochTable {
 public:
  explicit EpochTable(uint64_t container_id) : container_id_(container_id) {}
  explicit EpochTable(const stored::Container& saved);
  // Sets this table's fields of `saved`.
  void save_state(stored::Container& saved) const;

  Status check_join(const wire::JoinEpochRequest& request,
                    const wire::ContainerInfo& container) const;
  // Requires check_join(). It joins no rank.
  OpenEpoch& find_or_open_epoch(const wire::JoinEpochRequest& request, const ApplyContext& context);
  // These two abort the request's epoch, and return that error, if a dependency cannot commit.
  Status add_dependencies(const wire::JoinEpochRequest& request,
                          const wire::ContainerInfo& container, const Retention& retention,
                          ApplyContext& context);
  Status add_late_dependencies(const wire::FinishEpochRequest& request,
                               const wire::ContainerInfo& container, ApplyContext& context);

  // Returns make_aborted_error(epoch).
  Status abort_for_dependency(EpochNumber epoch, EpochNumber dependency, ApplyContext& context);
  // Aborts the epoch of `info`, whose detail and ranks give the cause, and its dependents.
  void abort_with_dependents(wire::EpochInfo info, ApplyContext& context);
  void abort_open_epochs(std::string_view reason, ApplyContext& context);
  // Records the decision of one epoch, and leaves its dependents open.
  void close_epoch(wire::EpochInfo info, wire::EpochInfo::State state, ApplyContext& context);
  // The witnesses hold the log's revisions up to `revision`.
  void record_published_revision(uint64_t revision) {
    if (revision >= contested_abort_revision_) contested_abort_revision_ = 0;
  }

  // Returns the container's next_epoch once `used_epoch` is in use. It skips aborted numbers.
  EpochNumber find_next_epoch(EpochNumber used_epoch, const wire::ContainerInfo& container) const;
  Status make_aborted_error(EpochNumber epoch) const;
  wire::EpochInfo describe_epoch(EpochNumber epoch) const;
  // An undecided epoch's profile extends to `unix_ms`, and has no servers.
  std::optional<wire::EpochProfile> describe_profile(EpochNumber epoch, uint64_t unix_ms) const;
  // Returns an abort if this log has lost the epoch that a client joined, UNKNOWN if the commit of
  // that number may be another epoch's, and otherwise nothing.
  // The state must be current, since a follower may not have applied the join yet.
  std::optional<wire::EpochInfo> describe_lost_epoch(EpochNumber epoch,
                                                     const wire::EpochOrigin& origin,
                                                     const wire::ContainerInfo& container) const;

  OpenEpoch* find_open_epoch(EpochNumber epoch) { return find_or_null(open_epochs_, epoch); }
  const std::map<EpochNumber, OpenEpoch>& get_open_epochs() const { return open_epochs_; }
  const Outcomes& get_outcomes() const { return outcomes_; }
  const wire::EpochTotals& get_totals() const { return profiles_.get_totals(); }
  // See stored::Container for these two.
  const std::vector<wire::OpeningPosition>& get_opening_positions() const {
    return opening_positions_;
  }
  uint64_t get_contested_abort_revision() const { return contested_abort_revision_; }

 private:
  void record_opening(uint64_t leadership);
  // Call while the decided epoch is still in open_epochs_.
  void record_profile(const wire::EpochInfo& decision, const ApplyContext& context);
  bool has_forgotten_origin(EpochNumber epoch, const wire::EpochOrigin& origin,
                            const wire::ContainerInfo& container) const;

  uint64_t container_id_;
  std::map<EpochNumber, OpenEpoch> open_epochs_;
  Outcomes outcomes_;
  ProfileHistory profiles_;
  std::vector<wire::OpeningPosition> opening_positions_;
  uint64_t contested_abort_revision_ = 0;
};

}  // namespace epochstore::coordinator
