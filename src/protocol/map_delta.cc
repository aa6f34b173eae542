#include "protocol/map_delta.h"

#include <algorithm>
#include <utility>

#include "protocol/group_layout.h"

namespace epochstore {
namespace {

void record_changes(const auto& messages, uint64_t version, auto& entries) {
  entries.resize(static_cast<size_t>(messages.size()), {.version = version});
  std::string bytes;
  for (auto entry = entries.begin(); const auto& message : messages) {
    message.SerializeToString(&bytes);
    if (entry->bytes != bytes) *entry = {bytes, version};
    ++entry;
  }
}

void add_changes(const auto& entries, uint64_t base_version, auto& changes, size_t first_id = 0,
                 size_t end_id = SIZE_MAX) {
  for (auto id = static_cast<uint32_t>(first_id); id < std::min(end_id, entries.size()); ++id) {
    if (entries[id].version <= base_version) continue;
    auto& change = *changes.Add();
    change.set_id(id);
    change.mutable_entry()->ParseFromString(entries[id].bytes);
  }
}

void add_layouts(const wire::ClusterMapDelta& delta, wire::ClusterMap& map) {
  if (delta.added_layouts().empty()) return;
  *map.mutable_added_layouts() = delta.added_layouts();
  map.mutable_packed_groups()->set_group_count(list_layouts(map).back().get_end_group());
}

}  // namespace

void MapChangeTracker::record_map(const wire::ClusterMap& map) {
  const uint64_t previous_version = header_.version();
  if (map.version() == previous_version) return;
  // A version that was left out may hold a change that `map` has undone.
  if (previous_version == 0 || map.version() != previous_version + 1)
    first_version_ = map.version();
  if (std::cmp_not_equal(map.groups_size(), groups_.size())) {
    first_version_ = std::max(first_version_, std::exchange(layout_version_, map.version()));
    added_layouts_ = map.added_layouts();
  }
  record_changes(map.servers(), map.version(), servers_);
  record_changes(map.groups(), map.version(), groups_);
  header_.set_version(map.version());
  header_.set_placement(map.placement());
  header_.set_cluster_version(map.cluster_version());
  if (map.has_witnesses()) *header_.mutable_witnesses() = map.witnesses();
}

wire::ClusterMapDelta MapChangeTracker::make_delta(uint64_t base_version) const {
  wire::ClusterMapDelta delta = header_;
  delta.set_base_version(base_version);
  add_changes(servers_, base_version, *delta.mutable_servers());
  size_t old_group_count = groups_.size();
  if (spans_new_layout(base_version)) {
    *delta.mutable_added_layouts() = added_layouts_;
    old_group_count = added_layouts_.rbegin()->first_group();
  }
  add_changes(groups_, base_version, *delta.mutable_groups(), 0, old_group_count);
  add_changes(groups_, layout_version_, *delta.mutable_groups(), old_group_count);
  return delta;
}

bool can_apply_map_delta(const wire::ClusterMapDelta& delta, const wire::ClusterMap& map) {
  if (map.version() < delta.base_version() || map.version() > delta.version()) return false;
  auto server_count = static_cast<uint32_t>(map.servers_size());
  for (const auto& server : delta.servers()) {
    if (server.id() > server_count) return false;
    server_count += server.id() == server_count;
  }
  wire::ClusterMap layouts;
  *layouts.mutable_added_layouts() = map.added_layouts();
  layouts.mutable_packed_groups()->set_group_count(count_groups(map));
  add_layouts(delta, layouts);
  if (!delta.added_layouts().empty() && (!map.has_packed_groups() || !has_valid_layouts(layouts) ||
                                         count_groups(layouts) < count_groups(map))) {
    return false;
  }
  return std::ranges::all_of(delta.groups(),
                             [&](const auto& group) { return group.id() < count_groups(layouts); });
}

void apply_map_delta(const wire::ClusterMapDelta& delta, wire::ClusterMap& map) {
  map.set_version(delta.version());
  map.set_placement(delta.placement());
  map.set_cluster_version(delta.cluster_version());
  if (delta.has_witnesses()) *map.mutable_witnesses() = delta.witnesses();
  add_layouts(delta, map);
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
