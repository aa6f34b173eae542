#pragma once

#include <memory>

#include "protocol/rpc/link_scheduler.h"

namespace epochstore::client {

// Decides whether this host's own link limits its writes, so that it should send one copy and let
// the servers relay it (journal/design/own-link-limit.md). Used on the loop only.
class RelayPolicy {
 public:
  RelayPolicy(Runtime& runtime, const LinkScheduler& outbound_link)
      : runtime_(runtime), outbound_link_(outbound_link) {}

  // Called for each write frame.
  bool should_relay();

 private:
  void start_sample_timer();
  void sample_backlog(Duration interval);

  Runtime& runtime_;
  const LinkScheduler& outbound_link_;
  Duration backlog_duration_{};  // For which every sample has found packets waiting.
  // It passes only while frames are in transit, so a verdict lasts into the next epoch.
  Duration remaining_relay_duration_{};
  std::unique_ptr<Timer> sample_timer_;
};

}  // namespace epochstore::client
