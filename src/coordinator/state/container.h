#pragma once

#include <map>
#include <string>
#include <vector>

#include "coordinator/state/epoch_table.h"
#include "coordinator/state/group_histories.h"
#include "coordinator/state/retention.h"
#include "coordinator/state/run_table.h"
#include "coordinator/state/write_history.h"
#include "protocol/permissions.h"
#include "runtime/network/network.h"

namespace epochstore::coordinator {

// The replicated state of one container. It applies each request to its tables of epochs, pins (in
// Retention) and runs. A method that returns an error changes nothing, except
// that a join or commit whose dependency has not committed, or a request that finds a conflict,
// aborts its epoch.
class Container {
 public:
  Container(uint64_t id, std::string name, const GroupLayout& layout, uint64_t original_id = 0);
  explicit Container(const stored::Container& saved);
  // Without the histories; see GroupHistories::list_encoded_fields().
  stored::Container save_state() const;

  Status update_settings(const wire::ContainerSettings& settings, ApplyContext& context);
  void record_name_digest(const wire::RecordNameDigestRequest& request, ApplyContext& context);
  Status update_container(const wire::UpdateContainerRequest& request, ApplyContext& context);

  // See wire::ReplaceOriginalRequest.
  Status adopt_control_state(const Container& original, const ApplyContext& context);

  Status check_takeover(const wire::TakeOverRequest& request,
                        const RunTable::RunSet& calling_runs) const {
    return runs_.check_takeover(request, get_open_epochs(), calling_runs);
  }
  Result<wire::TakeOverResponse> take_over(const wire::TakeOverRequest& request,
                                           const RunTable::RunSet& calling_runs,
                                           ApplyContext& context);
  void end_run(const wire::EndRunRequest& request) { runs_.end_run(request); }
  void fence_run(const std::string& run_id) { runs_.fence_run(run_id); }
  void resume_owner(const stored::ResumeOwner& command) { runs_.resume_owner(command); }
  void suspend_owner(const stored::SuspendOwner& command) { runs_.suspend_owner(command); }

  // Fails with kFenced if the log was rebuilt after the rebuild with `rebuild_id`.
  Status check_rebuild_id(uint64_t rebuild_id) const;
  Status check_join(const wire::JoinEpochRequest& request) const;
  Result<wire::JoinEpochResponse> join_epoch(const wire::JoinEpochRequest& request,
                                             ApplyContext& context);
  Status check_conflict(const wire::CheckConflictRequest& request, ApplyContext& context);
  Status finish_epoch(const wire::FinishEpochRequest& request, ApplyContext& context);
  Result<wire::EpochInfo> abort_epoch(const wire::AbortEpochRequest& request,
                                      ApplyContext& context);
  Status abort_epoch(const stored::AbortEpoch& command, ApplyContext& context);
  void abort_open_epochs(std::string_view reason, ApplyContext& context) {
    epochs_.abort_open_epochs(reason, context);
  }
  void skip_epoch_numbers(uint64_t count) {
    if (info_.next_epoch() >= kMaxEpoch - count) return;
    info_.set_next_epoch(epochs_.find_next_epoch(info_.next_epoch() + count - 1, info_));
  }
  Status commit_epoch(const stored::CommitEpoch& command, ApplyContext& context);
  Status drop_digests(const stored::DropDigests& command);
  void restore_histories(const stored::RestoreHistories& command, ApplyContext& context);
  Status record_replication(const stored::RecordReplication& command, ApplyContext& context);
  // Called once, when the cluster begins to use protocol version 9.
  void adopt_replication_state();
  Status record_publication(const stored::RecordPublication& command, ApplyContext& context);
  // See stored::EpochHold.
  void hold_retained_epochs() { retention_.hold_retained_epochs(); }
  void end_hold(ApplyContext& context);

  Result<wire::PinInfo> acquire_pin(const wire::AcquirePinRequest& request, ApplyContext& context,
                                    bool may_refuse_for_space = false);
  // See coordinator/pin_salvage.h for `may_lack_pins`, restore_pin() and restore_release().
  Status renew_pin(const wire::RenewPinRequest& request, const ApplyContext& context,
                   bool may_lack_pins);
  void restore_pin(stored::Pin pin, uint64_t remaining_ms, ApplyContext& context);
  void restore_release(uint64_t pin, ApplyContext& context);
  Status prune_pins(const wire::PrunePinsRequest& request, ApplyContext& context);
  Status expire_pin(const stored::ExpirePin& command, ApplyContext& context);
  Status release_pin(const wire::ReleasePinRequest& request, ApplyContext& context);
  Result<wire::PinInfo> create_named_snapshot(const wire::CreateNamedSnapshotRequest& request,
                                              ApplyContext& context);
  Status delete_named_snapshot(const std::string& name, const CredentialCheck& requester,
                               ApplyContext& context);
  // Unlocks it without `duration_ms`; see wire::LockNamedSnapshotRequest.
  Result<wire::PinInfo> set_snapshot_lock(const std::string& name,
                                          std::optional<uint64_t> duration_ms,
                                          ApplyContext& context);

  // Pins and locks always prevent a deletion; named snapshots and open epochs do so without
  // `force`.
  Status check_deletion(const wire::DeleteContainerRequest& request, uint64_t unix_ms) const;
  wire::ContainerInfo describe_container() const;
  void add_commit_times(wire::ContainerInfo& info) const;
  // Updates an earlier description to the published state, and keeps its optional fields.
  void refresh_description(wire::ContainerInfo& info) const;
  wire::EpochInfo describe_epoch(EpochNumber epoch) const { return epochs_.describe_epoch(epoch); }
  // These rewrite a current description as if the commits above get_visible_epoch() were undecided.
  void hide_unpublished_commits(wire::ContainerInfo& info) const;
  void hide_unpublished_commits(wire::EpochInfo& info) const;
  // See EpochTable for these two.
  std::optional<wire::EpochProfile> describe_profile(EpochNumber epoch, uint64_t unix_ms) const {
    return epochs_.describe_profile(epoch, unix_ms);
  }
  std::optional<wire::EpochInfo> describe_lost_epoch(EpochNumber epoch,
                                                     const wire::EpochOrigin& origin) const {
    return epochs_.describe_lost_epoch(epoch, origin, info_);
  }

  uint64_t get_id() const { return info_.id(); }
  const std::string& get_name() const { return info_.name(); }
  GroupLayout get_layout() const { return decode_layout(info_.layout()); }
  const wire::ContainerSettings& get_settings() const { return info_.settings(); }
  EpochNumber get_committed_epoch() const { return info_.highest_committed_epoch(); }
  const std::map<EpochNumber, OpenEpoch>& get_open_epochs() const {
    return epochs_.get_open_epochs();
  }
  uint64_t get_commit_unix_ms() const { return info_.commit_unix_ms(); }
  const RunTable& get_runs() const { return runs_; }
  const Outcomes& get_outcomes() const { return epochs_.get_outcomes(); }
  const wire::EpochTotals& get_epoch_totals() const { return epochs_.get_totals(); }
  const Retention& get_retention() const { return retention_; }
  // The commits up to the result have got all their copies.
  EpochNumber get_replicated_through() const;
  const GroupHistories& get_histories() const { return histories_; }
  // Without the epoch lists of describe_container().
  const wire::ContainerInfo& get_info() const { return info_; }
  // See wire::ContainerDirective::total.
  const Digest& get_total_digest() const { return total_digest_; }
  // See stored::RecordPublication.
  EpochNumber get_published_epoch() const { return published_epoch_; }
  bool has_unpublished_commit() const { return published_epoch_ < get_committed_epoch(); }
  // Ascending. Those before the newest may be missing after an upgrade or a rebuild.
  const std::vector<stored::UnpublishedCommit>& get_unpublished_commits() const {
    return unpublished_commits_;
  }
  // See stored::Container.
  uint64_t get_contested_abort_revision() const { return epochs_.get_contested_abort_revision(); }
  // Of the decision of the first commit above get_visible_epoch(); 0 if the log has forgotten it.
  std::optional<uint64_t> find_hidden_commit_uptime_ms() const;
  // The retained set once all commits are published. Ascending.
  std::vector<EpochNumber> list_epochs_retained_after_publication() const;
  // The newest epoch that a reader can pin or name. It is retained, and no client knows of a later
  // commit. It is unpublished only after an upgrade or a rebuild of the log.
  EpochNumber get_visible_epoch() const {
    return superseded_commits_.empty() ? get_committed_epoch()
                                       : superseded_commits_.front().epoch();
  }

 private:
  EpochNumber get_default_read_epoch(const OpenEpoch& epoch) const;
  bool may_conflict(const OpenEpoch& epoch) const;  // See wire::JoinEpochResponse.
  // Names the run of the committed `epoch`, for the message of a conflict.
  std::string describe_author(EpochNumber epoch, const OpenEpoch& conflicting) const;
  // Aborts `epoch`, and returns that error, if its base_epoch or `writes` conflict with a committed
  // epoch. No later join or commit can remove a conflict, so this may precede the epoch's seal.
  Status abort_on_conflict(const OpenEpoch& epoch, const WriteSet& writes,
                           std::optional<EpochNumber> read_epoch, ApplyContext& context);
  // The same for its own read_epoch, and the updates of its finished ranks.
  Status abort_on_conflict(const OpenEpoch& epoch, ApplyContext& context);
  void apply_name_change(EpochNumber epoch, const wire::NameChange& change);
  void append_name_digest(wire::NameDigest digest);
  void record_writes(const OpenEpoch& epoch, const stored::CommitEpoch& command);
  // The epoch of a new `choice` must be retained.
  void replace_restart_choice(std::optional<wire::RestartChoice> choice);
  Status check_restart_choice(const wire::JoinEpochRequest& request) const;
  void defer_replication(OpenEpoch& epoch, const ApplyContext& context) const;
  // Precedes the commit of `epoch`.
  void retain_replicated_epoch(const OpenEpoch& epoch, const stored::CommitEpoch& command,
                               uint32_t min_copy_count, const ApplyContext& context);
  // Retains the newest epoch with all copies until `newest_epoch` has them too, if replication is
  // deferred, or was while copies were missing.
  void set_replicated_through(EpochNumber epoch, EpochNumber newest_epoch, bool is_deferred);
  // See wire::ContainerInfo::replicated_epoch.
  std::optional<EpochNumber> find_replicated_epoch() const;
  // Precedes the commit of `epoch`.
  void add_unpublished_commit(EpochNumber epoch, const ApplyContext& context);
  // Readers of the visible commit keep every epoch that the policy retained at that commit.
  void retain_until_publication(EpochNumber epoch);
  // The commits above get_visible_epoch(), ascending.
  std::vector<EpochNumber> list_hidden_epochs() const;
  Result<wire::PinInfo> get_named_snapshot(const std::string& name) const;
  Status check_lock(const wire::PinInfo& snapshot, uint64_t unix_ms) const;
  Status check_epoch_is_retained(EpochNumber epoch) const;
  // These two fail with kNoSpace if the request exceeds the leader's space limit.
  Status admit_held_epoch(EpochNumber epoch, bool is_pin, const ApplyContext& context);
  Status admit_settings(const wire::ContainerSettings& settings, const ApplyContext& context) const;
  void add_pin(stored::Pin pin, ApplyContext& context);
  void record_pin_change(uint64_t pin, const ApplyContext& context);
  void remove_pin(uint64_t pin, ApplyContext& context);
  void note_retention_change(const Retention::Summary& previous, ApplyContext& context) const;

  wire::ContainerInfo info_;
  EpochTable epochs_;
  Retention retention_;
  WriteHistory write_history_;
  RunTable runs_;
  GroupHistories histories_;
  Digest total_digest_;
  EpochNumber published_epoch_ = 0;
  std::vector<stored::SupersededCommit> superseded_commits_;  // See stored::Container.
  std::vector<stored::UnpublishedCommit> unpublished_commits_;
};

}  // namespace epochstore::coordinator
