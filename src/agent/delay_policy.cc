#include "agent/delay_policy.h"

#include <algorithm>

namespace epochstore::agent {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAwaitedRequestDelay = 10ms;
constexpr Duration kMaxBackgroundDelay = 500ms;
// See kSilencesPerLease in agent_session.cc.
constexpr int kBackgroundDelaysPerLease = 10;
// A host with fewer processes sends fewer packets anyway, so it delays them proportionally less.
constexpr int kFullHostProcessCount = 200;

}  // namespace

Duration DelayPolicy::admit_call(const wire::Message& request, Duration writer_timeout,
                                 int process_count) {
  const uint64_t client_id = request.route().client_id();
  bool is_background = request.has_heartbeat() && !request.heartbeat().is_refresh();
  if (const auto& wait = request.get_epoch(); wait.wait_for_decision()) {
    EpochClients& clients = epochs_[{wait.container(), wait.epoch()}];
    clients.writing.insert(client_id);
    clients.unfinished.insert(client_id);
  } else if (request.has_claim_declarations()) {
    const auto& claim = request.claim_declarations();
    is_background =
        record_progress({claim.container(), claim.epoch()}, client_id, /*is_finish=*/false);
  } else if (request.has_finish_epoch()) {
    const auto& finish = request.finish_epoch();
    is_background =
        record_progress({finish.container(), finish.epoch()}, client_id, /*is_finish=*/true);
  }
  const Duration delay =
      is_background ? std::min(kMaxBackgroundDelay, writer_timeout / kBackgroundDelaysPerLease)
                    : kAwaitedRequestDelay;
  return delay * std::min(process_count, kFullHostProcessCount) / kFullHostProcessCount;
}

bool DelayPolicy::record_progress(EpochKey key, uint64_t client_id, bool is_finish) {
  const auto entry = epochs_.find(key);
  if (entry == epochs_.end()) return false;
  auto& [writing, unfinished] = entry->second;
  // The last writing process releases the waiting claims, also if it has none of its own.
  const bool was_last_writing = writing.erase(client_id) != 0 && writing.empty();
  if (!is_finish) return !writing.empty();
  unfinished.erase(client_id);
  if (!unfinished.empty()) return !was_last_writing;
  epochs_.erase(entry);
  return false;
}

void DelayPolicy::end_call(const wire::Message& request) {
  const auto& wait = request.get_epoch();
  if (wait.wait_for_decision()) {
    record_progress({wait.container(), wait.epoch()}, request.route().client_id(),
                    /*is_finish=*/true);
  }
}

}  // namespace epochstore::agent
