#include "coordinator/leader/skip_order.h"

#include <algorithm>

namespace epochstore::coordinator {

void SkipOrder::update(const Observation& observation) {
  for (const auto servers : {observation.suspected_servers, observation.slow_servers}) {
    const uint32_t order = last_order_ + 1;
    for (const ServerId server : servers) {
      const auto [entry, is_new] = entries_.try_emplace(server, Entry{order});
      entry->second.is_skipped_since_commit |= observation.has_open_epoch;
      entry->second.is_skippable = true;
      if (is_new) last_order_ = order;
    }
  }
  for (const ServerId server : observation.slow_servers) {
    if (std::ranges::count(slow_servers_, server) != 0) continue;
    entries_.at(server).is_very_slow |= observation.is_very_slow(server);
  }
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const bool may_lack_batches = std::exchange(entry->second.is_skippable, false) ||
                                  entry->second.is_skipped_since_commit ||
                                  observation.is_catching_up(entry->first);
    entry = may_lack_batches ? std::next(entry) : entries_.erase(entry);
  }
  slow_servers_.assign(observation.slow_servers.begin(), observation.slow_servers.end());
}

void SkipOrder::handle_commit() {
  for (auto& [server, entry] : entries_) entry.is_skipped_since_commit = false;
}

void SkipOrder::describe(wire::HeartbeatResponse& response) const {
  if (slow_servers_.empty()) return;
  for (const ServerId server : slow_servers_) response.add_slow_servers(server.value);
  for (const auto& [server, entry] : entries_) {
    response.add_skipped_servers(server.value);
    response.add_skip_orders(entry.order + (entry.is_very_slow ? 0 : kOrdinaryOffset));
  }
}

}  // namespace epochstore::coordinator
