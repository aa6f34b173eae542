#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <vector>

#include "common/identifiers.h"
#include "protocol/group_layout.h"
#include "protocol/permissions.h"
#include "protocol/schema/control_service.pb.h"
#include "runtime/network/network.h"
#include "storage/store.h"

namespace epochstore::server {

inline bool has_map_change(const wire::Directive& directive) {
  return directive.has_map() || directive.has_map_delta();
}

using storage::ReplicaId;

// The last ContainerDirective, indexed for lookup.
struct ContainerState {
  std::string name;
  ContainerId original_id;  // See wire::ContainerInfo.
  GroupLayout layout{0, 0};
  bool is_replication_deferred = false;
  EpochNumber highest_committed_epoch = 0;
  // The log can still lose the commits from this one on, and then reuse their epoch numbers.
  std::optional<EpochNumber> first_unpublished_epoch;
  std::vector<EpochNumber> retained_epochs;           // Ascending.
  std::vector<EpochNumber> uncharged_epochs;          // See wire::ContainerDirective.
  std::map<EpochNumber, EpochNumber> aborted_ranges;  // From the first epoch to the last.
  std::map<EpochNumber, wire::SealOrder> seals;
  std::map<GroupId, wire::GroupHistory> histories;
  // The last commit that this process learned of only after an outage or a long pause.
  EpochNumber outage_epoch = 0;
  uint64_t groups_token = 0;  // Of `histories`; see wire::ContainerDirective.

  bool is_aborted(EpochNumber epoch) const;
  bool is_retained(EpochNumber epoch) const;
  // The newest retained epoch whose commit is published, or 0.
  EpochNumber get_published_epoch() const;
  // Empty for a group that was never written.
  const wire::GroupHistory& get_history(GroupId group) const;
  // Of the groups that have any; see wire::AcceptedLosses.
  std::map<GroupId, uint64_t> list_loss_counts() const;
};

// Returns the first listed commit above `epoch`, or null.
const wire::GroupHistory::Commit* find_next_commit(const wire::GroupHistory& history,
                                                   EpochNumber epoch);
// For a replica below the digest floor, returns the first commit that it lacks. Null if the history
// does not tell, or if the replica is not below the floor.
const wire::GroupHistory::Commit* find_missed_commit(const wire::GroupHistory& history,
                                                     EpochNumber installed_through);
// Also true for every epoch that a blocked history leaves unknown.
bool is_listed_commit(const wire::GroupHistory& history, EpochNumber epoch);
// Whether a replica that installed `installed_through` holds every committed write up to `epoch`,
// which is at most the highest committed epoch.
bool is_complete_through(const wire::GroupHistory& history, EpochNumber installed_through,
                         EpochNumber epoch);

// Whether the replica has missed the acceptance of a loss before `epoch`. The commits after an
// acceptance build on its markers, even those that write other groups.
bool has_missed_loss(const wire::GroupHistory& history, const storage::ReplicaState& state,
                     EpochNumber epoch);

// What one server knows of the coordinator's applied state.
class ClusterState {
 public:
  explicit ClusterState(ServerId self) : self_(self) {}

  // Whether this state has the groups that the leader has omitted.
  bool has_omitted_groups(const wire::Directive& directive) const;
  // Requires has_omitted_groups(), and a valid map or delta. Returns the containers whose state may
  // have changed.
  std::vector<ContainerId> apply_directive(const wire::Directive& directive, bool follows_outage);

  // False until the first directive.
  bool is_synchronized() const { return is_synchronized_; }
  uint64_t get_log_index() const { return log_index_; }
  // Without the groups' entries, which would take 20 MB with 3,200 servers.
  const wire::ClusterMap& get_map() const { return map_; }
  // Has no members unless this process has been one of them.
  const wire::GroupEntry& get_group(GroupId group) const;
  // This server's groups, each with its assignment.
  const std::map<GroupId, uint64_t>& get_assignments() const { return assignments_; }
  // Those in the container's layout.
  auto get_assignments(const ContainerState& container) const {
    return std::ranges::subrange(
        assignments_.lower_bound(GroupId(container.layout.first_group)),
        assignments_.lower_bound(GroupId(container.layout.get_end_group())));
  }
  const std::map<ContainerId, ContainerState>& get_containers() const { return containers_; }

  // Null for a container that is deleted or not yet known.
  const ContainerState* find_container(ContainerId container) const;
  bool is_deleted(ContainerId container) const;
  // See wire::AcceptedLosses.
  uint64_t get_loss_count(ReplicaId replica) const;
  // The first ignores the container, which only the services can find in a request.
  Status check_request(const Principal& principal, const wire::Message& request,
                       uint64_t unix_ms) const;
  Status check_container_access(const Principal& principal, ContainerId container) const;
  bool is_member(GroupId group) const { return slots_.contains(group.value); }
  // Empty unless is_member().
  std::optional<uint32_t> find_slot(GroupId group) const;
  // The same, but also empty in a group of full copies.
  std::optional<uint32_t> find_coded_slot(GroupId group) const;
  bool is_peer(GroupId group, ServerId server) const;
  // Whether this server must keep `replica`.
  bool is_assigned(ReplicaId replica) const {
    return is_member(replica.group) && !is_deleted(replica.container);
  }
  void revoke_credential(uint64_t credential_id) { revoked_.insert(credential_id); }
  bool is_suspected(ServerId server) const { return suspected_.contains(server.value); }
  bool is_slow(ServerId server) const { return slow_servers_.contains(server.value); }
  // The data of such a server counts as lost.
  bool is_removed_and_down(ServerId server) const {
    return is_suspected(server) &&
           map_.servers(static_cast<int>(server.value)).state() == wire::ServerEntry::REMOVED;
  }

 private:
  CredentialCheck make_check(const Principal& principal) const;
  void apply_map(const wire::ClusterMap& map);
  void apply_delta(wire::ClusterMapDelta delta);
  void update_group(GroupId group, const wire::GroupEntry& entry);
  // Returns false if the container is unchanged.
  bool apply_container(const wire::ContainerDirective& directive, bool follows_outage);

  ServerId self_;
  bool is_synchronized_ = false;
  uint64_t log_index_ = 0;
  wire::ClusterMap map_;
  // A group that the server has left remains, since a task can still be copying it.
  std::map<GroupId, wire::GroupEntry> groups_;
  std::map<GroupId, uint64_t> assignments_;
  // This server's slot in each of those groups, by GroupId::value. Every batch looks it up.
  boost::unordered_flat_map<uint32_t, uint32_t> slots_;
  std::map<ContainerId, ContainerState> containers_;
  // Deletion drops data, so it is inferred from absence only in a complete directive.
  uint64_t next_container_at_complete_directive_ = 0;
  std::set<uint64_t> deleted_since_complete_directive_;
  uint64_t min_credential_ = 0;
  uint64_t next_credential_ = 0;
  std::map<uint64_t, wire::CredentialInfo> credentials_;
  std::set<uint64_t> revoked_;
  std::set<uint32_t> suspected_;
  std::set<uint32_t> slow_servers_;
};

}  // namespace epochstore::server
