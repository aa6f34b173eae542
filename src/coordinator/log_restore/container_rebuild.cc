#include "coordinator/log_restore/container_rebuild.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "common/error.h"
#include "common/lookup.h"
#include "coordinator/log_restore/history_rebuild.h"
#include "coordinator/state/age_rules.h"
#include "coordinator/state/container.h"
#include "protocol/blocked_history.h"
#include "protocol/container_record.h"
#include "protocol/data/catalog.h"
#include "protocol/data/digest.h"
#include "protocol/snapshot_list.h"

namespace epochstore::coordinator {
namespace {

HistoryEvidence collect_pending_epochs(const ContainerInventory& inventory, GroupId group) {
  HistoryEvidence evidence;
  if (const auto* replicas = find_or_null(inventory.replicas, group)) {
    for (const auto& [server, replica] : *replicas) {
      evidence.add_pending_epochs(replica->pending_epochs());
    }
  }
  return evidence;
}

// Digests are equal in all slots, but a coded record needs `data_count` of them.
bool has_enough_slots(const ContainerInventory& inventory, GroupId group, EpochNumber epoch,
                      const Digest& digest, uint32_t data_count) {
  std::set<uint32_t> slots;
  for (const auto& [server, replica] : inventory.replicas.at(group)) {
    for (const wire::GroupHistory::Commit& pending : replica->pending_epochs()) {
      if (pending.epoch() != epoch || decode_digest(pending.digest()) != digest) continue;
      if (!replica->has_slot()) return true;  // All of its records are whole.
      slots.insert(replica->slot());
    }
  }
  return slots.size() >= data_count;
}

CommitEvidence collect_evidence(const wire::ContainerDirective& newest,
                                const ContainerInventory& inventory, const GroupSources& sources) {
  CommitEvidence evidence{.total = decode_digest(newest.total()),
                          .last_epoch = newest.highest_committed_epoch(),
                          .committed = newest.committed_epochs()};
  for (const auto& [epoch, digest] : inventory.sealed_digests) evidence.sealed_epochs.insert(epoch);
  for (const GroupId group : decode_layout(newest.info().layout()).get_group_ids()) {
    HistoryEvidence& members = evidence.groups[group] = collect_pending_epochs(inventory, group);
    for (const ServerId server : sources[group]) {
      const ContainerInventory::Record* record = find_or_null(inventory.records, server);
      if (record == nullptr) {
        members.add_history({}, /*committed_epoch=*/0);
        continue;
      }
      members.add_history(get_group_history(*record->container, group),
                          record->container->highest_committed_epoch(), record->is_verified);
    }
  }
  return evidence;
}

// Each retained epoch needs a placeholder, since a member can have installed only the earlier ones.
void block_history(const wire::ContainerDirective& newest, RecordedHistory& group) {
  append_placeholder(group.known_epoch + 1, group.history);
  for (const EpochNumber epoch : newest.retained_epochs()) {
    if (epoch > group.known_epoch + 1) append_placeholder(epoch, group.history);
  }
}

Status add_histories(const wire::ContainerDirective& newest, const ContainerInventory& inventory,
                     const GroupSources& sources, stored::Container& container,
                     std::vector<std::string>& undecided) {
  RebuiltHistories rebuilt = rebuild_histories(collect_evidence(newest, inventory, sources));
  EpochNumber min_known_epoch = newest.highest_committed_epoch();
  for (RecordedHistory& group : rebuilt.groups) {
    if (!rebuilt.is_complete && !group.is_verified) {
      return make_error(ErrorCode::kUnavailable,
                        "the digests of container {} do not add up, and the newest record of group "
                        "{} may have a commit that a restore of the log has lost: start the other "
                        "servers, or those of servers {} that missed leader changes on empty data "
                        "directories",
                        quote_text(newest.info().name()), group.history.group(),
                        fmt::join(sources[GroupId(group.history.group())], ", "));
    }
    if (!rebuilt.is_complete && group.known_epoch < newest.highest_committed_epoch()) {
      min_known_epoch = std::min(min_known_epoch, group.known_epoch);
      block_history(newest, group);
    }
    if (get_last_written(group.history) != 0) *container.add_histories() = std::move(group.history);
  }
  if (min_known_epoch < newest.highest_committed_epoch()) {
    undecided.push_back(fmt::format(
        "container {}: the digests of {} batches do not add up to the recorded sum of {}; epochs "
        "above {} stay unavailable until a server with the missing batches returns",
        quote_text(newest.info().name()), rebuilt.batch_count, newest.total().batch_count(),
        min_known_epoch));
  }
  return {};
}

// Maps each to whether its decodable batches add up to the sum that its ranks reported.
std::map<EpochNumber, bool> list_undecided_epochs(const wire::ContainerDirective& newest,
                                                  const ContainerInventory& inventory) {
  std::map<EpochNumber, Digest> sums;
  std::set<EpochNumber> undecodable_epochs;
  for (const auto& [group, replicas] : inventory.replicas) {
    const HistoryEvidence evidence = collect_pending_epochs(inventory, group);
    for (const auto& [epoch, digest] : evidence.pending_digests) {
      if (epoch <= newest.highest_committed_epoch()) continue;
      if (!contains_epoch(newest.aborted_epochs(), epoch)) sums[epoch] += decode_digest(digest);
      if (digest.batch_count() != 0 &&
          !has_enough_slots(inventory, group, epoch, decode_digest(digest),
                            newest.info().layout().data_count())) {
        undecodable_epochs.insert(epoch);
      }
    }
  }
  std::map<EpochNumber, bool> epochs;
  for (const auto& [epoch, sum] : sums) {
    const wire::Digest* expected = find_or_null(inventory.sealed_digests, epoch);
    epochs[epoch] =
        expected && decode_digest(*expected) == sum && !undecodable_epochs.contains(epoch);
  }
  return epochs;
}

void rebuild_outcomes(const wire::ContainerDirective& newest, const ContainerInventory& inventory,
                      stored::Container& container, std::vector<std::string>& undecided) {
  stored::Outcomes& outcomes = *container.mutable_outcomes();
  *outcomes.mutable_committed() = newest.committed_epochs();
  *outcomes.mutable_aborted() = newest.aborted_epochs();
  for (const auto& [epoch, is_complete] : list_undecided_epochs(newest, inventory)) {
    undecided.push_back(fmt::format(
        "container {}: epoch {} has batches, but no server recorded a decision; {}",
        quote_text(newest.info().name()), epoch,
        is_complete
            ? "it is complete, and is aborted unless --commit confirms that its commit returned"
            : "it is not known to be complete, and is aborted"));
    wire::EpochRange& range = *outcomes.add_aborted();
    range.set_first(epoch);
    range.set_last(epoch);
    container.mutable_info()->set_next_epoch(std::max(container.info().next_epoch(), epoch + 1));
  }
}

// An epoch's time never changes, so any record that has it will do.
void rebuild_commit_times(const wire::ContainerDirective& newest,
                          const ContainerInventory& inventory, stored::Retention& retention) {
  std::map<EpochNumber, const wire::CommitTime*> times;
  for (const auto& [server, record] : inventory.records) {
    for (const wire::CommitTime& time : record.container->commit_times()) {
      times[time.epoch()] = &time;
    }
  }
  std::map<EpochNumber, uint64_t> uptimes_ms;
  for (const EpochNumber epoch : newest.retained_epochs()) {
    if (!times.contains(epoch)) continue;
    *retention.add_commit_times() = *times[epoch];
    uptimes_ms[epoch] = times[epoch]->uptime_ms();
  }
  for (const EpochNumber epoch :
       select_aged_epochs(newest.info().settings().retain_by_age(), uptimes_ms)) {
    retention.add_aged_epochs(epoch);
  }
}

// Servers do not know the pins, so a named snapshot takes their place for each retained epoch.
stored::Retention rebuild_retention(const wire::ContainerDirective& newest) {
  stored::Retention retention;
  const auto& epochs = newest.retained_epochs();
  const int newest_count =
      std::min(epochs.size(), static_cast<int>(newest.info().settings().retain_count()));
  for (auto epoch = epochs.end() - newest_count; epoch != epochs.end(); ++epoch) {
    if (*epoch != 0 || newest.highest_committed_epoch() == 0) retention.add_newest_epochs(*epoch);
  }
  // The leader raises it once the servers have reported which epochs have three copies.
  if (newest.info().settings().is_replication_deferred()) retention.set_replicated_epoch(0);
  std::map<std::string, EpochNumber> named_epochs;
  for (const wire::PinInfo& snapshot : newest.named_snapshots().pins()) {
    // A list of several pages can be older than the rest of the record.
    if (!std::ranges::binary_search(epochs, snapshot.epoch())) continue;
    *retention.add_named_snapshots() = snapshot;
    named_epochs[snapshot.name()] = snapshot.epoch();
  }
  for (const EpochNumber epoch : epochs) {
    if (epoch == 0) continue;
    std::string name = fmt::format("recovered-{}", epoch);
    while (named_epochs.contains(name) && named_epochs[name] != epoch) name += '_';
    if (named_epochs.contains(name)) continue;
    wire::PinInfo& snapshot = *retention.add_named_snapshots();
    snapshot.set_name(name);
    snapshot.set_epoch(epoch);
    snapshot.set_is_recovered(true);
    snapshot.set_acquire_unix_ms(newest.info().commit_unix_ms());
  }
  return retention;
}

// A witness lists more ranges of commits than another server. The result has no gap, since a
// server takes one for a commit that the log lacks.
void merge_committed_ranges(const wire::ContainerDirective& record, EpochRanges& ranges) {
  if (ranges.empty() || record.highest_committed_epoch() < ranges[0].first()) return;
  EpochRanges merged;
  for (const wire::EpochRange& range : record.committed_epochs()) {
    if (range.first() >= ranges[0].first()) break;
    wire::EpochRange& earlier = *merged.Add() = range;
    earlier.set_last(std::min(range.last(), ranges[0].first() - 1));
  }
  merged.MergeFrom(ranges);
  ranges = std::move(merged);
}

// A server that has yet to receive the last page of the list records the changes beside it.
wire::PinList merge_named_snapshots(const ContainerInventory& inventory) {
  const auto get_list_revision = [](const ContainerInventory::Record& record) {
    return record.container->has_snapshots_revision() ? record.container->snapshots_revision()
                                                      : record.revision;
  };
  const ContainerInventory::Record base =
      std::ranges::max(std::views::values(inventory.records), {}, get_list_revision);
  std::multimap<uint64_t, const wire::SnapshotChange*> changes;  // By revision.
  for (const auto& [server, record] : inventory.records) {
    for (const wire::SnapshotChange& change : record.container->snapshot_changes()) {
      if (change.revision() > get_list_revision(base)) changes.emplace(change.revision(), &change);
    }
  }
  SnapshotList list;
  list.add_snapshots(base.container->named_snapshots());
  for (const auto& [revision, change] : changes) list.apply_change(*change);
  return list.encode_list();
}

}  // namespace

void merge_records(const ContainerInventory& inventory, wire::ContainerDirective& newest) {
  for (const auto& [server, record] : inventory.records) {
    if (record.is_verified) {
      merge_committed_ranges(*record.container, *newest.mutable_committed_epochs());
    }
  }
  *newest.mutable_named_snapshots() = merge_named_snapshots(inventory);
}

Status check_unconfirmed_replicas(const stored::Container& container,
                                  const ContainerInventory& inventory,
                                  uint64_t min_verified_revision) {
  for (const wire::GroupHistory& history : container.histories()) {
    const GroupId group(history.group());
    const auto* replicas = find_or_null(inventory.replicas, group);
    if (!replicas) continue;
    std::vector<ServerId> unconfirmed_servers;
    uint32_t complete_count = 0;
    for (const auto& [server, replica] : *replicas) {
      const ContainerInventory::Record* record = find_or_null(inventory.records, server);
      if (record && record->revision < min_verified_revision &&
          !confirms_record(history, *record->container, group)) {
        unconfirmed_servers.push_back(server);
        continue;
      }
      const auto is_held = [replica](const wire::GroupHistory::Commit& commit) {
        return commit.epoch() <= replica->installed_through() ||
               std::ranges::any_of(replica->pending_epochs(), [&](const auto& pending) {
                 return decode_digest(pending.digest()) == decode_digest(commit.digest());
               });
      };
      complete_count += replica->installed_through() >= history.digest_floor() &&
                        std::ranges::all_of(history.digests(), is_held);
    }
    if (unconfirmed_servers.empty() || complete_count >= container.info().layout().data_count())
      continue;
    return make_error(
        ErrorCode::kUnavailable,
        "servers {} cannot be verified, and may have the only copy of earlier epochs "
        "of container {} in group {}: start the other members on their disks, or stop "
        "these servers and keep their data directories",
        fmt::join(unconfirmed_servers, ", "), quote_text(container.info().name()), group);
  }
  return {};
}

Status add_confirmed_commit(EpochNumber epoch, const ContainerInventory& inventory,
                            wire::ContainerDirective& newest) {
  if (contains_epoch(newest.committed_epochs(), epoch)) return {};
  const auto refuse_commit = [&](std::string_view reason) {
    return make_error(ErrorCode::kConflict, "epoch {} of container {} cannot commit: {}", epoch,
                      quote_text(newest.info().name()), reason);
  };
  const std::map<EpochNumber, bool> epochs = list_undecided_epochs(newest, inventory);
  if (!epochs.contains(epoch)) return refuse_commit("it was aborted, or has no batches");
  const auto [lowest_epoch, is_complete] = *epochs.begin();
  if (lowest_epoch != epoch)
    return refuse_commit(fmt::format("epoch {} is undecided", lowest_epoch));
  if (!is_complete) return refuse_commit("its batches do not add up to a recorded sum");

  Digest total = decode_digest(newest.total());
  *newest.mutable_total() =
      encode_digest(total += decode_digest(inventory.sealed_digests.at(epoch)));
  newest.set_highest_committed_epoch(epoch);
  newest.add_retained_epochs(epoch);
  wire::EpochRange& range = *newest.add_committed_epochs();
  range.set_first(epoch);
  range.set_last(epoch);
  newest.mutable_info()->set_highest_committed_epoch(epoch);
  // No record has the names of this epoch, so its sum is unknown.
  newest.mutable_info()->add_name_digests()->set_first_epoch(epoch);
  newest.mutable_info()->set_next_epoch(std::max(newest.info().next_epoch(), epoch + 1));
  return {};
}

Result<stored::Container> rebuild_container(const wire::ContainerDirective& newest,
                                            const ContainerInventory& inventory,
                                            const GroupSources& sources,
                                            std::vector<std::string>& undecided) {
  stored::Container container;
  *container.mutable_info() = newest.info();
  *container.mutable_total() = newest.total();
  *container.mutable_retention() = rebuild_retention(newest);
  rebuild_commit_times(newest, inventory, *container.mutable_retention());
  rebuild_outcomes(newest, inventory, container, undecided);
  RETURN_IF_ERROR(add_histories(newest, inventory, sources, container, undecided));
  return container;
}

}  // namespace epochstore::coordinator
