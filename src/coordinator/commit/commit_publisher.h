#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "coordinator/leader/server_sessions.h"
#include "coordinator/log_continuity.h"

namespace epochstore::coordinator {

// Logs the publication of a commit once servers of two failure domains have durably recorded it,
// and holds the responses that would reveal it earlier. A log that is rebuilt from the servers then
// has every commit that a client knows of, and any leader may answer as of the last logged
// publication. Installing a commit records it, so the servers are asked only if that takes too
// long.
class CommitPublisher {
 public:
  // What a client gets if a publication takes longer than suspect_timeout.
  enum class Fallback : uint8_t { kNone, kPublishedState };

  CommitPublisher(LeaderContext& context, const ServerMonitor& monitor, ServerSessions& sessions,
                  const LogContinuity& continuity);

  // A restored log may lack a publication that clients know of. So a leader hides no commit from
  // before a restart of most coordinators, while two failure domains can record it.
  bool may_hide_commits(const Container& container) const;
  // Makes the client repeat its request after the container's publication.
  void defer_request(uint64_t container, const Requester& requester);

  // `reply` describes the current state of `container`, which need not exist, or lists containers.
  void send_responses(uint64_t container, std::vector<Requester> requesters, Reply reply,
                      Fallback fallback = Fallback::kNone);
  void record_report(ServerId server, const wire::ServerReport& report);
  // See wire::ContainerDirective::requests_record.
  bool is_awaiting_record(const Container& container) const;
  void handle_changes(const Changes& changes);
  void handle_tick();
  // These two require a log that the servers have confirmed.
  void request_overdue_records();
  void propose_publications();
  void fail_held_responses(const Status& error);

 private:
  struct PendingResponse {
    std::vector<Requester> requesters;  // Empty once they are answered.
    Reply reply;
    std::optional<Reply> published_reply;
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
    EpochNumber proposed_epoch = 0;
    EpochNumber overdue_epoch = 0;  // No response with a fallback waits for its publication.
  };

  std::vector<const Container*> list_awaited_containers(uint64_t container,
                                                        const Reply& reply) const;
  Reply hide_unpublished_commits(uint64_t container, Reply reply) const;
  void complete_response(PendingResponse& pending, const Reply& reply);
  void request_record(const Container& container);
  // Sends the responses whose epoch is at most `published_epoch`.
  void release_responses(uint64_t container, EpochNumber published_epoch);

  LeaderContext& context_;
  const ServerMonitor& monitor_;
  ServerSessions& sessions_;
  const LogContinuity& continuity_;
  std::map<uint64_t, Progress> progress_;                        // By container.
  std::map<uint64_t, std::deque<HeldResponse>> held_responses_;  // The same; none is empty.
  // By container with an unpublished commit: the time of that commit or of the last request.
  std::map<uint64_t, Duration> request_times_;
  std::set<uint64_t> unlogged_containers_;  // Their recorded_epoch may exceed the published epoch.
};

}  // namespace epochstore::coordinator
