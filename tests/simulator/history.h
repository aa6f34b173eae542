#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/identifiers.h"
#include "runtime/runtime.h"
#include "simulator/epoch_plan.h"
#include "simulator/model.h"

namespace epochstore::simulation {

struct EpochId {
  ContainerId container;
  EpochNumber epoch = 0;
};

// What clients sent and received, checked against the model. A read is checked as soon as the
// outcomes of all epochs up to its own are known.
class History {
 public:
  // `runtime` is used for logging and metrics.
  explicit History(Runtime& runtime) : runtime_(runtime) {}

  // Only the first violation is kept.
  template <typename... Arguments>
  void report_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (violation_) return;
    violation_ = fmt::format(format, std::forward<Arguments>(arguments)...);
    runtime_.log(LogLevel::kError, "violation: {}", *violation_);
  }
  const std::optional<std::string>& get_violation() const { return violation_; }

  // Epochs are planned in ascending order. Some rank has not yet observed the outcome of each of
  // `concurrent_predecessors`. The reference stays valid.
  const EpochPlan& record_plan(ContainerId container, EpochPlan plan,
                               std::vector<EpochNumber> concurrent_predecessors);
  void record_join(EpochId id);
  void record_dependency(EpochId id, EpochNumber dependency);
  // Called before the rank's commit().
  void record_finish(EpochId id, uint32_t rank);
  void record_commit(EpochId id, uint32_t min_copy_count);
  void record_abort(EpochId id, std::string_view reason);
  // `lower_bound` is get_observed_epoch() at the start of the call that returned `id.epoch`.
  void record_highest_committed_epoch(EpochId id, EpochNumber lower_bound);
  void record_read(EpochId id, Query query, Answer answer);

  // A fault after which the design allows any undecided epoch to abort.
  void begin_aborting_fault();
  void end_aborting_fault() { --active_aborting_fault_count_; }
  // Two of these can destroy both acknowledged copies of a batch that is not yet flushed.
  void record_unflushed_data_loss() {
    ++unflushed_data_loss_count_;
    record_server_outage();
  }
  // Two of these can make both copies unreachable, which aborts the epoch after stall_timeout,
  // or once an operator removes the server.
  void record_server_outage() { server_outage_times_.push_back(runtime_.get_time()); }
  // From the request until the server has stopped.
  void begin_server_removal() { last_removal_time_ = Time::max(); }
  void end_server_removal() { last_removal_time_ = runtime_.get_time(); }
  // Whether an aborting fault overlapped the epoch so far.
  bool was_disturbed(EpochId id) const;

  bool has_outcome(EpochId id) const { return get_record(id).is_committed.has_value(); }
  bool was_joined(EpochId id) const { return get_record(id).was_joined; }
  // The highest epoch that any client has seen committed.
  EpochNumber get_observed_epoch(ContainerId container) const;
  EpochNumber get_highest_joined_epoch(ContainerId container) const;
  // Those whose predecessors' outcomes are all known, from epoch 0.
  const std::map<EpochNumber, ContainerState>& get_committed_states(ContainerId container);
  size_t count_unchecked_reads() const;

 private:
  struct EpochRecord {
    EpochPlan plan;
    bool was_joined = false;
    std::set<uint32_t> finished_ranks;
    std::set<EpochNumber> dependencies;
    std::vector<EpochNumber> concurrent_predecessors;
    uint64_t initial_aborting_fault_count = 0;
    uint64_t initial_unflushed_data_loss_count = 0;
    uint64_t initial_server_outage_count = 0;
    Time plan_time;
    std::optional<bool> is_committed;
    std::string abort_reason;
    bool may_abort_by_fault = false;
  };
  struct Read {
    Query query;
    Answer answer;
  };
  struct ContainerHistory {
    std::map<EpochNumber, EpochRecord> epochs;
    std::map<EpochNumber, ContainerState> committed_states = {{0, {}}};
    std::multimap<EpochNumber, Read> unchecked_reads;
    EpochNumber applied_through = 0;
    EpochNumber observed_epoch = 0;
    EpochNumber highest_joined_epoch = 0;
  };

  const EpochRecord& get_record(EpochId id) const;
  EpochRecord& get_record(EpochId id) { return containers_.at(id.container).epochs.at(id.epoch); }
  bool may_abandon_servers(const EpochRecord& record) const;
  void record_outcome(EpochId id, bool is_committed);
  void apply_outcomes(ContainerId container);
  void apply_commit(EpochId id, const EpochRecord& record);
  void check_abort(EpochId id, const EpochRecord& record);
  void check_read(EpochId id, const Read& read);

  Runtime& runtime_;
  std::map<ContainerId, ContainerHistory> containers_;
  std::optional<std::string> violation_;
  uint64_t aborting_fault_count_ = 0;
  uint64_t active_aborting_fault_count_ = 0;
  uint64_t unflushed_data_loss_count_ = 0;
  std::vector<Time> server_outage_times_;
  Time last_removal_time_ = Time::min();
};

// Marks the interval in which a fault may abort epochs.
class AbortingFault {
 public:
  explicit AbortingFault(History& history, bool is_aborting = true)
      : history_(is_aborting ? &history : nullptr) {
    if (history_) history_->begin_aborting_fault();
  }
  AbortingFault(const AbortingFault&) = delete;
  AbortingFault& operator=(const AbortingFault&) = delete;
  ~AbortingFault() {
    if (history_) history_->end_aborting_fault();
  }

 private:
  History* history_;
};

}  // namespace epochstore::simulation

template <>
struct fmt::formatter<epochstore::simulation::EpochId> : fmt::formatter<std::string_view> {
  auto format(epochstore::simulation::EpochId id, fmt::format_context& context) const {
    return fmt::format_to(context.out(), "epoch {} of container {}", id.epoch, id.container);
  }
};
