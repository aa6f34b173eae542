#pragma once

#include <limits>
#include <map>
#include <optional>

#include "protocol/schema/control_service.pb.h"
#include "protocol/settings.h"
#include "runtime/runtime.h"

namespace epochstore::coordinator {

// Decides when a leader that is cut off from the servers or the writers hands over. Processes that
// cannot reach the leader try the followers, which tell the leader. Those that are down contact no
// follower, so an outage causes no election.
class HandoverPolicy {
 public:
  HandoverPolicy(const Runtime& runtime, const Settings& settings)
      : runtime_(runtime), suspect_timeout_(settings.suspect_timeout) {}

  // A contact is a server id, or this value for all writers together.
  static constexpr uint32_t kWriters = std::numeric_limits<uint32_t>::max();

  // Forgets all contacts.
  void handle_leader_change();
  void record_leader_contact(uint32_t contact) { contact_times_[contact] = runtime_.get_time(); }
  void record_redirect(uint32_t contact) {
    contact_times_.try_emplace(contact, runtime_.get_time());
  }
  bool has_contacts() const { return !contact_times_.empty(); }

  // On a follower: the contacts that it redirected recently, and that have had time to connect.
  wire::RedirectReport make_redirect_report();
  // On the leader: whether the follower reaches more of the servers that this leader does not
  // reach than this leader reaches in all. Or whether it reaches a writer while this leader reaches
  // none.
  bool should_hand_over(const wire::RedirectReport& report) const;

 private:
  bool is_cut_off(uint32_t contact, uint32_t redirect_age_ms) const;

  const Runtime& runtime_;
  const Duration suspect_timeout_;
  Time leader_change_time_;
  // By contact: the leader's last contact, or a follower's first redirect that has not expired.
  std::map<uint32_t, Time> contact_times_;
};

}  // namespace epochstore::coordinator
