#include "coordinator/leader/revision_publisher.h"

#include <algorithm>

#include "common/error.h"
#include "protocol/failure_domains.h"

namespace epochstore::coordinator {

void RevisionPublisher::wait_for_record(Fallback fallback, Callback<Status> on_done) {
  const uint64_t revision = context_.state.get_revision().number();
  waits_[fallback].push_back({revision, context_.get_time(), std::move(on_done)});
  if (revision != requested_revision_) request_records();
  complete_waits();
}

void RevisionPublisher::request_records() {
  requested_revision_ = context_.state.get_revision().number();
  witnesses_ = monitor_.select_witnesses();
  for (const ServerId server : witnesses_) sessions_.request_revision_record(server);
}

void RevisionPublisher::request_overdue_records() {
  const std::deque<Wait>& waits = waits_[Fallback::kTimeout];
  if (waits.empty() ||
      context_.get_time() - waits.front().start_time < context_.settings.suspect_timeout) {
    return;
  }
  for (const ServerId server : monitor_.get_server_ids()) {
    if (monitor_.can_be_witness(server) && recorded_revisions_[server] < waits.front().revision) {
      sessions_.request_revision_record(server);
    }
  }
}

int RevisionPublisher::count_recording_domains(uint64_t revision) const {
  DomainSet domains;
  for (const auto& [server, recorded_revision] : recorded_revisions_) {
    if (recorded_revision >= revision && monitor_.can_be_witness(server)) {
      domains.add_domain(context_.get_membership().get_domain(server));
    }
  }
  return domains.get_count();
}

void RevisionPublisher::record_report(ServerId server, const wire::ServerReport& report) {
  if (report.recorded_revision() == 0) return;
  recorded_revisions_[server] = report.recorded_revision();
  complete_waits();
}

std::optional<Status> RevisionPublisher::find_result(Fallback fallback, const Wait& wait) {
  const auto record_count = std::ranges::count_if(
      witnesses_, [&](ServerId server) { return recorded_revisions_[server] >= wait.revision; });
  if (std::cmp_greater_equal(record_count, kMinCopyCount)) return Status();
  const Duration age = context_.get_time() - wait.start_time;
  if (fallback == Fallback::kSuccess) {
    if (record_count == std::ssize(witnesses_) || age >= context_.settings.suspect_timeout) {
      return Status();
    }
  } else if (count_recording_domains(wait.revision) >= kMinCopyCount) {
    return Status();
  } else if (age >= context_.settings.lag_timeout) {
    // A client repeats its request after this error, until its unreachable_timeout.
    return make_error(ErrorCode::kTimeout,
                      "servers of fewer than {} failure domains have recorded the change; see "
                      "`epochstore cluster status`",
                      kMinCopyCount);
  }
  return std::nullopt;
}

void RevisionPublisher::complete_waits() {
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

void RevisionPublisher::handle_tick() {
  // A witness may have failed, or lost the request with its session.
  if (std::ranges::any_of(waits_, [](const auto& entry) { return !entry.second.empty(); })) {
    request_records();
  }
  request_overdue_records();
  complete_waits();
}

void RevisionPublisher::fail_waits(const Status& error) {
  for (auto& [fallback, waits] : waits_) {
    for (Wait& wait : std::exchange(waits, {})) wait.on_done(error);
  }
}

}  // namespace epochstore::coordinator
