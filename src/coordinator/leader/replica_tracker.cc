#include "coordinator/leader/replica_tracker.h"

#include <algorithm>

#include "common/lookup.h"

namespace epochstore::coordinator {
namespace {

// A deferred third copy takes half of the epoch's duration on idle links, and 1.5 times it beside
// the next epoch's writes.
constexpr uint64_t kLateDurationFactor = 2;
constexpr size_t kMaxTimedOutReplicasPerTick = size_t{1} << 14;

// `entries` ascend by group. Returns null unless one has `group` and `assignment`.
auto* find_assigned(auto&& entries, GroupId group, uint64_t assignment) {
  const auto found = std::ranges::partition_point(
      entries, [group](const auto& entry) { return entry.group < group; });
  const bool is_found =
      found != entries.end() && found->group == group && found->assignment == assignment;
  return is_found ? &*found : nullptr;
}

}  // namespace

ReplicaTracker::ReplicaTracker(const StateMachine& state, std::chrono::milliseconds lag_timeout,
                               std::function<uint64_t()> get_uptime_ms)
    : state_(state),
      lag_timeout_ms_(lag_timeout.count()),
      get_uptime_ms_(std::move(get_uptime_ms)) {
  handle_changes({});
  for (const auto& [id, container] : state.get_containers()) count_written_groups(container);
}

void ReplicaTracker::handle_changes(const Changes& changes) {
  const Membership& membership = state_.get_membership();
  container_counts_.resize(membership.get_group_count());
  while (member_counts_.size() < membership.get_server_count()) {
    member_counts_.emplace_back();
    update_memberships(ServerId(member_counts_.size() - 1));
  }
  for (const ServerId server : changes.servers) update_memberships(server);
  for (const uint64_t id : changes.containers) {
    const Container* container = find_or_null(state_.get_containers(), id);
    if (!container) {
      erase_container(id);
      continue;
    }
    IdVector<ServerId, uint8_t> is_updated(member_counts_.size());
    for (const GroupId group : count_written_groups(*container)) {
      for (const wire::Member& member : membership.get_group(group).members()) {
        const ServerId server(member.server());
        if (std::exchange(is_updated[server], 1) != 0) continue;
        if (containers_[id].servers.contains(server.value)) {
          update_replicas(*container, server, [](std::span<Replica>) {});
        }
      }
    }
  }
}

// The replicas of an ended membership stay until their set changes, but count nowhere.
void ReplicaTracker::update_memberships(ServerId server) {
  const Membership& membership = state_.get_membership();
  const std::vector<MemberCounts> previous = std::exchange(member_counts_[server], {});
  for (const GroupId group : membership.get_groups_of(server)) {
    const uint64_t assignment = find_member(membership.get_group(group), server)->assignment();
    const MemberCounts* counts = find_assigned(previous, group, assignment);
    member_counts_[server].push_back(counts ? *counts : MemberCounts{group, assignment});
  }
}

std::vector<GroupId> ReplicaTracker::count_written_groups(const Container& container) {
  ContainerProgress& progress = containers_[container.get_id()];
  const EpochNumber counted_epoch =
      std::exchange(progress.committed_epoch, container.get_committed_epoch());
  std::vector<GroupId> groups;
  if (progress.committed_epoch == counted_epoch) return groups;
  progress.written_groups.resize(container_counts_.size());
  for (const GroupHistories::Entry& entry : container.get_histories().get_entries()) {
    if (entry.last_written <= counted_epoch) continue;
    groups.push_back(entry.group);
    if (!progress.written_groups[entry.group.value]) ++container_counts_[entry.group];
    progress.written_groups[entry.group.value] = true;
  }
  return groups;
}

void ReplicaTracker::erase_container(uint64_t container) {
  const auto node = containers_.extract(container);
  if (!node) return;
  const ContainerProgress& progress = node.mapped();
  for (const ServerId server : member_counts_.get_ids()) {
    if (const ReplicaSet* set = find_or_null(progress.servers, server.value)) {
      uncount_replicas(container, server, *set);
    }
  }
  for (const GroupId group : list_ids<GroupId>(progress.written_groups.size())) {
    container_counts_[group] -= progress.written_groups[group.value];
  }
}

void ReplicaTracker::end_session(ServerId server) {
  for (auto& [id, progress] : containers_) {
    const ReplicaSet* set = find_or_null(progress.servers, server.value);
    if (!set) continue;
    timeouts_.erase({set->timeout_uptime_ms, id, server});
    progress.servers.erase(server.value);
    progress.impaired_replicas.erase(server);
    ++progress.version;
  }
  for (MemberCounts& counts : member_counts_[server]) counts = {counts.group, counts.assignment};
}

void ReplicaTracker::handle_tick() {
  const uint64_t uptime_ms = get_uptime_ms_();
  for (size_t count = 0; count < kMaxTimedOutReplicasPerTick && !timeouts_.empty();) {
    const auto [timeout_uptime_ms, container, server] = *timeouts_.begin();
    if (timeout_uptime_ms > uptime_ms) return;
    update_replicas(state_.get_containers().at(container), server,
                    [&](std::span<Replica> replicas) { count += replicas.size(); });
  }
}

void ReplicaTracker::record_report(ServerId server, const wire::ContainerReport& report,
                                   absl::FunctionRef<void(GroupId)> on_progress) {
  const Container* container = find_or_null(state_.get_containers(), report.container());
  if (!container) return;
  ContainerProgress& progress = containers_[report.container()];
  progress.impaired_replicas.erase(server);
  update_replicas(*container, server, [&](std::span<Replica> replicas) {
    // The report omits a replica that has installed nothing.
    std::vector<EpochNumber> epochs(replicas.size());
    for (const wire::ContainerReport::Group& group : report.groups()) {
      const Replica* replica = find_assigned(replicas, GroupId(group.group()), group.assignment());
      if (replica) epochs[replica - replicas.data()] = group.durable_through();
      if (group.is_damaged() || group.has_missing_epochs() || !group.repair_error().empty()) {
        progress.impaired_replicas[server].push_back(group);
      }
    }
    for (size_t index = 0; index < replicas.size(); ++index) {
      Replica& replica = replicas[index];
      if (epochs[index] == replica.durable_through) continue;
      // A lower durable_through means damage, which voids an earlier certificate.
      if (epochs[index] < replica.durable_through) replica.certified_through = 0;
      replica.durable_through = epochs[index];
      ++progress.version;
      const GroupHistories::Entry* entry = container->get_histories().find_entry(replica.group);
      if (entry && entry->digest_count != 0 && entry->first_listed_epoch <= epochs[index]) {
        on_progress(replica.group);
      }
    }
  });
}

void ReplicaTracker::record_certificates(const stored::CommitEpoch& commit,
                                         absl::FunctionRef<bool(ServerId)> is_in_session) {
  IdVector<ServerId, std::vector<std::pair<GroupId, uint64_t>>> copies(member_counts_.size());
  for (const stored::CommitEpoch::Certificate& certificate : commit.certificates()) {
    for (int index = 0; index < certificate.servers_size(); ++index) {
      copies[ServerId(certificate.servers(index))].emplace_back(GroupId(certificate.group()),
                                                                certificate.assignments(index));
    }
  }
  const uint64_t uptime_ms = get_uptime_ms_();
  const Container& container = state_.get_containers().at(commit.container());
  for (const ServerId server : copies.get_ids()) {
    if (copies[server].empty() || !is_in_session(server)) continue;
    update_replicas(container, server, [&](std::span<Replica> replicas) {
      for (const auto& [group, assignment] : copies[server]) {
        Replica* replica = find_assigned(replicas, group, assignment);
        if (!replica) continue;
        replica->certified_through = commit.epoch();
        replica->certified_uptime_ms = uptime_ms;
      }
    });
  }
}

void ReplicaTracker::uncount_replicas(uint64_t container, ServerId server, const ReplicaSet& set) {
  if (set.timeout_uptime_ms != 0) timeouts_.erase({set.timeout_uptime_ms, container, server});
  member_replicas_.clear();
  auto replica = set.replicas.begin();
  for (MemberCounts& counts : member_counts_[server]) {
    while (replica != set.replicas.end() && replica->group < counts.group) ++replica;
    if (replica == set.replicas.end() || replica->group != counts.group ||
        replica->assignment != counts.assignment) {
      member_replicas_.push_back({.group = counts.group, .assignment = counts.assignment});
      continue;
    }
    counts.caught_up_count -= replica->counted_lag == Lag::kNone;
    counts.on_time_count -= replica->counted_lag != Lag::kLate;
    member_replicas_.push_back(*replica);
  }
}

void ReplicaTracker::update_replicas(const Container& container, ServerId server,
                                     absl::FunctionRef<void(std::span<Replica>)> update) {
  ReplicaSet& set = containers_[container.get_id()].servers[server.value];
  uncount_replicas(container.get_id(), server, set);
  update(member_replicas_);
  const uint64_t uptime_ms = get_uptime_ms_();
  set.timeout_uptime_ms = 0;
  size_t written_count = 0;
  for (size_t index = 0; index < member_replicas_.size(); ++index) {
    Replica replica = member_replicas_[index];
    if (!container.get_histories().find_entry(replica.group)) continue;
    const auto [lag, timeout_uptime_ms] = evaluate_lag(container, replica, uptime_ms);
    replica.counted_lag = lag;
    member_counts_[server][index].caught_up_count += lag == Lag::kNone;
    member_counts_[server][index].on_time_count += lag != Lag::kLate;
    if (timeout_uptime_ms != 0 &&
        (set.timeout_uptime_ms == 0 || timeout_uptime_ms < set.timeout_uptime_ms)) {
      set.timeout_uptime_ms = timeout_uptime_ms;
    }
    member_replicas_[written_count++] = replica;
  }
  member_replicas_.resize(written_count);
  set.replicas = member_replicas_;
  if (set.timeout_uptime_ms != 0) {
    timeouts_.emplace(set.timeout_uptime_ms, container.get_id(), server);
  }
}

ReplicaTracker::TimedLag ReplicaTracker::evaluate_lag(const Container& container,
                                                      const Replica& replica,
                                                      uint64_t uptime_ms) const {
  const GroupHistories::Entry& entry = *container.get_histories().find_entry(replica.group);
  if (replica.durable_through >= entry.last_written) return {Lag::kNone};
  if (const uint64_t timeout_uptime_ms = replica.certified_uptime_ms + lag_timeout_ms_;
      replica.certified_through >= entry.last_written && uptime_ms < timeout_uptime_ms) {
    return {Lag::kNone, timeout_uptime_ms};
  }
  if (!container.get_retention().get_replicated_epoch() ||
      replica.durable_through < entry.previous_written) {
    return {};
  }
  const wire::EpochInfo info = container.describe_epoch(entry.last_written);
  const uint64_t duration_ms =
      info.has_open_uptime_ms() ? info.decision_uptime_ms() - info.open_uptime_ms() : 0;
  const uint64_t timeout_uptime_ms =
      info.decision_uptime_ms() + kLateDurationFactor * duration_ms + lag_timeout_ms_;
  if (!info.is_replication_deferred() || uptime_ms >= timeout_uptime_ms) return {};
  return {Lag::kDeferred, timeout_uptime_ms};
}

ReplicaTracker::Lag ReplicaTracker::get_lag(GroupId group, const wire::Member& member) const {
  const MemberCounts& counts =
      *find_assigned(member_counts_[ServerId(member.server())], group, member.assignment());
  if (counts.caught_up_count == container_counts_[group]) return Lag::kNone;
  return counts.on_time_count == container_counts_[group] ? Lag::kDeferred : Lag::kLate;
}

ReplicaTracker::Lag ReplicaTracker::compute_lag(const Container& container, GroupId group,
                                                const wire::Member& member) const {
  if (!container.get_histories().find_entry(group)) return Lag::kNone;
  const Replica* replica = find_replica(container.get_id(), group, member);
  return replica ? evaluate_lag(container, *replica, get_uptime_ms_()).lag : Lag::kLate;
}

const ReplicaTracker::Replica* ReplicaTracker::find_replica(uint64_t container, GroupId group,
                                                            const wire::Member& member) const {
  const ContainerProgress* progress = find_or_null(containers_, container);
  const ReplicaSet* set = progress ? find_or_null(progress->servers, member.server()) : nullptr;
  return set ? find_assigned(set->replicas, group, member.assignment()) : nullptr;
}

EpochNumber ReplicaTracker::get_durable_through(uint64_t container, GroupId group,
                                                const wire::Member& member) const {
  const Replica* replica = find_replica(container, group, member);
  return replica ? replica->durable_through : 0;
}

uint64_t ReplicaTracker::get_progress_version(uint64_t container) const {
  const ContainerProgress* progress = find_or_null(containers_, container);
  return progress ? progress->version : 0;
}

const ReplicaTracker::ImpairedReplicas& ReplicaTracker::get_impaired_replicas(
    uint64_t container) const {
  static const ImpairedReplicas kNoReplicas;
  const ContainerProgress* progress = find_or_null(containers_, container);
  return progress ? progress->impaired_replicas : kNoReplicas;
}

}  // namespace epochstore::coordinator
