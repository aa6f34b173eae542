#include "coordinator/leader/active_run_monitor.h"

#include "common/lookup.h"

namespace epochstore::coordinator {

using std::chrono::milliseconds;

ActiveRunMonitor::ActiveRunMonitor(LeaderContext& context) : context_(context) {
  for (const auto& [id, container] : context.state.get_containers()) {
    get_watch(container.get_ownership());
  }
}

ActiveRunMonitor::ClientKey ActiveRunMonitor::get_client_key(const Ownership& ownership) {
  return {ownership.get_state().active_credential(), ownership.get_active_client()};
}

ActiveRunMonitor::Watch& ActiveRunMonitor::get_watch(const Ownership& ownership) {
  return watches_.try_emplace(get_client_key(ownership), Watch{context_.get_time()}).first->second;
}

void ActiveRunMonitor::record_activation(uint64_t container) {
  const auto& containers = context_.state.get_containers();
  if (const Container* activated = find_or_null(containers, container)) {
    get_watch(activated->get_ownership()) = {context_.get_time(), context_.runtime.get_time()};
  }
  if (watches_.size() <= 2 * containers.size()) return;
  auto previous_watches = std::exchange(watches_, {});
  for (const auto& [id, other] : containers) {
    watches_.insert(previous_watches.extract(get_client_key(other.get_ownership())));
  }
}

void ActiveRunMonitor::record_heartbeat(const Principal& principal, uint64_t client_id) {
  const uint64_t credential = principal.access == Access::kCluster ? 0 : principal.credential_id;
  if (Watch* watch = find_or_null(watches_, ClientKey{credential, client_id})) {
    *watch = {context_.get_time(), context_.runtime.get_time()};
  }
}

void ActiveRunMonitor::set_verdict(const Ownership& ownership, wire::LivenessCheck& liveness) {
  const Watch& watch = get_watch(ownership);
  // The margin excludes a heartbeat that was in transit when the requester began to wait.
  const auto get_age_ms = [&](Time time) -> uint64_t {
    return (context_.runtime.get_time() - time + context_.settings.suspect_timeout) /
           milliseconds(1);
  };
  const bool is_dead = context_.get_time() - watch.silence_start_time >=
                       milliseconds(ownership.get_state().active_timeout_ms());
  liveness.set_is_alive(!is_dead && watch.heartbeat_time &&
                        get_age_ms(*watch.heartbeat_time) < liveness.waited_ms());
  liveness.set_client_id(is_dead || liveness.is_alive() ? ownership.get_active_client() : 0);
}

Status ActiveRunMonitor::add_verdict(wire::Message& request) {
  const bool is_join = request.join_epoch().has_run();
  if (!is_join && !request.has_take_over()) return {};
  const Container* container =
      find_or_null(context_.state.get_containers(),
                   is_join ? request.join_epoch().container() : request.take_over().container());
  if (!container) return {};
  const Ownership& ownership = container->get_ownership();
  Status status;
  if (is_join) {
    set_verdict(ownership, *request.mutable_join_epoch()->mutable_run()->mutable_liveness());
    status = container->check_join(request.join_epoch());
  } else {
    set_verdict(ownership, *request.mutable_take_over()->mutable_liveness());
    status = ownership.check_takeover(request.take_over());
  }
  return status.code() == ErrorCode::kUnavailable ? status : Status();
}

}  // namespace epochstore::coordinator
