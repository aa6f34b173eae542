#include "coordinator/leader/witness_tracker.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/error.h"
#include "common/lookup.h"
#include "protocol/problem.h"
#include "protocol/quorum.h"

namespace epochstore::coordinator {

void WitnessTracker::request_record(uint64_t revision) {
  if (revision <= required_revision_) return;
  required_revision_ = revision;
  context_.increment_metric("record_requests_total");
  for (const ServerId server : witnesses_) send_request(server);
}

void WitnessTracker::send_request(ServerId server) {
  Progress& progress = progress_[server];
  if (std::max(progress.requested_revision, progress.recorded_revision) >= required_revision_ ||
      !monitor_.has_report(server)) {
    return;
  }
  if (!progress.is_pending()) progress.progress_time = context_.get_time();
  progress.requested_revision = required_revision_;
  progress.request_time = context_.get_time();
  sessions_.request_revision_record(server);
}

void WitnessTracker::wait_for_record(Fallback fallback, Callback<Status> on_done) {
  const uint64_t revision = context_.state.get_revision().number();
  waits_[fallback].push_back(
      {revision, context_.applied_index, context_.get_time(), std::move(on_done)});
  request_record(revision);
  complete_waits();
}

void WitnessTracker::wait_for_coordinators(Fallback fallback, Callback<Status> on_done) {
  if (is_stored(fallback, context_.applied_index)) return on_done(Status());
  waits_[fallback].push_back(
      {std::nullopt, context_.applied_index, context_.get_time(), std::move(on_done)});
}

bool WitnessTracker::has_recorded(ServerId server, uint64_t revision) const {
  const Progress* progress = find_or_null(progress_, server);
  return progress && progress->recorded_revision >= revision;
}

bool WitnessTracker::was_never_recorded(uint64_t revision) const {
  return has_acceptance_quorum(get_map(), [&](ServerId server) {
    const Progress* progress = find_or_null(progress_, server);
    return progress && progress->first_revision != 0 && progress->first_revision < revision;
  });
}

bool WitnessTracker::is_quorum_up() const {
  return has_record_quorum(get_map(), [this](ServerId server) { return monitor_.is_up(server); });
}

Duration WitnessTracker::get_record_delay(ServerId server) const {
  const Progress* progress = find_or_null(progress_, server);
  return progress && progress->is_pending() ? context_.get_time() - progress->progress_time
                                            : Duration::zero();
}

bool WitnessTracker::can_record(ServerId server) const {
  return monitor_.is_up(server) && get_record_delay(server) <= context_.settings.lag_timeout;
}

Status WitnessTracker::make_unrecorded_error() {
  return {ErrorCode::kTimeout,
          "too few witnesses have recorded the newest decision or change; see `epochstore cluster "
          "status`"};
}

void WitnessTracker::describe_problems(wire::NodeStatus& status) const {
  const auto is_responsive = [this](ServerId server) { return can_record(server); };
  if (has_record_quorum(get_map(), is_responsive)) return;
  std::set<ServerId> servers = witnesses_;
  std::erase_if(servers, is_responsive);
  *status.add_problems() = make_problem(
      "witnesses_unavailable",
      fmt::format("confirms no commit, takeover or setting, because servers {} of the {} witnesses "
                  "are down or cannot write",
                  fmt::join(servers, ", "), witnesses_.size()),
      "start those servers, on empty data directories if theirs are lost, or free space on their "
      "drives; retire those that will not return with `epochstore node remove`");
}

void WitnessTracker::record_report(ServerId server, const wire::ServerReport& report) {
  const bool is_witness = witnesses_.contains(server);
  if (report.recorded_revision() != 0 && (is_witness || progress_.contains(server))) {
    Progress& progress = progress_[server];
    if (progress.first_revision == 0) progress.first_revision = report.recorded_revision();
    progress.recorded_revision = report.recorded_revision();
    progress.progress_time = context_.get_time();
    update_recorded_revision();
  }
  if (is_witness) send_request(server);
}

void WitnessTracker::handle_session_end(ServerId server) {
  if (Progress* progress = find_or_null(progress_, server)) *progress = {progress->first_revision};
}

void WitnessTracker::handle_map_change() {
  witnesses_ = list_witnesses(get_map());
  for (const ServerId server : witnesses_) send_request(server);
  update_recorded_revision();
}

void WitnessTracker::update_recorded_revision() {
  const auto add_if_recorded = [this](uint64_t revision) {
    if (revision > recorded_revision_ && has_record_quorum(get_map(), [&](ServerId server) {
          return has_recorded(server, revision);
        })) {
      recorded_revision_ = revision;
    }
  };
  add_if_recorded(required_revision_);  // No server reports it if all witnesses are removed.
  for (const auto& [server, progress] : progress_) add_if_recorded(progress.recorded_revision);
  complete_waits();
}

bool WitnessTracker::is_stored(Fallback fallback, uint64_t log_index) const {
  const auto count_copies = [&](uint32_t coordinator_count) {
    size_t count = 0;
    for (uint32_t index = 0; index < coordinator_count; ++index) {
      count += log_.get_stored_index(index) >= log_index;
    }
    return count;
  };
  if (fallback == Fallback::kMajority) {
    // A removal takes the last two coordinators without a log entry, and leaves at least three.
    const uint32_t remaining_count = coordinator_count_ - 2;
    return coordinator_count_ <= 3 || count_copies(remaining_count) > remaining_count / 2;
  }
  return fallback == Fallback::kRecoveryQuorum &&
         count_copies(coordinator_count_) > get_recovery_quorum(coordinator_count_);
}

std::optional<Status> WitnessTracker::find_result(Fallback fallback, const Wait& wait) const {
  if (wait.revision && *wait.revision <= recorded_revision_) return Status();
  const Duration age = context_.get_time() - wait.start_time;
  if (!is_stored(fallback, wait.log_index)) {
    if (age < context_.settings.lag_timeout) return std::nullopt;
    if (fallback == Fallback::kNone) return make_unrecorded_error();
    return Status(ErrorCode::kTimeout,
                  "too few witnesses and too few coordinators have stored the newest decision or "
                  "change, so a restart could undo it; see `epochstore cluster status`");
  }
  const auto is_awaited = [&](ServerId server) {
    return wait.revision && monitor_.is_up(server) && !has_recorded(server, *wait.revision);
  };
  if (age < context_.settings.suspect_timeout && std::ranges::any_of(witnesses_, is_awaited)) {
    return std::nullopt;
  }
  return Status();
}

void WitnessTracker::complete_waits() {
  for (auto& [fallback, waits] : waits_) {
    while (!waits.empty()) {
      const std::optional<Status> result = find_result(fallback, waits.front());
      if (!result) break;
      auto on_done = std::move(waits.front().on_done);
      waits.pop_front();
      on_done(*result);
    }
  }
}

void WitnessTracker::handle_tick() {
  std::erase_if(progress_, [this](const auto& entry) {
    return !entry.second.is_pending() && !witnesses_.contains(entry.first);
  });
  // A repetition helps only after a failed write, and its directive delays a busy server further.
  bool has_repeated = false;
  for (auto& [server, progress] : progress_) {
    if (progress.is_pending() &&
        context_.get_time() - progress.request_time >= context_.settings.suspect_timeout) {
      progress.request_time = context_.get_time();
      sessions_.request_revision_record(server);
      has_repeated = true;
    }
  }
  if (has_repeated) context_.increment_metric("record_requests_total");
  update_recorded_revision();
}

void WitnessTracker::fail_waits(const Status& error) {
  for (auto& [fallback, waits] : waits_) {
    for (Wait& wait : std::exchange(waits, {})) wait.on_done(error);
  }
}

}  // namespace epochstore::coordinator
