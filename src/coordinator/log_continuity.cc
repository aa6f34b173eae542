#include "coordinator/log_continuity.h"

#include <algorithm>

namespace epochstore::coordinator {

void LogContinuity::record_report(const wire::ContinuityReport& report,
                                  const consensus::ReplicatedLog& log) {
  if (report.sender() >= start_uptimes_ms_.size() || report.sender() == index_) return;
  start_uptimes_ms_[report.sender()] =
      report.has_start_uptime_ms() ? report.start_uptime_ms() : kUnknownUptime;
  if (report.has_leader_uptime_ms() && log.get_leader() == report.sender() &&
      !log.describe_recovery()) {
    start_uptimes_ms_[index_] = std::min(start_uptimes_ms_[index_], report.leader_uptime_ms());
  }
  update_leader_uptime(log);
}

void LogContinuity::update_leader_uptime(const consensus::ReplicatedLog& log) {
  if (!leader_uptime_ms_) return;
  std::vector<uint64_t> uptimes_ms = start_uptimes_ms_;
  for (uint32_t index = 0; index < uptimes_ms.size(); ++index) {
    // Without an acknowledgement in this term, the last report may be that of a stopped process.
    if (index != index_ && log.get_stored_index(index) == 0) uptimes_ms[index] = kUnknownUptime;
  }
  std::ranges::sort(uptimes_ms);
  leader_uptime_ms_ = std::min(*leader_uptime_ms_, uptimes_ms[uptimes_ms.size() / 2]);
  start_uptimes_ms_[index_] = std::min(start_uptimes_ms_[index_], *leader_uptime_ms_);
}

wire::ContinuityReport LogContinuity::make_report() const {
  wire::ContinuityReport report;
  report.set_sender(index_);
  if (start_uptimes_ms_[index_] != kUnknownUptime) {
    report.set_start_uptime_ms(start_uptimes_ms_[index_]);
  }
  if (leader_uptime_ms_) report.set_leader_uptime_ms(*leader_uptime_ms_);
  return report;
}

}  // namespace epochstore::coordinator
