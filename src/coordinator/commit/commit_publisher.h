#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "coordinator/leader/server_sessions.h"

namespace epochstore::coordinator {

// Holds the responses about a container until servers of two failure domains have durably recorded
// its highest commit. A log that is rebuilt from the servers then has every commit that a client
// knows of. Installing a commit records it, so the servers are asked only if that takes too long.
class CommitPublisher {
 public:
  CommitPublisher(LeaderContext& context, ServerSessions& sessions)
      : context_(context), sessions_(sessions) {}

  // `reply` describes the current state of `container`, which need not exist, or lists containers.
  void send_responses(uint64_t container, std::vector<Requester> requesters, Reply reply);
  void record_report(ServerId server, const wire::ServerReport& report);
  // See wire::ContainerDirective::requests_record.
  bool is_awaiting_record(const Container& container) const;
  void handle_changes(const Changes& changes);
  void handle_tick();
  // Logs the recorded commits, since their servers may be unable to report to a later leader.
  void propose_publications();
  void fail_held_responses(const Status& error);

 private:
  struct PendingResponse {
    std::vector<Requester> requesters;  // Empty once they are answered.
    Reply reply;
    size_t awaited_container_count = 0;
  };
  struct HeldResponse {
    EpochNumber committed_epoch = 0;
    Duration time{};
    std::shared_ptr<PendingResponse> pending;
  };
  struct Progress {
    EpochNumber highest_epoch = 0;   // That any server has recorded.
    uint32_t domain = 0;             // Of that server.
    EpochNumber recorded_epoch = 0;  // The highest in any other failure domain.
    EpochNumber requested_epoch = 0;
    Duration request_time{};
  };

  void hold_response(const Container& container, std::shared_ptr<PendingResponse> pending);
  void complete_response(PendingResponse& pending, const Reply& reply);
  void request_record(const Container& container);
  // Sends the responses whose epoch is at most `recorded_epoch`.
  void release_responses(uint64_t container, EpochNumber recorded_epoch);

  LeaderContext& context_;
  ServerSessions& sessions_;
  std::map<uint64_t, Progress> progress_;                        // By container.
  std::map<uint64_t, std::deque<HeldResponse>> held_responses_;  // The same; none is empty.
  std::set<uint64_t> unlogged_containers_;  // Their recorded_epoch may exceed the published epoch.
};

}  // namespace epochstore::coordinator
