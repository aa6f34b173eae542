#include "coordinator/handover_policy.h"

#include <algorithm>

#include "common/lookup.h"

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
  for (const auto& [contact, time] : contact_times_) {
    if (now - time < suspect_timeout_) continue;
    const auto age_ms = static_cast<uint32_t>((now - time) / std::chrono::milliseconds(1));
    if (contact == kWriters) {
      report.set_writer_age_ms(age_ms);
      continue;
    }
    wire::RedirectReport::Server& entry = *report.add_servers();
    entry.set_server(contact);
    entry.set_age_ms(age_ms);
  }
  return report;
}

bool HandoverPolicy::is_cut_off(uint32_t contact, uint32_t redirect_age_ms) const {
  const Time* contact_time = find_or_null(contact_times_, contact);
  const Duration silence =
      runtime_.get_time() - (contact_time ? *contact_time : leader_change_time_);
  // A redirect from before the silence says nothing: the process may have failed since.
  return silence >= kSilenceFactor * suspect_timeout_ &&
         silence >= std::chrono::milliseconds(redirect_age_ms) + suspect_timeout_;
}

bool HandoverPolicy::should_hand_over(const wire::RedirectReport& report) const {
  if (report.has_writer_age_ms() && is_cut_off(kWriters, report.writer_age_ms())) return true;
  const Time now = runtime_.get_time();
  const auto reached_count = std::ranges::count_if(contact_times_, [&](const auto& entry) {
    return entry.first != kWriters && now - entry.second < kSilenceFactor * suspect_timeout_;
  });
  const auto cut_off_count = std::ranges::count_if(report.servers(), [this](const auto& redirect) {
    return is_cut_off(redirect.server(), redirect.age_ms());
  });
  return cut_off_count > reached_count;
}

}  // namespace epochstore::coordinator
