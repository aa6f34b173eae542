#include "server/freed_views.h"

#include "server/record_keys.h"

namespace epochstore::server {

FreedViews::FreedViews(storage::MetadataStore& store) : store_(store) {
  for (const uint64_t container : list_key_containers(store_, kFreedViewsPrefix)) {
    wire::FreedViews stored;
    load_message(store_, make_key(kFreedViewsPrefix, container), stored);
    Views& views = containers_[ContainerId(container)];
    views.epochs.insert(stored.epochs().begin(), stored.epochs().end());
    for (const uint32_t group : stored.groups()) views.groups.emplace(group);
  }
}

void FreedViews::add_views(ContainerId container, const std::set<EpochNumber>& epochs,
                           const std::set<GroupId>& groups) {
  Views& views = containers_[container];
  views.epochs.insert(epochs.begin(), epochs.end());
  views.groups.insert(groups.begin(), groups.end());
  store_views(container);
}

void FreedViews::erase_replica(ReplicaId replica) {
  if (!find_views(replica)) return;
  containers_.at(replica.container).groups.erase(replica.group);
  store_views(replica.container);
}

void FreedViews::erase_unneeded_views(const ClusterState& cluster) {
  for (auto next = containers_.begin(); next != containers_.end();) {
    auto& [id, views] = *next++;
    const ContainerState* container = cluster.find_container(id);
    const auto is_released = [&](EpochNumber epoch) {
      return !container || !container->is_retained(epoch);
    };
    const auto is_unassigned = [&](GroupId group) { return !cluster.is_member(group); };
    if (std::erase_if(views.epochs, is_released) + std::erase_if(views.groups, is_unassigned) > 0) {
      store_views(id);
    }
  }
}

const FreedViews::Views* FreedViews::find_views(ReplicaId replica) const {
  const Views* views = find_or_null(containers_, replica.container);
  return views && views->groups.contains(replica.group) ? views : nullptr;
}

bool FreedViews::contains_view(ReplicaId replica, EpochNumber epoch) const {
  const Views* views = find_views(replica);
  return views && views->epochs.contains(epoch);
}

Status FreedViews::check_replica(ReplicaId replica) const {
  const Views* views = find_views(replica);
  if (!views) return {};
  return make_error(ErrorCode::kUnavailable,
                    "it freed epoch {} of container {} after a deletion that the coordinators have "
                    "lost; if no member has that epoch, delete its snapshots and pins again, and "
                    "start or replace any absent coordinator",
                    *views->epochs.begin(), replica.container);
}

void FreedViews::store_views(ContainerId container) {
  wire::FreedViews stored;
  if (const Views& views = containers_.at(container);
      views.epochs.empty() || views.groups.empty()) {
    containers_.erase(container);
  } else {
    stored.mutable_epochs()->Add(views.epochs.begin(), views.epochs.end());
    for (const GroupId group : views.groups) stored.add_groups(group.value);
  }
  store_.set_metadata(make_key(kFreedViewsPrefix, container.value), stored.SerializeAsString());
}

}  // namespace epochstore::server
