#include "server/replication/peer_reply_scheduler.h"

namespace epochstore::server {

Task<> PeerReplyScheduler::wait_for_background_share(TrafficClass traffic_class,
                                                     size_t byte_count) {
  const LinkScheduler& link = context_.inbound_link;
  if (traffic_class != TrafficClass::kBackground ||
      byte_count <= LinkScheduler::kMaxUnscheduledBytes ||
      !(link.is_active(TrafficClass::kClient) || link.is_active(TrafficClass::kUrgent))) {
    co_return;
  }
  Completion<bool> turn;
  TaskScope tasks;
  tasks.spawn(take_inbound_turn(byte_count, turn.make_callback()));
  // A peer whose request for fragments times out stores the record's plain data instead.
  const auto timer = context_.runtime.start_timer(
      context_.timeouts.peer_call / 3, [on_turn = turn.make_callback()] { on_turn(false); });
  co_await turn;
  co_await context_.runtime.sleep_for({});  // Leaves the task and the timer before they end.
}

Task<> PeerReplyScheduler::take_inbound_turn(size_t byte_count, Callback<bool> on_turn) {
  co_await context_.inbound_link.acquire_permit(inbound_flow_, TrafficClass::kBackground,
                                                byte_count);
  on_turn(true);
}

}  // namespace epochstore::server
