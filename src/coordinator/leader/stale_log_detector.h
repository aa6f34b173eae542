#pragma once

#include <map>

#include "common/error.h"
#include "coordinator/leader/leader_context.h"

namespace epochstore::coordinator {

// Tracks the servers whose revisions the log lacks. One of them may have a foreign disk, but two
// can hold a commit, so the leader then neither answers clients nor moves replicas.
class StaleLogDetector {
 public:
  explicit StaleLogDetector(const LeaderContext& context) : context_(context) {}

  void record_registration(uint32_t server, const Status& result) {
    if (result.code() == ErrorCode::kVersionMismatch) {
      refusal_times_[server] = context_.get_time();
    } else if (result.is_ok()) {
      refusal_times_.erase(server);
    }
  }

  // A refused server repeats its registration until it is stopped.
  void handle_tick() {
    std::erase_if(refusal_times_, [this](const auto& entry) {
      return context_.get_time() - entry.second > context_.settings.lag_timeout;
    });
  }

  bool is_log_stale() const { return refusal_times_.size() >= kMinCopyCount; }

  Status make_refusal() const {
    return make_error(ErrorCode::kUnavailable,
                      "the coordinators' log lacks the state that {} servers hold; see `epochstore "
                      "cluster status`",
                      refusal_times_.size());
  }

 private:
  const LeaderContext& context_;
  std::map<uint32_t, Duration> refusal_times_;
};

}  // namespace epochstore::coordinator
