#include "coordinator/log_restore/container_rebuild.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <limits>
#include <set>
#include <span>

#include "common/error.h"
#include "common/lookup.h"
#include "coordinator/state/age_rules.h"
#include "coordinator/state/container.h"
#include "protocol/container_record.h"
#include "protocol/data/catalog.h"
#include "protocol/data/digest.h"

namespace epochstore::coordinator {
namespace {

using PendingDigests = std::map<EpochNumber, wire::Digest>;

struct GroupState {
  wire::GroupHistory history;
  // A server recorded the history up to this epoch. The rest is inferred from pending batches.
  EpochNumber recorded_through = 0;
};

// Replicas hold subsets of what the ranks sent, so only the largest digest can be the certified
// one.
PendingDigests find_pending_digests(const ContainerInventory& inventory, GroupId group) {
  PendingDigests digests;
  const auto* replicas = find_or_null(inventory.replicas, group);
  if (!replicas) return digests;
  for (const auto& [server, replica] : *replicas) {
    for (const wire::GroupHistory::Commit& pending : replica->pending_epochs()) {
      wire::Digest& digest = digests[pending.epoch()];
      if (pending.digest().batch_count() > digest.batch_count()) digest = pending.digest();
    }
  }
  return digests;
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

// Returns the group's history in `record`, which may be null, followed by the commits after it.
GroupState extend_history(const wire::ContainerDirective* record, GroupId group,
                          const wire::ContainerDirective& newest, const PendingDigests& pending) {
  GroupState state;
  state.history.set_group(group.value);
  if (record) {
    state.recorded_through = record->highest_committed_epoch();
    const auto history =
        std::ranges::find(record->groups(), group.value, &wire::GroupHistory::group);
    if (history != record->groups().end()) state.history = *history;
  }
  for (const auto& [epoch, digest] : pending) {
    if (epoch > state.recorded_through && contains_epoch(newest.committed_epochs(), epoch)) {
      append_commit(epoch, digest, state.history);
    }
  }
  return state;
}

GroupState rebuild_group(const wire::ContainerDirective& newest,
                         const ContainerInventory& inventory, GroupId group,
                         const std::vector<ServerId>& servers) {
  const PendingDigests pending = find_pending_digests(inventory, group);
  std::vector<GroupState> states;
  for (const ServerId server : servers) {
    const auto* record = find_or_null(inventory.records, server);
    states.push_back(extend_history(record ? *record : nullptr, group, newest, pending));
  }
  GroupState result = std::ranges::max(states, {}, &GroupState::recorded_through);
  // With the lowest floor, every member installs its pending batches instead of discarding them.
  for (const GroupState& state : states) {
    if (decode_digest(state.history.total()) == decode_digest(result.history.total()) &&
        get_last_written(state.history) == get_last_written(result.history) &&
        state.history.digest_floor() < result.history.digest_floor()) {
      result.history.set_digest_floor(state.history.digest_floor());
      *result.history.mutable_digests() = state.history.digests();
    }
  }
  return result;
}

// Lists each epoch that the group's records do not cover with a digest that no batches match.
// Replicas then keep their pending batches, and refuse to read those epochs until they have copied
// them from a member that installed them.
void block_unrecorded_epochs(const wire::ContainerDirective& newest, GroupState& state) {
  std::set<EpochNumber> epochs(newest.retained_epochs().begin(), newest.retained_epochs().end());
  auto& commits = *state.history.mutable_digests();
  while (!commits.empty() && commits.rbegin()->epoch() > state.recorded_through) {
    epochs.insert(commits.rbegin()->epoch());
    commits.RemoveLast();
  }
  for (auto epoch = epochs.upper_bound(state.recorded_through); epoch != epochs.end(); ++epoch) {
    wire::GroupHistory::Commit& commit = *commits.Add();
    commit.set_epoch(*epoch);
    commit.mutable_digest()->set_batch_count(std::numeric_limits<uint64_t>::max());
  }
}

std::vector<GroupState> rebuild_group_states(const wire::ContainerDirective& newest,
                                             const ContainerInventory& inventory,
                                             const GroupSources& sources) {
  std::vector<GroupState> groups;
  for (const GroupId group : decode_layout(newest.info().layout()).get_group_ids()) {
    if (sources[group].empty()) continue;
    groups.push_back(rebuild_group(newest, inventory, group, sources[group]));
  }
  return groups;
}

Digest sum_totals(const std::vector<GroupState>& groups) {
  Digest total;
  for (const GroupState& group : groups) total += decode_digest(group.history.total());
  return total;
}

// Whether `sum` and some of `epochs` add up to `expected`. Adds those to `selection`.
bool select_epochs(std::span<const std::pair<EpochNumber, Digest>> epochs, Digest sum,
                   const Digest& expected, std::vector<EpochNumber>& selection) {
  if (sum == expected) return true;
  if (epochs.empty() || sum.batch_count >= expected.batch_count) return false;
  if (select_epochs(epochs.subspan(1), sum, expected, selection)) return true;
  sum += epochs[0].second;
  if (!select_epochs(epochs.subspan(1), sum, expected, selection)) return false;
  selection.push_back(epochs[0].first);
  return true;
}

// A record lists only the newest ranges of commits, but a group's members can have crashed with the
// batches of an older one. The recorded total then shows which of such pending epochs committed.
std::vector<EpochNumber> find_unlisted_commits(const wire::ContainerDirective& newest,
                                               const ContainerInventory& inventory,
                                               const std::vector<GroupState>& groups) {
  constexpr size_t kMaxCandidateCount = 24;  // The search doubles with each.
  std::map<EpochNumber, Digest> sums;
  for (const GroupState& group : groups) {
    for (const auto& [epoch, digest] :
         find_pending_digests(inventory, GroupId(group.history.group()))) {
      if (epoch > group.recorded_through && epoch <= newest.highest_committed_epoch() &&
          !contains_epoch(newest.committed_epochs(), epoch)) {
        sums[epoch] += decode_digest(digest);
      }
    }
  }
  std::vector<std::pair<EpochNumber, Digest>> candidates(sums.begin(), sums.end());
  std::ranges::sort(candidates, {}, [&](const auto& candidate) {
    return std::pair(!inventory.sealed_digests.contains(candidate.first), candidate.first);
  });
  candidates.resize(std::min(candidates.size(), kMaxCandidateCount));
  std::vector<EpochNumber> epochs;
  select_epochs(candidates, sum_totals(groups), decode_digest(newest.total()), epochs);
  return epochs;
}

void rebuild_histories(wire::ContainerDirective newest, const ContainerInventory& inventory,
                       const GroupSources& sources, stored::Container& container,
                       std::vector<std::string>& undecided) {
  std::vector<GroupState> groups = rebuild_group_states(newest, inventory, sources);
  if (const auto epochs = find_unlisted_commits(newest, inventory, groups); !epochs.empty()) {
    for (const EpochNumber epoch : epochs) {
      wire::EpochRange& range = *newest.add_committed_epochs();
      range.set_first(epoch);
      range.set_last(epoch);
    }
    groups = rebuild_group_states(newest, inventory, sources);
  }
  const Digest total = sum_totals(groups);
  if (total != decode_digest(newest.total()) && !groups.empty()) {
    undecided.push_back(fmt::format(
        "container {}: the digests of {} batches do not add up to the recorded sum of {}; epochs "
        "above {} stay unavailable until a server with the missing batches returns",
        quote_text(newest.info().name()), total.batch_count, newest.total().batch_count(),
        std::ranges::min(groups, {}, &GroupState::recorded_through).recorded_through));
    for (GroupState& group : groups) block_unrecorded_epochs(newest, group);
  }
  for (GroupState& group : groups) {
    if (get_last_written(group.history) != 0) *container.add_histories() = std::move(group.history);
  }
}

// Maps each to whether its decodable batches add up to the sum that its ranks reported.
std::map<EpochNumber, bool> list_undecided_epochs(const wire::ContainerDirective& newest,
                                                  const ContainerInventory& inventory) {
  std::map<EpochNumber, Digest> sums;
  std::set<EpochNumber> undecodable_epochs;
  for (const auto& [group, replicas] : inventory.replicas) {
    for (const auto& [epoch, digest] : find_pending_digests(inventory, group)) {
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
    for (const wire::CommitTime& time : record->commit_times()) times[time.epoch()] = &time;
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
    snapshot.set_acquire_unix_ms(newest.info().commit_unix_ms());
  }
  return retention;
}

}  // namespace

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

stored::Container rebuild_container(const wire::ContainerDirective& newest,
                                    const ContainerInventory& inventory,
                                    const GroupSources& sources,
                                    std::vector<std::string>& undecided) {
  stored::Container container;
  *container.mutable_info() = newest.info();
  *container.mutable_total() = newest.total();
  *container.mutable_retention() = rebuild_retention(newest);
  rebuild_commit_times(newest, inventory, *container.mutable_retention());
  rebuild_outcomes(newest, inventory, container, undecided);
  rebuild_histories(newest, inventory, sources, container, undecided);
  return container;
}

}  // namespace epochstore::coordinator
