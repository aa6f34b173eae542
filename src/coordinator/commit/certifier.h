#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "coordinator/commit/seal_scope.h"
#include "coordinator/commit/seal_tally.h"
#include "coordinator/leader/leader_context.h"
#include "coordinator/leader/server_monitor.h"

namespace epochstore::coordinator {

// Drives a container's lowest undecided epoch, once sealed, to a commit or abort command.
class Certifier {
 public:
  Certifier(LeaderContext& context, const ServerMonitor& monitor, EpochId id,
            std::shared_ptr<const SealScope> scope);

  // Replaces the server's report; null withdraws it. A report can be much older than the decision,
  // so that of a suspected server proves no copy.
  void set_report(ServerId server, SealReportPointer report);
  // Whether the server's report must be set again.
  bool has_suspicion_changed(ServerId server) const;
  // Withdraws all reports, and adopts the current cluster map.
  void reset_reports();

  // Orders repairs in the groups that changed or, if `include_unchanged`, in all. Returns the
  // servers that have a new order.
  std::set<ServerId> plan_repairs(bool include_unchanged);
  void add_repair_orders(ServerId server, wire::SealOrder& order) const;
  // Empty while the epoch has to wait.
  std::optional<stored::Command> decide_epoch(bool may_commit);
  // Some server is suspected, and no other one owes a report or a repair.
  bool awaits_only_suspected_servers() const;
  std::string describe_wait() const;
  uint64_t sum_data_bytes() const { return tally_->sum_bytes(&SealTally::Replica::data_bytes); }
  uint64_t sum_batch_bytes() const { return tally_->sum_bytes(&SealTally::Replica::batch_bytes); }

  EpochNumber get_epoch() const { return id_.epoch; }
  size_t get_group_count() const { return scope_->groups.size(); }
  size_t get_differing_group_count() const { return tally_->get_differing_groups().size(); }
  // Those with the seal order, as of the last reset_reports().
  const std::vector<ServerId>& get_servers() const { return servers_; }
  Duration get_start_time() const { return start_time_; }
  // Includes the time that earlier leaders spent on this certification.
  Duration get_total_duration() const;

 private:
  struct Repair {
    wire::RepairOrder order;
    Digest candidate;
    Duration issue_time{};
  };

  const Container& get_container() const;
  void record_skipped_servers();
  bool should_repair(const SealTally::Group& group) const;
  bool plan_repair(GroupId group, const SealTally::Replica& target);
  // Returns whether `order` lacked a usable source.
  bool add_sources(const SealTally::Group& group, const SealTally::Replica& target,
                   wire::RepairOrder& order) const;
  bool is_repair_current(const Repair& repair, const SealTally::Replica& target) const;
  // Adds the servers that have a new group to `ordered_servers`.
  void find_awaited_groups(std::set<ServerId>& ordered_servers);
  bool is_usable_source(const SealTally::Replica& replica) const;
  bool has_unfinished_repair(ServerId server) const;
  bool can_record_commit() const;
  bool is_third_copy_awaited();
  bool can_deliver_in_time(ServerId server);
  std::optional<std::string> describe_batch_loss() const;
  std::optional<std::string> find_abort_reason();
  // See stored::CommitEpoch.
  bool lacks_earlier_copies(const wire::GroupDigests& written) const;
  stored::Command make_commit() const;

  LeaderContext& context_;
  const ServerMonitor& monitor_;
  const EpochId id_;
  const std::shared_ptr<const SealScope> scope_;
  const EpochNumber base_epoch_;
  const Digest expected_;
  const uint64_t open_map_version_;
  const bool is_deferred_;
  const Duration start_time_;
  const Duration third_copy_timeout_;
  std::vector<ServerId> servers_;
  std::optional<SealTally> tally_;
  IdVector<ServerId, uint64_t> incarnations_;  // 0 without a report.
  std::vector<ServerId> changed_servers_;
  std::set<ServerId> suspected_reporters_;
  std::map<ServerId, std::map<GroupId, Repair>> repairs_;
  std::map<ServerId, std::set<GroupId>> awaited_groups_;  // See wire::SealOrder.
  uint64_t next_attempt_;
  // A slow server lacks batches, so the commit will have two copies whatever else it waits for.
  bool has_skipped_server_ = false;
  std::optional<Duration> quorum_time_;
  std::map<ServerId, Duration> third_copy_deadlines_;
  std::optional<Duration> loss_time_;
};

}  // namespace epochstore::coordinator
