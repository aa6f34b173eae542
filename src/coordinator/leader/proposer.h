#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "consensus/replicated_log.h"
#include "coordinator/state/state_machine.h"

namespace epochstore::coordinator {

// Batches the leader's commands into log entries, and routes their results. It submits an entry
// once its growth fits into the voters' preallocated space. On full drives, the requests that do
// not fit are marked, and the state machine refuses them.
class Proposer {
 public:
  Proposer(Runtime& runtime, consensus::ReplicatedLog& log, const StateMachine& state,
           std::function<uint64_t()> get_uptime_ms,
           std::function<uint64_t(uint64_t uptime_ms)> get_outage_ms)
      : runtime_(runtime),
        log_(log),
        state_(state),
        get_uptime_ms_(std::move(get_uptime_ms)),
        get_outage_ms_(std::move(get_outage_ms)) {}

  // `annotate` may add fields to each command before it is proposed.
  void set_annotator(std::function<void(stored::Command&)> annotate) {
    annotate_ = std::move(annotate);
  }
  // Commands apply in the order of these calls. `on_reply` may be empty. Until an upgrade is
  // finalized, a command that the previous release cannot read is refused.
  void propose_command(stored::Command command, Callback<Reply> on_reply = {});
  // Runs `on_ready` once an entry proposed after this call has applied, which proves that the state
  // is at least as new as anything acknowledged before the call.
  void order_read(Callback<Status> on_ready);
  // Proposes an entry unless one was submitted within the last second. Call it on each tick while a
  // timeout runs on the uptime, so that a leader change loses little of it.
  void replicate_uptime();

  // `replies` are those of the oldest entry in flight.
  void complete_entry(std::vector<Reply> replies);
  void fail_all(const Status& error);
  // A full entry waits, so further requests would only queue.
  bool is_congested() const;
  bool is_overloaded() const;
  bool is_refusing_growth() const;

 private:
  struct Batch {
    stored::LogEntry entry;
    size_t command_bytes = 0;
    size_t byte_count = 0;  // Also counts an overhead per request.
    std::vector<Callback<Reply>> reply_callbacks;
    std::vector<Callback<Status>> read_callbacks;
  };

  Status check_fields(const stored::Command& command) const;
  Batch& add_to_batch(size_t byte_count);
  void schedule_submission();
  void submit_batches();

  Runtime& runtime_;
  consensus::ReplicatedLog& log_;
  const StateMachine& state_;
  const uint64_t leadership_ = runtime_.generate_random() | 1;  // See wire::LogRevision.
  std::function<uint64_t()> get_uptime_ms_;
  std::function<uint64_t(uint64_t uptime_ms)> get_outage_ms_;
  std::function<void(stored::Command&)> annotate_;
  uint64_t next_replication_uptime_ms_ = 0;
  std::deque<Batch> batches_;  // The first `in_flight_count_` are submitted.
  size_t in_flight_count_ = 0;
  bool is_refusing_growth_ = false;  // As of the last entry.
  std::unique_ptr<Timer> timer_;
};

}  // namespace epochstore::coordinator
