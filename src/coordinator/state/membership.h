#pragma once

#include <absl/functional/function_ref.h>

#include <bitset>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "common/id_vector.h"
#include "coordinator/state/stored.pb.h"
#include "epochstore/status.h"
#include "protocol/coding/erasure_code.h"
#include "protocol/copy_set.h"
#include "protocol/failure_domains.h"
#include "protocol/group_layout.h"
#include "protocol/quorum.h"

namespace epochstore::coordinator {

// Of one group of the widest code, learners included.
inline constexpr int kMaxMemberCount = kMaxFragmentCount + kMaxSurplusMemberCount;
inline constexpr int kMaxServerCount = 1 << 16;

// Bit i stands for a group's member i.
using MemberMask = std::bitset<kMaxMemberCount>;

// Nonzero for the selected servers. It can be shorter than the server list.
using ServerMask = IdVector<ServerId, uint8_t>;

std::vector<ServerId> list_servers(const ServerMask& servers);

// Returns null if `server` is not a member of `group`.
const wire::Member* find_member(const wire::GroupEntry& group, ServerId server);

inline int count_changes(const stored::ChangeMembers& command) {
  return command.additions_size() + command.promotions_size() + command.departures_size() +
         command.removals_size();
}

// The cluster map and the incarnation of each server.
class Membership {
 public:
  // Whether the witness holds everything that was committed to the group.
  using CompletenessPredicate = absl::FunctionRef<bool(GroupId group, const stored::Witness&)>;

  // The fields of a wire::Member that each commit reads. The map's messages would cost several
  // cache misses per group.
  struct Replica {
    ServerId server;
    uint32_t domain = 0;
    uint64_t assignment = 0;
    uint32_t slot = 0;
    bool is_learner = false;
  };

  Membership() = default;
  explicit Membership(const stored::Snapshot& saved);
  void save_state(stored::Snapshot& saved) const;

  Status format_cluster(const wire::ClusterMap& map);
  Status register_server(const stored::RegisterServer& command);
  Result<ServerId> add_server(const wire::AddServerRequest& request);
  Status set_server_state(const wire::SetServerStateRequest& request);
  Status set_placement(wire::Placement placement);
  Status finalize_upgrade(uint32_t protocol_version);
  // `witnesses` must add next_servers to the current set, or be the current next_servers.
  Status change_witnesses(const wire::WitnessSet& witnesses, std::set<ServerId>& changed_servers);
  // Adds nothing if the newest layout with the same code has as many groups.
  Status add_layout(const stored::AddLayout& command);
  // Applies the parts of `command` that are valid, and returns an error if any is not. Adds the
  // servers that joined or left a group to `changed_servers`.
  Status change_members(const stored::ChangeMembers& command, CompletenessPredicate is_complete,
                        std::set<ServerId>& changed_servers);

  // Whether add_layout() would accept a layout of this size, whatever its members.
  Status check_new_layout(uint32_t data_count, uint32_t group_count) const;
  bool is_current_process(ServerId server, uint64_t incarnation) const;
  // Whether a report with these values comes from a current member's current process.
  bool is_current_replica(GroupId group, ServerId server, uint64_t incarnation,
                          uint64_t assignment) const;

  void skip_map_versions(uint64_t count) { map_.set_version(map_.version() + count); }

  const wire::ClusterMap& get_map() const { return map_; }
  uint32_t get_server_count() const { return map_.servers_size(); }
  uint32_t get_group_count() const { return map_.groups_size(); }
  auto get_server_ids() const { return list_ids<ServerId>(get_server_count()); }
  auto get_group_ids() const { return list_ids<GroupId>(get_group_count()); }
  const wire::ServerEntry& get_server(ServerId server) const { return map_.servers(server.value); }
  const wire::GroupEntry& get_group(GroupId group) const { return map_.groups(group.value); }
  // Parallel to the group's members.
  std::span<const Replica> get_replicas(GroupId group) const {
    return std::span(replicas_).subspan(
        replica_offsets_[group.value],
        replica_offsets_[group.value + 1] - replica_offsets_[group.value]);
  }
  // Whether the group has its layout's member count, in distinct failure domains, and no member is
  // joining or departing.
  bool is_stable(GroupId group) const { return stable_groups_[group.value]; }
  // `server` is a member of `group`.
  uint64_t get_assignment(GroupId group, ServerId server) const {
    return std::ranges::find(get_replicas(group), server, &Replica::server)->assignment;
  }
  // Adds the members of `groups` to `servers`, and extends it to all servers.
  void select_members(std::span<const GroupId> groups, ServerMask& servers) const;
  const stored::ServerProcess& get_process(ServerId server) const { return processes_[server]; }
  uint32_t get_domain(ServerId server) const { return domains_[server]; }
  // Ascending by group.
  const std::vector<GroupLayout>& get_layouts() const { return layouts_; }
  size_t get_layout_index(GroupId group) const {
    return std::ranges::upper_bound(layouts_, group.value, {}, &GroupLayout::get_end_group) -
           layouts_.begin();
  }
  const GroupLayout& get_layout(GroupId group) const { return layouts_[get_layout_index(group)]; }
  // These count the copies that the selected members of the group make; see CopySet.
  int count_copies(GroupId group, MemberMask selected_members) const;
  int count_copies(GroupId group, absl::FunctionRef<bool(const wire::Member&)> is_selected) const;
  // Ascending.
  const std::vector<GroupId>& get_groups_of(ServerId server) const { return groups_[server]; }
  // Positive numbers, in proportion to which the servers should have replicas.
  IdVector<ServerId, double> list_weights() const;
  // Removed, and a member of no group.
  bool is_retired(ServerId server) const;

 private:
  Status check_server_id(ServerId server) const;
  // Ignores removed servers.
  std::optional<ServerId> find_server_by_address(std::string_view address) const;
  // Refuses entries with which fewer failure domains would be active than a group has members.
  Status set_server_entries(const std::map<ServerId, wire::ServerEntry>& entries);
  Status update_location(const wire::RegisterServerRequest& request);
  void update_weight(ServerId server, uint64_t drive_bytes);
  bool has_uniform_weights() const;
  bool add_learner(const stored::ChangeMembers::Addition& addition);
  wire::Member* find_mutable_member(GroupId group, ServerId server);
  bool set_departure(const stored::ChangeMembers::Departure& departure);
  bool promote_learner(const stored::ChangeMembers::Promotion& promotion);
  bool remove_member(const stored::ChangeMembers::Removal& removal,
                     CompletenessPredicate is_complete);
  void publish_map();
  void index_groups();

  wire::ClusterMap map_;  // Version 0 until the cluster is formatted.
  IdVector<ServerId, stored::ServerProcess> processes_;
  IdVector<ServerId, std::vector<GroupId>> groups_;
  ServerDomains domains_;
  std::vector<GroupLayout> layouts_;
  std::vector<bool> stable_groups_;
  std::vector<Replica> replicas_;          // Ascending by group.
  std::vector<uint32_t> replica_offsets_;  // Of each group in `replicas_`, and of its end.
};

}  // namespace epochstore::coordinator
