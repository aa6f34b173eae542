#include "coordinator/log_restore/log_rebuild.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/error.h"
#include "common/lookup.h"
#include "coordinator/log_restore/container_rebuild.h"
#include "coordinator/log_restore/group_rebuild.h"
#include "coordinator/log_restore/lineage_rebuild.h"
#include "coordinator/state/state_machine.h"
#include "coordinator/state/witness_set.h"
#include "protocol/cluster_version.h"
#include "protocol/container_record.h"
#include "protocol/data/catalog.h"

namespace epochstore::coordinator {
namespace {

// The lost log may have assigned ids, epoch numbers and map versions that no inventory has
// recorded.
constexpr uint64_t kCallsPerIndex = 10'000;  // Above the number of requests in a log entry.

Result<Inventories> sort_inventories(const std::vector<wire::Inventory>& inventories) {
  Inventories sorted;
  for (const wire::Inventory& inventory : inventories) {
    if (inventory.cluster().revision().log_id() != 0) sorted.push_back(&inventory);
  }
  if (sorted.empty()) {
    return make_error(
        ErrorCode::kUnavailable,
        "none of the {} servers that answered has a record of the coordinators' state",
        inventories.size());
  }
  std::ranges::sort(sorted, std::greater(), [](const wire::Inventory* inventory) {
    // A backup that never served can have added revisions, but only within pin_revision_count.
    const wire::LogRevision& revision = inventory->cluster().revision();
    return std::pair(get_base_number(revision), revision.number());
  });
  return sorted;
}

// Whether an operator has chosen to keep `epoch`. A rebuild before protocol version 9 does not flag
// its own snapshots, so their exact name counts too.
bool is_chosen_epoch(const wire::ContainerDirective& container, EpochNumber epoch) {
  const wire::RestartChoice& choice = container.info().restart_choice();
  return (choice.has_epoch() && choice.epoch() == epoch) ||
         std::ranges::any_of(container.named_snapshots().pins(), [epoch](const auto& snapshot) {
           return snapshot.epoch() == epoch && !snapshot.is_recovered() &&
                  snapshot.name() != fmt::format("recovered-{}", epoch);
         });
}

// A release needs no witness. So a forced rebuild can have kept an epoch that the servers which it
// lacked have freed, and that is no sign of another history.
void apply_missed_releases(const Inventories& inventories, wire::Inventory& newest) {
  std::map<uint64_t, wire::ContainerDirective*> containers;
  for (auto& container : *newest.mutable_containers())
    containers[container.container()] = &container;
  for (const wire::Inventory* inventory : inventories) {
    for (const wire::ContainerDirective& older : inventory->containers()) {
      wire::ContainerDirective* const* entry = find_or_null(containers, older.container());
      if (!entry || older.info().rebuilds_size() >= (*entry)->info().rebuilds_size()) continue;
      const auto is_released = [&](EpochNumber epoch) {
        return epoch < older.highest_committed_epoch() &&
               !std::ranges::binary_search(older.retained_epochs(), epoch) &&
               !is_chosen_epoch(**entry, epoch);
      };
      auto& epochs = *(*entry)->mutable_retained_epochs();
      epochs.erase(std::remove_if(epochs.begin(), epochs.end(), is_released), epochs.end());
    }
  }
}

Status check_common_history(const Inventories& inventories) {
  const wire::Inventory& newest = *inventories.front();
  std::map<uint64_t, const wire::ContainerDirective*> containers;
  for (const auto& container : newest.containers()) containers[container.container()] = &container;
  const auto check_inventory = [&](const wire::Inventory& older) -> Status {
    if (older.cluster().revision().log_id() != newest.cluster().revision().log_id()) {
      return {ErrorCode::kVersionMismatch, "it has another log id"};
    }
    for (const wire::ContainerDirective& container : older.containers()) {
      const auto* successor = find_or_null(containers, container.container());
      if (successor) RETURN_IF_ERROR(check_container_successor(container, **successor));
    }
    return {};
  };
  for (const wire::Inventory* older : inventories) {
    if (const Status status = check_inventory(*older); !status.is_ok()) {
      return make_error(ErrorCode::kConflict,
                        "the state of server {} contradicts that of server {}: {}; stop the server "
                        "whose state is to be left out",
                        newest.server(), older->server(), status.message());
    }
  }
  return {};
}

Status rebuild_servers(const Inventories& inventories,
                       const std::vector<wire::ServerEntry>& configured_servers,
                       wire::ClusterMap& map) {
  const uint32_t server_count = inventories.front()->cluster().server_count();
  if (configured_servers.size() < server_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the config lists {} servers, but the cluster has {}: use the newest config",
                      configured_servers.size(), server_count);
  }
  map.mutable_servers()->Assign(configured_servers.begin(), configured_servers.end());
  for (const wire::Inventory* inventory : inventories) {
    EPOCHSTORE_CHECK(inventory->server() < configured_servers.size());
    *map.mutable_servers(static_cast<int>(inventory->server())) = inventory->cluster().server();
  }
  return {};
}

// Servers do not record publications. With the earliest revision that is known to have the newest
// commit, the witnesses can publish it again without a write, even on read-only drives.
void add_unpublished_commits(const Inventories& inventories, RebuiltLog& log) {
  std::map<std::pair<uint64_t, EpochNumber>, uint64_t> revisions;  // By container and epoch.
  for (const wire::Inventory* inventory : inventories) {           // By descending revision.
    for (const wire::ContainerDirective& record : inventory->containers()) {
      revisions[{record.container(), record.highest_committed_epoch()}] =
          inventory->cluster().revision().number();
    }
  }
  for (stored::Container& container : *log.snapshot.mutable_containers()) {
    const EpochNumber epoch = container.info().highest_committed_epoch();
    if (epoch == 0) continue;
    stored::UnpublishedCommit& commit = *container.add_unpublished_commits();
    commit.set_epoch(epoch);
    commit.set_revision(
        revisions.try_emplace({container.info().id(), epoch}, log.log_index).first->second);
  }
}

// The age rules need an uptime that is not below that of any commit.
void rebuild_uptime(stored::Snapshot& snapshot) {
  for (const stored::Container& container : snapshot.containers()) {
    for (const wire::CommitTime& time : container.retention().commit_times()) {
      snapshot.set_uptime_ms(std::max(snapshot.uptime_ms(), time.uptime_ms()));
    }
  }
  // Each retained epoch has a named snapshot, so the first leader needs no hold.
  snapshot.mutable_lineage()->mutable_hold()->set_restart_uptime_ms(snapshot.uptime_ms());
}

// Those that have not answered, without the removed ones.
std::set<uint32_t> list_absent_servers(const std::vector<wire::Inventory>& inventories,
                                       const wire::ClusterMap& map) {
  std::set<uint32_t> servers;
  for (int index = 0; index < map.servers_size(); ++index) {
    if (map.servers(index).state() != wire::ServerEntry::REMOVED) servers.insert(index);
  }
  for (const wire::Inventory& inventory : inventories) servers.erase(inventory.server());
  return servers;
}

// If such a group is written, its true members would drop their replicas when they return.
Status check_unrecorded_groups(const RebuiltGroups& groups, const stored::Snapshot& snapshot) {
  for (const stored::Container& container : snapshot.containers()) {
    for (const wire::GroupHistory& history : container.histories()) {
      const Status* error = find_or_null(groups.unrecorded_groups, GroupId(history.group()));
      if (error) return *error;
    }
  }
  return {};
}

// Makes each server refuse the log if it returns on a disk with a later record than its
// inventory's.
void limit_server_revisions(const std::vector<wire::Inventory>& inventories,
                            stored::Lineage& lineage) {
  for (const wire::Inventory& inventory : inventories) {
    stored::Lineage::RebuildLimit& limit = *lineage.add_rebuild_limits();
    limit.set_server(inventory.server());
    limit.set_max_number(get_base_number(inventory.cluster().revision()));
  }
}

// A server on an older copy of its disk has the record of one that was down. So no set of servers
// proves that an absent one has no later commit.
void report_absent_servers(const std::set<uint32_t>& servers, RebuiltLog& log) {
  if (servers.empty()) return;
  log.undecided.push_back(
      fmt::format("servers {} do not answer; if another server runs on an older copy of its disk "
                  "or on an empty "
                  "one, a commit that only they hold is lost",
                  fmt::join(servers, ", ")));
}

// Keeps the launches of earlier logs apart from those of the rebuilt one.
void fence_earlier_launches(const wire::LogRevision& revision, stored::Container& container) {
  container.mutable_ownership()->mutable_takeover()->set_owner_generation(revision.number());
  wire::ContainerInfo& info = *container.mutable_info();
  info.set_next_epoch(
      std::max(info.next_epoch(), std::min(info.next_epoch() + kSkippedIdCount, kMaxEpoch)));
  wire::LogRebuild& rebuild = *info.add_rebuilds();
  rebuild.set_id(revision.leadership());
  rebuild.set_highest_committed_epoch(info.highest_committed_epoch());
}

Status rebuild_containers(const Inventories& inventories, const GroupSources& sources,
                          ConfirmedCommits commits, RebuiltLog& log) {
  const wire::Inventory& newest = *inventories.front();
  std::map<uint64_t, ContainerInventory> containers;
  for (const wire::Inventory* inventory : inventories) {
    const bool is_verified = is_verified_record(inventory->cluster(), newest.cluster());
    for (const wire::ContainerDirective& record : inventory->containers()) {
      containers[record.container()].records[ServerId(inventory->server())] = {
          &record, get_base_number(inventory->cluster().revision()), is_verified};
    }
    for (const wire::Inventory::Seal& seal : inventory->seals()) {
      containers[seal.container()].sealed_digests[seal.epoch()] = seal.digest();
    }
    for (const wire::Inventory::Replica& replica : inventory->replicas()) {
      ContainerInventory& container = containers[replica.container()];
      if (replica.group() >= sources.size()) continue;
      const wire::Member* member =
          find_member(log.snapshot.map().groups(static_cast<int>(replica.group())),
                      ServerId(inventory->server()));
      // Any other server is about to drop the replica.
      if (member && (!replica.has_slot() || replica.slot() == member->slot())) {
        container.replicas[GroupId(replica.group())][ServerId(inventory->server())] = &replica;
      }
    }
  }
  for (wire::ContainerDirective record : newest.containers()) {
    if (!record.info().has_layout()) {  // Servers of release 0.8.0 recorded none.
      *record.mutable_info()->mutable_layout() =
          encode_layout(get_first_layout(log.snapshot.map()));
    }
    if (!covers_layout(log.snapshot.map(), decode_layout(record.info().layout()))) {
      return make_error(ErrorCode::kCorruption,
                        "the record of server {} has container {} in groups that its map lacks",
                        newest.server(), quote_text(record.info().name()));
    }
    merge_records(containers.at(record.container()), record);
    for (const EpochNumber epoch : commits[record.info().name()]) {
      RETURN_IF_ERROR(add_confirmed_commit(epoch, containers.at(record.container()), record));
    }
    commits.erase(record.info().name());
    Result<stored::Container> container =
        rebuild_container(record, containers.at(record.container()), sources, log.undecided);
    RETURN_IF_ERROR(container);
    RETURN_IF_ERROR(check_unconfirmed_replicas(*container, containers.at(record.container()),
                                               get_min_verified_revision(newest.cluster())));
    *log.snapshot.add_containers() = *std::move(container);
  }
  uint64_t next_container = newest.cluster().next_container();
  for (auto entry = containers.lower_bound(next_container); entry != containers.end(); ++entry) {
    log.undecided.push_back(fmt::format(
        "container id {} has batches, but no server recorded its creation; they are deleted",
        entry->first));
    next_container = entry->first + 1;
  }
  log.snapshot.set_next_container(next_container + kSkippedIdCount);
  if (commits.empty()) return {};
  return make_error(ErrorCode::kNotFound, "container {} does not exist",
                    quote_text(commits.begin()->first));
}

}  // namespace

wire::Message make_next_page_request(const wire::Inventory& inventory) {
  wire::Message request;
  request.mutable_get_inventory()->set_first_container(inventory.next_page_container());
  request.mutable_get_inventory()->set_first_snapshot_index(inventory.next_page_snapshot_index());
  return request;
}

Status append_inventory_page(const wire::Inventory& page, wire::Inventory& inventory) {
  const bool continues_snapshots = inventory.next_page_snapshot_index() != 0;
  if (page.cluster().revision().number() != inventory.cluster().revision().number() ||
      (continues_snapshots && (page.containers().empty() || inventory.containers().empty()))) {
    return {ErrorCode::kConflict, "a leader is changing its state"};
  }
  if (continues_snapshots) {
    inventory.mutable_containers()->rbegin()->mutable_named_snapshots()->MergeFrom(
        page.containers(0).named_snapshots());
  } else {
    inventory.mutable_containers()->MergeFrom(page.containers());
    inventory.mutable_replicas()->MergeFrom(page.replicas());
    inventory.mutable_seals()->MergeFrom(page.seals());
  }
  inventory.set_next_page_container(page.next_page_container());
  inventory.set_next_page_snapshot_index(page.next_page_snapshot_index());
  return {};
}

Result<RebuiltLog> rebuild_log(const std::vector<wire::Inventory>& inventories,
                               const std::vector<wire::ServerEntry>& configured_servers,
                               const ConfirmedCommits& commits, uint64_t leadership) {
  Result<Inventories> sorted = sort_inventories(inventories);
  RETURN_IF_ERROR(sorted);
  wire::Inventory newest_inventory = *sorted->front();
  apply_missed_releases(*sorted, newest_inventory);
  sorted->front() = &newest_inventory;
  std::vector<std::string> unverifiable;
  const Result<stored::Lineage> recorded_lineage = rebuild_lineage(*sorted, unverifiable);
  RETURN_IF_ERROR(recorded_lineage);
  RETURN_IF_ERROR(check_common_history(*sorted));
  const wire::ClusterRecord& newest = sorted->front()->cluster();

  RebuiltLog log;
  stored::Snapshot& snapshot = log.snapshot;
  snapshot.set_format_version(kFormatVersion);
  *snapshot.mutable_lineage() = *recorded_lineage;
  wire::ClusterMap& map = *snapshot.mutable_map();
  map.set_version(newest.map_version() + kSkippedIdCount);
  map.set_placement(newest.placement());
  for (const wire::Inventory& inventory : inventories) {
    map.set_cluster_version(std::max(map.cluster_version(), inventory.cluster().cluster_version()));
  }
  *map.mutable_added_layouts() = newest.added_layouts();
  RETURN_IF_ERROR(rebuild_servers(*sorted, configured_servers, map));
  // The same witnesses must record the rebuilt log, or they would accept backups of the lost one.
  *map.mutable_witnesses() = newest.witnesses();
  add_initial_witnesses(map);  // Servers of release 0.8.0 recorded none.
  const Result<RebuiltGroups> groups = rebuild_groups(*sorted, snapshot, log.undecided);
  RETURN_IF_ERROR(groups);
  const std::set<uint32_t> absent_servers = list_absent_servers(inventories, map);
  if (log.undecided.empty()) report_absent_servers(absent_servers, log);
  log.undecided.insert(log.undecided.end(), unverifiable.begin(), unverifiable.end());
  RETURN_IF_ERROR(rebuild_containers(*sorted, groups->sources, commits, log));
  if (const Status status = check_unrecorded_groups(*groups, snapshot); !status.is_ok()) {
    if (!absent_servers.empty()) return status;
    limit_server_revisions(inventories, *snapshot.mutable_lineage());
  }

  // A server that still runs can replace an incarnation that has never reported, but not the
  // absence of one.
  while (snapshot.processes_size() < map.servers_size())
    snapshot.add_processes()->set_incarnation(1);

  // The lost log may have revoked any credential.
  snapshot.set_min_credential(newest.next_credential() + kSkippedIdCount);
  snapshot.set_next_credential(snapshot.min_credential());

  // The lineage admits a returning server unless it has seen a revision that no inventory had.
  log.log_index = (newest.revision().number() / kIndexesPerLog + 1) * kIndexesPerLog;
  stored::Lineage& lineage = *snapshot.mutable_lineage();
  lineage.set_rebuild_number(log.log_index);
  wire::LogRevision& revision = *lineage.add_last_revisions();
  revision.set_log_id(lineage.log_id());
  revision.set_number(log.log_index);
  revision.set_leadership(leadership);
  revision.set_majority_restart_count(newest.revision().majority_restart_count());
  // The sequence numbers of the audit log continue above those of the lost log.
  wire::AuditRecord& audit_record = *snapshot.add_audit_records();
  audit_record.set_sequence(log.log_index);
  // The lost log may have applied any call that began under it.
  snapshot.mutable_calls()->set_call_count(log.log_index * kCallsPerIndex);
  snapshot.mutable_calls()->set_min_call_count(snapshot.calls().call_count());
  for (stored::Container& container : *snapshot.mutable_containers()) {
    if (!allows_protocol_9(map)) {
      for (wire::PinInfo& named : *container.mutable_retention()->mutable_named_snapshots()) {
        named.clear_is_recovered();
      }
    }
    fence_earlier_launches(revision, container);
    container.mutable_info()->mutable_rebuilds()->rbegin()->set_min_verified_revision(
        get_min_verified_revision(newest));
  }
  add_unpublished_commits(*sorted, log);
  rebuild_uptime(snapshot);
  return log;
}

}  // namespace epochstore::coordinator
