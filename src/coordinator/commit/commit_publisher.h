#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "coordinator/leader/catalog_monitor.h"
#include "coordinator/leader/witness_tracker.h"
#include "coordinator/log_continuity.h"

namespace epochstore::coordinator {

// Logs the publication of a commit once a record quorum of the witnesses has it, and holds the
// responses that would reveal it earlier. A log that is rebuilt or restored then has every commit
// that a client knows of, and any leader may answer as of the last logged publication.
// A contested abort (see stored::Container), or that of an epoch that the log has lost, also waits
// for a record quorum. Any other abort, and the absence of a container, wait until no majority
// restart can undo them.
class CommitPublisher {
 public:
  // What a client gets if a publication takes longer than suspect_timeout.
  // kLowerBound is the published state of this log, even without may_hide_commits().
  enum class Fallback : uint8_t { kNone, kPublishedState, kLowerBound };

  CommitPublisher(LeaderContext& context, WitnessTracker& witnesses, const CatalogMonitor& catalogs,
                  const LogContinuity& continuity);

  // A restored log may lack a publication that clients know of. So a leader hides no commit from
  // before a restart of most coordinators, unless the witnesses prove that it was not published.
  bool may_hide_commits(const Container& container) const;
  // Makes the client repeat its request after the container's publication.
  void defer_request(uint64_t container, const Requester& requester);

  // `reply` describes the current state of `container`, which need not exist, or lists containers.
  void send_responses(uint64_t container, std::vector<Requester> requesters, Reply reply,
                      Fallback fallback = Fallback::kNone);
  void handle_changes(const Changes& changes);
  void handle_tick();
  // Requires a log that the witnesses have accepted.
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

  // Continues send_responses() once the aborts or the deletion that `reply` reveals are confirmed.
  void send_after_publication(uint64_t container, std::vector<Requester> requesters, Reply reply,
                              Fallback fallback);
  std::vector<const Container*> list_awaited_containers(uint64_t container,
                                                        const Reply& reply) const;
  Reply hide_unpublished_commits(uint64_t container, Reply reply) const;
  void record_lost_epochs(uint64_t container, Callback<Status> on_done);
  void complete_response(PendingResponse& pending, const Reply& reply);
  void request_record(const Container& container);
  // Sends the responses whose epoch is at most `published_epoch`.
  void release_responses(uint64_t container, EpochNumber published_epoch);

  LeaderContext& context_;
  WitnessTracker& witnesses_;
  const CatalogMonitor& catalogs_;
  const LogContinuity& continuity_;
  bool has_recorded_lost_epochs_ = false;
  // No abort, and no deletion of a container, has a later revision.
  uint64_t abort_revision_ = context_.state.get_revision().number();
  uint64_t deletion_revision_ = abort_revision_;
  // The rest is by container.
  std::map<uint64_t, std::deque<HeldResponse>> held_responses_;  // None is empty.
  // Of those with an unpublished commit: the last epoch whose publication this leader proposed.
  std::map<uint64_t, EpochNumber> proposed_epochs_;
  // No response with a fallback waits for the publication of this epoch.
  std::map<uint64_t, EpochNumber> overdue_epochs_;
};

}  // namespace epochstore::coordinator
