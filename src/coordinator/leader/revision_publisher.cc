#include "coordinator/leader/revision_publisher.h"

#include <algorithm>

namespace epochstore::coordinator {

void RevisionPublisher::wait_for_record(Callback<Status> on_done) {
  const uint64_t revision = context_.state.get_revision().number();
  waits_.push_back({revision, context_.get_time(), std::move(on_done)});
  if (revision != requested_revision_) request_records();
  complete_waits();
}

void RevisionPublisher::request_records() {
  requested_revision_ = context_.state.get_revision().number();
  witnesses_ = monitor_.select_witnesses();
  for (const ServerId server : witnesses_) sessions_.request_revision_record(server);
}

void RevisionPublisher::record_report(ServerId server, const wire::ServerReport& report) {
  if (report.recorded_revision() == 0) return;
  recorded_revisions_[server] = report.recorded_revision();
  complete_waits();
}

void RevisionPublisher::complete_waits() {
  while (!waits_.empty()) {
    const Wait& wait = waits_.front();
    const auto record_count = std::ranges::count_if(
        witnesses_, [&](ServerId server) { return recorded_revisions_[server] >= wait.revision; });
    if (record_count < std::min<ptrdiff_t>(kMinCopyCount, std::ssize(witnesses_)) &&
        context_.get_time() - wait.start_time < context_.settings.suspect_timeout) {
      return;
    }
    auto on_done = std::move(waits_.front().on_done);
    waits_.pop_front();
    on_done(Status());
  }
}

void RevisionPublisher::handle_tick() {
  // A witness may have failed, or lost the request with its session.
  if (!waits_.empty()) request_records();
  complete_waits();
}

void RevisionPublisher::fail_waits(const Status& error) {
  for (Wait& wait : std::exchange(waits_, {})) wait.on_done(error);
}

}  // namespace epochstore::coordinator
