#include "simulator/history.h"

#include <algorithm>

#include "simulator/scenario.h"

namespace epochstore::simulation {
namespace {

std::string describe_entry(const Answer& answer, Answer::const_iterator entry) {
  if (entry == answer.end()) return "nothing";
  return fmt::format("{:?} ({} bytes)", entry->substr(0, 60), entry->size());
}

}  // namespace

const EpochPlan& History::record_plan(ContainerId container, EpochPlan plan,
                                      std::vector<EpochNumber> concurrent_predecessors) {
  ContainerHistory& history = containers_[container];
  EpochRecord record{
      .plan = std::move(plan),
      .concurrent_predecessors = std::move(concurrent_predecessors),
      .initial_aborting_fault_count = aborting_fault_count_ - active_aborting_fault_count_,
      .initial_unflushed_data_loss_count = unflushed_data_loss_count_,
      .initial_server_outage_count = server_outage_times_.size(),
      .plan_time = runtime_.get_time()};
  const EpochNumber epoch = record.plan.epoch;
  return history.epochs.emplace(epoch, std::move(record)).first->second.plan;
}

void History::record_join(EpochId id) {
  get_record(id).was_joined = true;
  EpochNumber& highest_joined_epoch = containers_[id.container].highest_joined_epoch;
  highest_joined_epoch = std::max(highest_joined_epoch, id.epoch);
}

void History::record_dependency(EpochId id, EpochNumber dependency) {
  get_record(id).dependencies.insert(dependency);
}

void History::record_finish(EpochId id, uint32_t rank) {
  get_record(id).finished_ranks.insert(rank);
}

void History::record_commit(EpochId id, uint32_t min_copy_count) {
  if (min_copy_count < 2)
    report_violation("{} committed with min_copy_count {}", id, min_copy_count);
  record_outcome(id, true);
}

bool History::may_abandon_servers(const EpochRecord& record) const {
  if (server_outage_times_.size() < record.initial_server_outage_count + 2) return false;
  const Time first_outage_time = server_outage_times_[record.initial_server_outage_count];
  return runtime_.get_time() - first_outage_time >= kStallTimeout ||
         last_removal_time_ >= record.plan_time;
}

void History::record_abort(EpochId id, std::string_view reason) {
  EpochRecord& record = get_record(id);
  if (!record.is_committed) {
    record.abort_reason = reason;
    record.may_abort_by_fault =
        was_disturbed(id) ||
        unflushed_data_loss_count_ >= record.initial_unflushed_data_loss_count + 2 ||
        (may_abandon_servers(record) &&
         reason.find("without unreachable servers") != std::string_view::npos);
  }
  record_outcome(id, false);
}

void History::record_highest_committed_epoch(EpochId id, EpochNumber lower_bound) {
  if (id.epoch < lower_bound) {
    report_violation("the highest committed epoch decreased from {} to {}", lower_bound, id);
  }
  if (id.epoch != 0) record_outcome(id, true);
}

void History::record_read(EpochId id, Query query, Answer answer) {
  containers_[id.container].unchecked_reads.emplace(id.epoch,
                                                    Read{std::move(query), std::move(answer)});
  apply_outcomes(id.container);
}

void History::begin_aborting_fault() {
  ++aborting_fault_count_;
  ++active_aborting_fault_count_;
}

bool History::was_disturbed(EpochId id) const {
  return aborting_fault_count_ != get_record(id).initial_aborting_fault_count;
}

EpochNumber History::get_observed_epoch(ContainerId container) const {
  const auto history = containers_.find(container);
  return history == containers_.end() ? 0 : history->second.observed_epoch;
}

EpochNumber History::get_highest_joined_epoch(ContainerId container) const {
  const auto history = containers_.find(container);
  return history == containers_.end() ? 0 : history->second.highest_joined_epoch;
}

const std::map<EpochNumber, ContainerState>& History::get_committed_states(ContainerId container) {
  return containers_[container].committed_states;
}

size_t History::count_unchecked_reads() const {
  size_t read_count = 0;
  for (const auto& [container, history] : containers_) read_count += history.unchecked_reads.size();
  return read_count;
}

const History::EpochRecord& History::get_record(EpochId id) const {
  return containers_.at(id.container).epochs.at(id.epoch);
}

void History::record_outcome(EpochId id, bool is_committed) {
  ContainerHistory& history = containers_[id.container];
  if (!history.epochs.contains(id.epoch)) {
    report_violation("{} has an outcome, but was never opened", id);
    return;
  }
  EpochRecord& record = get_record(id);
  if (record.is_committed) {
    if (*record.is_committed != is_committed) {
      report_violation("{} was reported both committed and aborted", id);
    }
    return;
  }
  runtime_.log(LogLevel::kInfo, "{} {} {}", id,
               is_committed ? "committed" : "aborted:", record.abort_reason);
  record.is_committed = is_committed;
  if (is_committed) {
    history.observed_epoch = std::max(history.observed_epoch, id.epoch);
    if (record.finished_ranks.size() != record.plan.operations_by_rank.size()) {
      report_violation("{} committed after only {} of {} ranks finished", id,
                       record.finished_ranks.size(), record.plan.operations_by_rank.size());
    }
  }
  apply_outcomes(id.container);
}

void History::apply_outcomes(ContainerId container) {
  ContainerHistory& history = containers_[container];
  for (auto entry = history.epochs.upper_bound(history.applied_through);
       entry != history.epochs.end(); ++entry) {
    const auto& [epoch, record] = *entry;
    if (!record.is_committed) break;
    if (*record.is_committed) {
      apply_commit({container, epoch}, record);
    } else {
      check_abort({container, epoch}, record);
    }
    history.applied_through = epoch;
  }
  auto& reads = history.unchecked_reads;
  for (; !reads.empty() && reads.begin()->first <= history.applied_through;
       reads.erase(reads.begin())) {
    check_read({container, reads.begin()->first}, reads.begin()->second);
  }
}

void History::apply_commit(EpochId id, const EpochRecord& record) {
  runtime_.get_metrics().increment("simulator_committed_epochs_total");
  auto& states = containers_[id.container].committed_states;
  for (const EpochNumber dependency : record.dependencies) {
    // The commit of an independent epoch ends the dependencies on earlier ones.
    const bool is_superseded =
        std::any_of(states.upper_bound(dependency), states.end(), [&](const auto& state) {
          return get_record({id.container, state.first}).plan.is_independent;
        });
    if (states.contains(dependency) || is_superseded) continue;
    report_violation("{} committed although its dependency {} aborted", id, dependency);
  }
  Result<ContainerState> state =
      record.plan.rollback ? record.plan.rollback->source_state
                           : apply_epoch(states.rbegin()->second, record.plan.operations_by_rank);
  if (!state.is_ok()) {
    report_violation("{} committed despite a conflict: {}", id, state.status().message());
    return;
  }
  states.emplace(id.epoch, *std::move(state));
}

void History::check_abort(EpochId id, const EpochRecord& record) {
  runtime_.get_metrics().increment("simulator_aborted_epochs_total");
  const EpochPlan& plan = record.plan;
  if (record.may_abort_by_fault || plan.failure != RankFailure::kNone || plan.has_conflict) return;
  for (const EpochNumber epoch : record.concurrent_predecessors) {
    const EpochRecord& predecessor = get_record({id.container, epoch});
    if (predecessor.plan.changes_schema) return;
    if (!plan.is_independent && predecessor.is_committed == false) return;
  }
  report_violation("{} aborted without a cause that the design allows: {}", id,
                   record.abort_reason);
}

void History::check_read(EpochId id, const Read& read) {
  runtime_.get_metrics().increment("simulator_checked_reads_total");
  const auto& states = containers_[id.container].committed_states;
  const auto state = states.find(id.epoch);
  if (state == states.end()) {
    report_violation("a read succeeded at {}, which did not commit", id);
    return;
  }
  const Answer expected = evaluate_query(state->second, read.query);
  const auto [expected_entry, actual_entry] = std::ranges::mismatch(expected, read.answer);
  if (expected_entry == expected.end() && actual_entry == read.answer.end()) return;
  report_violation("wrong read at {}: {}: entry {} is {}, expected {}", id,
                   describe_query(read.query), expected_entry - expected.begin(),
                   describe_entry(read.answer, actual_entry),
                   describe_entry(expected, expected_entry));
}

}  // namespace epochstore::simulation
