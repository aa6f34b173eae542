#include "client/epoch/epoch_tracker.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "client/session/active_run.h"
#include "common/error.h"
#include "common/lookup.h"
#include "epochstore/limits.h"
#include "protocol/cluster_version.h"
#include "protocol/data/catalog.h"

namespace epochstore::client {
namespace {

// How long a finish waits to share a request with those of this client's other ranks.
constexpr Duration kFinishDelay = std::chrono::milliseconds(10);
constexpr Duration kRefusalRetryDelay = std::chrono::seconds(1);
constexpr size_t kMaxReasonBytes = 1024;

bool is_committed(const EpochSession& session) {
  return session.outcome && session.outcome->is_ok();
}

void report_unknown_outcome(EpochSession& session, const Status& cause) {
  session.last_unreachable_error =
      make_error(ErrorCode::kTimeout, "the outcome of epoch {} is unknown: {}", session.epoch,
                 cause.message());
  session.on_change.notify_all();
}

// The abort reason names the first rank.
std::string describe_other_ranks(const wire::EpochInfo& info) {
  std::vector<std::string> ranks;
  for (int index = 1; index < info.ranks_size(); ++index) {
    const wire::EpochInfo::Rank& rank = info.ranks(index);
    ranks.push_back(rank.host().empty() ? fmt::format("rank {}", rank.rank())
                                        : fmt::format("rank {} on {}, pid {}", rank.rank(),
                                                      quote_text(rank.host()), rank.pid()));
  }
  if (info.rank_count() > ranks.size() + 1) {
    ranks.push_back(fmt::format("{} more ranks", info.rank_count() - ranks.size() - 1));
  }
  return ranks.empty() ? "" : fmt::format(" ({})", fmt::join(ranks, "; "));
}

Duration decode_writer_timeout(uint64_t timeout_ms) {
  return std::chrono::milliseconds(
      std::clamp<uint64_t>(timeout_ms, 1, std::numeric_limits<uint32_t>::max()));
}

// The coordinator knows items only by their hashes.
std::string describe_conflicting_item(const EpochSession& session, const wire::EpochInfo& info) {
  const wire::EpochInfo::Conflict& conflict = info.conflict();
  if (!conflict.has_object()) return "";
  std::string object = "the container";
  if (conflict.object() != WriteSet::hash_object("")) {
    const std::optional<std::string> name = session.catalog.find_name(conflict.object());
    if (!name) return "";
    object = "object " + quote_text(*name);
  }
  const std::string* part_name = find_or_null(session.part_names, conflict.part());
  if (!part_name) return fmt::format(" (the item is {})", object);
  return fmt::format(" (the item is {} {} of {})",
                     WriteSet::is_attribute(conflict.part()) ? "attribute" : "key",
                     quote_text(*part_name), object);
}

wire::JoinEpochRequest::Run encode_run(const CallerState& caller,
                                       std::span<const EpochOptions> options) {
  wire::JoinEpochRequest::Run run;
  run.set_owner_generation(options.front().owner_generation);
  run.set_queried_epoch(caller.queried_epoch);
  run.set_yields_to_active_run(std::ranges::any_of(options, &EpochOptions::yields_to_active_run));
  run.set_is_separate(std::ranges::any_of(options, &EpochOptions::is_separate_run));
  return run;
}

void encode_condition(const EpochOptions& options, wire::JoinEpochRequest::Rank& entry) {
  if (options.read_epoch) entry.set_read_epoch(*options.read_epoch);
  if (options.base_epoch) entry.set_base_epoch(*options.base_epoch);
  if (options.overwrite) entry.set_overwrite(true);
  if (options.independent) entry.set_independent(true);
  // The program may have computed its updates from those of an epoch that is still undecided.
  if (const EpochNumber epoch = std::max(entry.read_epoch(), entry.base_epoch()); epoch != 0) {
    entry.add_dependencies(epoch);
    entry.add_dependency_open_unix_ms(0);
  }
}

Result<CommitResult> decode_outcome(const EpochSession& session, const Response& response) {
  const EpochNumber epoch = session.epoch;
  RETURN_IF_ERROR(response);
  const wire::EpochInfo& info = response->message.epoch_info();
  if (info.state() == wire::EpochInfo::COMMITTED) return CommitResult{epoch, info.min_copy_count()};
  if (info.state() == wire::EpochInfo::ABORTED) {
    return make_error(info.is_fenced() ? ErrorCode::kFenced : ErrorCode::kEpochAborted,
                      "epoch {} was aborted: {}{}{}", epoch, escape_message(info.detail()),
                      describe_other_ranks(info), describe_conflicting_item(session, info));
  }
  return make_error(ErrorCode::kTimeout, "the outcome of epoch {} is no longer recorded", epoch);
}

bool precedes_takeover(const RankSession& rank, const CallerState& caller) {
  return rank.takeover_count < caller.takeover_count && !caller.is_takeover_abandoned;
}

// Drops what later epochs of `rank` need not depend on, and returns the rest.
EpochTracker::Ranks& prune_history(CallerState& caller, uint32_t rank) {
  EpochTracker::Ranks& history = caller.rank_histories[rank];
  // A committed independent epoch replaces whatever happened before it.
  EpochNumber independent_epoch = 0;
  for (const auto& earlier : history) {
    if (earlier->is_independent && is_committed(*earlier->epoch)) {
      independent_epoch = std::max(independent_epoch, earlier->epoch->epoch);
    }
  }
  std::erase_if(history, [&](const auto& earlier) {
    return earlier->is_outcome_observed || is_committed(*earlier->epoch) ||
           earlier->epoch->epoch < independent_epoch;
  });
  std::ranges::sort(history, {}, [](const auto& earlier) { return earlier->epoch->epoch; });
  return history;
}

// A program that ignores the results of its commits would otherwise not notice that it stores
// nothing. This also fails a join that is independent, but only once.
Status report_unobserved_conflict(CallerState& caller, std::span<const EpochOptions> options) {
  Status status;
  for (const EpochOptions& rank : options) {
    for (const auto& earlier : prune_history(caller, rank.rank)) {
      const EpochSession& session = *earlier->epoch;
      if (!session.has_conflict || precedes_takeover(*earlier, caller)) continue;
      if (std::exchange(earlier->is_conflict_reported, true)) continue;
      status = make_error(ErrorCode::kEpochAborted, "rank {} has not observed that {}", rank.rank,
                          session.outcome.value().status().message());
    }
  }
  return status;
}

// A join names only the lower epochs that were open before it began. The finish names the others.
void add_late_dependencies(const std::shared_ptr<RankSession>& joined,
                           const EpochTracker::Ranks& history) {
  for (const auto& other : history) {
    const auto [lower, higher] =
        std::ranges::minmax(joined, other, {}, [](const auto& rank) { return rank->epoch->epoch; });
    if (lower->epoch->epoch == higher->epoch->epoch || higher->is_independent ||
        higher->is_commit_called || lower->takeover_count != higher->takeover_count) {
      continue;
    }
    if (!higher->dependencies.add_epoch(lower->epoch)) continue;
    wire::FinishEpochRequest::Dependency& dependency = higher->late_dependencies.emplace_back();
    dependency.set_epoch(lower->epoch->epoch);
    *dependency.mutable_origin() = lower->epoch->origin;
  }
}

// The dependency is not cleared here: a retry loop would then commit on the updates that vanished.
Status explain_join_error(const Status& error, const EpochTracker::Ranks& ranks) {
  if (error.code() != ErrorCode::kEpochAborted) return error;
  for (const auto& rank : ranks) {
    for (const auto& dependency : rank->dependencies.list_epochs()) {
      if (!dependency->outcome || dependency->outcome->is_ok()) continue;
      return make_error(error.code(),
                        "{}; rank {} has not observed the outcome of epoch {}: wait for the result "
                        "of its commit, or open an independent epoch",
                        error.message(), rank->rank, dependency->epoch);
    }
  }
  return error;
}

void record_part_names(const RankWrites& writes, EpochSession& session) {
  if (session.outcome) return;
  session.part_names.insert(writes.get_part_names().begin(), writes.get_part_names().end());
}

wire::WriteCost encode_cost(const RankSession& rank) {
  wire::WriteCost cost;
  cost.set_logical_bytes(rank.logical_bytes);
  cost.set_stored_bytes(rank.stored_bytes);
  cost.set_server_wait_ms((rank.server_wait_time + (rank.acknowledgement_time - rank.flush_time)) /
                          std::chrono::milliseconds(1));
  return cost;
}

wire::Message make_abort_request(ContainerId container, EpochNumber epoch,
                                 const wire::EpochOrigin& origin, uint32_t rank, uint64_t session,
                                 std::string reason) {
  wire::Message request;
  wire::AbortEpochRequest& abort = *request.mutable_abort_epoch();
  abort.set_container(container.value);
  abort.set_epoch(epoch);
  *abort.mutable_origin() = origin;
  abort.set_rank(rank);
  abort.set_session(session);
  reason.resize(std::min(reason.size(), kMaxReasonBytes));
  abort.set_reason(std::move(reason));
  return request;
}

}  // namespace

struct EpochTracker::Join {
  std::shared_ptr<ContainerState> container;
  std::shared_ptr<CallerState> caller;
  EpochNumber epoch = 0;
  Ranks ranks;
  Callback<Status> on_result;
  wire::EpochOrigin origin;
  bool is_abandoned = false;  // The caller has stopped waiting.
};

Task<Result<EpochTracker::Ranks>> EpochTracker::join_epoch(
    std::shared_ptr<ContainerState> container, std::shared_ptr<CallerState> caller,
    EpochNumber epoch, std::span<const EpochOptions> options) {
  CO_RETURN_IF_ERROR(report_unobserved_conflict(*caller, options));
  Completion<Status> completion;
  const auto join = std::make_shared<Join>(Join{.container = std::move(container),
                                                .caller = std::move(caller),
                                                .epoch = epoch,
                                                .on_result = completion.make_callback()});
  const absl::Cleanup stop_waiting = [&] { join->is_abandoned = true; };
  cleanup_.spawn(run_join(join, prepare_join(*join, options)));
  CO_RETURN_IF_ERROR(co_await completion);
  co_return join->ranks;
}

void EpochTracker::start_run(ContainerId container, uint64_t writer_timeout_ms) {
  active_run_timeouts_[container] = decode_writer_timeout(writer_timeout_ms);
  update_lease_timeout();
}

void EpochTracker::forget_run(ContainerId container) {
  if (active_run_timeouts_.erase(container) != 0) update_lease_timeout();
}

wire::Message EpochTracker::prepare_join(Join& join, std::span<const EpochOptions> options) {
  wire::Message request;
  wire::JoinEpochRequest& body = *request.mutable_join_epoch();
  body.set_container(join.container->id.value);
  body.set_epoch(join.epoch);
  body.set_rebuild_id(join.container->rebuild_id);
  join.origin.set_rebuild_id(join.container->rebuild_id);
  body.set_run_id(options.front().run_id);
  body.set_writer_count(options.front().writer_count);
  if (const auto& timeout = options.front().writer_timeout) {
    body.set_writer_timeout_ms(static_cast<uint64_t>(timeout->count()));
  }
  *body.mutable_process() = options_.process;
  *body.mutable_run() = encode_run(*join.caller, options);

  for (const EpochOptions& rank_options : options) {
    const auto rank =
        std::make_shared<RankSession>(rank_options.rank, runtime_.generate_random() | 1,
                                      rank_options.independent, rank_options.writer_count);
    rank->takeover_count = join.caller->takeover_count;
    wire::JoinEpochRequest::Rank& entry = *body.add_ranks();
    entry.set_rank(rank->rank);
    entry.set_session(rank->id);
    encode_condition(rank_options, entry);
    for (const auto& earlier : prune_history(*join.caller, rank->rank)) {
      if (precedes_takeover(*earlier, *join.caller)) continue;
      if (rank->is_independent || earlier->epoch->epoch >= join.epoch) break;
      entry.add_dependencies(earlier->epoch->epoch);
      entry.add_dependency_open_unix_ms(earlier->epoch->origin.open_unix_ms());
      rank->dependencies.add_epoch(earlier->epoch);
    }
    join.ranks.push_back(rank);
  }
  return request;
}

Task<> EpochTracker::run_join(std::shared_ptr<Join> join, wire::Message request) {
  const Response response = co_await call_with_liveness_check(
      runtime_, options_, monitor_, std::move(request), join->is_abandoned);
  const bool may_have_joined = response.is_ok() || response.status().code() == ErrorCode::kTimeout;
  if (response.is_ok() && !join->is_abandoned) {
    const wire::JoinEpochResponse& body = response->message.join_epoch_response();
    join->origin.set_open_unix_ms(body.open_unix_ms());
    *join->origin.mutable_opening_position() = body.opening_position();
    if (body.has_accepted_loss()) join->container->has_accepted_loss = true;
    join->container->observe_epoch(body.highest_committed_epoch(), body);
    join->container->allows_rotated_cells = allows_protocol_9(monitor_.get_map());
    const std::shared_ptr<EpochSession> session = open_session(*join);
    session->writer_timeout = decode_writer_timeout(body.writer_timeout_ms());
    if (body.progress_timeout_ms() != 0) {  // Heartbeats report the progress too.
      session->writer_timeout =
          std::min(session->writer_timeout, decode_writer_timeout(body.progress_timeout_ms()));
    }
    if (body.is_active_process()) {
      active_run_timeouts_[join->container->id] = session->writer_timeout;
    } else {
      active_run_timeouts_.erase(join->container->id);
    }
    session->min_map_version = body.map_version();
    if (body.has_deferral()) session->deferral = body.deferral();
    monitor_.observe_map_version(body.map_version());
    session->unfinished_rank_count += join->ranks.size();
    for (const auto& rank : join->ranks) {
      rank->epoch = session;
      if (rank->rank == 0 && body.lacks_name_digest()) session->should_record_name_digest = true;
      session->ranks.push_back(rank);
      rank->may_conflict = body.may_conflict();
      Ranks& history = prune_history(*join->caller, rank->rank);
      add_late_dependencies(rank, history);
      history.push_back(rank);
    }
    update_lease_timeout();
    join->on_result(Status());
    co_return;
  }
  join->on_result(explain_join_error(response.status(), join->ranks));
  if (!may_have_joined) co_return;
  runtime_.get_metrics().increment("client_abandoned_joins_total");
  const RankSession& rank = *join->ranks.front();
  static_cast<void>(co_await monitor_.call(
      make_abort_request(join->container->id, join->epoch, join->origin, rank.rank, rank.id,
                         "open_epoch() was interrupted or timed out"),
      wire::Message::kEpochInfo, std::nullopt));
}

std::shared_ptr<EpochSession> EpochTracker::open_session(const Join& join) {
  std::shared_ptr<EpochSession>& session = open_epochs_[{join.container->id, join.epoch}].session;
  if (session) return session;
  session = std::make_shared<EpochSession>(join.container, join.epoch);
  session->origin = join.origin;
  // Waiting from the start tells writers of an abort before they have sent everything.
  wire::Message request;
  request.mutable_get_epoch()->set_container(join.container->id.value);
  request.mutable_get_epoch()->set_epoch(join.epoch);
  *request.mutable_get_epoch()->mutable_origin() = join.origin;
  request.mutable_get_epoch()->set_wait_for_decision(true);
  tasks_.spawn(request_decision(session, std::move(request)));
  monitor_.request_refresh();
  return session;
}

Task<Status> EpochTracker::check_conflict(std::shared_ptr<RankSession> rank, RankWrites writes,
                                          bool uses_default_read_epoch) {
  record_part_names(writes, *rank->epoch);
  wire::Message request;
  wire::CheckConflictRequest& body = *request.mutable_check_conflict();
  body.set_container(rank->epoch->container->id.value);
  body.set_epoch(rank->epoch->epoch);
  body.set_rank(rank->rank);
  body.set_session(rank->id);
  *body.mutable_writes() = writes.encode_writes();
  body.set_uses_default_read_epoch(uses_default_read_epoch);
  co_return get_status(co_await monitor_.call(std::move(request), wire::Message::kEmpty));
}

void EpochTracker::finish_rank(RankSession& rank, const Digest& digest, const RankWrites& writes) {
  buffer_.forward_batches();
  rank.epoch->unsent_writes.add_writes(writes);
  record_part_names(writes, *rank.epoch);
  rank.final_digest = digest;
  rank.flush_time = runtime_.get_time();
  if (rank.pending_batch_count == 0) queue_finish(rank);
}

void EpochTracker::handle_batch_submitted(const OutgoingBatch& batch) {
  RankSession& rank = *batch.allocation->rank;
  ++rank.pending_batch_count;
  rank.stored_bytes += batch.copy_bytes;
  if (rank.adds_data.load(std::memory_order_relaxed)) {
    rank.added_bytes += batch.copy_bytes;
    rank.epoch->added_bytes += batch.copy_bytes;
  }
  ++batch.epoch->pending_batch_count;
  rank.epoch->written_groups.add_group(batch.group);
}

void EpochTracker::handle_batch_done(const OutgoingBatch& batch, const Status& status) {
  RankSession& rank = *batch.allocation->rank;
  EPOCHSTORE_CHECK(rank.pending_batch_count != 0);
  buffer_.release_batch(batch);
  rank.epoch->has_progress.store(true, std::memory_order_relaxed);
  --rank.epoch->pending_batch_count;
  --rank.pending_batch_count;
  if (!status.is_ok() && !rank.epoch->is_closed) {
    runtime_.get_metrics().increment("client_undeliverable_batches_total");
    abort_epoch(rank, status.to_string());
  }
  if (rank.pending_batch_count == 0 && rank.final_digest) queue_finish(rank);
}

void EpochTracker::queue_finish(RankSession& rank) {
  const std::shared_ptr<EpochSession>& session = rank.epoch;
  if (session->is_closed || !rank.final_digest) return;
  // The servers hold every batch of the digest, and the epoch counts this rank once.
  EPOCHSTORE_CHECK(rank.pending_batch_count == 0 && !rank.is_finished);
  rank.is_finished = true;
  rank.acknowledgement_time = runtime_.get_time();
  runtime_.get_metrics().set_gauge(
      "client_last_acknowledgement_seconds",
      std::chrono::duration<double>(rank.acknowledgement_time.time_since_epoch()).count());
  wire::FinishEpochRequest::Rank& finish = session->unsent_finishes.emplace_back();
  finish.set_rank(rank.rank);
  finish.set_session(rank.id);
  *finish.mutable_digest() = encode_digest(*rank.final_digest);
  *finish.mutable_cost() = encode_cost(rank);
  finish.set_added_bytes(rank.added_bytes);
  finish.mutable_late_dependencies()->Add(rank.late_dependencies.begin(),
                                          rank.late_dependencies.end());

  const bool is_last = --session->unfinished_rank_count == 0;
  if (!is_last && session->unsent_finishes.size() > 1) return;
  open_epochs_.at({session->container->id, session->epoch}).finish_timer =
      runtime_.start_timer(is_last ? Duration{} : kFinishDelay,
                           [this, session] { cleanup_.spawn(send_finishes(session)); });
}

// Rank 0 always sends its write set. The others usually have the same one, or that of their last
// epoch, and first try its fingerprint.
Task<Response> EpochTracker::send_finish_request(wire::Message request) {
  const wire::FinishEpochRequest& body = request.finish_epoch();
  if (body.object_writes_fingerprint() != 0 &&
      std::ranges::none_of(body.ranks(), [](const auto& rank) { return rank.rank() == 0; })) {
    wire::Message abbreviated = request;
    abbreviated.mutable_finish_epoch()->clear_object_writes();
    Response response =
        co_await monitor_.call(std::move(abbreviated), wire::Message::kEmpty, std::nullopt);
    if (response.status().code() != ErrorCode::kNotFound) co_return response;
    runtime_.get_metrics().increment("client_write_set_cache_misses_total");
  }
  co_return co_await monitor_.call(std::move(request), wire::Message::kEmpty, std::nullopt);
}

Task<> EpochTracker::send_finishes(std::shared_ptr<EpochSession> session) {
  runtime_.get_metrics().increment("client_finish_requests_total");
  const auto finishes = std::exchange(session->unsent_finishes, {});
  wire::Message request;
  wire::FinishEpochRequest& body = *request.mutable_finish_epoch();
  body.set_container(session->container->id.value);
  body.set_epoch(session->epoch);
  body.mutable_ranks()->Add(finishes.begin(), finishes.end());
  std::exchange(session->unsent_writes, {}).fill_request(body);
  if (const auto& groups = session->written_groups.get_groups()) {
    wire::FinishEpochRequest::GroupList& list = *body.mutable_written_groups();
    for (const GroupId group : *groups) list.add_groups(group.value);
  }
  const Response response = co_await send_finish_request(std::move(request));
  if (response.is_ok() || session->outcome) co_return;
  co_await request_decision(
      session, make_abort_request(session->container->id, session->epoch, session->origin,
                                  finishes.front().rank(), finishes.front().session(),
                                  "the finish was refused: " + response.status().to_string()));
}

void EpochTracker::abort_epoch(const RankSession& rank, std::string reason) {
  const std::shared_ptr<EpochSession>& session = rank.epoch;
  if (!rank.is_finished) {
    session->is_closed = true;
    if (!session->abandon_reason) session->abandon_reason = reason;
    buffer_.wake_waiters();
  }
  if (session->outcome || std::exchange(session->is_abort_requested, true)) return;
  cleanup_.spawn(request_decision(
      session, make_abort_request(session->container->id, session->epoch, session->origin,
                                  rank.rank, rank.id, std::move(reason))));
}

void EpochTracker::abort_blocking_epochs(const EpochSession& pending) {
  Ranks unfinished_ranks;
  for (const auto& [key, open_epoch] : open_epochs_) {
    if (key.first != pending.container->id || key.second > pending.epoch) continue;
    for (const auto& weak_rank : open_epoch.session->ranks) {
      const std::shared_ptr<RankSession> rank = weak_rank.lock();
      if (rank && !rank->is_commit_called) unfinished_ranks.push_back(rank);
    }
  }
  for (const auto& rank : unfinished_ranks)
    abort_epoch(*rank, "the process exited before commit()");
}

Task<> EpochTracker::request_decision(std::shared_ptr<EpochSession> session,
                                      wire::Message request) {
  std::optional<Time> unavailable_deadline;
  while (!session->outcome) {
    const Time request_time = runtime_.get_time();
    // Heartbeats do not reveal a leader that holds all other requests, so this has a timeout too.
    const Response response = co_await monitor_.call(request, wire::Message::kEpochInfo);
    if (session->outcome) co_return;
    const ErrorCode code = response.status().code();
    if (response.is_ok() || code == ErrorCode::kNotFound) {
      session->has_conflict = response.is_ok() && response->message.epoch_info().has_conflict();
      Result<CommitResult> outcome = decode_outcome(*session, response);
      if (outcome.is_ok()) {
        session->container->observe_epoch(session->epoch, response->message.epoch_info());
      }
      record_outcome(*session, std::move(outcome));
      co_return;
    }
    // No other error says anything about the epoch, which may still commit.
    const Time now = runtime_.get_time();
    if (!unavailable_deadline || now - request_time > options_.unreachable_timeout) {
      unavailable_deadline = now + options_.unreachable_timeout;
    }
    if (code != ErrorCode::kUnavailable || now >= *unavailable_deadline) {
      unavailable_deadline.reset();
      report_unknown_outcome(*session, response.status());
    }
    co_await runtime_.sleep_for(kRefusalRetryDelay);
  }
}

void EpochTracker::record_outcome(EpochSession& session, Result<CommitResult> outcome) {
  ContainerState& container = *session.container;
  if (outcome.is_ok()) {
    container.observe_epoch(session.epoch);
    for (auto& [name, state] : session.catalog.take_final_states()) {
      container.catalog.add_object(name, session.epoch, std::move(state));
    }
  } else {
    // The cause may be a lost catalog entry, which no commit announces.
    container.catalog.move_entries_to(session.catalog_at_abort);
  }
  session.part_names = {};
  session.outcome = std::move(outcome);
  session.is_closed = true;
  open_epochs_.erase({session.container->id, session.epoch});
  update_lease_timeout();
  buffer_.wake_waiters();
  session.on_change.notify_all();
}

Task<Result<CommitResult>> EpochTracker::wait_for_decision(std::shared_ptr<RankSession> rank) {
  EpochSession& session = *rank->epoch;
  if (!session.outcome) co_await session.on_change.wait();
  // Only the leader can close the epoch's number, but a model can continue without that.
  if (!session.outcome && rank->is_checkpoint && session.abandon_reason) {
    co_return make_error(ErrorCode::kEpochAborted, "epoch {} cannot commit: {}", session.epoch,
                         *session.abandon_reason);
  }
  if (!session.outcome) co_return session.last_unreachable_error;
  Result<CommitResult> outcome = *session.outcome;
  if (outcome.is_ok()) outcome->acknowledgement_time = rank->acknowledgement_time;
  co_return outcome;
}

void EpochTracker::update_lease_timeout() {
  std::optional<Duration> timeout;
  for (const auto& [key, open_epoch] : open_epochs_) {
    timeout = std::min(timeout.value_or(Duration::max()), open_epoch.session->writer_timeout);
  }
  for (const auto& [container, writer_timeout] : active_run_timeouts_) {
    timeout = std::min(timeout.value_or(Duration::max()), writer_timeout);
  }
  monitor_.set_lease_timeout(timeout);
}

void EpochTracker::fill_heartbeat(wire::HeartbeatRequest& heartbeat) {
  for (const auto& [key, open_epoch] : open_epochs_) {
    EpochSession& session = *open_epoch.session;
    wire::HeartbeatRequest::Epoch& entry = *heartbeat.add_epochs();
    entry.set_container(key.first.value);
    entry.set_epoch(key.second);
    entry.set_added_bytes(session.added_bytes);
    const bool has_advanced =
        session.has_progress.exchange(false) || session.server_wait_count != 0;
    entry.set_is_only_waiting(!has_advanced && session.pending_batch_count != 0);
    entry.set_has_progress(has_advanced || entry.is_only_waiting());
  }
}

void EpochTracker::handle_unreachable(const Status& error) {
  for (const auto& [key, open_epoch] : open_epochs_) {
    report_unknown_outcome(*open_epoch.session, error);
  }
}

}  // namespace epochstore::client
