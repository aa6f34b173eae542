#include "client/write/relay_policy.h"

namespace epochstore::client {
namespace {

using namespace std::chrono_literals;

// A link with spare capacity also has bursts, but its queue runs empty between them.
constexpr Duration kMinBacklogDuration = 48ms;
constexpr Duration kBacklogSampleInterval = 4ms;
constexpr Duration kIdleSampleInterval = 20ms;
// Relaying ends the backlog if the servers then become the limit. Only sending three copies again
// shows whether it is still needed, which costs a part of kMinBacklogDuration.
constexpr Duration kRelayDuration = 3s;

}  // namespace

bool RelayPolicy::should_relay() {
  if (!sample_timer_) start_sample_timer();
  // For a limit that the kernel does not see: a queue towards all servers that is longer than their
  // own ones.
  return remaining_relay_duration_ > Duration::zero() ||
         outbound_link_.get_queue_delay() > LinkScheduler::kNodeQueueDelay * 5 / 4;
}

void RelayPolicy::start_sample_timer() {
  const bool is_undecided =
      backlog_duration_ != Duration::zero() && backlog_duration_ < kMinBacklogDuration;
  const Duration interval = is_undecided ? kBacklogSampleInterval : kIdleSampleInterval;
  sample_timer_ = runtime_.start_timer(interval, [this, interval] { sample_backlog(interval); });
}

void RelayPolicy::sample_backlog(Duration interval) {
  sample_timer_.reset();
  remaining_relay_duration_ -= std::min(remaining_relay_duration_, interval);
  const bool is_sending = outbound_link_.has_client_transfers();
  if (is_sending && runtime_.get_network().has_egress_backlog()) {
    backlog_duration_ += kBacklogSampleInterval;
  } else {
    backlog_duration_ = {};
  }
  if (backlog_duration_ >= kMinBacklogDuration) remaining_relay_duration_ = kRelayDuration;
  if (is_sending) start_sample_timer();
}

}  // namespace epochstore::client
