#include "coordinator/commit/digest_pruner.h"

#include <algorithm>

#include "common/lookup.h"

namespace epochstore::coordinator {

void DigestPruner::propose_drops() {
  for (const auto& [id, groups] : std::exchange(groups_, {})) {
    const Container* container = find_or_null(context_.state.get_containers(), id);
    if (!container) continue;
    stored::Command command;
    stored::DropDigests& drop = *command.mutable_drop_digests();
    drop.set_container(id);
    EpochNumber lowest_epoch = kMaxEpoch;
    for (const GroupId group : groups) {
      const GroupHistories::Entry* entry = container->get_histories().find_entry(group);
      if (const EpochNumber epoch = entry ? find_droppable_epoch(*container, *entry) : 0;
          epoch != 0) {
        drop.add_groups(group.value);
        drop.add_through_epochs(epoch);
        drop.add_installed_epochs(find_lowest_installed_epoch(id, group));
        lowest_epoch = std::min(lowest_epoch, entry->first_listed_epoch);
      }
    }
    if (drop.groups().empty()) continue;
    if (std::ranges::equal(drop.installed_epochs(), drop.through_epochs(), std::greater_equal())) {
      drop.clear_installed_epochs();
    }
    context_.proposer.propose_command(std::move(command), [this, id, lowest_epoch](const Reply&) {
      // Servers hold the segments of all listed epochs but the newest, until a directive omits
      // them.
      const Container* current = find_or_null(context_.state.get_containers(), id);
      if (current && lowest_epoch < current->get_committed_epoch()) sessions_.publish_container(id);
    });
  }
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
    if (!monitor_.is_up(ServerId(member.server()))) max_count = kMaxDigestCount;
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
