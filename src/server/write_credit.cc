#include "server/write_credit.h"

namespace epochstore::server {
namespace {

// Competing senders share the window in this many grants, so that a late one idles no link.
constexpr size_t kGrantsPerWindow = 6;
// Smaller frames cost more CPU per byte.
constexpr size_t kMinGrantBytes = size_t{16} << 10;
// A connection that was idle or late may catch up on this many bytes.
constexpr uint64_t kMaxDeficitBytes = size_t{4} << 20;
// Above the size of pings and credit requests.
constexpr uint64_t kMinProgressBytes = 1024;

}  // namespace

Completion<std::optional<size_t>> WriteCredit::acquire_credit(const InboundConnection& connection,
                                                              size_t min_bytes, size_t max_bytes) {
  Completion<std::optional<size_t>> completion;
  const uint64_t tag =
      std::max(tags_[connection.id], max_tag_ - std::min(max_tag_, kMaxDeficitBytes));
  Waiter waiter{&connection, min_bytes, max_bytes, tag, completion.make_callback()};
  if (const auto byte_count = queue_.empty() ? choose_grant_bytes(waiter) : std::nullopt) {
    add_grant(waiter, *byte_count);
    waiter.on_result(byte_count);
  } else {
    context_.increment_metric("write_credit_waits_total");
    waiters_[{connection.id, next_ticket_}] = std::move(waiter);
    queue_[{tag, next_ticket_++}] = connection.id;
    if (window_ != nullptr && !overdue_timer_) start_overdue_timer();
  }
  update_backlog();
  return completion;
}

bool WriteCredit::consume_credit(uint64_t connection_id, size_t byte_count) {
  if (window_ != nullptr) {
    const Time now = context_.runtime.get_time();
    const auto grant = find_oldest_grant(connection_id);
    const Time start_time = grant == grants_.end() ? now : grant->second.grant_time;
    window_->record_delivery(now, byte_count, now - start_time);
    if (grant != grants_.end() && grant->second.connection->channel->poll_packet_loss()) {
      context_.increment_metric("write_credit_lossy_grants_total");
      window_->record_loss(now, start_time);
    }
  }
  return subtract_credit(connection_id, byte_count) == 0;
}

void WriteCredit::return_credit(uint64_t connection_id, size_t byte_count) {
  subtract_credit(connection_id, byte_count);
}

void WriteCredit::remove_connection(uint64_t connection_id) {
  subtract_credit(connection_id, granted_bytes_);
  tags_.erase(connection_id);
  std::vector<Callback<std::optional<size_t>>> callbacks;
  for (auto waiter = waiters_.lower_bound({connection_id, 0});
       waiter != waiters_.end() && waiter->first.first == connection_id;
       waiter = waiters_.erase(waiter)) {
    queue_.erase({waiter->second.tag, waiter->first.second});
    callbacks.push_back(std::move(waiter->second.on_result));
  }
  for (auto& on_result : callbacks) on_result(std::nullopt);
  admit_waiters();
}

void WriteCredit::admit_waiters() {
  while (!queue_.empty()) {
    const auto [order, connection_id] = *queue_.begin();
    const auto entry = waiters_.find({connection_id, order.second});
    const auto byte_count = choose_grant_bytes(entry->second);
    if (!byte_count) break;
    Waiter waiter = std::move(waiters_.extract(entry).mapped());
    queue_.erase(queue_.begin());
    add_grant(waiter, *byte_count);
    waiter.on_result(byte_count);
  }
  update_backlog();
}

void WriteCredit::expire_grants() {
  const Time now = context_.runtime.get_time();
  // Credit whose memory keeps the buffer empty while others wait is reclaimed sooner.
  const bool is_starving = !queue_.empty() && get_buffered_bytes_() == 0 &&
                           granted_bytes_ > context_.limits.write_bytes / 2;
  const Duration timeout =
      is_starving ? context_.settings.heartbeat_interval : context_.settings.suspect_timeout;
  for (auto next = grants_.begin(); next != grants_.end();) {
    const auto entry = next++;
    Grant& grant = entry->second;
    const uint64_t received_bytes = grant.connection->channel->get_received_bytes();
    if (received_bytes >= grant.received_bytes + kMinProgressBytes) {
      grant.received_bytes = received_bytes;
      grant.progress_time = now;
    } else if (now - grant.progress_time >= timeout) {
      context_.increment_metric("write_credit_expirations_total");
      reduce_grant(entry, grant.byte_count);
    }
  }
  admit_waiters();
}

Duration WriteCredit::get_backlog_time() const {
  const Time now = context_.runtime.get_time();
  return backlog_time_ + (now - backlog_start_time_.value_or(now));
}

// A few senders never wait for credit, since each asks again only after its last frame. Their
// backlog shows as bytes in transit, which a link with spare capacity would deliver at once.
// Overdue grants count, so that a slow sender causes the same backlog on all servers.
void WriteCredit::update_backlog() {
  const bool has_backlog =
      !queue_.empty() || (window_ != nullptr &&
                          granted_bytes_ >= std::min(window_->get_bytes(), kWriteCreditBytes) / 4);
  if (has_backlog == backlog_start_time_.has_value()) return;
  backlog_time_ = get_backlog_time();
  backlog_start_time_.reset();
  if (has_backlog) backlog_start_time_ = context_.runtime.get_time();
}

std::optional<size_t> WriteCredit::choose_grant_bytes(const Waiter& waiter) const {
  size_t byte_count = waiter.max_bytes;
  if (window_ != nullptr) {
    const size_t window_bytes = window_->get_bytes();
    if (transit_bytes_ >= window_bytes) return std::nullopt;
    const size_t share_count =
        std::clamp<size_t>(grants_.size() + queue_.size(), 1, kGrantsPerWindow);
    const size_t deficit_bytes = max_tag_ - std::min(max_tag_, waiter.tag);
    byte_count = std::clamp(std::max({window_bytes / share_count,
                                      std::min(deficit_bytes, window_bytes / 3), kMinGrantBytes}),
                            waiter.min_bytes, waiter.max_bytes);
  }
  // The second case admits a request above the budget, one at a time.
  const bool has_memory =
      get_buffered_bytes_() + granted_bytes_ + byte_count <= context_.limits.write_bytes ||
      (granted_bytes_ == 0 && !is_congested());
  return has_memory ? std::optional(byte_count) : std::nullopt;
}

void WriteCredit::add_grant(const Waiter& waiter, size_t byte_count) {
  if (byte_count == 0) return;
  const InboundConnection& connection = *waiter.connection;
  tags_[connection.id] = std::max(tags_[connection.id], waiter.tag) + byte_count;
  max_tag_ = std::max(max_tag_, waiter.tag);
  const Time now = context_.runtime.get_time();
  Grant& grant = grants_[{connection.id, next_ticket_++}];
  grant = {.connection = &connection,
           .byte_count = byte_count,
           .grant_time = now,
           .progress_time = now,
           .received_bytes = connection.channel->get_received_bytes()};
  granted_bytes_ += byte_count;
  if (window_ == nullptr) return;
  grant.window_bytes = window_->get_charged_bytes(byte_count);
  transit_bytes_ += grant.window_bytes;
  grant.due_time = now + window_->get_overdue_latency(byte_count);
}

WriteCredit::Grants::iterator WriteCredit::find_oldest_grant(uint64_t connection_id) {
  const auto grant = grants_.lower_bound({connection_id, 0});
  return grant != grants_.end() && grant->first.first == connection_id ? grant : grants_.end();
}

size_t WriteCredit::subtract_credit(uint64_t connection_id, size_t byte_count) {
  while (byte_count != 0) {
    const auto grant = find_oldest_grant(connection_id);
    if (grant == grants_.end()) break;
    const size_t covered_bytes = std::min(byte_count, grant->second.byte_count);
    byte_count -= covered_bytes;
    reduce_grant(grant, covered_bytes);
  }
  return byte_count;
}

void WriteCredit::reduce_grant(Grants::iterator entry, size_t byte_count) {
  Grant& grant = entry->second;
  granted_bytes_ -= byte_count;
  grant.byte_count -= byte_count;
  const size_t window_bytes = std::min(grant.window_bytes, grant.byte_count);
  transit_bytes_ -= std::exchange(grant.window_bytes, window_bytes) - window_bytes;
  if (grant.byte_count == 0) grants_.erase(entry);
}

void WriteCredit::start_overdue_timer() {
  overdue_timer_ = context_.runtime.start_timer(DeliveryWindow::kTargetDelay, [this] {
    overdue_timer_.reset();
    release_overdue_grants();
    admit_waiters();
    if (!queue_.empty()) start_overdue_timer();
  });
}

void WriteCredit::release_overdue_grants() {
  const Time now = context_.runtime.get_time();
  for (auto& [key, grant] : grants_) {
    if (grant.window_bytes == 0 || now < grant.due_time) continue;
    context_.increment_metric("write_credit_overdue_grants_total");
    transit_bytes_ -= std::exchange(grant.window_bytes, 0);
  }
}

}  // namespace epochstore::server
