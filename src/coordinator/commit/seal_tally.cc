#include "coordinator/commit/seal_tally.h"

#include <algorithm>

#include "protocol/data/write_set.h"
#include "protocol/name_digest.h"

namespace epochstore::coordinator {
namespace {

Digest negate_digest(const Digest& digest) {
  return {-digest.batch_count, {~digest.sum.high + (digest.sum.low == 0), -digest.sum.low}};
}

}  // namespace

DomainSet SealTally::Group::collect_copy_domains() const {
  return collect_domains(replicas, [this](const Replica& replica) { return is_copy(replica); });
}

SealTally::SealTally(const Membership& membership)
    : membership_(membership),
      groups_(membership.get_group_count()),
      awaited_counts_(membership.get_server_count()),
      missing_batch_counts_(membership.get_server_count()) {
  for (const GroupId group : groups_.get_ids()) {
    for (const wire::Member& member : membership.get_group(group).members()) {
      const ServerId server(member.server());
      groups_[group].replicas.push_back(
          {server, member.assignment(), membership.get_domain(server)});
    }
  }
}

void SealTally::add_report(ServerId server, const wire::SealReport& report,
                           BehindPredicate is_behind) {
  for (const auto& entry : report.groups()) {
    if (entry.group() >= groups_.size()) continue;
    const wire::Member* member = find_member(membership_.get_group(GroupId(entry.group())), server);
    if (!member || member->assignment() != entry.assignment()) continue;
    replace_replica(
        GroupId(entry.group()),
        {.server = server,
         .assignment = entry.assignment(),
         .has_report = true,
         .is_complete = entry.is_complete(),
         .has_no_space = entry.error().code() == static_cast<uint32_t>(ErrorCode::kNoSpace),
         .is_excluded_from_wait =
             entry.has_error() || is_behind(GroupId(entry.group()), *member, entry.is_complete()),
         .digest = decode_digest(entry.digest()),
         .data_bytes = entry.data_bytes(),
         .finished_repair_attempt = entry.finished_repair_attempt(),
         .catalog_conflict = entry.catalog_conflict(),
         .implicit_creations = entry.has_implicit_creations()
                                   ? std::make_shared<wire::WriteSet>(entry.implicit_creations())
                                   : nullptr,
         .name_change = entry.has_name_change()
                            ? std::make_shared<wire::NameChange>(entry.name_change())
                            : nullptr});
  }
}

void SealTally::remove_report(ServerId server) {
  for (const GroupId group : membership_.get_groups_of(server)) {
    const wire::Member* member = find_member(membership_.get_group(group), server);
    replace_replica(group, {server, member->assignment()});
  }
}

void SealTally::replace_replica(GroupId id, Replica replica) {
  Group& group = groups_[id];
  update_totals(id, -1);
  const ServerId server = replica.server;
  replica.domain = membership_.get_domain(server);
  *std::ranges::find(group.replicas, server, &Replica::server) = std::move(replica);
  group.candidate = std::ranges::max_element(group.replicas, {}, &Replica::digest)->digest;
  update_totals(id, 1);
}

void SealTally::update_totals(GroupId id, int sign) {
  const Group& group = groups_[id];
  if (group.is_empty()) return;
  sum_ += sign > 0 ? group.candidate : negate_digest(group.candidate);
  const DomainSet copy_domains = group.collect_copy_domains();
  const int copy_count = copy_domains.get_count();
  if (copy_count < kMinCopyCount) under_replicated_group_count_ += sign;

  const auto update_set = [&](std::set<GroupId>& groups) {
    if (sign > 0) {
      groups.insert(id);
    } else {
      groups.erase(id);
    }
  };
  for (const Replica& replica : group.replicas) {
    if (group.is_copy(replica)) {
      if (!replica.catalog_conflict.empty()) update_set(conflicting_groups_);
      continue;
    }
    if (copy_count < kReplicaCount && !replica.is_excluded_from_wait &&
        !copy_domains.has_domain(replica.domain)) {
      awaited_counts_[replica.server] += sign;
    }
    if (!replica.has_report || replica.digest == group.candidate) continue;
    update_set(differing_groups_);
    missing_batch_counts_[replica.server] +=
        sign * (group.candidate.batch_count - replica.digest.batch_count);
  }
  const auto has_space = [&](const Replica& replica) {
    return !replica.has_no_space || replica.digest == group.candidate;
  };
  if (!std::ranges::all_of(group.replicas, has_space) &&
      collect_domains(group.replicas, has_space).get_count() < kMinCopyCount) {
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

bool SealTally::is_base_replicated() const {
  return std::ranges::all_of(groups_, [](const Group& group) {
    return collect_domains(group.replicas, &Replica::is_complete).get_count() >= kReplicaCount;
  });
}

uint64_t SealTally::sum_data_bytes() const {
  uint64_t total_bytes = 0;
  for (const Group& group : groups_) {
    uint64_t group_bytes = 0;
    for (const Replica& replica : group.replicas) {
      if (group.is_copy(replica)) group_bytes = std::max(group_bytes, replica.data_bytes);
    }
    total_bytes += group_bytes;
  }
  return total_bytes;
}

void SealTally::add_certificates(stored::CommitEpoch& command) const {
  WriteSet creations;
  for (const GroupId id : groups_.get_ids()) {
    const Group& group = groups_[id];
    if (group.is_empty()) continue;
    auto& certificate = *command.add_certificates();
    certificate.set_group(id.value);
    *certificate.mutable_digest() = encode_digest(group.candidate);
    for (const Replica& replica : group.replicas) {
      if (!group.is_copy(replica)) continue;
      if (replica.name_change && certificate.servers().empty()) {
        add_name_change(*replica.name_change, *command.mutable_name_change());
      }
      certificate.add_servers(replica.server.value);
      certificate.add_assignments(replica.assignment);
      if (replica.implicit_creations) creations.add_writes(*replica.implicit_creations);
    }
  }
  if (!creations.is_empty()) *command.mutable_implicit_creations() = creations.encode_writes();
}

}  // namespace epochstore::coordinator
