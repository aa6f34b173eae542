#pragma once

#include <boost/container/flat_set.hpp>
#include <map>
#include <vector>

#include "coordinator/leader/round_robin.h"
#include "coordinator/leader/server_monitor.h"
#include "coordinator/leader/server_sessions.h"

namespace epochstore::coordinator {

// Drops the digests of a GroupHistory that every member has durably installed. Beyond
// kMaxDigestCount, or kMaxLiveDigestCount while all members are up, two members suffice, and the
// others then need a transfer.
class DigestPruner {
 public:
  static constexpr int kMaxDigestCount = 8;
  static constexpr int kMaxLiveDigestCount = 32;

  DigestPruner(LeaderContext& context, const ServerMonitor& monitor, ServerSessions& sessions)
      : context_(context), monitor_(monitor), sessions_(sessions) {}

  void note_progress(uint64_t container, ServerId server);
  void propose_drops();

 private:
  using Servers = boost::container::flat_set<ServerId>;
  // The groups of one command, each with the epoch of its first dropped digest.
  using FirstEpochs = std::vector<std::pair<GroupId, EpochNumber>>;

  // Since the container's last proposal.
  struct Progress {
    Duration start_time{};
    Servers servers;
  };
  struct Drop {
    EpochNumber through_epoch = 0;  // 0 if no digest can be dropped.
    // The lowest among the members. Ignores learners, which no snapshot has counted as a copy.
    EpochNumber installed_epoch = kMaxEpoch;
  };

  // Returns the number of groups that it has visited.
  size_t propose_drop(const Container& container, const Servers& servers);
  void publish_drops(uint64_t container, const FirstEpochs& drops);
  std::vector<GroupId> list_groups_of(const Servers& servers) const;
  Drop plan_drop(const Container& container, const ReplicaTracker::Reports& reports,
                 const GroupHistories::Entry& entry) const;

  LeaderContext& context_;
  const ServerMonitor& monitor_;
  ServerSessions& sessions_;
  std::map<uint64_t, Progress> progress_;  // By container.
  RoundRobin round_robin_;
  size_t proposed_group_count_ = 0;  // In the commands that have not applied.
};

}  // namespace epochstore::coordinator
