#include "coordinator/commit/digest_pruner.h"

#include <algorithm>

#include "common/lookup.h"

namespace epochstore::coordinator {

void DigestPruner::note_progress(uint64_t container, GroupId group) {
  std::vector<bool>& groups = groups_[container];
  if (groups.empty()) groups.resize(context_.get_membership().get_group_count());
  groups[group.value] = true;
}

void DigestPruner::propose_drops() {
  if (proposed_group_count_ >= RoundRobin::kMaxCostPerStep) return;
  round_robin_.visit_entries(groups_, [this](uint64_t id, std::vector<bool>& pending_groups) {
    const std::vector<bool> groups = std::exchange(pending_groups, {});
    const Container* container = find_or_null(context_.state.get_containers(), id);
    return container ? propose_drop(*container, groups) : 0;
  });
  std::erase_if(groups_, [](const auto& entry) { return entry.second.empty(); });
}

size_t DigestPruner::propose_drop(const Container& container, const std::vector<bool>& groups) {
  const uint64_t id = container.get_id();
  stored::Command command;
  stored::DropDigests& drop = *command.mutable_drop_digests();
  drop.set_container(id);
  EpochNumber lowest_epoch = kMaxEpoch;
  size_t visited_count = 0;
  for (const GroupHistories::Entry& entry : container.get_histories().get_entries()) {
    if (!groups[entry.group.value]) continue;
    ++visited_count;
    const auto [through_epoch, installed_epoch] = plan_drop(container, entry);
    if (through_epoch == 0) continue;
    drop.add_groups(entry.group.value);
    drop.add_through_epochs(through_epoch);
    drop.add_installed_epochs(installed_epoch);
    lowest_epoch = std::min(lowest_epoch, entry.first_listed_epoch);
  }
  const size_t group_count = drop.groups().size();
  if (group_count == 0) return visited_count;
  if (std::ranges::equal(drop.installed_epochs(), drop.through_epochs(), std::greater_equal())) {
    drop.clear_installed_epochs();
  }
  proposed_group_count_ += group_count;
  context_.proposer.propose_command(
      std::move(command), [this, id, lowest_epoch, group_count](const Reply&) {
        proposed_group_count_ -= group_count;
        // Servers hold the segments of all listed epochs but the newest, until a directive omits
        // them.
        const Container* current = find_or_null(context_.state.get_containers(), id);
        if (current && lowest_epoch < current->get_committed_epoch())
          sessions_.publish_container(id);
      });
  return visited_count;
}

DigestPruner::Drop DigestPruner::plan_drop(const Container& container,
                                           const GroupHistories::Entry& entry) const {
  if (entry.digest_count == 0) return {};
  const GroupId group = entry.group;
  const bool may_have_excess = entry.digest_count > kMaxDigestCount;
  EpochNumber epoch = kMaxEpoch;
  EpochNumber installed_epoch = kMaxEpoch;
  int max_count = kMaxLiveDigestCount;
  for (const auto& member : context_.get_membership().get_group(group).members()) {
    const EpochNumber durable_epoch =
        monitor_.get_durable_through(container.get_id(), group, member);
    if (durable_epoch < entry.first_listed_epoch && !may_have_excess) return {};
    epoch = std::min(epoch, durable_epoch);
    if (!member.is_learner()) installed_epoch = std::min(installed_epoch, durable_epoch);
    if (may_have_excess && !monitor_.is_up(ServerId(member.server()))) max_count = kMaxDigestCount;
  }
  if (const int excess_count = static_cast<int>(entry.digest_count) - max_count; excess_count > 0) {
    const EpochNumber bound =
        std::min(monitor_.find_epoch_in_domains(container.get_id(), group, kMinCopyCount),
                 container.get_histories().decode_history(entry).digests(excess_count - 1).epoch());
    if (bound > epoch) context_.increment_metric("forced_digest_drops_total");
    epoch = std::max(epoch, bound);
  }
  return {epoch >= entry.first_listed_epoch ? epoch : 0, installed_epoch};
}

}  // namespace epochstore::coordinator
