#include "server/replication/catch_up.h"

#include <algorithm>
#include <tuple>

#include "common/lookup.h"
#include "protocol/copy_set.h"
#include "protocol/group_layout.h"
#include "server/replication/obsolete_view.h"
#include "server/replication/transfer_requests.h"

namespace epochstore::server {
namespace {

// A running transfer takes one slot for every `part_bytes` that it has left, from one to this many.
// Round trips and flushes limit a small transfer, so only many at a time use the link and the
// disks.
constexpr size_t kMaxSlotsPerTransfer = 8;
constexpr size_t kBackgroundSlotCount = 4 * kMaxSlotsPerTransfer;
// The other slots are reserved for urgent transfers.
constexpr size_t kSlotCount = 8 * kMaxSlotsPerTransfer;
// A replica that is still behind after this many transfers gains nothing on the commits with the
// share of background transfers.
constexpr uint32_t kTransferCountBeforeUrgency = 2;
// A connection often fails once after an outage, and a transfer can be far larger than a fetch.
constexpr uint32_t kFetchCountBeforeTransfer = 3;
// A failed salvage has read every copy, and is followed by this multiple of its duration.
constexpr int kSalvagePauseFactor = 4;
// Restarts of both sources explain two failed transfers.
constexpr uint32_t kFailingLearnerTransferCount = 3;

Status make_removed_error(ReplicaId replica) {
  return make_error(ErrorCode::kConflict, "group {} of container {} is no longer assigned",
                    replica.group, replica.container);
}

}  // namespace

void CatchUp::request_job(ReplicaId replica, EpochNumber min_through_epoch, bool may_fetch) {
  if (is_attempt_running(replica)) return;
  const auto [entry, is_new] = jobs_.try_emplace(replica);
  Job& job = entry->second;
  job.may_fetch = may_fetch;
  if (std::exchange(job.min_through_epoch, min_through_epoch) != min_through_epoch) {
    job.remaining_fetch_count = kFetchCountBeforeTransfer;
    if (job.failure_count == 0) job.retry_time = {};
  } else if (!is_new && job.is_urgent == is_urgent(replica)) {
    return;
  }
  needs_ranking_ = true;
  schedule_start();
}

void CatchUp::cancel_job(ReplicaId replica) {
  if (is_attempt_running(replica)) return;
  jobs_.erase(replica);
  finished_transfer_counts_.erase(replica);
  context_.missing_data.erase(replica);
}

bool CatchUp::is_epoch_reused(ReplicaId replica, EpochNumber epoch) const {
  if (!is_transferring(replica)) return false;
  const CommitBacklog* const backlog = find_or_null(backlogs_, replica);
  return jobs_.at(replica).own_commits.contains(epoch) ||
         (backlog != nullptr && backlog->has_commit(epoch));
}

void CatchUp::update_backlog(ReplicaId replica, bool lacks_space) {
  CommitBacklog* const backlog = find_or_null(backlogs_, replica);
  if (backlog != nullptr) lacks_space ? backlog->abandon_commits() : backlog->record_commits();
}

void CatchUp::handle_tick() {
  clock_.handle_tick();
  if (jobs_.empty()) {
    opened_count_ = opened_bytes_ = 0;
    max_transfer_count_.reset();
  }
  needs_ranking_ = true;
  start_transfers();
  has_failing_learner_ = std::ranges::any_of(
      jobs_, [this](const auto& entry) { return is_failing_learner(entry.first, entry.second); });
}

bool CatchUp::is_failing_learner(ReplicaId replica, const Job& job) const {
  if (job.partial_transfer_count < kFailingLearnerTransferCount ||
      job.last_partial_transfer_time - job.first_partial_transfer_time <
          context_.timeouts.stuck_learner) {
    return false;
  }
  const auto& members = context_.cluster.get_group(replica.group).members();
  return std::ranges::any_of(members, [this](const wire::Member& member) {
    return ServerId(member.server()) == context_.id && member.is_learner();
  });
}

uint64_t CatchUp::estimate_job_bytes() const {
  return opened_count_ == 0 ? context_.limits.part_bytes : opened_bytes_ / opened_count_;
}

uint64_t CatchUp::estimate_running_bytes() const {
  uint64_t total_bytes = 0;
  for (const auto& [replica, bytes] : running_jobs_) {
    total_bytes += bytes.value_or(estimate_job_bytes());
  }
  return total_bytes;
}

// A source fetches k bytes for each byte of a coded transfer, which therefore needs k times as many
// sources to fill this server's link.
size_t CatchUp::count_used_slots() const {
  size_t slot_count = 0;
  for (const auto& [replica, bytes] : running_jobs_) {
    const uint32_t data_count = get_layout(context_.cluster.get_map(), replica.group).data_count;
    const size_t max_count = std::max<size_t>(kMaxSlotsPerTransfer / data_count, 1);
    const uint64_t part_count = bytes.value_or(estimate_job_bytes()) / context_.limits.part_bytes;
    slot_count += opened_count_ == 0 ? max_count : std::min<uint64_t>(part_count + 1, max_count);
  }
  return slot_count;
}

uint64_t CatchUp::estimate_remaining_bytes() const {
  const size_t waiting_count = jobs_.size() - running_jobs_.size() - fetching_replicas_.size();
  return waiting_count * estimate_job_bytes() + estimate_running_bytes() +
         commit_fetcher_.estimate_remaining_bytes();
}

void CatchUp::schedule_start() {
  if (start_timer_) return;
  start_timer_ = context_.runtime.start_timer({}, [this] {
    start_timer_.reset();
    start_transfers();
  });
}

void CatchUp::rank_jobs() {
  std::erase_if(jobs_, [&](const auto& entry) {
    return !is_attempt_running(entry.first) && !context_.cluster.is_assigned(entry.first);
  });
  const auto is_unassigned = [&](const auto& entry) {
    return !context_.cluster.is_assigned(entry.first);
  };
  std::erase_if(finished_transfer_counts_, is_unassigned);
  std::erase_if(context_.missing_data, is_unassigned);
  const Time now = context_.runtime.get_time();
  std::vector<std::tuple<bool, int, uint32_t, ReplicaId>> ranks;
  for (auto& [replica, job] : jobs_) {
    job.is_urgent = is_urgent(replica);
    if (is_attempt_running(replica) || job.retry_time > now) continue;
    if (job.should_fetch()) {
      // The streams limit the bytes in transit, so any number of fetches can run.
      fetching_replicas_.insert(replica);
      tasks_.spawn(run_fetch(replica));
      continue;
    }
    // Each attempt would read the source up to its damage again.
    if (job.has_damaged_source && now < job.transfer_time && !is_salvage_due(replica)) continue;
    ranks.emplace_back(!job.is_urgent, count_peer_copies(replica.group), job.failure_count,
                       replica);
  }
  std::ranges::sort(ranks, std::greater());
  ranked_jobs_.clear();
  for (const auto& rank : ranks) ranked_jobs_.push_back(std::get<ReplicaId>(rank));
}

void CatchUp::start_transfers() {
  if (std::exchange(needs_ranking_, false)) rank_jobs();
  for (; !ranked_jobs_.empty(); ranked_jobs_.pop_back()) {
    const ReplicaId replica = ranked_jobs_.back();
    const auto job = jobs_.find(replica);
    if (job == jobs_.end() || !context_.cluster.is_assigned(replica)) continue;
    const bool is_urgent_job = job->second.is_urgent;
    if (count_used_slots() >= (is_urgent_job ? kSlotCount : kBackgroundSlotCount)) return;
    if (!is_below_transfer_limit(is_urgent_job)) return;
    // A transfer keeps segments alive on both servers. While clients write, concurrent large
    // transfers would only share the same remaining bandwidth, so they run one at a time.
    if (!is_urgent_job && context_.inbound_link.has_client_transfers() &&
        estimate_running_bytes() >= context_.limits.part_bytes) {
      return;
    }
    tasks_.spawn(run_transfer(replica));
  }
}

// An urgent transfer never waits for a background one.
bool CatchUp::is_below_transfer_limit(bool is_urgent_job) const {
  const auto is_counted = [&](const auto& entry) {
    return !is_urgent_job || jobs_.at(entry.first).is_urgent;
  };
  return !max_transfer_count_ ||
         std::cmp_less(std::ranges::count_if(running_jobs_, is_counted), *max_transfer_count_);
}

// Coded transfers compete at every member of their groups, and a timeout discards their progress.
// Without a decrease, overloaded sources would finish none of them.
void CatchUp::update_transfer_limit(ReplicaId replica, ServerId source, const Status& status) {
  if (status.is_ok() && max_transfer_count_) ++*max_transfer_count_;
  if (status.code() == ErrorCode::kTimeout && !context_.cluster.is_suspected(source) &&
      context_.cluster.find_coded_slot(replica.group)) {
    max_transfer_count_ = std::max<size_t>(running_jobs_.size() / 2, 1);
  }
}

bool CatchUp::is_urgent(ReplicaId replica) const {
  if (const Job* const job = find_or_null(jobs_, replica); job && job->was_evicted) return true;
  const auto count = finished_transfer_counts_.find(replica);
  return (count != finished_transfer_counts_.end() &&
          count->second >= kTransferCountBeforeUrgency) ||
         is_blocking_commit(replica);
}

// A server that has missed little gives the next commit a third copy if it fetches that at once.
// A longer urgent fetch would halve the rate of a checkpoint. A deferred copy is the exception,
// since the next commit needs it.
bool CatchUp::is_fetch_urgent(ReplicaId replica) const {
  const ContainerState* container = context_.cluster.find_container(replica.container);
  if (container == nullptr || is_urgent(replica)) return true;
  if (is_transferring(replica) ||
      !context_.is_replica_complete(*container, replica, container->outage_epoch)) {
    return false;
  }
  if (container->is_replication_deferred) return true;
  const uint64_t link_bytes = container->layout.data_count * commit_fetcher_.get_requested_bytes();
  return !context_.cluster.is_slow(context_.id) &&
         link_bytes <= context_.inbound_link.estimate_capacity_bytes(context_.settings.lag_timeout);
}

// The leader states it only after suspect_timeout of a seal.
bool CatchUp::is_blocking_commit(ReplicaId replica) const {
  const ContainerState* container = context_.cluster.find_container(replica.container);
  if (container == nullptr) return false;
  return count_peer_copies(replica.group) < kMinCopyCount ||
         (!container->seals.empty() &&
          std::ranges::binary_search(container->seals.begin()->second.awaited_groups(),
                                     replica.group.value));
}

// This only ranks transfers, so each server counts as a failure domain.
int CatchUp::count_peer_copies(GroupId group) const {
  CopySet copies(get_layout(context_.cluster.get_map(), group).data_count);
  for (const wire::Member& member : context_.cluster.get_group(group).members()) {
    const ServerId server(member.server());
    if (server == context_.id || member.is_learner() || context_.cluster.is_suspected(server))
      continue;
    copies.add_member(member.slot(), server.value);
  }
  return copies.count_copies();
}

std::vector<ServerId> CatchUp::list_sources(GroupId group) {
  // A source in another slot reads k fragments for each one that it sends. The last two components
  // spread a rebuild over the peers.
  const std::optional<uint32_t> slot = context_.cluster.find_slot(group);
  std::vector<std::tuple<bool, bool, bool, bool, ptrdiff_t, uint64_t, ServerId>> ranked_sources;
  for (const auto& member : context_.cluster.get_group(group).members()) {
    const ServerId server(member.server());
    if (server == context_.id) continue;
    const ptrdiff_t transfer_count = std::ranges::count_if(
        running_jobs_, [&](const auto& entry) { return jobs_.at(entry.first).source == server; });
    ranked_sources.emplace_back(context_.cluster.is_suspected(server), member.is_learner(),
                                member.slot() != slot, context_.cluster.is_slow(server),
                                transfer_count, context_.runtime.generate_random(), server);
  }
  std::ranges::sort(ranked_sources);
  std::vector<ServerId> sources;
  sources.reserve(ranked_sources.size());
  for (const auto& source : ranked_sources) sources.push_back(std::get<ServerId>(source));
  return sources;
}

// Fails with kCorruption if a source is damaged, else with kUnavailable if the cause is not local.
Task<Status> CatchUp::copy_from_any_source(ReplicaId replica) {
  Job& job = jobs_.at(replica);
  Status error(ErrorCode::kUnavailable, "no source has the replica");
  for (const ServerId source : list_sources(replica.group)) {
    job.source = source;
    const Status status = co_await copy_replica(replica, source);
    job.source.reset();
    update_transfer_limit(replica, source, status);
    running_jobs_.at(replica).reset();
    if (status.is_ok() || !context_.cluster.is_assigned(replica)) co_return status;
    context_.increment_metric("failed_transfers_total");
    context_.runtime.log(job.failure_count == 3 ? LogLevel::kWarning : LogLevel::kDebug,
                         "transfer of group {} of container {} from server {} failed: {}",
                         replica.group, replica.container, source, status.to_string());
    const bool is_local = status.code() == ErrorCode::kNoSpace ||
                          status.code() == ErrorCode::kIoError ||
                          status.code() == ErrorCode::kNotFound;
    // That source is intact, so it is no reason for a salvage.
    const bool is_evicted = status.code() == ErrorCode::kSnapshotReleased;
    job.was_evicted |= is_evicted;
    if (is_local || is_evicted) co_return status;
    if (status.code() == ErrorCode::kCorruption) error = status;
  }
  co_return error;
}

bool CatchUp::is_salvage_due(ReplicaId replica) const {
  const std::optional<Time>& salvage_time = jobs_.at(replica).salvage_time;
  const auto missing = context_.missing_data.find(replica);
  return (salvage_time && *salvage_time <= context_.runtime.get_time()) ||
         (missing != context_.missing_data.end() && missing->second.acceptance);
}

// Active time, so that a pause of this process is not multiplied.
Duration CatchUp::compute_pause(Duration start_time) {
  return std::max<Duration>(context_.settings.lag_timeout,
                            kSalvagePauseFactor * (clock_.get_time() - start_time));
}

Task<Status> CatchUp::salvage_replica(ReplicaId replica) {
  // A salvage uses pending batches only if one member has all of their epoch's.
  co_await commit_fetcher_.fetch_partial_commits(replica);
  const Duration start_time = clock_.get_time();
  const Result<Salvager::Copy> copy = co_await salvager_.salvage_replica(replica);
  jobs_.at(replica).salvage_time = context_.runtime.get_time() + compute_pause(start_time);
  CO_RETURN_IF_ERROR(copy);
  // The copy has the views that this server knew to be retained, so it needs no newer directive.
  wire::OpenTransferResponse transfer;
  transfer.set_through_epoch(copy->through_epoch);
  CO_RETURN_IF_ERROR(co_await install_transfer(replica, transfer, *copy->import));
  context_.increment_metric("salvaged_replicas_total");
  context_.runtime.log(
      LogLevel::kWarning,
      "group {} of container {} was rebuilt from the intact extents of its replicas", replica.group,
      replica.container);
  co_return Status();
}

// Unavailable members and lost data are reported as problems of their own.
void CatchUp::record_repair_error(ReplicaId replica, const Status& status) {
  const ErrorCode code = status.code();
  const bool is_disk_error =
      code == ErrorCode::kCorruption || code == ErrorCode::kIoError || code == ErrorCode::kNoSpace;
  Status& error = jobs_.at(replica).repair_error;
  if (is_disk_error && code != error.code()) {
    context_.runtime.log(LogLevel::kWarning, "repair of group {} of container {} failed: {}",
                         replica.group, replica.container, status.to_string());
  }
  error = is_disk_error ? status : Status();
  if (MissingData* const missing = find_or_null(context_.missing_data, replica)) {
    missing->report.set_has_repair_error(is_disk_error);
  }
}

Status CatchUp::get_repair_error(ReplicaId replica) const {
  const auto job = jobs_.find(replica);
  return job != jobs_.end() ? job->second.repair_error : Status();
}

Task<> CatchUp::run_fetch(ReplicaId replica) {
  const Status status = co_await commit_fetcher_.fetch_commits(replica);
  Job& job = jobs_.at(replica);
  if (status.is_ok() || status.code() == ErrorCode::kUnavailable) {
    // After a success the reconciler cancels the job, unless the batches do not match the digest.
    --job.remaining_fetch_count;
    job.retry_time = context_.runtime.get_time() + context_.settings.heartbeat_interval;
  } else {
    job.remaining_fetch_count = 0;
  }
  context_.increment_metric(status.is_ok() ? "commit_fetches_total"
                                           : "failed_commit_fetches_total");
  fetching_replicas_.erase(replica);
  needs_ranking_ = true;
  schedule_start();
  on_finish_(replica);
}

Task<> CatchUp::run_transfer(ReplicaId replica) {
  Job& job = jobs_.at(replica);
  running_jobs_[replica];
  const Duration start_time = clock_.get_time();
  Status status = co_await copy_from_any_source(replica);
  const Duration pause = compute_pause(start_time);
  if (std::exchange(job.has_received_part, false) && !status.is_ok()) {
    job.last_partial_transfer_time = context_.runtime.get_time();
    if (job.partial_transfer_count++ == 0)
      job.first_partial_transfer_time = job.last_partial_transfer_time;
  }
  job.has_damaged_source = status.code() == ErrorCode::kCorruption;
  if (job.has_damaged_source || status.code() == ErrorCode::kUnavailable) {
    // A source that only lags or restarts is usually ready soon.
    const Duration delay = job.has_damaged_source ? Duration() : context_.settings.lag_timeout;
    if (!job.salvage_time) job.salvage_time = context_.runtime.get_time() + delay;
    if (is_salvage_due(replica)) {
      status = co_await salvage_replica(replica);
      record_repair_error(replica, status);
    }
  } else {
    record_repair_error(replica, status);
    if (status.code() == ErrorCode::kNoSpace) {
      co_await release_obsolete_view(context_, peers_, replica);
    }
  }

  job.transfer_time = context_.runtime.get_time() + pause;
  const Duration backoff = Duration(context_.settings.heartbeat_interval) / 2 * ++job.failure_count;
  job.retry_time =
      context_.runtime.get_time() + std::min<Duration>(backoff, context_.settings.suspect_timeout);
  // A peer that was unreachable may have the batches.
  job.remaining_fetch_count = status.code() == ErrorCode::kUnavailable ? 1 : 0;
  if (status.is_ok()) {
    jobs_.erase(replica);
    context_.missing_data.erase(replica);
    ++finished_transfer_counts_[replica];
  }
  running_jobs_.erase(replica);
  schedule_start();
  on_finish_(replica);
}

// Finds the newest consecutive commits of which the replica has all batches.
void CatchUp::list_own_commits(ReplicaId replica, wire::OpenTransferRequest& request) {
  storage::CommitDigests& commits = jobs_.at(replica).own_commits;
  commits.clear();
  const ContainerState* container = context_.cluster.find_container(replica.container);
  if (container == nullptr) return;
  const wire::GroupHistory& history = container->get_history(replica.group);
  request.set_own_after_epoch(history.digest_floor());
  request.set_own_through_epoch(container->highest_committed_epoch);
  for (const wire::GroupHistory::Commit& commit : history.digests()) {
    commits[commit.epoch()] = decode_digest(commit.digest());
    if (context_.store.get_durable_digest(replica, commit.epoch()) == commits[commit.epoch()]) {
      continue;
    }
    commits.clear();
    request.set_own_after_epoch(commit.epoch());
  }
}

Task<Status> CatchUp::copy_replica(ReplicaId replica, ServerId source) {
  const Job& job = jobs_.at(replica);
  const storage::ReplicaState state = context_.store.get_replica_state(replica);
  const bool lacks_views = !context_.freed_views.check_replica(replica).is_ok();
  const EpochNumber after_epoch = state.is_damaged || lacks_views ? 0 : state.installed_through;
  const EpochNumber min_through_epoch = std::max(job.min_through_epoch, state.installed_through);
  wire::Message message;
  wire::OpenTransferRequest& request = *message.mutable_open_transfer();
  request.set_container(replica.container.value);
  request.set_group(replica.group.value);
  request.set_after_epoch(after_epoch);
  request.set_min_through_epoch(min_through_epoch);
  const std::optional<uint32_t> slot = context_.cluster.find_coded_slot(replica.group);
  if (slot) request.set_slot(*slot);
  list_own_commits(replica, request);
  const EpochNumber own_after_epoch = request.own_after_epoch();
  const Response response =
      co_await peers_.call_peer(source, std::move(message), PeerClient::FailurePolicy::kFailFast);
  CO_RETURN_IF_ERROR(response);

  const wire::OpenTransferResponse& transfer = response->message.open_transfer_response();
  if ((transfer.after_epoch() != 0 && transfer.after_epoch() != after_epoch) ||
      transfer.through_epoch() < min_through_epoch || transfer.through_epoch() == 0) {
    co_return make_error(ErrorCode::kCorruption, "received epochs ({}, {}]; expected ({}, {}]",
                         transfer.after_epoch(), transfer.through_epoch(), after_epoch,
                         min_through_epoch);
  }
  if (transfer.omitted_after_epoch() < own_after_epoch) {
    co_return make_error(ErrorCode::kCorruption,
                         "omitted_after_epoch {} is below own_after_epoch {}",
                         transfer.omitted_after_epoch(), own_after_epoch);
  }
  running_jobs_.at(replica) = transfer.estimated_bytes();
  ++opened_count_;
  opened_bytes_ += transfer.estimated_bytes();

  if (transfer.omitted_after_epoch() < transfer.through_epoch()) {
    context_.increment_metric("transfers_with_omitted_epochs_total");
  }

  // Most replicas need only one transfer, so its backlog holds no more space than a repetition.
  const std::optional<uint64_t> max_held_bytes = finished_transfer_counts_.contains(replica)
                                                     ? std::nullopt
                                                     : std::optional(transfer.estimated_bytes());
  const auto backlog =
      backlogs_.try_emplace(replica, context_, commit_fetcher_, replica, max_held_bytes).first;
  const Status status = co_await backlog->second.run_transfer(
      complete_transfer(replica, source, transfer, slot), transfer.through_epoch());
  backlogs_.erase(backlog);
  if (status.is_ok() && lacks_views) context_.freed_views.erase_replica(replica);
  co_return status;
}

Task<Status> CatchUp::complete_transfer(ReplicaId replica, ServerId source,
                                        const wire::OpenTransferResponse& transfer,
                                        std::optional<uint32_t> slot) {
  // A later change of the slot drops the replica, which fails the import.
  if (slot != context_.cluster.find_coded_slot(replica.group))
    co_return make_removed_error(replica);
  const std::unique_ptr<storage::Import> target = context_.store.open_import(
      replica,
      {transfer.after_epoch(), transfer.through_epoch(), transfer.tombstone_horizon(),
       transfer.omitted_after_epoch(), slot, transfer.loss_count()},
      jobs_.at(replica).own_commits);
  const Result<wire::ReadTransferResponse> last_part =
      co_await receive_parts(replica, source, transfer.transfer_id(), *target);
  if (!last_part.is_ok()) {
    std::ignore = peers_.call_peer(source, make_transfer_cancellation(transfer.transfer_id()),
                                   PeerClient::FailurePolicy::kFailFast);
    co_return last_part.status();
  }
  CO_RETURN_IF_ERROR(co_await check_source_views(replica.container, *last_part));
  co_return co_await install_transfer(replica, transfer, *target);
}

Task<Result<wire::ReadTransferResponse>> CatchUp::receive_parts(ReplicaId replica, ServerId source,
                                                                uint64_t transfer_id,
                                                                storage::Import& target) {
  PartStream stream(scheduler_, {source, transfer_id, PeerClient::FailurePolicy::kTolerateStall,
                                 [this, replica] { return jobs_.at(replica).is_urgent; },
                                 [transfer_id](uint64_t part_index, size_t max_bytes) {
                                   return make_part_request(transfer_id, part_index, max_bytes);
                                 },
                                 running_jobs_.at(replica).value_or(0)});
  while (context_.cluster.is_assigned(replica)) {
    Response response = co_await stream.read_part();
    CO_RETURN_IF_ERROR(response);
    const wire::ReadTransferResponse& part = response->message.read_transfer_response();
    if (part.is_last()) co_return part;
    CO_RETURN_IF_ERROR(co_await add_part(replica, std::move(response->payload), target));
  }
  co_return make_removed_error(replica);
}

Task<Status> CatchUp::add_part(ReplicaId replica, Buffer part, storage::Import& target) {
  const size_t part_bytes = part.size();
  if (part_bytes == 0) co_return Status(ErrorCode::kCorruption, "a transfer part is empty");
  jobs_.at(replica).has_received_part = true;
  CO_RETURN_IF_ERROR(co_await target.add_part(std::move(part)));

  std::optional<uint64_t>& remaining_bytes = running_jobs_.at(replica);
  remaining_bytes = std::max<uint64_t>(remaining_bytes.value_or(0), part_bytes) - part_bytes;
  context_.fetched_bytes += part_bytes;
  ++context_.progress_counter;
  context_.increment_metric("transferred_bytes_total", part_bytes);
  co_return Status();
}

// This server must not serve a view that the source has merged away.
Task<Status> CatchUp::check_source_views(ContainerId id,
                                         const wire::ReadTransferResponse& last_part) {
  const uint64_t log_index = last_part.log_index();
  context_.awaited_log_index = std::max(context_.awaited_log_index, log_index);
  const auto is_current = [&] { return context_.cluster.get_log_index() >= log_index; };
  if (!is_current()) context_.increment_metric("transfers_waiting_for_directive_total");
  if (!co_await context_.wait_until(is_current, context_.timeouts.peer_call)) {
    co_return make_error(ErrorCode::kUnavailable, "no directive with log_index {} arrived",
                         log_index);
  }
  // Log indexes are not comparable if the log has lost entries that either server has applied.
  const auto& source_epochs = last_part.retained_epochs();
  const EpochNumber last_epoch = source_epochs.empty() ? kMaxEpoch : *source_epochs.rbegin();
  const ContainerState* const container = context_.cluster.find_container(id);
  if (container == nullptr) co_return Status();
  for (const EpochNumber epoch : container->retained_epochs) {
    if (epoch > last_epoch || std::ranges::binary_search(source_epochs, epoch)) continue;
    co_return make_error(ErrorCode::kUnavailable, "the source has released the retained epoch {}",
                         epoch);
  }
  co_return Status();
}

Task<Status> CatchUp::install_transfer(ReplicaId replica,
                                       const wire::OpenTransferResponse& transfer,
                                       storage::Import& target) {
  if (!context_.cluster.is_assigned(replica)) co_return make_removed_error(replica);
  for (Status status = co_await target.install(); !status.is_ok();) {
    const storage::ReplicaState state = context_.store.get_replica_state(replica);
    if (state.is_damaged || state.installed_through != transfer.through_epoch()) co_return status;
    // It is visible but not durable. The replica must not certify, so the job keeps running.
    context_.increment_metric("transfer_flush_retries_total");
    record_repair_error(replica, status);
    co_await context_.runtime.sleep_for(context_.settings.heartbeat_interval);
    status = co_await context_.store.flush_all();
  }
  ++context_.progress_counter;
  context_.increment_metric(transfer.after_epoch() == 0 ? "full_transfers_total"
                                                        : "incremental_transfers_total");
  co_return Status();
}

}  // namespace epochstore::server
