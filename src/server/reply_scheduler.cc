#include "server/reply_scheduler.h"

namespace epochstore::server {
namespace {

// Up to this size, a reply occupies the link about as long as its confirmation.
constexpr size_t kUnscheduledBytes = 1024;
// Beyond the window, so that small replies pass while large ones fill it.
constexpr size_t kSlackBytes = size_t{64} << 10;

}  // namespace

Task<> ReplyScheduler::wait_for_turn(InboundConnection& connection, size_t byte_count) {
  if (byte_count <= kUnscheduledBytes) co_return;
  const Time now = context_.runtime.get_time();
  if (now >= period_end_time_) {
    period_end_time_ = now + DeliveryWindow::kTargetDelay;
    period_bytes_ = 0;
  }
  period_bytes_ += byte_count;
  // Well below the link's rate, a confirmation would only cost CPU.
  if (waiters_.empty() && period_bytes_ <= window_.get_bytes() / 2) {
    window_.record_delivery(now, byte_count, {});
    co_return;
  }
  connection.reply_tag = std::max(connection.reply_tag, admitted_tag_) + byte_count;
  Completion<bool> completion;
  waiters_.emplace(connection.reply_tag,
                   Waiter{{connection.shared_from_this(), byte_count}, completion.make_callback()});
  if (waiters_.begin()->first == connection.reply_tag) admit_waiters();
  co_await completion;
}

void ReplyScheduler::admit_waiters() {
  while (!waiters_.empty() && has_capacity(waiters_.begin()->second.transfer.byte_count)) {
    auto entry = waiters_.extract(waiters_.begin());
    admitted_tag_ = entry.key();
    start_transfer(std::move(entry.mapped().transfer));
    entry.mapped().on_turn(true);
  }
  if (waiters_.empty() || overdue_timer_) return;
  overdue_timer_ = context_.runtime.start_timer(DeliveryWindow::kTargetDelay, [this] {
    overdue_timer_.reset();
    admit_waiters();
  });
}

bool ReplyScheduler::has_capacity(size_t byte_count) {
  const Time now = context_.runtime.get_time();
  std::erase_if(transits_, [&](const auto& entry) {
    return now - entry.second.progress_time >=
           std::min<Duration>(window_.get_overdue_latency(entry.second.byte_count),
                              context_.settings.suspect_timeout);
  });
  size_t total_bytes = window_.get_charged_bytes(byte_count);
  for (const auto& [id, transit] : transits_) {
    total_bytes += window_.get_charged_bytes(transit.byte_count);
  }
  return total_bytes <= window_.get_bytes() + kSlackBytes;
}

void ReplyScheduler::start_transfer(Transfer transfer) {
  if (transfer.connection->is_closed()) return;
  const Transit idle{.progress_time = context_.runtime.get_time()};
  transits_.try_emplace(transfer.connection->id, idle).first->second.byte_count +=
      transfer.byte_count;
  if (started_transfers_.empty()) {
    ping_timer_ = context_.runtime.start_timer({}, [this] { send_pings(); });
  }
  started_transfers_.push_back(std::move(transfer));
}

void ReplyScheduler::send_pings() {
  const Time now = context_.runtime.get_time();
  wire::Message ping;
  ping.mutable_ping();
  for (const auto& [connection, byte_count] : std::exchange(started_transfers_, {})) {
    if (connection->is_closed()) continue;
    connection->channel->call(
        ping, {}, [this, id = connection->id, byte_count, now](const Response& response) {
          if (response.is_ok()) finish_transfer(id, byte_count, now);
        });
  }
}

void ReplyScheduler::finish_transfer(uint64_t connection_id, size_t byte_count, Time start_time) {
  const Time now = context_.runtime.get_time();
  window_.record_delivery(now, byte_count, now - start_time);
  if (const auto transit = transits_.find(connection_id); transit != transits_.end()) {
    transit->second.byte_count -= std::min(transit->second.byte_count, byte_count);
    transit->second.progress_time = now;
    if (transit->second.byte_count == 0) transits_.erase(transit);
  }
  admit_waiters();
}

}  // namespace epochstore::server
