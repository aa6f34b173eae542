#include "coordinator/commit/seal_tally.h"

#include <algorithm>

#include "protocol/data/write_set.h"
#include "protocol/name_digest.h"
#include "protocol/seal_report.h"

namespace epochstore::coordinator {
namespace {

Digest negate_digest(const Digest& digest) {
  return {-digest.batch_count, {~digest.sum.high + (digest.sum.low == 0), -digest.sum.low}};
}

}  // namespace

CopySet SealTally::Group::collect_candidate_copies() const {
  return collect_copies(data_count, replicas,
                        [this](const Replica& replica) { return is_copy(replica); });
}

SealTally::SealTally(const Membership& membership, std::span<const GroupId> groups)
    : membership_(membership),
      map_version_(membership.get_map().version()),
      reports_(membership.get_server_count()),
      awaited_counts_(membership.get_server_count()),
      missing_batch_counts_(membership.get_server_count()) {
  size_t replica_count = 0;
  for (const GroupId group : groups) replica_count += membership.get_replicas(group).size();
  replicas_.reserve(replica_count);  // The groups point into it.
  replica_servers_.reserve(replica_count);
  groups_.reserve(groups.size());
  for (const GroupId group : groups) {
    const size_t offset = replicas_.size();
    for (const Membership::Replica& replica : membership.get_replicas(group)) {
      replicas_.push_back({replica.server, replica.domain, replica.assignment, replica.slot});
      replica_servers_.push_back(replica.server);
    }
    groups_.push_back({.id = group,
                       .data_count = membership.get_layout(group).data_count,
                       .replicas = std::span(replicas_).subspan(offset),
                       .is_stable = membership.is_stable(group)});
  }
}

const SealTally::Group* SealTally::find_group(GroupId group) const {
  if (groups_.empty()) return nullptr;
  // The groups of a large epoch are consecutive.
  const size_t index = group.value - groups_.front().id.value;
  if (index < groups_.size() && groups_[index].id == group) return &groups_[index];
  const auto found = std::ranges::lower_bound(groups_, group, {}, &Group::id);
  return found != groups_.end() && found->id == group ? &*found : nullptr;
}

std::pair<SealTally::Group*, SealTally::Replica*> SealTally::find_replica(GroupId id,
                                                                          ServerId server) {
  const Group* group = find_group(id);
  if (!group) return {};
  const auto servers =
      std::span(replica_servers_)
          .subspan(group->replicas.data() - replicas_.data(), group->replicas.size());
  const auto member = std::ranges::find(servers, server);
  if (member == servers.end()) return {};
  return {&groups_[group - groups_.data()], &group->replicas[member - servers.begin()]};
}

// A server's replicas are scattered over megabytes, and waiting for each in turn took an eighth of
// the leader's time.
void SealTally::prefetch_replicas(std::span<const uint32_t> groups, ServerId server) {
  for (const uint32_t group : groups) {
    if (const Replica* replica = find_replica(GroupId(group), server).second) {
      __builtin_prefetch(replica);
      __builtin_prefetch(&replica->is_excluded_from_wait);
    }
  }
}

void SealTally::add_report(ServerId server, SealReportPointer report, bool may_certify,
                           BehindPredicate is_behind) {
  reports_[server] = std::move(report);
  const auto& groups = reports_[server]->plain_groups().digests().groups();
  prefetch_replicas({groups.data(), static_cast<size_t>(groups.size())}, server);
  visit_seal_entries(*reports_[server], [&](const SealEntry& entry) {
    const auto [group, replica] = find_replica(entry.group, server);
    if (!replica || replica->assignment != entry.assignment) return;
    Replica reported{.server = server,
                     .domain = replica->domain,
                     .assignment = entry.assignment,
                     .slot = replica->slot,
                     .digest = entry.digest,
                     .data_bytes = entry.data_bytes,
                     .batch_bytes = entry.estimated_bytes,
                     .details = entry.details,
                     .has_report = true,
                     .is_complete = may_certify && entry.is_complete};
    reported.is_excluded_from_wait =
        (entry.details && entry.details->has_error()) || is_behind(entry.group, reported);
    replace_replica(*group, *replica, reported);
  });
}

void SealTally::remove_report(ServerId server) {
  for (const GroupId id : membership_.get_groups_of(server)) {
    if (const auto [group, replica] = find_replica(id, server); replica) {
      replace_replica(*group, *replica,
                      {server, replica->domain, replica->assignment, replica->slot});
    }
  }
  reports_[server].reset();
}

void SealTally::replace_replica(Group& group, Replica& replica, const Replica& replacement) {
  // Nearly every report only confirms the candidate. In a stable group, each member has its own
  // failure domain and slot, so that changes no total of another member.
  if (group.is_stable && !replica.has_report && !replacement.details &&
      group.is_copy(replacement)) {
    replica = replacement;
    if (group.is_empty()) return;
    --awaited_counts_[replica.server];
    under_replicated_group_count_ -=
        ++group.copy_member_count == group.data_count + kMinCopyCount - 1;
    return;
  }
  update_totals(group, -1);
  replica = replacement;
  group.candidate = std::ranges::max_element(group.replicas, {}, &Replica::digest)->digest;
  update_totals(group, 1);
}

void SealTally::update_totals(Group& group, int sign) {
  if (group.is_empty()) return;
  sum_ += sign > 0 ? group.candidate : negate_digest(group.candidate);
  const CopySet copies = group.collect_candidate_copies();
  const int copy_count = copies.count_copies();
  if (copy_count < kMinCopyCount) under_replicated_group_count_ += sign;

  const auto update_set = [&](std::set<GroupId>& groups) {
    if (sign > 0) {
      groups.insert(group.id);
    } else {
      groups.erase(group.id);
    }
  };
  for (const Replica& replica : group.replicas) {
    if (group.is_copy(replica)) {
      group.copy_member_count += sign;
      if (replica.has_catalog_conflict()) update_set(conflicting_groups_);
      continue;
    }
    if (copy_count < kReplicaCount && !replica.is_excluded_from_wait &&
        copies.is_improved_by(replica.slot, replica.domain)) {
      awaited_counts_[replica.server] += sign;
    }
    if (!replica.has_report || replica.digest == group.candidate) continue;
    update_set(differing_groups_);
    missing_batch_counts_[replica.server] +=
        sign * (group.candidate.batch_count - replica.digest.batch_count);
  }
  const auto has_space = [&](const Replica& replica) {
    return !replica.has_no_space() || replica.digest == group.candidate;
  };
  if (!std::ranges::all_of(group.replicas, has_space) &&
      count_copies(group.data_count, group.replicas, has_space) < kMinCopyCount) {
    update_set(full_groups_);
  }
}

std::optional<Digest> SealTally::sum_agreed_digests(
    const std::set<ServerId>& abandoned_servers) const {
  Digest sum;
  for (const Group& group : groups_) {
    std::optional<Digest> digest;
    for (const Replica& replica : group.replicas) {
      if (abandoned_servers.contains(replica.server)) continue;
      if (!replica.has_report || (digest && replica.digest != *digest)) return std::nullopt;
      digest = replica.digest;
    }
    if (!digest) return std::nullopt;
    sum += *digest;
  }
  return sum;
}

std::optional<GroupId> SealTally::find_group_with_lost_batch(
    const std::set<ServerId>& abandoned_servers) const {
  const auto is_remaining = [&](const Replica& replica) {
    return !abandoned_servers.contains(replica.server);
  };
  for (const GroupId id : differing_groups_) {
    const Group& group = get_group(id);
    uint32_t abandoned_slots = 0;
    bool has_all_reports = true;
    for (const Replica& replica : group.replicas) {
      if (!is_remaining(replica)) abandoned_slots |= uint32_t{1} << replica.slot;
      has_all_reports &= replica.has_report || !is_remaining(replica);
    }
    const auto has_found_loss = [&](const Replica& replica) {
      return is_remaining(replica) && replica.digest != group.candidate && replica.details &&
             replica.details->has_silent_slots() &&
             (replica.details->silent_slots() & ~abandoned_slots) == 0;
    };
    if (has_all_reports && std::ranges::any_of(group.replicas, has_found_loss) &&
        count_copies(group.data_count, group.replicas, is_remaining) > 0) {
      return id;
    }
  }
  return std::nullopt;
}

bool SealTally::is_base_replicated() const {
  return std::ranges::all_of(groups_, [](const Group& group) {
    return count_copies(group.data_count, group.replicas, &Replica::is_complete) >= kReplicaCount;
  });
}

uint64_t SealTally::sum_bytes(uint64_t Replica::* field) const {
  uint64_t total_bytes = 0;
  for (const Group& group : groups_) {
    uint64_t group_bytes = 0;
    for (const Replica& replica : group.replicas) {
      if (group.is_copy(replica)) group_bytes = std::max(group_bytes, replica.*field);
    }
    total_bytes += group_bytes;
  }
  return total_bytes;
}

void SealTally::add_certificates(stored::CommitEpoch& command) const {
  WriteSet creations;
  command.set_map_version(map_version_);
  for (const Group& group : groups_) {
    if (group.is_empty()) continue;
    add_group_digest(group.id, group.candidate, *command.mutable_digests());
    uint32_t copy_count = 0;
    for (const Replica& replica : group.replicas) {
      if (!group.is_copy(replica)) continue;
      command.add_copy_servers(replica.server.value);
      ++copy_count;
      if (!replica.details) continue;
      if (replica.details->has_name_change() && copy_count == 1) {
        add_name_change(replica.details->name_change(), *command.mutable_name_change());
      }
      creations.add_writes(replica.details->implicit_creations());
    }
    command.add_copy_counts(copy_count);
  }
  if (!creations.is_empty()) *command.mutable_implicit_creations() = creations.encode_writes();
}

}  // namespace epochstore::coordinator
