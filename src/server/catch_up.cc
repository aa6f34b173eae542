#include "server/catch_up.h"

#include <algorithm>
#include <deque>
#include <tuple>

#include "server/transfer_requests.h"

namespace epochstore::server {
namespace {

constexpr size_t kMaxBackgroundTransferCount = 4;
// The other slots are reserved for urgent transfers.
constexpr size_t kMaxTransferCount = 8;
constexpr size_t kPipelineDepth = 3;
// While clients write, background transfers move one part at a time and then pause for this
// multiple of its duration. Unlike a byte rate, that needs no estimate of the disk's bandwidth.
constexpr uint64_t kThrottlePauseFactor = 15;
constexpr int64_t kMaxPauseHalvingCount = 3;  // The writers keep half of the time.
// The pauses for the first parts of a transfer follow its end, when it no longer keeps segments
// alive on both servers.
constexpr uint64_t kBurstPartCount = 16;
// A replica that is still behind after this many transfers gains nothing on the commits at the
// throttled rate.
constexpr uint32_t kMaxThrottledTransferCount = 2;
// A failed salvage has read every copy, and is followed by this multiple of its duration.
constexpr int kSalvagePauseFactor = 4;

Status make_removed_error(ReplicaId replica) {
  return make_error(ErrorCode::kConflict, "group {} of container {} is no longer assigned",
                    replica.group, replica.container);
}

}  // namespace

void CatchUp::request_transfer(ReplicaId replica, EpochNumber min_through_epoch) {
  if (is_transferring(replica)) return;
  const auto [entry, is_new] = jobs_.try_emplace(replica);
  entry->second.min_through_epoch = min_through_epoch;
  if (!is_new && entry->second.is_urgent == is_urgent(replica)) return;
  needs_ranking_ = true;
  schedule_start();
}

void CatchUp::cancel_transfer(ReplicaId replica) {
  if (is_transferring(replica)) return;
  jobs_.erase(replica);
  finished_transfer_counts_.erase(replica);
  context_.missing_data.erase(replica);
}

bool CatchUp::have_clients_written() const {
  return context_.client_write_bytes - client_write_bytes_at_tick_ >=
         context_.limits.part_bytes / 32;
}

bool CatchUp::is_throttled() const {
  return have_clients_written() || context_.runtime.get_time() < throttle_end_time_;
}

// Writers that never pause must not keep groups at two copies for long, so the factor halves for
// each rebuild_delay in which transfers have been throttled without a break.
uint64_t CatchUp::get_pause_factor() const {
  const int64_t period_count = (context_.runtime.get_time() - throttle_start_time_) /
                               std::max<Duration>(context_.settings.rebuild_delay, Duration(1));
  return kThrottlePauseFactor >> std::min<int64_t>(period_count, kMaxPauseHalvingCount);
}

void CatchUp::handle_tick() {
  if (jobs_.empty() || !is_throttled()) throttle_start_time_ = context_.runtime.get_time();
  if (have_clients_written()) {
    throttle_end_time_ = context_.runtime.get_time() + 3 * context_.settings.heartbeat_interval;
  }
  client_write_bytes_at_tick_ = context_.client_write_bytes;
  if (jobs_.empty()) opened_count_ = opened_bytes_ = 0;
  observe_seals();
  needs_ranking_ = true;
  start_transfers();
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

uint64_t CatchUp::estimate_remaining_bytes() const {
  return (jobs_.size() - running_jobs_.size()) * estimate_job_bytes() + estimate_running_bytes();
}

void CatchUp::schedule_start() {
  if (start_timer_) return;
  start_timer_ = context_.runtime.start_timer({}, [this] {
    start_timer_.reset();
    start_transfers();
  });
}

void CatchUp::pause_transfers(Duration duration) {
  if (duration == Duration::zero()) return;
  pause_timer_ = context_.runtime.start_timer(duration, [this] {
    pause_timer_.reset();
    start_transfers();
  });
}

bool CatchUp::is_pause_due() const {
  return pause_timer_ || std::ranges::any_of(running_jobs_, [&](const auto& entry) {
           return jobs_.at(entry.first).deferred_pause != Duration::zero();
         });
}

void CatchUp::rank_jobs() {
  std::erase_if(jobs_, [&](const auto& entry) {
    return !is_transferring(entry.first) && !context_.cluster.is_assigned(entry.first);
  });
  const auto is_unassigned = [&](const auto& entry) {
    return !context_.cluster.is_assigned(entry.first);
  };
  std::erase_if(finished_transfer_counts_, is_unassigned);
  std::erase_if(context_.missing_data, is_unassigned);
  const Time now = context_.runtime.get_time();
  std::vector<std::tuple<bool, size_t, uint32_t, ReplicaId>> ranks;
  for (auto& [replica, job] : jobs_) {
    job.is_urgent = is_urgent(replica);
    if (is_transferring(replica) || job.retry_time > now) continue;
    // Each attempt would read the source up to its damage again.
    if (job.has_damaged_source && !is_salvage_due(replica)) continue;
    ranks.emplace_back(!job.is_urgent, count_healthy_peers(replica.group), job.failure_count,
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
    if (running_jobs_.size() >= (is_urgent_job ? kMaxTransferCount : kMaxBackgroundTransferCount)) {
      return;
    }
    // Throttled transfers share one rate. Each keeps segments alive on both servers while it runs,
    // so large ones run one after another.
    if (!is_urgent_job && is_throttled() &&
        (is_pause_due() || estimate_running_bytes() >= context_.limits.part_bytes)) {
      return;
    }
    tasks_.spawn(run_job(replica));
  }
}

void CatchUp::observe_seals() {
  const auto previous_seals = std::exchange(lowest_seals_, {});
  if (jobs_.empty()) return;
  for (const auto& [id, container] : context_.cluster.get_containers()) {
    if (container.seals.empty()) continue;
    const ObservedSeal seal{container.seals.begin()->first, context_.runtime.get_time()};
    const auto previous = previous_seals.find(id);
    const bool is_known = previous != previous_seals.end() && previous->second.epoch == seal.epoch;
    lowest_seals_[id] = is_known ? previous->second : seal;
  }
}

bool CatchUp::is_urgent(ReplicaId replica) const {
  const auto count = finished_transfer_counts_.find(replica);
  return (count != finished_transfer_counts_.end() &&
          count->second >= kMaxThrottledTransferCount) ||
         is_blocking_commit(replica);
}

// Two healthy peers normally certify without this replica, and then a transfer at full speed only
// slows their flush. If they do not, for a reason that this server cannot see, the seal gets old.
bool CatchUp::is_blocking_commit(ReplicaId replica) const {
  const ContainerState* container = context_.cluster.find_container(replica.container);
  if (container == nullptr || container->seals.empty()) return false;
  if (count_healthy_peers(replica.group) < 2) return true;
  const auto seal = lowest_seals_.find(replica.container);
  return seal != lowest_seals_.end() &&
         context_.runtime.get_time() - seal->second.time >= context_.settings.suspect_timeout;
}

size_t CatchUp::count_healthy_peers(GroupId group) const {
  const auto& members = context_.cluster.get_map().groups(static_cast<int>(group.value)).members();
  return static_cast<size_t>(std::ranges::count_if(members, [&](const wire::Member& member) {
    const ServerId server(member.server());
    return server != context_.id && !member.is_learner() && !context_.cluster.is_suspected(server);
  }));
}

std::vector<ServerId> CatchUp::list_sources(GroupId group) {
  // The random component spreads a rebuild over the peers.
  std::vector<std::tuple<bool, bool, uint64_t, ServerId>> ranked_sources;
  for (const auto& member :
       context_.cluster.get_map().groups(static_cast<int>(group.value)).members()) {
    const ServerId server(member.server());
    if (server == context_.id) continue;
    ranked_sources.emplace_back(context_.cluster.is_suspected(server), member.is_learner(),
                                context_.runtime.generate_random(), server);
  }
  std::ranges::sort(ranked_sources);
  std::vector<ServerId> sources;
  sources.reserve(ranked_sources.size());
  for (const auto& source : ranked_sources) sources.push_back(std::get<ServerId>(source));
  return sources;
}

// Fails with kCorruption if a source is damaged, else with kUnavailable if the cause is not local.
Task<Status> CatchUp::copy_from_any_source(ReplicaId replica) {
  const Job& job = jobs_.at(replica);
  Status error(ErrorCode::kUnavailable, "no source has the replica");
  for (const ServerId source : list_sources(replica.group)) {
    const Status status = co_await copy_replica(replica, source);
    running_jobs_.at(replica).reset();
    if (status.is_ok() || !context_.cluster.is_assigned(replica)) co_return status;
    context_.increment_metric("failed_transfers_total");
    context_.runtime.log(job.failure_count == 3 ? LogLevel::kWarning : LogLevel::kDebug,
                         "transfer of group {} of container {} from server {} failed: {}",
                         replica.group, replica.container, source, status.to_string());
    const bool is_local = status.code() == ErrorCode::kNoSpace ||
                          status.code() == ErrorCode::kIoError ||
                          status.code() == ErrorCode::kNotFound;
    if (is_local) co_return status;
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

Task<Status> CatchUp::salvage_replica(ReplicaId replica) {
  const Time start_time = context_.runtime.get_time();
  const Result<Salvager::Copy> copy = co_await salvager_.salvage_replica(replica);
  const Time now = context_.runtime.get_time();
  jobs_.at(replica).salvage_time =
      now +
      std::max<Duration>(context_.settings.lag_timeout, kSalvagePauseFactor * (now - start_time));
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

Task<> CatchUp::run_job(ReplicaId replica) {
  Job& job = jobs_.at(replica);
  running_jobs_[replica];
  Status status = co_await copy_from_any_source(replica);
  job.has_damaged_source = status.code() == ErrorCode::kCorruption;
  if (job.has_damaged_source || status.code() == ErrorCode::kUnavailable) {
    // A source that only lags or restarts is usually ready soon.
    const Duration delay = job.has_damaged_source ? Duration() : context_.settings.lag_timeout;
    if (!job.salvage_time) job.salvage_time = context_.runtime.get_time() + delay;
    if (is_salvage_due(replica)) status = co_await salvage_replica(replica);
  }

  pause_transfers(std::exchange(job.deferred_pause, {}));
  const Duration backoff = Duration(context_.settings.heartbeat_interval) / 2 * ++job.failure_count;
  job.retry_time =
      context_.runtime.get_time() + std::min<Duration>(backoff, context_.settings.suspect_timeout);
  if (status.is_ok()) {
    jobs_.erase(replica);
    context_.missing_data.erase(replica);
    ++finished_transfer_counts_[replica];
  }
  running_jobs_.erase(replica);
  schedule_start();
  on_finish_(replica);
}

Task<Status> CatchUp::copy_replica(ReplicaId replica, ServerId source) {
  const Job& job = jobs_.at(replica);
  const storage::ReplicaState state = context_.store.get_replica_state(replica);
  const EpochNumber after_epoch = state.is_damaged ? 0 : state.installed_through;
  const EpochNumber min_through_epoch = std::max(job.min_through_epoch, state.installed_through);
  wire::Message message;
  wire::OpenTransferRequest& request = *message.mutable_open_transfer();
  request.set_container(replica.container.value);
  request.set_group(replica.group.value);
  request.set_after_epoch(after_epoch);
  request.set_min_through_epoch(min_through_epoch);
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
  running_jobs_.at(replica) = transfer.estimated_bytes();
  ++opened_count_;
  opened_bytes_ += transfer.estimated_bytes();

  const std::unique_ptr<storage::Import> target = context_.store.open_import(
      replica, {transfer.after_epoch(), transfer.through_epoch(), transfer.tombstone_horizon()});
  const Status status = co_await receive_parts(replica, source, transfer.transfer_id(), *target);
  if (!status.is_ok()) {
    std::ignore = peers_.call_peer(source, make_transfer_cancellation(transfer.transfer_id()),
                                   PeerClient::FailurePolicy::kFailFast);
    co_return status;
  }
  co_return co_await install_transfer(replica, transfer, *target);
}

Task<Status> CatchUp::receive_parts(ReplicaId replica, ServerId source, uint64_t transfer_id,
                                    storage::Import& target) {
  Runtime& runtime = context_.runtime;
  std::deque<Completion<Response>> calls;
  uint64_t next_part_index = 0;
  const size_t max_part_bytes = context_.limits.part_bytes;
  size_t expected_bytes = running_jobs_.at(replica).value_or(max_part_bytes);
  while (context_.cluster.is_assigned(replica)) {
    std::optional<Semaphore::Permit> throttle;
    const auto should_throttle = [&] { return is_throttled() && !is_urgent(replica); };
    if (should_throttle()) throttle.emplace(co_await throttle_.acquire_permit(expected_bytes));
    const Time start_time = runtime.get_time();
    while (calls.size() < (throttle ? 1 : kPipelineDepth)) {
      calls.push_back(peers_.call_peer(source, make_part_request(transfer_id, next_part_index++),
                                       PeerClient::FailurePolicy::kTolerateStall));
    }
    const Result<size_t> part_bytes = co_await add_part(replica, std::move(calls.front()), target);
    calls.pop_front();
    CO_RETURN_IF_ERROR(part_bytes);
    if (*part_bytes == 0) co_return Status();
    expected_bytes = 2 * *part_bytes;
    if (throttle && should_throttle()) {
      context_.increment_metric("throttled_transfer_parts_total");
      // A small part's duration is mostly latency, which takes no bandwidth from the writers.
      const uint64_t max_factor = get_pause_factor();
      const uint64_t factor = std::min((max_factor + 1) * *part_bytes / max_part_bytes, max_factor);
      const Duration pause = std::min<Duration>(factor * (runtime.get_time() - start_time),
                                                context_.settings.suspect_timeout);
      if (next_part_index <= kBurstPartCount) {
        jobs_.at(replica).deferred_pause += pause;
      } else {
        co_await runtime.sleep_for(pause);
      }
    }
  }
  co_return make_removed_error(replica);
}

// Returns the size of the part, which is 0 if the transfer has ended.
Task<Result<size_t>> CatchUp::add_part(ReplicaId replica, Completion<Response> call,
                                       storage::Import& target) {
  Response response = co_await call;
  CO_RETURN_IF_ERROR(response);
  if (response->message.read_transfer_response().is_last()) co_return size_t{0};
  const size_t part_bytes = response->payload.size();
  if (part_bytes == 0) co_return Status(ErrorCode::kCorruption, "a transfer part is empty");
  CO_RETURN_IF_ERROR(co_await target.add_part(std::move(response->payload)));

  std::optional<uint64_t>& remaining_bytes = running_jobs_.at(replica);
  remaining_bytes = std::max<uint64_t>(remaining_bytes.value_or(0), part_bytes) - part_bytes;
  transferred_bytes_ += part_bytes;
  ++context_.progress_counter;
  context_.increment_metric("transferred_bytes_total", part_bytes);
  co_return part_bytes;
}

Task<Status> CatchUp::install_transfer(ReplicaId replica,
                                       const wire::OpenTransferResponse& transfer,
                                       storage::Import& target) {
  // With an older retained set this server would serve views that the source has merged away.
  const auto is_current = [&] { return context_.cluster.get_log_index() >= transfer.log_index(); };
  if (!is_current()) context_.increment_metric("transfers_waiting_for_directive_total");
  if (!co_await context_.wait_until(is_current, context_.limits.peer_timeout)) {
    co_return make_error(ErrorCode::kUnavailable, "no directive with log_index {} arrived",
                         transfer.log_index());
  }
  if (!context_.cluster.is_assigned(replica)) co_return make_removed_error(replica);
  for (Status status = co_await target.install(); !status.is_ok();) {
    const storage::ReplicaState state = context_.store.get_replica_state(replica);
    if (state.is_damaged || state.installed_through != transfer.through_epoch()) co_return status;
    // It is visible but not durable. The replica must not certify, so the job keeps running.
    context_.increment_metric("transfer_flush_retries_total");
    co_await context_.runtime.sleep_for(context_.settings.heartbeat_interval);
    status = co_await context_.store.flush_all();
  }
  ++context_.progress_counter;
  context_.increment_metric(transfer.after_epoch() == 0 ? "full_transfers_total"
                                                        : "incremental_transfers_total");
  co_return Status();
}

}  // namespace epochstore::server
