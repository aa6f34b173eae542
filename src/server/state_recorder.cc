#include "server/state_recorder.h"

#include <algorithm>

#include "common/coding.h"
#include "common/error.h"
#include "common/lookup.h"
#include "protocol/container_record.h"

namespace epochstore::server {
namespace {

// The metadata keys; the last two are followed by a container id.
constexpr char kClusterKey[] = "cluster";
constexpr char kRevisionKey[] = "revision";  // The fields of the record that each commit changes.
constexpr std::string_view kContainerPrefix = "container/";
constexpr std::string_view kSnapshotsPrefix = "snapshots/";

constexpr size_t kInventoryPageBytes = size_t{1} << 20;

std::string make_key(std::string_view prefix, uint64_t container) {
  std::string key(prefix);
  append_fixed(key, container);
  return key;
}

// Returns false if `key` has no value.
bool load_message(const storage::Store& store, const std::string& key,
                  google::protobuf::MessageLite& message) {
  const std::string* value = find_or_null(store.get_metadata(), key);
  if (value == nullptr) return false;
  EPOCHSTORE_CHECK(message.ParseFromString(*value));  // The store has verified its checksum.
  return true;
}

// `source` is a Directive or a ClusterRecord.
void copy_revision(const auto& source, wire::ClusterRecord& target) {
  *target.mutable_revision() = source.revision();
  target.set_next_container(source.next_container());
  target.set_next_credential(source.next_credential());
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
      wire::GroupHistory::Commit& pending = *replicas.at(group)->add_pending_epochs();
      pending.set_epoch(epoch);
      *pending.mutable_digest() =
          encode_digest(store.get_durable_digest({container, group}, epoch));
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

void StateRecorder::record_directive(const wire::Directive& directive) {
  for (const wire::ContainerDirective& container : directive.containers()) {
    if (container.has_named_snapshots()) record_snapshots(container);
  }
  if (!directive.is_complete() && directive.revision().number() == get_revision().number()) return;
  copy_revision(directive, record_);
  wire::ClusterRecord revision;
  copy_revision(directive, revision);
  store_.set_metadata(kRevisionKey, revision.SerializeAsString());
  if (!directive.leaderships().empty()) *record_.mutable_leaderships() = directive.leaderships();
  if (has_map_change(directive)) record_map();
  if (has_map_change(directive) || !directive.leaderships().empty()) {
    store_.set_metadata(kClusterKey, record_.SerializeAsString());
  }

  for (const wire::ContainerDirective& container : directive.containers()) {
    record_container(container);
  }
  for (const uint64_t container : directive.deleted_containers()) erase_container(container);
  if (!directive.is_complete()) return;
  for (const uint64_t container : list_containers()) {
    if (cluster_.is_deleted(ContainerId(container))) erase_container(container);
  }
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

// The whole map would add 100 kB to each manifest of a large cluster.
void StateRecorder::record_map() {
  const wire::ClusterMap& map = cluster_.get_map();
  record_.set_map_version(map.version());
  record_.set_placement(map.placement());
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
    entry.set_id(group.value);
    *entry.mutable_entry() = cluster_.get_group(group);
  }
}

void StateRecorder::record_container(wire::ContainerDirective container) {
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
  container.clear_seals();
  if (container.has_info()) container.mutable_info()->clear_open_epochs();
  for (wire::GroupHistory& history : *container.mutable_groups()) {
    drop_digests_through(store_.get_replica_state({id, GroupId(history.group())}).installed_through,
                         history);
  }
  store_.set_metadata(make_key(kContainerPrefix, id.value), container.SerializeAsString());
}

// The stored list changes only with the last page.
void StateRecorder::record_snapshots(const wire::ContainerDirective& container) {
  std::string& list = incomplete_snapshot_lists_[container.container()];
  if (!container.has_earlier_snapshots()) list.clear();
  container.named_snapshots().AppendToString(&list);
  if (container.has_later_snapshots()) return;
  store_.set_metadata(make_key(kSnapshotsPrefix, container.container()), std::move(list));
  incomplete_snapshot_lists_.erase(container.container());
}

void StateRecorder::erase_container(uint64_t container) {
  incomplete_snapshot_lists_.erase(container);
  store_.set_metadata(make_key(kContainerPrefix, container), {});
  store_.set_metadata(make_key(kSnapshotsPrefix, container), {});
}

std::vector<uint64_t> StateRecorder::list_containers() const {
  std::vector<uint64_t> containers;
  for (const auto& [key, value] : store_.get_metadata()) {
    if (!key.starts_with(kContainerPrefix)) continue;
    containers.push_back(
        ByteReader(std::string_view(key).substr(kContainerPrefix.size())).read_fixed<uint64_t>());
  }
  return containers;
}

std::optional<wire::ContainerDirective> StateRecorder::load_container(uint64_t container) const {
  wire::ContainerDirective stored;
  if (!load_message(store_, make_key(kContainerPrefix, container), stored)) return std::nullopt;
  return stored;
}

uint32_t StateRecorder::load_snapshot_page(uint32_t first_index,
                                           wire::ContainerDirective& container) const {
  wire::PinList list;
  load_message(store_, make_key(kSnapshotsPrefix, container.container()), list);
  size_t byte_count = 0;
  for (uint32_t index = first_index; std::cmp_less(index, list.pins_size()); ++index) {
    if (byte_count >= kInventoryPageBytes) return index;
    const wire::PinInfo& snapshot = list.pins(static_cast<int>(index));
    byte_count += snapshot.ByteSizeLong();
    *container.mutable_named_snapshots()->add_pins() = snapshot;
  }
  return 0;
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
          load_snapshot_page(request.first_snapshot_index(), *container));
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
