#include "coordinator/leader/server_prober.h"

namespace epochstore::coordinator {

// If the server has failed, each of its groups depends on the other two members. Probing them now
// keeps the detection of a second failure from starting only at the seal.
void ServerProber::handle_silence_report(ServerId server) {
  if (server.value >= monitor_.get_server_count() || !probe_unless_recently_heard(server)) return;
  context_.increment_metric("silence_report_probes_total");
  const Membership& membership = context_.get_membership();
  for (const GroupId group : membership.get_groups_of(server)) {
    for (const wire::Member& member : membership.get_group(group).members())
      probe_unless_recently_heard(ServerId(member.server()));
  }
}

void ServerProber::handle_tick(const ServerMask& awaited_servers) {
  const Duration heartbeat_interval = context_.settings.heartbeat_interval;
  const Duration now = context_.get_time();
  for (const ServerId server : monitor_.get_server_ids()) {
    const bool is_late = now - monitor_.get_due_time(server) >= heartbeat_interval;
    // A report that this leader has yet to read is not late.
    if (is_late && monitor_.is_up(server) && sessions_.has_unread_report(server)) {
      monitor_.reset_report_delay(server);
      continue;
    }
    if (monitor_.is_overloaded()) continue;  // The heartbeats suffice for its longer timeout.
    if (is_late) {
      // If a packet was lost, later ones make TCP resend it without a timeout.
      probe_server(server);
    } else if (awaited_servers[server]) {
      probe_unless_recently_heard(server);
    }
  }
  if (monitor_.get_silence_of_all_servers() >= heartbeat_interval) probe_any_server();
}

bool ServerProber::probe_unless_recently_heard(ServerId server) {
  return monitor_.get_silence(server) >= context_.timeouts.min_probe_silence &&
         monitor_.get_report_delay(server) == Duration::zero() && probe_server(server);
}

// The heartbeats of a few servers are too rare to show whether the leader is partitioned.
void ServerProber::probe_any_server() {
  for (size_t count = monitor_.get_server_count(); count > 0; --count) {
    last_probed_server_ = ServerId((last_probed_server_.value + 1) % monitor_.get_server_count());
    if (probe_server(last_probed_server_)) return;
  }
}

bool ServerProber::probe_server(ServerId server) {
  if (!monitor_.is_up(server)) return false;
  const Duration now = context_.get_time();
  Duration& next_time = next_probe_times_[server];
  if (now < next_time) return false;
  next_time = now + context_.settings.heartbeat_interval;
  context_.increment_metric("server_probes_total");
  sessions_.request_report(server);
  return true;
}

}  // namespace epochstore::coordinator
