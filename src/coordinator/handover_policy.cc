#include "coordinator/handover_policy.h"

#include <algorithm>

#include "coordinator/lookup.h"

namespace epochstore::coordinator {
namespace {

// In suspect_timeouts. A server leaves a silent leader after as many, and is then redirected again.
constexpr int kSilenceFactor = 4;

}  // namespace

void HandoverPolicy::handle_leader_change() {
  contact_times_.clear();
  leader_change_time_ = runtime_.get_time();
}

wire::RedirectReport HandoverPolicy::make_redirect_report() {
  const Time now = runtime_.get_time();
  std::erase_if(contact_times_, [&](const auto& entry) {
    return now - entry.second >= kSilenceFactor * suspect_timeout_;
  });
  wire::RedirectReport report;
  for (const auto& [server, time] : contact_times_) {
    if (now - time < suspect_timeout_) continue;
    wire::RedirectReport::Server& entry = *report.add_servers();
    entry.set_server(server);
    entry.set_age_ms(static_cast<uint32_t>((now - time) / std::chrono::milliseconds(1)));
  }
  return report;
}

bool HandoverPolicy::should_hand_over(const wire::RedirectReport& report) const {
  const Time now = runtime_.get_time();
  const Duration max_silence = kSilenceFactor * suspect_timeout_;
  const auto reached_count = std::ranges::count_if(
      contact_times_, [&](const auto& entry) { return now - entry.second < max_silence; });
  const auto cut_off_count = std::ranges::count_if(report.servers(), [&](const auto& redirect) {
    const Time* contact_time = find_or_null(contact_times_, redirect.server());
    const Duration silence = now - (contact_time ? *contact_time : leader_change_time_);
    // A redirect from before the silence says nothing: the server may have failed since.
    return silence >= max_silence &&
           silence >= std::chrono::milliseconds(redirect.age_ms()) + suspect_timeout_;
  });
  return cut_off_count > reached_count;
}

}  // namespace epochstore::coordinator
