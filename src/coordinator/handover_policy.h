#pragma once

#include <map>
#include <optional>

#include "protocol/control_service.pb.h"
#include "protocol/settings.h"
#include "runtime/runtime.h"

namespace epochstore::coordinator {

// Decides when a leader that is cut off from the servers hands over. Servers that cannot reach the
// leader try the followers, which tell the leader. Servers that are down contact no follower, so an
// outage causes no election.
class HandoverPolicy {
 public:
  HandoverPolicy(const Runtime& runtime, const Settings& settings)
      : runtime_(runtime), suspect_timeout_(settings.suspect_timeout) {}

  // Forgets all contacts.
  void handle_leader_change();
  void record_leader_contact(uint32_t server) { contact_times_[server] = runtime_.get_time(); }
  void record_redirect(uint32_t server) { contact_times_.try_emplace(server, runtime_.get_time()); }
  bool has_contacts() const { return !contact_times_.empty(); }

  // On a follower: the servers that it redirected recently, and that have had time to register.
  wire::RedirectReport make_redirect_report();
  // On the leader: whether the follower reaches more of the servers that this leader does not
  // reach than this leader reaches in all. Each handover therefore gains servers.
  bool should_hand_over(const wire::RedirectReport& report) const;

 private:
  const Runtime& runtime_;
  const Duration suspect_timeout_;
  Time leader_change_time_;
  // By server: the leader's last contact, or a follower's first redirect that has not expired.
  std::map<uint32_t, Time> contact_times_;
};

}  // namespace epochstore::coordinator
