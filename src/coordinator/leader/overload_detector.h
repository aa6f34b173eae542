#pragma once

#include <algorithm>
#include <map>

#include "common/identifiers.h"
#include "runtime/runtime.h"

namespace epochstore::coordinator {

// Tells an overloaded cluster from failed servers: many servers report late, but they do report.
// Suspecting them would stop all commits, since each needs two unsuspected copies in every group,
// and the resulting probes, repairs and learners would keep them late
// (journal/design/leader-overload.md).
class OverloadDetector {
 public:
  explicit OverloadDetector(Duration window) : window_(window) {}

  // A report of the server has arrived after Timeouts::overdue_report, in an unbroken session.
  void record_late_report(ServerId server, Duration now) { late_report_times_[server] = now; }
  void handle_tick(size_t server_count, Duration now) {
    std::erase_if(late_report_times_,
                  [&](const auto& entry) { return now - entry.second > window_; });
    is_overloaded_ =
        late_report_times_.size() >= std::max(kMinLateCount, server_count / kServersPerLateServer);
  }

  // As of the last tick.
  bool is_overloaded() const { return is_overloaded_; }

 private:
  static constexpr size_t kMinLateCount = 8;
  static constexpr size_t kServersPerLateServer = 100;

  const Duration window_;
  std::map<ServerId, Duration> late_report_times_;  // Within `window_`.
  bool is_overloaded_ = false;
};

}  // namespace epochstore::coordinator
