#include "server/state_recorder.h"

#include <algorithm>

#include "common/coding.h"
#include "common/error.h"
#include "common/lookup.h"
#include "protocol/blocked_history.h"
#include "protocol/cluster_version.h"
#include "protocol/container_record.h"
#include "server/record_keys.h"

namespace epochstore::server {
namespace {

// `source` is a Directive or a ClusterRecord.
void copy_revision(const auto& source, wire::ClusterRecord& target) {
  *target.mutable_revision() = source.revision();
  target.set_next_container(source.next_container());
  target.set_next_credential(source.next_credential());
}

void add_pending_epoch(const storage::Store& store, ReplicaId replica, EpochNumber epoch,
                       wire::GroupHistory::Commit& pending) {
  pending.set_epoch(epoch);
  *pending.mutable_digest() = encode_digest(store.get_durable_digest(replica, epoch));
}

// No commit writes to a blocked group, so the earlier record stays true. It may be the only one
// that has the unknown commits.
void keep_earlier_history(const wire::ContainerDirective& stored, wire::GroupHistory& blocked) {
  wire::GroupHistory history = get_group_history(stored, GroupId(blocked.group()));
  const EpochNumber last_epoch = blocked.digests().rbegin()->epoch();
  const EpochNumber known_epoch = get_known_epoch(history, stored.highest_committed_epoch());
  if (known_epoch <= get_known_epoch(blocked, last_epoch)) return;
  history.set_group(blocked.group());
  merge_accepted_losses(blocked, history);
  remove_placeholders(history);
  if (known_epoch < last_epoch) append_placeholder(known_epoch + 1, history);
  blocked = std::move(history);
}

void add_replicas(const storage::Store& store, ContainerId container,
                  const std::vector<GroupId>& groups, wire::Inventory& inventory) {
  std::map<GroupId, wire::Inventory::Replica*> replicas;
  for (const GroupId group : groups) {
    wire::Inventory::Replica& replica = *(replicas[group] = inventory.add_replicas());
    replica.set_container(container.value);
    replica.set_group(group.value);
    const storage::ReplicaState state = store.get_replica_state({container, group});
    replica.set_installed_through(state.installed_through);
    if (state.slot) replica.set_slot(*state.slot);
  }
  for (const auto& [epoch, pending_groups] : store.list_pending_epochs(container)) {
    if (const std::string digest = store.find_seal(container, epoch); !digest.empty()) {
      wire::Inventory::Seal& seal = *inventory.add_seals();
      seal.set_container(container.value);
      seal.set_epoch(epoch);
      EPOCHSTORE_CHECK(seal.mutable_digest()->ParseFromString(digest));
    }
    for (const GroupId group : pending_groups) {
      add_pending_epoch(store, {container, group}, epoch,
                        *replicas.at(group)->add_pending_epochs());
    }
  }
}

}  // namespace

StateRecorder::StateRecorder(storage::Store& store, const ClusterState& cluster, ServerId self)
    : store_(store), cluster_(cluster), self_(self) {
  load_message(store_, kClusterKey, record_);
  if (wire::ClusterRecord newer; load_message(store_, kRevisionKey, newer)) {
    copy_revision(newer, record_);
  }
}

bool StateRecorder::has_state() const {
  return get_revision().log_id() != 0 || !store_.list_replicas().empty();
}

Status StateRecorder::check_directive(const wire::Directive& directive) const {
  if (!directive.fork_leaderships().empty()) return plan_rejoin(directive).status();
  const Status status = find_contradiction(directive);
  if (status.is_ok()) return {};
  return make_error(status.code(), "the coordinators' log contradicts the state of server {}: {}",
                    self_, status.message());
}

// The leader has already looked up get_revision() in its log. That cannot cover the data of a
// release without revisions, or a revision so old that the log has forgotten its leadership.
Status StateRecorder::find_contradiction(const wire::Directive& directive) const {
  const wire::LogRevision& revision = directive.revision();
  if (get_revision().log_id() != 0 && (revision.log_id() != get_revision().log_id() ||
                                       revision.number() < get_revision().number())) {
    return make_error(ErrorCode::kVersionMismatch,
                      "it is at revision {} of log {:016x}; expected at least {} of {:016x}",
                      revision.number(), revision.log_id(), get_revision().number(),
                      get_revision().log_id());
  }
  std::map<uint64_t, EpochNumber> committed_epochs;
  for (const wire::ContainerDirective& container : directive.containers()) {
    committed_epochs[container.container()] = container.highest_committed_epoch();
    if (const auto stored = load_container(container.container())) {
      RETURN_IF_ERROR(check_container_successor(*stored, container));
    }
    const auto unverified = load_unverified_container(container);
    if (!unverified) continue;
    for (const wire::GroupHistory& history : container.groups()) {
      // The replica can be neither confirmed nor replaced.
      const EpochNumber known_epoch = get_known_epoch(history, kMaxEpoch);
      const wire::GroupHistory& recorded = get_group_history(*unverified, GroupId(history.group()));
      if (recorded.digest_floor() > known_epoch || find_next_commit(recorded, known_epoch)) {
        return make_error(ErrorCode::kVersionMismatch,
                          "it cannot verify the commits above epoch {} in group {} of container {}",
                          known_epoch, history.group(), container.container());
      }
    }
  }
  for (const ReplicaId replica : store_.list_replicas()) {
    const EpochNumber* committed_epoch = find_or_null(committed_epochs, replica.container.value);
    const bool is_deleted =
        !committed_epoch && replica.container.value < directive.next_container();
    const EpochNumber installed_epoch = store_.get_replica_state(replica).installed_through;
    if (is_deleted || installed_epoch <= (committed_epoch ? *committed_epoch : 0)) continue;
    return make_error(ErrorCode::kVersionMismatch,
                      "it lacks the commit of epoch {} of container {}", installed_epoch,
                      replica.container);
  }
  return {};
}

std::optional<wire::ContainerDirective> StateRecorder::load_unverified_container(
    const wire::ContainerDirective& container) const {
  const auto has_not_verified = [this](const wire::LogRebuild& rebuild) {
    return get_base_number(get_revision()) < rebuild.min_verified_revision();
  };
  if (container.omits_groups() ||
      std::ranges::none_of(container.info().rebuilds(), has_not_verified)) {
    return std::nullopt;
  }
  return load_container(container.container());
}

size_t StateRecorder::drop_unconfirmed_replicas(const wire::Directive& directive) {
  size_t count = 0;
  for (const wire::ContainerDirective& container : directive.containers()) {
    const auto stored = load_unverified_container(container);
    if (!stored) continue;
    const ContainerId id(container.container());
    const size_t previous_count = count;
    for (const GroupId group : list_groups()) {
      if (confirms_record(get_group_history(container, group), *stored, group)) continue;
      store_.drop_replica({id, group});
      ++count;
    }
    // The record would otherwise prove the empty replicas complete.
    if (count != previous_count) store_.set_metadata(make_key(kContainerPrefix, id.value), {});
  }
  return count;
}

void StateRecorder::record_directive(const wire::Directive& directive) {
  for (const wire::ContainerDirective& container : directive.containers()) {
    snapshots_.record_snapshots(container);
    if (container.has_later_snapshots() && allows_protocol_9(cluster_.get_map())) {
      snapshots_.record_outdated_list(container, get_base_number(get_revision()),
                                      get_base_number(directive.revision()));
    }
  }
  if (!directive.is_complete() && directive.revision().number() == get_revision().number()) return;
  copy_revision(directive, record_);
  wire::ClusterRecord revision;
  copy_revision(directive, revision);
  store_.set_metadata(kRevisionKey, revision.SerializeAsString());
  if (!directive.leaderships().empty()) *record_.mutable_leaderships() = directive.leaderships();
  std::optional<std::set<GroupId>> previous_groups;
  if (has_map_change(directive)) {
    previous_groups = list_groups();
    record_map();
    // A lost removal is undone with the earlier assignment.
    if (!directive.fork_leaderships().empty()) flushed_assignment_ = 0;
  }
  if (has_map_change(directive) || !directive.leaderships().empty()) {
    store_.set_metadata(kClusterKey, record_.SerializeAsString());
  }

  for (const wire::ContainerDirective& container : directive.containers()) {
    record_container(container, previous_groups);
  }
  for (const uint64_t container : directive.deleted_containers()) erase_container(container);
  if (!directive.is_complete()) return;
  for (const uint64_t container : list_containers()) {
    if (cluster_.is_deleted(ContainerId(container))) erase_container(container);
  }
}

Task<> StateRecorder::flush_new_groups() {
  const uint64_t assignment = last_assignment_;
  const uint32_t cluster_version = get_cluster_version();
  if (assignment == flushed_assignment_ && cluster_version == flushed_cluster_version_) co_return;
  if (!(co_await store_.flush_metadata()).is_ok()) co_return;
  flushed_assignment_ = assignment;
  flushed_cluster_version_ = cluster_version;
}

std::map<GroupId, EpochNumber> StateRecorder::find_complete_epochs(ContainerId container) const {
  const std::optional<wire::ContainerDirective> stored = load_container(container.value);
  if (!stored) return {};
  std::map<GroupId, EpochNumber> epochs;
  for (const auto& group : record_.groups()) {
    epochs[GroupId(group.id())] = stored->highest_committed_epoch();
  }
  for (const wire::GroupHistory& history : stored->groups()) {
    const GroupId group(history.group());
    const EpochNumber installed_through =
        store_.get_replica_state({container, group}).installed_through;
    if (!is_complete_through(history, installed_through, stored->highest_committed_epoch())) {
      epochs.erase(group);
    }
  }
  return epochs;
}

void StateRecorder::add_blocked_replicas(wire::ContainerReport& report) const {
  const ContainerId id(report.container());
  std::optional<wire::ContainerDirective> stored;
  std::map<GroupId, wire::BlockedReplica*> replicas;
  for (const auto& [group, history] : cluster_.find_container(id)->histories) {
    if (!is_blocked(history)) continue;
    if (!stored) stored = load_container(id.value);
    if (!stored) return;
    wire::BlockedReplica& replica = *(replicas[group] = report.add_blocked_replicas());
    *replica.mutable_history() = get_group_history(*stored, group);
    replica.mutable_history()->set_group(group.value);
    replica.set_durable_through(store_.get_replica_state({id, group}).durable_through);
  }
  if (replicas.empty()) return;
  for (const auto& [epoch, groups] : store_.list_pending_epochs(id)) {
    for (const GroupId group : groups) {
      if (!replicas.contains(group)) continue;
      add_pending_epoch(store_, {id, group}, epoch, *replicas[group]->add_pending_epochs());
    }
  }
}

std::set<GroupId> StateRecorder::list_groups() const {
  std::set<GroupId> groups;
  for (const auto& group : record_.groups()) groups.emplace_hint(groups.end(), group.id());
  return groups;
}

// The whole map would add 100 kB to each manifest of a large cluster.
void StateRecorder::record_map() {
  const wire::ClusterMap& map = cluster_.get_map();
  record_.set_map_version(map.version());
  record_.set_placement(map.placement());
  if (allows_protocol_9(map)) store_.raise_manifest_version(map.cluster_version());
  record_.set_cluster_version(map.cluster_version());
  *record_.mutable_witnesses() = map.witnesses();
  *record_.mutable_added_layouts() = map.added_layouts();
  record_.set_server_count(static_cast<uint32_t>(map.servers_size()));
  record_.set_group_count(count_groups(map));
  if (self_.value < record_.server_count()) {
    *record_.mutable_server() = map.servers(static_cast<int>(self_.value));
  }
  record_.clear_groups();
  for (const auto& [group, assignment] : cluster_.get_assignments()) {
    wire::ClusterMapDelta::Group& entry = *record_.add_groups();
    last_assignment_ = std::max(last_assignment_, assignment);
    entry.set_id(group.value);
    *entry.mutable_entry() = cluster_.get_group(group);
  }
}

void StateRecorder::record_container(wire::ContainerDirective container,
                                     const std::optional<std::set<GroupId>>& previous_groups) {
  const ContainerId id(container.container());
  if (container.omits_groups()) {
    for (const auto& [group, history] : cluster_.find_container(id)->histories) {
      *container.add_groups() = history;
    }
  }
  container.clear_omits_groups();
  container.clear_groups_token();
  container.clear_requests_analysis();
  container.clear_uncharged_epochs();
  container.clear_named_snapshots();
  container.clear_has_earlier_snapshots();
  container.clear_has_later_snapshots();
  container.clear_snapshot_changes();
  container.clear_seals();
  if (container.has_info()) container.mutable_info()->clear_open_epochs();
  std::optional<wire::ContainerDirective> stored;
  for (wire::GroupHistory& history : *container.mutable_groups()) {
    if (!is_blocked(history)) {
      drop_installed_digests(id, history);
    } else if (!previous_groups || previous_groups->contains(GroupId(history.group()))) {
      if (!stored) stored = load_container(id.value).value_or(wire::ContainerDirective());
      keep_earlier_history(*stored, history);
    }
  }
  store_.set_metadata(make_key(kContainerPrefix, id.value), container.SerializeAsString());
}

// After a rebuild of the log, a member that is down still needs the digests that it has missed.
void StateRecorder::drop_installed_digests(ContainerId container,
                                           wire::GroupHistory& history) const {
  const GroupId group(history.group());
  const auto is_suspected = [this](const wire::Member& member) {
    return cluster_.is_suspected(ServerId(member.server()));
  };
  if (history.digests().empty() || history.has_missed() ||
      std::ranges::any_of(cluster_.get_group(group).members(), is_suspected)) {
    return;
  }
  drop_digests_through(store_.get_replica_state({container, group}).installed_through, history);
}

void StateRecorder::erase_container(uint64_t container) {
  store_.set_metadata(make_key(kContainerPrefix, container), {});
  snapshots_.erase_container(container);
}

std::vector<uint64_t> StateRecorder::list_containers() const {
  return list_key_containers(store_, kContainerPrefix);
}

std::optional<wire::ContainerDirective> StateRecorder::load_container(uint64_t container) const {
  wire::ContainerDirective stored;
  if (!load_message(store_, make_key(kContainerPrefix, container), stored)) return std::nullopt;
  return stored;
}

wire::Inventory StateRecorder::build_inventory(const wire::GetInventoryRequest& request) const {
  std::map<uint64_t, std::vector<GroupId>> containers;
  for (const uint64_t container : list_containers()) containers.try_emplace(container);
  for (const ReplicaId replica : store_.list_replicas()) {
    containers[replica.container.value].push_back(replica.group);
  }

  wire::Inventory inventory;
  inventory.set_server(self_.value);
  *inventory.mutable_cluster() = record_;
  size_t byte_count = 0;
  for (auto entry = containers.lower_bound(request.first_container()); entry != containers.end();
       ++entry) {
    const auto& [id, groups] = *entry;
    if (byte_count >= kInventoryPageBytes ||
        (byte_count != 0 && request.first_snapshot_index() != 0)) {
      inventory.set_next_page_container(id);
      break;
    }
    wire::Inventory part;
    if (auto container = load_container(id)) {
      part.set_next_page_snapshot_index(
          snapshots_.load_page(request.first_snapshot_index(), *container));
      *part.add_containers() = *std::move(container);
    }
    add_replicas(store_, ContainerId(id), groups, part);
    byte_count += part.ByteSizeLong();
    inventory.MergeFrom(part);
    if (part.next_page_snapshot_index() != 0) {
      inventory.set_next_page_container(id);
      break;
    }
  }
  return inventory;
}

}  // namespace epochstore::server
