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
    const EpochNumber epoch = find_droppable_epoch(container, entry);
    if (epoch == 0) continue;
    drop.add_groups(entry.group.value);
    drop.add_through_epochs(epoch);
    drop.add_installed_epochs(find_lowest_installed_epoch(id, entry.group));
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

EpochNumber DigestPruner::find_lowest_installed_epoch(uint64_t container, GroupId group) const {
  EpochNumber epoch = kMaxEpoch;
  for (const auto& member : context_.get_membership().get_group(group).members()) {
    if (member.is_learner()) continue;
    epoch = std::min(epoch, monitor_.get_durable_through(container, group, member));
  }
  return epoch;
}

EpochNumber DigestPruner::find_droppable_epoch(const Container& container,
                                               const GroupHistories::Entry& entry) const {
  if (entry.digest_count == 0) return 0;
  const GroupId group = entry.group;
  EpochNumber epoch = kMaxEpoch;
  int max_count = kMaxLiveDigestCount;
  for (const auto& member : context_.get_membership().get_group(group).members()) {
    epoch = std::min(epoch, monitor_.get_durable_through(container.get_id(), group, member));
    if (entry.digest_count > kMaxDigestCount && !monitor_.is_up(ServerId(member.server())))
      max_count = kMaxDigestCount;
  }
  if (const int excess_count = static_cast<int>(entry.digest_count) - max_count; excess_count > 0) {
    const EpochNumber bound =
        std::min(monitor_.find_epoch_in_domains(container.get_id(), group, kMinCopyCount),
                 container.get_histories().decode_history(entry).digests(excess_count - 1).epoch());
    if (bound > epoch) context_.increment_metric("forced_digest_drops_total");
    epoch = std::max(epoch, bound);
  }
  return epoch >= entry.first_listed_epoch ? epoch : 0;
}

}  // namespace epochstore::coordinator
