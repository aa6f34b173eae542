#include "coordinator/leader/active_run_monitor.h"

#include "common/lookup.h"

namespace epochstore::coordinator {

using std::chrono::milliseconds;

void ActiveRunMonitor::set_verdict(const Ownership& ownership,
                                   wire::LivenessCheck& liveness) const {
  const ContactTable::Contact contact = contacts_.get_contact(
      {ownership.get_state().active_credential(), ownership.get_active_client()});
  // The margin excludes a heartbeat that was in transit when the requester began to wait.
  const auto get_age_ms = [&](Time time) -> uint64_t {
    return (context_.runtime.get_time() - time + context_.settings.suspect_timeout) /
           milliseconds(1);
  };
  // Only this leader's time counts, since the process may still be looking for it.
  const bool is_dead = contacts_.get_time() - std::max(contact.time, Duration::zero()) >=
                       milliseconds(ownership.get_state().active_timeout_ms());
  liveness.set_is_alive(!is_dead && contact.monotonic_time &&
                        get_age_ms(*contact.monotonic_time) < liveness.waited_ms());
  liveness.set_client_id(is_dead || liveness.is_alive() ? ownership.get_active_client() : 0);
}

Status ActiveRunMonitor::add_verdict(wire::Message& request) const {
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
