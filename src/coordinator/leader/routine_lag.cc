#include "coordinator/leader/routine_lag.h"

#include <algorithm>
#include <ranges>

namespace epochstore::coordinator {
namespace {

// A skipped server is slower than the others, so it gets this multiple of the epoch's duration.
constexpr uint64_t kOverdueDurationFactor = 10;

bool is_on_time(const LeaderContext& context, const ReplicaTracker& replicas,
                const Container& container, GroupId group, const wire::Member& member,
                uint64_t up_since_ms) {
  if (replicas.compute_lag(container, group, member) != ReplicaTracker::Lag::kLate) {
    return true;
  }
  const GroupHistories::Entry& entry = *container.get_histories().find_entry(group);
  const EpochNumber durable_through =
      replicas.get_reports(container.get_id())
          .get_durable_through(group, ServerId(member.server()), member.assignment());
  if (durable_through < entry.previous_written) return false;
  const wire::EpochInfo epoch = container.describe_epoch(entry.last_written);
  if (epoch.is_replication_deferred() || epoch.open_uptime_ms() <= up_since_ms) return false;
  const uint64_t duration_ms = epoch.decision_uptime_ms() - epoch.open_uptime_ms();
  const uint64_t timeout_ms = std::min<uint64_t>(kOverdueDurationFactor * duration_ms,
                                                 context.settings.rebuild_delay.count());
  return context.get_uptime_ms() <
         epoch.decision_uptime_ms() + timeout_ms + context.settings.lag_timeout.count();
}

}  // namespace

bool is_routine_lag(const LeaderContext& context, const ReplicaTracker& replicas, GroupId group,
                    MemberMask late_members, UpTimeGetter get_up_since_ms) {
  const Membership& membership = context.get_membership();
  if (!membership.is_stable(group)) return false;
  for (size_t index = 0; const wire::Member& member : membership.get_group(group).members()) {
    if (!late_members[index++]) continue;
    const std::optional<uint64_t> up_since_ms = get_up_since_ms(ServerId(member.server()));
    const auto is_container_on_time = [&](const Container& container) {
      return is_on_time(context, replicas, container, group, member, *up_since_ms);
    };
    if (!up_since_ms || !std::ranges::all_of(std::views::values(context.state.get_containers()),
                                             is_container_on_time)) {
      return false;
    }
  }
  return true;
}

}  // namespace epochstore::coordinator
