#include "protocol/map_delta.h"

#include <algorithm>

#include "protocol/group_layout.h"

namespace epochstore {
namespace {

template <typename Entries>
void record_changes(const Entries& previous, const Entries& current, uint64_t version,
                    std::vector<uint64_t>& versions) {
  versions.resize(static_cast<size_t>(current.size()), version);
  for (int index = 0; index < std::min(previous.size(), current.size()); ++index) {
    if (previous[index].SerializeAsString() != current[index].SerializeAsString()) {
      versions[static_cast<size_t>(index)] = version;
    }
  }
}

}  // namespace

void MapChangeTracker::record_map(const wire::ClusterMap& map) {
  if (map.version() == map_.version()) return;
  // A version that was left out may hold a change that `map` has undone.
  if (map_.version() == 0 || map.version() != map_.version() + 1) first_version_ = map.version();
  // A delta has no packed form, so it would be several times as large as the whole map.
  if (map.groups_size() != map_.groups_size()) first_version_ = map.version();
  record_changes(map_.servers(), map.servers(), map.version(), server_versions_);
  record_changes(map_.groups(), map.groups(), map.version(), group_versions_);
  map_ = map;
}

wire::ClusterMapDelta MapChangeTracker::make_delta(uint64_t base_version) const {
  wire::ClusterMapDelta delta;
  delta.set_base_version(base_version);
  delta.set_version(map_.version());
  delta.set_placement(map_.placement());
  delta.set_cluster_version(map_.cluster_version());
  if (map_.has_witnesses()) *delta.mutable_witnesses() = map_.witnesses();
  for (uint32_t id = 0; id < server_versions_.size(); ++id) {
    if (server_versions_[id] <= base_version) continue;
    wire::ClusterMapDelta::Server& server = *delta.add_servers();
    server.set_id(id);
    *server.mutable_entry() = map_.servers(static_cast<int>(id));
  }
  for (uint32_t id = 0; id < group_versions_.size(); ++id) {
    if (group_versions_[id] <= base_version) continue;
    wire::ClusterMapDelta::Group& group = *delta.add_groups();
    group.set_id(id);
    *group.mutable_entry() = map_.groups(static_cast<int>(id));
  }
  return delta;
}

bool can_apply_map_delta(const wire::ClusterMapDelta& delta, const wire::ClusterMap& map) {
  if (map.version() < delta.base_version() || map.version() > delta.version()) return false;
  auto server_count = static_cast<uint32_t>(map.servers_size());
  for (const auto& server : delta.servers()) {
    if (server.id() > server_count) return false;
    server_count += server.id() == server_count;
  }
  return std::ranges::all_of(delta.groups(),
                             [&](const auto& group) { return group.id() < count_groups(map); });
}

void apply_map_delta(const wire::ClusterMapDelta& delta, wire::ClusterMap& map) {
  map.set_version(delta.version());
  map.set_placement(delta.placement());
  map.set_cluster_version(delta.cluster_version());
  if (delta.has_witnesses()) *map.mutable_witnesses() = delta.witnesses();
  for (const auto& server : delta.servers()) {
    const auto index = static_cast<int>(server.id());
    *(index == map.servers_size() ? map.add_servers() : map.mutable_servers(index)) =
        server.entry();
  }
  for (const auto& group : delta.groups()) {
    *map.mutable_groups(static_cast<int>(group.id())) = group.entry();
  }
}

}  // namespace epochstore
