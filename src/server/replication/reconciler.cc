#include "server/replication/reconciler.h"

#include <algorithm>

#include "common/lookup.h"

namespace epochstore::server {

Reconciler::Reconciler(ServerContext& context, FetchScheduler& fetches,
                       Callback<ContainerId> on_change)
    : context_(context),
      on_change_(std::move(on_change)),
      catch_up_(context, fetches, [this](ReplicaId replica) { handle_attempt_end(replica); }) {}

void Reconciler::reconcile_container(ContainerId id) {
  const ContainerState* container = context_.cluster.find_container(id);
  if (container == nullptr) return;
  initial_epochs_.try_emplace(id, container->highest_committed_epoch);
  install_missed_commits(id, *container);
  skip_unwritten_epochs(id, *container);
  const PendingEpochs pending = context_.store.list_pending_epochs(id);
  discard_dead_batches(id, *container, pending);
  std::erase_if(flushes_[id], [&](const auto& flush) { return !pending.contains(flush.first); });

  const bool is_over_limit = has_excess_batches(id, *container, pending);

  for (const auto& [group, assignment] : context_.cluster.get_assignments(*container)) {
    const ReplicaId replica{id, group};
    catch_up_.update_backlog(replica, is_over_limit);
    // Installing an epoch above the range of a running transfer would invalidate the transfer.
    const std::optional<EpochNumber> missing_epoch =
        catch_up_.is_attempt_running(replica)
            ? catch_up_.get_requested_epoch(replica)
            : install_commits(replica, container->get_history(group), pending);
    retain_batches_for_peers(replica, *container);
    const storage::ReplicaState state = context_.store.get_replica_state(replica);
    if (is_over_limit && missing_epoch > state.installed_through) {
      discard_superseded_batches(replica, *container, *missing_epoch, pending);
    }
    if (missing_epoch || state.is_damaged || !context_.freed_views.check_replica(replica).is_ok()) {
      const bool may_fetch =
          missing_epoch && !state.is_damaged && !is_over_limit &&
          state.installed_through >= container->get_history(group).digest_floor();
      catch_up_.request_job(replica, missing_epoch.value_or(state.installed_through), may_fetch);
    } else {
      catch_up_.cancel_job(replica);
    }
  }
}

// A digest stays listed until every member has installed its epoch. The newest epoch needs no hold,
// since it is retained. A suspected member may never return, and gets a transfer if it is late.
void Reconciler::retain_batches_for_peers(ReplicaId replica, const ContainerState& container) {
  const wire::GroupHistory& history = container.get_history(replica.group);
  const bool should_hold =
      !history.digests().empty() &&
      std::ranges::none_of(context_.cluster.get_group(replica.group).members(),
                           [&](const wire::Member& member) {
                             return context_.cluster.is_suspected(ServerId(member.server()));
                           });
  context_.store.retain_batches(replica, history.digest_floor(),
                                should_hold ? container.highest_committed_epoch - 1 : 0);
}

// The space forecast covers the retained epochs, so only the other committed ones are limited.
bool Reconciler::has_excess_batches(ContainerId id, const ContainerState& container,
                                    const PendingEpochs& pending) const {
  uint64_t byte_count = 0;
  for (const auto& [epoch, groups] : pending) {
    if (epoch > container.highest_committed_epoch || container.is_retained(epoch)) continue;
    byte_count += context_.store.count_pending_bytes(id, epoch);
  }
  return byte_count != 0 && byte_count > context_.store.get_usage().available_bytes / 2;
}

// The server may have certified these commits before it went down, so their batches are one of the
// copies that the commits reported.
void Reconciler::install_missed_commits(ContainerId id, const ContainerState& container) {
  storage::Store& store = context_.store;
  for (const auto& [group, history] : container.histories) {
    const ReplicaId replica{id, group};
    if (!history.has_missed() || catch_up_.is_attempt_running(replica)) continue;
    while (const auto* commit =
               find_missed_commit(history, store.get_replica_state(replica).installed_through)) {
      if (!store.install_epoch(replica, commit->epoch(), decode_digest(commit->digest()))) break;
    }
  }
}

// A restored disk is below the digest floor without the leader having kept what it missed. Its own
// record may still prove that the replica is complete through a later epoch.
void Reconciler::skip_unwritten_epochs(ContainerId id, const ContainerState& container) {
  std::optional<std::map<GroupId, EpochNumber>> complete_epochs;
  for (const auto& [group, history] : container.histories) {
    const ReplicaId replica{id, group};
    const EpochNumber installed_through =
        context_.store.get_replica_state(replica).installed_through;
    if (installed_through >= history.digest_floor() || catch_up_.is_attempt_running(replica) ||
        find_missed_commit(history, installed_through) != nullptr) {
      continue;
    }
    if (!complete_epochs) complete_epochs = context_.recorder.find_complete_epochs(id);
    const EpochNumber* const epoch = find_or_null(*complete_epochs, group);
    if (epoch != nullptr && *epoch < history.digest_floor()) {
      context_.store.install_epoch(replica, *epoch, Digest());
    }
  }
}

void Reconciler::discard_dead_batches(ContainerId id, const ContainerState& container,
                                      const PendingEpochs& pending) {
  for (const auto& [epoch, groups] : pending) {
    if (epoch > container.highest_committed_epoch && !container.is_aborted(epoch)) continue;
    for (const GroupId group : groups) {
      if (is_listed_commit(container.get_history(group), epoch) ||
          catch_up_.is_epoch_reused({id, group}, epoch)) {
        continue;
      }
      context_.increment_metric("discarded_epochs_total");
      context_.store.discard_epoch({id, group}, epoch);
    }
  }
}

// A transfer can bring what is still visible of these epochs. Until then their batches would keep
// whole segments alive, which hold the other groups' dead data.
void Reconciler::discard_superseded_batches(ReplicaId replica, const ContainerState& container,
                                            EpochNumber missing_epoch,
                                            const PendingEpochs& pending) {
  // This process cannot have certified an epoch above the gap. An earlier one can, if a power loss
  // has undone its installations, and then the batches are one of the epoch's two copies.
  const EpochNumber kept_through = std::max(missing_epoch, initial_epochs_.at(replica.container));
  for (const auto& [epoch, groups] : pending) {
    if (epoch <= kept_through || epoch > container.highest_committed_epoch ||
        container.is_retained(epoch) || catch_up_.is_epoch_reused(replica, epoch) ||
        std::ranges::count(groups, replica.group) == 0) {
      continue;
    }
    context_.increment_metric("superseded_epochs_total");
    context_.store.discard_epoch(replica, epoch);
  }
}

std::optional<EpochNumber> Reconciler::install_commits(ReplicaId replica,
                                                       const wire::GroupHistory& history,
                                                       const PendingEpochs& pending) {
  storage::Store& store = context_.store;
  EpochNumber installed_through = store.get_replica_state(replica).installed_through;
  if (installed_through < history.digest_floor()) return history.digest_floor();

  while (const auto* commit = find_next_commit(history, installed_through)) {
    const EpochNumber epoch = commit->epoch();
    if (store.install_epoch(replica, epoch, decode_digest(commit->digest()))) {
      installed_through = epoch;
      continue;
    }
    if (!pending.contains(epoch)) return epoch;
    const auto [flush, is_new] = flushes_[replica.container].emplace(epoch, FlushState::kRunning);
    if (flush->second == FlushState::kFinished) return epoch;
    if (is_new) tasks_.spawn(flush_committed_epoch(replica.container, epoch));
    break;
  }
  return std::nullopt;
}

Task<> Reconciler::flush_committed_epoch(ContainerId id, EpochNumber epoch) {
  context_.increment_metric("flushes_after_commit_total");
  // An error leaves a digest that does not match, which leads to a catch-up.
  if (!(co_await context_.store.flush_epoch(id, epoch)).is_ok()) {
    context_.increment_metric("failed_flushes_total");
  }
  ++context_.progress_counter;
  if (context_.cluster.is_deleted(id)) co_return;
  flushes_[id][epoch] = FlushState::kFinished;
  on_change_(id);
}

// A server that rejoined a group in another slot has the right digests, but the wrong fragments.
bool Reconciler::should_keep_replica(ReplicaId replica) const {
  const std::optional<uint32_t> stored_slot = context_.store.get_replica_state(replica).slot;
  return context_.cluster.is_assigned(replica) &&
         (!stored_slot || stored_slot == context_.cluster.find_slot(replica.group));
}

void Reconciler::handle_attempt_end(ReplicaId replica) {
  // The replica may have been removed while the transfer was being installed.
  if (!should_keep_replica(replica)) context_.store.drop_replica(replica);
  on_change_(replica.container);
}

void Reconciler::drop_unassigned_replicas() {
  for (const ReplicaId replica : context_.store.list_replicas()) {
    if (should_keep_replica(replica)) continue;
    context_.increment_metric("dropped_replicas_total");
    context_.store.drop_replica(replica);
  }
  const auto is_deleted = [&](const auto& entry) {
    return context_.cluster.is_deleted(entry.first);
  };
  std::erase_if(flushes_, is_deleted);
  std::erase_if(initial_epochs_, is_deleted);
}

void Reconciler::undo_lost_revisions(const RejoinPlan& plan) {
  storage::Store& store = context_.store;
  for (const auto& [id, epoch] : plan.rewind_epochs) flushes_.erase(id);
  std::map<ContainerId, std::set<GroupId>> incomplete_groups;
  for (const ReplicaId replica : store.list_replicas()) {
    const EpochNumber* epoch = find_or_null(plan.rewind_epochs, replica.container);
    if (epoch && store.get_replica_state(replica).installed_through > *epoch) {
      store.rewind_replica(replica, *epoch);
    }
    // Aggregation preserves a replica's last view, but a coded transfer need not have brought it.
    const auto* freed_epochs = find_or_null(plan.freed_epochs, replica.container);
    const storage::ReplicaState state = store.get_replica_state(replica);
    if (freed_epochs && state.installed_through > (state.slot ? 0 : *freed_epochs->begin())) {
      incomplete_groups[replica.container].insert(replica.group);
    }
  }
  for (const auto& [id, epochs] : plan.freed_epochs) {
    for (const auto& [group, assignment] : context_.cluster.get_assignments()) {
      if (catch_up_.is_transferring({id, group})) incomplete_groups[id].insert(group);
    }
    context_.freed_views.add_views(id, epochs, incomplete_groups[id]);
  }
}

// Returns the entry without `durable_through`, or nothing if the replica is not impaired.
std::optional<wire::ContainerReport::Group> Reconciler::describe_impairment(ReplicaId replica,
                                                                            bool is_damaged) const {
  Status error = catch_up_.get_repair_error(replica);
  if (error.is_ok()) error = context_.freed_views.check_replica(replica);
  const MissingData* missing = find_or_null(context_.missing_data, replica);
  if (!is_damaged && error.is_ok() && !missing) return std::nullopt;
  wire::ContainerReport::Group entry;
  entry.set_is_damaged(is_damaged);
  if (!error.is_ok()) entry.set_repair_error(error.to_string());
  if (missing) {
    entry.mutable_missing_epochs()->set_first(missing->report.extents().begin()->epoch());
    entry.mutable_missing_epochs()->set_last(missing->report.extents().rbegin()->epoch());
    entry.mutable_awaited_servers()->Add(missing->awaited_servers.begin(),
                                         missing->awaited_servers.end());
  }
  return entry;
}

// The report's epoch is the highest of any replica, so a commit to other servers leaves it
// unchanged.
void Reconciler::add_replicas(ContainerId id, const storage::ContainerUsage& usage,
                              wire::ContainerReport& report) const {
  const ContainerState& container = *context_.cluster.find_container(id);
  std::vector<std::pair<GroupId, storage::ReplicaState>> replicas;
  for (const auto& [group, assignment] : context_.cluster.get_assignments()) {
    report.set_last_assignment(std::max(report.last_assignment(), assignment));
    if (!container.layout.contains_group(group)) continue;
    storage::ReplicaState state = context_.store.get_replica_state({id, group});
    state.is_damaged |= !context_.freed_views.check_replica({id, group}).is_ok();
    if (state.is_damaged) state.durable_through = 0;
    replicas.emplace_back(group, state);
    report.set_durable_through(std::max(report.durable_through(), state.durable_through));
  }
  wire::ReplicaSizes sizes;
  for (const auto& [group, state] : replicas) {
    auto impairment = describe_impairment({id, group}, state.is_damaged);
    if (state.installed_through != 0 || impairment) {
      const uint64_t* const byte_count = find_or_null(usage.live_bytes_by_group, group);
      sizes.add_groups(group.value);
      sizes.add_installed_epochs(state.installed_through);
      sizes.add_charged_bytes(byte_count ? *byte_count : 0);
    }
    if (!impairment && is_complete_through(container.get_history(group), state.durable_through,
                                           report.durable_through())) {
      continue;
    }
    wire::ContainerReport::Group& entry = *report.add_groups();
    if (impairment) entry = *std::move(impairment);
    entry.set_group(group.value);
    entry.set_durable_through(state.durable_through);
  }
  report.set_replica_sizes(sizes.SerializeAsString());
}

wire::ContainerReport Reconciler::build_report(ContainerId id) const {
  wire::ContainerReport report;
  report.set_container(id.value);
  const auto& uncharged_epochs = context_.cluster.find_container(id)->uncharged_epochs;
  report.mutable_uncharged_epochs()->Add(uncharged_epochs.begin(), uncharged_epochs.end());
  const storage::ContainerUsage usage = context_.store.get_container_usage(id, uncharged_epochs);
  add_replicas(id, usage, report);
  report.set_checkpoint_bytes(usage.checkpoint_bytes);
  report.set_max_checkpoint_bytes(usage.max_checkpoint_bytes);
  report.set_stored_bytes(usage.stored_bytes);
  report.set_logical_bytes(usage.logical_bytes);
  report.set_live_bytes(usage.live_bytes);
  report.set_counts_dropped_replica(usage.counts_dropped_replica);
  auto retained_bytes = context_.store.get_retained_bytes(id);
  for (const auto& [epoch, byte_count] : usage.index_bytes) retained_bytes[epoch] += byte_count;
  for (const auto& [epoch, byte_count] : retained_bytes) {
    // The last entry tells the leader which epoch was analyzed.
    if (byte_count == 0 && epoch != retained_bytes.rbegin()->first) continue;
    auto& entry = *report.add_retained_bytes();
    entry.set_epoch(epoch);
    entry.set_byte_count(byte_count);
  }
  return report;
}

}  // namespace epochstore::server
