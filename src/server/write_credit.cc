#include "server/write_credit.h"

namespace epochstore::server {

Completion<bool> WriteCredit::acquire_credit(uint64_t connection_id, size_t byte_count) {
  Completion<bool> completion;
  if (queue_.empty() && has_capacity(byte_count)) {
    add_grant(connection_id, byte_count);
    completion.make_callback()(true);
  } else {
    context_.increment_metric("write_credit_waits_total");
    accounts_[connection_id].waiters[next_ticket_] = {byte_count, completion.make_callback()};
    queue_[next_ticket_++] = connection_id;
  }
  return completion;
}

bool WriteCredit::consume_credit(uint64_t connection_id, size_t byte_count) {
  const auto account = accounts_.find(connection_id);
  if (account == accounts_.end()) return false;
  std::list<Grant>& grants = account->second.grants;
  while (byte_count != 0 && !grants.empty()) {
    const size_t consumed_bytes = std::min(byte_count, grants.front().byte_count);
    byte_count -= consumed_bytes;
    granted_bytes_ -= consumed_bytes;
    grants.front().byte_count -= consumed_bytes;
    if (grants.front().byte_count == 0) grants.pop_front();
  }
  return byte_count == 0;
}

void WriteCredit::remove_connection(uint64_t connection_id) {
  auto account = accounts_.extract(connection_id);
  if (account.empty()) return;
  for (const Grant& grant : account.mapped().grants) granted_bytes_ -= grant.byte_count;
  for (const auto& [ticket, waiter] : account.mapped().waiters) queue_.erase(ticket);
  for (auto& [ticket, waiter] : account.mapped().waiters) waiter.on_result(false);
  admit_waiters();
}

void WriteCredit::admit_waiters() {
  while (!queue_.empty()) {
    const auto [ticket, connection_id] = *queue_.begin();
    auto& waiters = accounts_.at(connection_id).waiters;
    if (!has_capacity(waiters.at(ticket).byte_count)) return;
    Waiter waiter = std::move(waiters.extract(ticket).mapped());
    queue_.erase(ticket);
    add_grant(connection_id, waiter.byte_count);
    waiter.on_result(true);
  }
}

void WriteCredit::expire_grants() {
  // Credit that keeps the buffer empty while others wait is reclaimed sooner.
  const bool is_starving = !queue_.empty() && get_buffered_bytes_() == 0;
  const Time cutoff =
      context_.runtime.get_time() -
      (is_starving ? context_.settings.heartbeat_interval : context_.settings.suspect_timeout);
  for (auto& [connection_id, account] : accounts_) {
    while (!account.grants.empty() && account.grants.front().time <= cutoff) {
      context_.increment_metric("write_credit_expirations_total");
      granted_bytes_ -= account.grants.front().byte_count;
      account.grants.pop_front();
    }
  }
  std::erase_if(accounts_, [](const auto& entry) {
    return entry.second.grants.empty() && entry.second.waiters.empty();
  });
  admit_waiters();
}

bool WriteCredit::has_capacity(size_t byte_count) const {
  // The second case admits a request above the budget, one at a time.
  return get_buffered_bytes_() + granted_bytes_ + byte_count <= context_.limits.write_bytes ||
         (granted_bytes_ == 0 && !is_congested());
}

void WriteCredit::add_grant(uint64_t connection_id, size_t byte_count) {
  if (byte_count == 0) return;
  accounts_[connection_id].grants.push_back({byte_count, context_.runtime.get_time()});
  granted_bytes_ += byte_count;
}

}  // namespace epochstore::server
