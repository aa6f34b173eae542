#pragma once

#include <deque>
#include <optional>

#include "coordinator/commit/commit_driver.h"
#include "coordinator/commit/commit_publisher.h"
#include "coordinator/leader/active_run_monitor.h"
#include "coordinator/leader/catalog_monitor.h"
#include "coordinator/leader/lease_monitor.h"
#include "coordinator/leader/log_verifier.h"
#include "coordinator/leader/pin_monitor.h"
#include "coordinator/leader/server_profiler.h"
#include "coordinator/placement/layout_proposer.h"

namespace epochstore::coordinator {

// Proposes the requests that change the state, and answers them once they have applied. Each kind
// of request has one handler, which prepare_command() selects.
class LoggedRequestService {
 public:
  struct Components {
    const LogVerifier& verifier;
    const ServerMonitor& monitor;
    const SpaceMonitor& space;
    const ActiveRunMonitor& active_runs;
    ServerProfiler& profiler;
    CommitDriver& commits;
    CommitPublisher& publisher;
    WitnessTracker& witnesses;
    ContactTable& contacts;
    LeaseMonitor& leases;
    CatalogMonitor& catalogs;
    PinMonitor& pins;
  };

  LoggedRequestService(LeaderContext& context, const Components& components)
      : context_(context), components_(components) {}

  // The request is authorized, and RequestTraits::is_logged.
  void propose_request(const Requester& requester, wire::Message message);
  void handle_tick();
  void fail_waiting_requests(const Status& error);

 private:
  // How one request is answered.
  struct ResponsePlan {
    // Runs if the request has succeeded, and may add to the response. May be empty.
    Callback<wire::Message&> finish_response;
    // The request selects the newest epoch, so it cannot apply while that epoch is unpublished but
    // may be known to clients; see CommitPublisher::may_hide_commits().
    bool selects_newest_epoch = false;
    // Set if the client relies on the effect, and no commit follows that would record it.
    std::optional<WitnessTracker::Fallback> record_fallback;
    bool makes_revision = true;  // See stored::Request::is_log_unconfirmed.
    CommitPublisher::Fallback publication_fallback = CommitPublisher::Fallback::kNone;
    size_t manifest_bytes = 0;  // What the request takes of the window for manifest growth.
  };

  struct HeldUpdate {
    Requester requester;
    wire::Message message;
    Duration deadline{};
  };

  void admit_waiting_requests();
  void release_manifest_bytes(size_t byte_count);
  void propose_admitted_request(const Requester& requester, wire::Message message,
                                size_t manifest_bytes);
  // A handler adds the leader's volatile knowledge to `request`. An error refuses the request
  // without a log entry.
  Result<ResponsePlan> prepare_command(const Requester& requester, stored::Request& request);
  Result<ResponsePlan> prepare_join_epoch(const Requester& requester, stored::Request& request);
  Result<ResponsePlan> prepare_take_over(const Requester& requester, stored::Request& request);
  ResponsePlan prepare_finish_epoch(wire::FinishEpochRequest& request);
  ResponsePlan prepare_acquire_pin(stored::Request& request);
  ResponsePlan prepare_create_named_snapshot(stored::Request& request);
  ResponsePlan prepare_update_container(stored::Request& request);

  void set_space_limit(stored::Request& request) const;
  void send_response(const Requester& requester, uint64_t container, ResponsePlan plan,
                     Reply reply);

  LeaderContext& context_;
  const Components components_;
  LayoutProposer layouts_{context_, components_.monitor};
  // New layouts, containers and names, which enlarge every server's manifest.
  std::deque<std::pair<Requester, wire::Message>> waiting_requests_;
  size_t unrecorded_manifest_bytes_ = 0;
  std::vector<HeldUpdate> held_updates_;    // See SpaceMonitor::lacks_reports_for().
  std::unique_ptr<Timer> placement_timer_;  // While the first of them waits for its layout.
};

}  // namespace epochstore::coordinator
