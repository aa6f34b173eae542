#include "server/read/reply_scheduler.h"

namespace epochstore::server {

Task<> ReplyScheduler::wait_for_turn(InboundConnection& connection, ContainerId container,
                                     size_t byte_count, uint64_t read_id,
                                     TrafficClass traffic_class) {
  if (byte_count > LinkScheduler::kMaxUnscheduledBytes && !link_.try_bypass(byte_count)) {
    connection.reply_flow.set_job(container.value);
    LinkScheduler::Permit permit =
        co_await link_.acquire_permit(connection.reply_flow, traffic_class, byte_count);
    if (connection.is_read_cancelled(read_id)) co_return;
    tasks_.spawn(confirm_delivery(connection.shared_from_this(), std::move(permit), byte_count));
  }
  send_rate_.add_bytes(runtime_.get_time(), byte_count);
}

Task<> ReplyScheduler::confirm_delivery(std::shared_ptr<InboundConnection> connection,
                                        LinkScheduler::Permit permit, size_t byte_count) {
  co_await runtime_.sleep_for({});
  if (connection->is_closed()) co_return;
  wire::Message ping;
  ping.mutable_ping();
  // The channel drops the callback, and with it the permit, when the connection closes.
  connection->channel->call(
      std::move(ping), {},
      [permit = std::move(permit), byte_count](const Response& response) mutable {
        if (response.is_ok()) permit.record_delivery(byte_count);
      });
}

}  // namespace epochstore::server
