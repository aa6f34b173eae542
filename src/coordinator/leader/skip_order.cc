#include "coordinator/leader/skip_order.h"

namespace epochstore::coordinator {

void SkipOrder::update(std::span<const ServerId> suspected_servers,
                       std::span<const ServerId> slow_servers,
                       absl::FunctionRef<bool(ServerId)> is_catching_up) {
  for (const std::span<const ServerId> servers : {suspected_servers, slow_servers}) {
    const uint32_t order = last_order_ + 1;
    for (const ServerId server : servers) {
      const auto [entry, is_new] = entries_.try_emplace(server, Entry{order});
      entry->second.is_skipped_since_commit = true;
      if (is_new) last_order_ = order;
    }
  }
  std::erase_if(entries_, [&](const auto& entry) {
    return !entry.second.is_skipped_since_commit && !is_catching_up(entry.first);
  });
  slow_servers_.assign(slow_servers.begin(), slow_servers.end());
}

void SkipOrder::handle_commit() {
  for (auto& [server, entry] : entries_) entry.is_skipped_since_commit = false;
}

void SkipOrder::describe(wire::HeartbeatResponse& response) const {
  if (slow_servers_.empty()) return;
  for (const ServerId server : slow_servers_) response.add_slow_servers(server.value);
  for (const auto& [server, entry] : entries_) {
    response.add_skipped_servers(server.value);
    response.add_skip_orders(entry.order);
  }
}

}  // namespace epochstore::coordinator
