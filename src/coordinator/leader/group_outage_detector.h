#pragma once

#include <optional>

#include "coordinator/leader/server_monitor.h"

namespace epochstore::coordinator {

// Detects an outage that stops the checkpoints of a container with age rules, although the
// witnesses are up: one of its groups has no quorum.
class GroupOutageDetector {
 public:
  GroupOutageDetector(const LeaderContext& context, const ServerMonitor& monitor)
      : context_(context), monitor_(monitor) {}

  void handle_changes(const Changes& changes);
  // All containers share one clock for their ages. So the outage ends early once one with age rules
  // commits, since its rules would otherwise retain none of its further epochs.
  bool detect_outage();

 private:
  bool lacks_quorum(GroupId group) const;
  std::optional<GroupId> find_blocking_group() const;

  const LeaderContext& context_;
  const ServerMonitor& monitor_;
  std::optional<GroupId> blocking_group_;
  bool has_commit_ = false;  // Since there has been a blocking group.
};

}  // namespace epochstore::coordinator
