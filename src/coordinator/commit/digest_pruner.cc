#include "coordinator/commit/digest_pruner.h"

#include <algorithm>
#include <boost/dynamic_bitset.hpp>

#include "common/lookup.h"
#include "protocol/cluster_version.h"

namespace epochstore::coordinator {
namespace {

constexpr auto kDelayPerDigest = std::chrono::microseconds(200);

}  // namespace

void DigestPruner::note_progress(uint64_t container, ServerId server) {
  progress_.try_emplace(container, context_.get_time()).first->second.servers.insert(server);
}

// After a large commit, each command rewrites most pages of the histories, so the leader collects
// the progress of many servers first.
void DigestPruner::propose_drops() {
  if (proposed_group_count_ >= RoundRobin::kMaxCostPerStep) return;
  const Duration now = context_.get_time();
  round_robin_.visit_entries(progress_, [&](uint64_t id, Progress& progress) -> size_t {
    const Container* container = find_or_null(context_.state.get_containers(), id);
    const uint64_t digest_count =
        container ? container->get_histories().count_digests_below(kMaxEpoch + 1) : 0;
    const Duration delay =
        std::min<Duration>(kDelayPerDigest * digest_count, context_.timeouts.idle_report_interval);
    if (now - progress.start_time < delay) return 0;
    const Servers servers = std::exchange(progress.servers, {});
    return digest_count != 0 ? propose_drop(*container, servers) : 0;
  });
  std::erase_if(progress_, [](const auto& entry) { return entry.second.servers.empty(); });
}

// Ascending. A bit per group is faster than sorting, and small beside the map.
std::vector<GroupId> DigestPruner::list_groups_of(const Servers& servers) const {
  const Membership& membership = context_.get_membership();
  boost::dynamic_bitset<> bits(membership.get_group_count());
  for (const ServerId server : servers) {
    for (const GroupId group : membership.get_groups_of(server)) bits.set(group.value);
  }
  std::vector<GroupId> groups;
  for (size_t index = bits.find_first(); index < bits.size(); index = bits.find_next(index)) {
    groups.emplace_back(static_cast<uint32_t>(index));
  }
  return groups;
}

size_t DigestPruner::propose_drop(const Container& container, const Servers& servers) {
  const uint64_t id = container.get_id();
  stored::Command command;
  stored::DropDigests& drop = *command.mutable_drop_digests();
  drop.set_container(id);
  const ReplicaTracker::Reports& reports = monitor_.get_replicas().get_reports(id);
  const std::vector<GroupId> groups = list_groups_of(servers);
  FirstEpochs drops;
  for (const GroupId group : groups) {
    const GroupHistories::Entry* entry = container.get_histories().find_entry(group);
    if (!entry) continue;
    const auto [through_epoch, installed_epoch] = plan_drop(container, reports, *entry);
    if (through_epoch == 0) continue;
    drop.add_groups(group.value);
    drop.add_through_epochs(through_epoch);
    drop.add_installed_epochs(installed_epoch);
    drops.emplace_back(group, entry->first_listed_epoch);
  }
  const size_t group_count = drop.groups().size();
  if (group_count == 0) return groups.size();
  if (std::ranges::equal(drop.installed_epochs(), drop.through_epochs(), std::greater_equal())) {
    drop.clear_installed_epochs();
  }
  proposed_group_count_ += group_count;
  context_.proposer.propose_command(std::move(command),
                                    [this, id, drops = std::move(drops)](const Reply&) {
                                      proposed_group_count_ -= drops.size();
                                      publish_drops(id, drops);
                                    });
  return groups.size();
}

// Servers hold the segments of all listed epochs but the newest, until a directive omits them.
void DigestPruner::publish_drops(uint64_t id, const FirstEpochs& drops) {
  const Container* container = find_or_null(context_.state.get_containers(), id);
  if (!container) return;
  std::vector<GroupId> groups;
  for (const auto& [group, first_epoch] : drops) {
    if (first_epoch < container->get_committed_epoch()) groups.push_back(group);
  }
  ServerMask servers;
  context_.get_membership().select_members(groups, servers);
  sessions_.publish_container(id, servers);
}

DigestPruner::Drop DigestPruner::plan_drop(const Container& container,
                                           const ReplicaTracker::Reports& reports,
                                           const GroupHistories::Entry& entry) const {
  if (entry.digest_count == 0) return {};
  // HistoryRestorer replaces it, and corrects its total.
  if (entry.is_blocked && allows_protocol_9(context_.get_membership().get_map())) return {};
  const GroupId group = entry.group;
  const bool may_have_excess = entry.digest_count > kMaxDigestCount;
  EpochNumber epoch = kMaxEpoch;
  EpochNumber installed_epoch = kMaxEpoch;
  int max_count = kMaxLiveDigestCount;
  for (const Membership::Replica& member : context_.get_membership().get_replicas(group)) {
    const EpochNumber durable_epoch =
        reports.get_durable_through(group, member.server, member.assignment);
    if (durable_epoch < entry.first_listed_epoch && !may_have_excess) return {};
    epoch = std::min(epoch, durable_epoch);
    if (!member.is_learner) installed_epoch = std::min(installed_epoch, durable_epoch);
    if (may_have_excess && !monitor_.is_up(member.server)) max_count = kMaxDigestCount;
  }
  if (const int excess_count = static_cast<int>(entry.digest_count) - max_count; excess_count > 0) {
    const EpochNumber bound =
        std::min(monitor_.find_epoch_with_copies(container.get_id(), group, kMinCopyCount),
                 container.get_histories().decode_history(entry).digests(excess_count - 1).epoch());
    if (bound > epoch) context_.increment_metric("forced_digest_drops_total");
    epoch = std::max(epoch, bound);
  }
  return {epoch >= entry.first_listed_epoch ? epoch : 0, installed_epoch};
}

}  // namespace epochstore::coordinator
