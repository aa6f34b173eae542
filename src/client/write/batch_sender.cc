#include "client/write/batch_sender.h"

#include <algorithm>

#include "client/write/batch_relay.h"
#include "common/error.h"
#include "common/prefetch.h"
#include "protocol/data/batch.h"
#include "protocol/quorum.h"

namespace epochstore::client {
namespace {

constexpr size_t kServerWindowBytes = 4 * kWriteFrameBytes;
constexpr size_t kRequestGrowthFactor = 4;
// Well above the queue that servers keep on their links, and well below suspect_timeout.
constexpr Duration kMaxFrameLatency = std::chrono::milliseconds(200);
constexpr size_t kMinDeliverableBytes = size_t{16} << 10;
// A lagging server is not waited for during this many times lag_timeout.
constexpr int kLagPenaltyFactor = 4;
constexpr uint64_t kHealthyScanTicks = 10;

// Whether the same server can accept the batch later.
bool is_retryable(ErrorCode code) {
  return code == ErrorCode::kUnavailable || code == ErrorCode::kCorruption ||
         code == ErrorCode::kTimeout || code == ErrorCode::kIoError;
}

bool has_declined(const BatchTarget& target) {
  return target.delivery == Delivery::kRefused || target.was_unavailable;
}

// Loops over batches take a cache miss for each, and their reference counts keep the CPU from
// overlapping those.
template <typename Pointers>
void prefetch_ahead(const Pointers& pointers, size_t index) {
  constexpr size_t kDistance = 6;
  if (index + kDistance >= pointers.size()) return;
  const auto* const object = pointers[index + kDistance].get();
  prefetch_bytes({reinterpret_cast<const char*>(object), sizeof *object});
}

}  // namespace

BatchSender::BatchSender(Runtime& runtime, const Settings& settings, const CoreOptions& options,
                         ClusterMonitor& monitor, BatchHandler on_done)
    : runtime_(runtime),
      settings_(settings),
      options_(options),
      monitor_(monitor),
      on_done_(std::move(on_done)),
      links_(runtime, settings, monitor),
      frame_count_(runtime.get_metrics().get_series("client_write_frames_total")),
      sent_byte_count_(runtime.get_metrics().get_series("client_sent_bytes_total")) {}

void BatchSender::send_batches(std::vector<OutgoingBatch> batches) {
  const Time now = runtime_.get_time();
  runtime_.get_metrics().increment("client_batches_total", static_cast<double>(batches.size()));
  for (OutgoingBatch& batch : batches) {
    const auto pending = std::make_shared<PendingBatch>();
    pending->batch = std::move(batch);
    pending->submit_time = now;
    pending->position = pending_.insert(pending_.end(), pending);
    if (pending->batch.epoch->is_closed) {
      evaluate_batch(*pending);
    } else {
      assign_targets(pending);
    }
  }
  send_all_queued();
  if (!tick_timer_) start_tick_timer();
}

void BatchSender::apply_map_change() {
  queues_.resize(std::max(queues_.size(), static_cast<size_t>(monitor_.get_map().servers_size())));
  for (auto position = pending_.begin(); position != pending_.end();) {
    const PendingPointer pending = *position++;
    assign_targets(pending);
    evaluate_batch(*pending);
  }
}

void BatchSender::assign_targets(const PendingPointer& pending) {
  const auto previous_targets = std::exchange(pending->targets, {});
  const auto find_previous = [&](const BatchTarget& target) {
    return std::ranges::find_if(previous_targets, [&](const BatchTarget& previous) {
      return previous.server == target.server && previous.assignment == target.assignment;
    });
  };
  for (const wire::Member& member : monitor_.get_members(pending->batch.group)) {
    const BatchTarget target{ServerId(member.server()), member.assignment()};
    const auto previous = find_previous(target);
    if (previous != previous_targets.end()) {
      pending->targets.push_back(*previous);
    } else {
      if (!previous_targets.empty()) runtime_.get_metrics().increment("client_new_targets_total");
      pending->targets.push_back(target);
    }
    pending->targets.back().is_departing = member.departure_version() != 0;
  }
  if (previous_targets.empty()) defer_target(*pending);
  if (previous_targets.empty() && settings_.should_relay_writes) {
    choose_relay(*pending, relay_choice_count_++, [this](const BatchTarget& target) {
      return target.delivery == Delivery::kDeferred || is_impaired(target);
    });
  }
  for (const BatchTarget& target : pending->targets) {
    if (target.delivery == Delivery::kQueued && find_previous(target) == previous_targets.end()) {
      queues_[target.server.value].batches.push_back(pending);
    }
  }
}

void BatchSender::defer_target(PendingBatch& pending) {
  BatchEpoch& epoch = *pending.batch.epoch;
  if (!epoch.deferral) return;
  if (!epoch.deferral_table) {
    if (!deferral_table_ ||
        !deferral_table_->is_valid_for(epoch.min_map_version, *epoch.deferral)) {
      // A table of another map could name another member than the other writers skip.
      if (monitor_.get_map().version() != epoch.min_map_version) return;
      deferral_table_ = std::make_shared<DeferralTable>(monitor_.get_map(), *epoch.deferral);
    }
    epoch.deferral_table = deferral_table_;
  }
  const std::optional<ServerId> server =
      epoch.deferral_table->find_deferred_member(pending.batch.group, epoch.deferral->rotation());
  BatchTarget* const target = server ? pending.find_target(*server, Delivery::kQueued) : nullptr;
  if (target == nullptr) return;
  target->delivery = Delivery::kDeferred;
  if (!can_reach_quorum_without_deferred(pending)) target->delivery = Delivery::kQueued;
}

bool BatchSender::can_reach_quorum_without_deferred(const PendingBatch& pending) {
  return std::ranges::count_if(pending.targets, [this](const BatchTarget& target) {
           return !target.is_departing && target.delivery != Delivery::kDeferred &&
                  (target.delivery == Delivery::kAcknowledged || !is_impaired(target));
         }) >= static_cast<ptrdiff_t>(kMinCopyCount);
}

// A member that only this client cannot reach is never replaced. If the quorum needs it, the batch
// goes through another member.
void BatchSender::relay_for_quorum(const PendingPointer& pending, Time now) {
  if (pending->relay || pending->quorum_time ||
      now < pending->relay_time + settings_.suspect_timeout) {
    return;
  }
  const auto direct_count =
      std::ranges::count_if(pending->targets, [this](const BatchTarget& target) {
        return !target.is_departing &&
               (target.delivery == Delivery::kAcknowledged || !is_link_blocked(target.server));
      });
  if (direct_count >= kMinCopyCount) return;
  const auto is_unfit_relay = [this](const BatchTarget& target) { return is_impaired(target); };
  const auto is_partitioned = [this](const BatchTarget& target) {
    return !has_declined(target) && is_link_blocked(target.server) &&
           !monitor_.is_suspected(target.server);
  };
  if (!choose_quorum_relay(*pending, now, is_unfit_relay, is_partitioned)) return;
  runtime_.get_metrics().increment("client_quorum_relays_total");
  monitor_.request_refresh();
  ServerQueue& queue = queues_[pending->relay->value];
  queue.batches.push_back(pending);
  queue.has_quorum_relay = true;
}

bool BatchSender::has_relay_failed(PendingBatch& pending, Time now) {
  const auto relay = std::ranges::find(pending.targets, pending.relay, &BatchTarget::server);
  if (relay == pending.targets.end() || is_impaired(*relay)) return true;
  const Time progress_time =
      std::max(pending.relay_time, queues_[relay->server.value].progress_time);
  return now - progress_time >= settings_.lag_timeout;
}

bool BatchSender::end_relay(const PendingPointer& pending) {
  const auto servers = clear_relay(*pending);
  for (const ServerId server : servers) {
    runtime_.get_metrics().increment("client_relay_fallbacks_total");
    queues_[server.value].batches.push_back(pending);
  }
  return !servers.empty();
}

void BatchSender::send_all_queued() {
  for (uint32_t server = 0; server < queues_.size(); ++server) send_queued(ServerId(server));
}

void BatchSender::send_queued(ServerId server) {
  ServerQueue& queue = queues_[server.value];
  if (queue.batches.empty() || links_.get_link(server).is_down()) return;
  while (!queue.is_awaiting_credit && queue.sent_bytes < kServerWindowBytes) {
    const size_t byte_count =
        measure_queue(server, std::min(queue.max_request_bytes, queue.deliverable_bytes));
    if (byte_count == 0) return;
    if (queue.uncredited_bytes + byte_count <= queue.max_uncredited_bytes) {
      send_frame(server, byte_count, /*is_credited=*/false);
    } else {
      request_credit(server, byte_count);
    }
  }
}

size_t BatchSender::measure_queue(ServerId server, size_t max_bytes) {
  std::deque<PendingPointer>& batches = queues_[server.value].batches;
  while (!batches.empty() && batches.front()->find_target(server, Delivery::kQueued) == nullptr) {
    batches.pop_front();
  }
  size_t byte_count = 0;
  for (const PendingPointer& pending : batches) {
    const size_t size = pending->batch.bytes.size();  // 0 once the batch is done.
    if (byte_count != 0 && byte_count + size > max_bytes) break;
    byte_count += size;
  }
  return byte_count;
}

void BatchSender::request_credit(ServerId server, size_t byte_count) {
  ServerQueue& queue = queues_[server.value];
  queue.is_awaiting_credit = true;
  wire::Message request;
  wire::WriteCreditRequest& body = *request.mutable_write_credit();
  body.set_byte_count(byte_count);
  body.set_min_byte_count(queue.batches.front()->batch.bytes.size());
  body.set_returned_byte_count(std::exchange(queue.unused_credit_bytes, 0));
  body.set_may_relay(settings_.should_relay_writes || queue.has_quorum_relay);
  links_.get_link(server).call(
      std::move(request), {}, wire::Message::kWriteCreditResponse,
      [this, server](const Response& response) {
        queues_[server.value].is_awaiting_credit = false;
        if (response.is_ok()) {
          use_credit(server, response->message.write_credit_response().byte_count());
        } else {
          fail_queued(server, response.status());
        }
      });
}

void BatchSender::use_credit(ServerId server, size_t byte_count) {
  ServerQueue& queue = queues_[server.value];
  queue.max_request_bytes =
      std::clamp(kRequestGrowthFactor * byte_count, kWriteCreditBytes / 8, kWriteCreditBytes);
  while (byte_count != 0) {
    const size_t frame_bytes = measure_queue(server, std::min(kWriteFrameBytes, byte_count));
    if (frame_bytes == 0 || frame_bytes > byte_count) break;
    byte_count -= send_frame(server, frame_bytes, /*is_credited=*/true);
  }
  queue.unused_credit_bytes = byte_count;
  send_queued(server);
  if (queue.unused_credit_bytes == 0) return;
  // The batches were skipped or aborted while their request waited. Until it expired, the credit
  // would block the other writers of a server that is already behind.
  runtime_.get_metrics().increment("client_credit_returns_total");
  wire::Message request;
  request.mutable_write_credit()->set_returned_byte_count(
      std::exchange(queue.unused_credit_bytes, 0));
  links_.get_link(server).call(std::move(request), {}, wire::Message::kWriteCreditResponse,
                               [](const Response&) {});
}

size_t BatchSender::send_frame(ServerId server, size_t max_bytes, bool is_credited) {
  ServerQueue& queue = queues_[server.value];
  std::vector<PendingPointer> batches;
  std::vector<PendingPointer> large_batches;
  BufferList payload;
  size_t byte_count = 0;
  for (; !queue.batches.empty(); queue.batches.pop_front()) {
    prefetch_ahead(queue.batches, 0);
    PendingPointer& pending = queue.batches.front();
    BatchTarget* const target = pending->find_target(server, Delivery::kQueued);
    if (target == nullptr) continue;
    if (byte_count != 0 && byte_count + pending->batch.bytes.size() > max_bytes) break;
    target->delivery = Delivery::kSent;
    byte_count += pending->batch.bytes.size();
    if (pending->batch.bytes.size() > kSmallBatchBytes) {
      large_batches.push_back(std::move(pending));
      continue;
    }
    payload.push_back(pending->batch.bytes);
    batches.push_back(std::move(pending));
  }
  if (queue.batches.empty()) queue.has_quorum_relay = false;
  if (byte_count == 0) return 0;
  // A server writes a long run of large batches to disk without copying it.
  for (PendingPointer& pending : large_batches) {
    payload.push_back(pending->batch.bytes);
    batches.push_back(std::move(pending));
  }

  const size_t uncredited_bytes = is_credited ? 0 : byte_count;
  if (queue.sent_bytes == 0) queue.progress_time = runtime_.get_time();
  queue.sent_bytes += byte_count;
  queue.uncredited_bytes += uncredited_bytes;
  ++frame_count_;
  sent_byte_count_ += static_cast<double>(byte_count);
  wire::Message request;
  add_relays(server, batches, *request.mutable_write());
  links_.get_link(server).call(
      std::move(request), std::move(payload), wire::Message::kWriteResponse,
      [this, server, byte_count, uncredited_bytes, send_time = runtime_.get_time(),
       batches = std::move(batches)](const Response& response) {
        queues_[server.value].sent_bytes -= byte_count;
        queues_[server.value].uncredited_bytes -= uncredited_bytes;
        record_frame_latency(server, byte_count, runtime_.get_time() - send_time);
        handle_write_response(server, batches, response);
      });
  return byte_count;
}

// The grants of all servers together can exceed what this host's own link carries. Its queue would
// then make every server look silent, so late acknowledgements shrink the next requests.
void BatchSender::record_frame_latency(ServerId server, size_t byte_count, Duration latency) {
  size_t& limit = queues_[server.value].deliverable_bytes;
  const size_t timely_bytes = byte_count * kMaxFrameLatency / std::max(latency, Duration(1));
  limit = std::max(timely_bytes, latency > kMaxFrameLatency ? kMinDeliverableBytes : limit);
}

void BatchSender::handle_write_response(ServerId server, const std::vector<PendingPointer>& batches,
                                        const Response& response) {
  if (!response.is_ok()) {
    for (const PendingPointer& pending : batches) {
      if (pending->find_target(server, Delivery::kSent) == nullptr) continue;
      record_failure(server, pending, response.status());
    }
    return;
  }
  const wire::WriteResponse& write = response->message.write_response();
  monitor_.observe_map_version(write.map_version());
  queues_[server.value].progress_time = runtime_.get_time();
  record_relay_acknowledgements(batches, write);
  bool has_fallback = false;
  std::vector<const wire::Error*> refusals(batches.size());
  for (const wire::WriteResponse::Refusal& refusal : write.refusals()) {
    if (refusal.batch_index() < refusals.size()) refusals[refusal.batch_index()] = &refusal.error();
  }
  for (size_t index = 0; index < batches.size(); ++index) {
    prefetch_ahead(batches, index);
    BatchTarget* const target = batches[index]->find_target(server, Delivery::kSent);
    if (target == nullptr) continue;
    if (batches[index]->relay == server) has_fallback |= end_relay(batches[index]);
    if (refusals[index] != nullptr) {
      target->was_unavailable = true;
      record_failure(server, batches[index], decode_error(*refusals[index]));
    } else {
      target->delivery = Delivery::kAcknowledged;
      target->was_unavailable = false;
      evaluate_batch(*batches[index]);
    }
  }
  if (has_fallback) send_all_queued();
  send_queued(server);
}

void BatchSender::record_failure(ServerId server, const PendingPointer& pending,
                                 const Status& error) {
  BatchTarget& target = *std::ranges::find(pending->targets, server, &BatchTarget::server);
  if (pending->relay == server) end_relay(pending);
  if (is_retryable(error.code())) {
    runtime_.get_metrics().increment("client_batch_retries_total");
    target.delivery = Delivery::kQueued;
    // A failed connection gets one more attempt; a server that answered is not ready.
    target.was_unavailable |=
        error.code() == ErrorCode::kUnavailable && links_.get_link(server).is_responding();
    queues_[server.value].retries.push_back(pending);
  } else {
    runtime_.get_metrics().increment("client_batch_refusals_total");
    target.delivery = Delivery::kRefused;
  }
  if (!pending->last_error || is_retryable(pending->last_error->code())) {
    pending->last_error = std::make_unique<Status>(error);
  }
  evaluate_batch(*pending);
}

void BatchSender::fail_queued(ServerId server, const Status& error) {
  for (const PendingPointer& pending : std::exchange(queues_[server.value].batches, {})) {
    if (pending->find_target(server, Delivery::kQueued) == nullptr) continue;
    record_failure(server, pending, error);
  }
}

bool BatchSender::is_unreachable(const BatchTarget& target) {
  return has_declined(target) || links_.get_link(target.server).is_bypassed();
}

bool BatchSender::is_lagging(const BatchTarget& target) const {
  return monitor_.is_slow(target.server) ||
         queues_[target.server.value].lagging_until > runtime_.get_time();
}

bool BatchSender::is_link_blocked(ServerId server) {
  const ServerLink& link = links_.get_link(server);
  return queues_[server.value].is_blocking ? link.is_bypassed() : link.has_failed();
}

// Of two lagging members, all writers wait for the same one. Otherwise neither would hold the whole
// group, and the commit would need a repair.
bool BatchSender::can_skip(const PendingBatch& pending, const BatchTarget& target) {
  if (has_declined(target) || is_link_blocked(target.server)) return true;
  const auto is_preferred_copy = [&](const BatchTarget& other) {
    return other.delivery == Delivery::kAcknowledged &&
           (other.server < target.server || !is_lagging(other));
  };
  return is_lagging(target) &&
         std::ranges::count_if(pending.targets, is_preferred_copy) >= kMinCopyCount;
}

bool BatchSender::has_current_map(const PendingBatch& pending) const {
  return monitor_.get_map().version() >= pending.batch.epoch->min_map_version;
}

void BatchSender::evaluate_batch(PendingBatch& pending) {
  if (pending.batch.epoch->is_closed) {
    complete_batch(pending, {ErrorCode::kEpochAborted, {}});
    return;
  }
  BatchTarget* const deferred = pending.find_deferred_target();
  if (deferred != nullptr && !can_reach_quorum_without_deferred(pending)) {
    runtime_.get_metrics().increment("client_deferral_fallbacks_total");
    deferred->delivery = Delivery::kQueued;
    queues_[deferred->server.value].retries.push_back(*pending.position);
  }
  const auto count_targets = [&](Delivery delivery) {
    return static_cast<size_t>(
        std::ranges::count(pending.targets, delivery, &BatchTarget::delivery));
  };
  const size_t quorum_count = std::min<size_t>(kMinCopyCount, pending.targets.size());
  const size_t acknowledged_count = count_targets(Delivery::kAcknowledged);
  const bool has_quorum =
      has_current_map(pending) &&
      static_cast<size_t>(std::ranges::count_if(pending.targets, [](const BatchTarget& target) {
        return target.delivery == Delivery::kAcknowledged && !target.is_departing;
      })) >= quorum_count;
  if (!has_quorum) pending.quorum_time.reset();  // A map change can end a quorum.
  if (has_quorum &&
      acknowledged_count + count_targets(Delivery::kDeferred) == pending.targets.size()) {
    complete_batch(pending, {});
  } else if (has_quorum) {
    if (!pending.quorum_time) pending.quorum_time = runtime_.get_time();
    if (std::ranges::all_of(pending.targets, [&](const BatchTarget& target) {
          return target.delivery == Delivery::kAcknowledged ||
                 target.delivery == Delivery::kDeferred || can_skip(pending, target);
        })) {
      runtime_.get_metrics().increment("client_skipped_replicas_total");
      complete_batch(pending, {});
    }
  } else if (pending.targets.size() - count_targets(Delivery::kRefused) < quorum_count) {
    complete_batch(pending, *pending.last_error);
  }
}

void BatchSender::complete_batch(PendingBatch& pending, const Status& status) {
  const PendingPointer owner = std::move(*pending.position);
  pending_.erase(pending.position);
  pending.is_done = true;
  on_done_(std::exchange(pending.batch, {}), status);
}

void BatchSender::start_tick_timer() {
  tick_timer_ =
      runtime_.start_timer(Duration(settings_.heartbeat_interval) / 2, [this] { handle_tick(); });
}

// Skipping a server that is merely behind a stalled connection costs a repair at the seal, and
// waiting for it costs nothing while other servers are busy. See journal/failure-detection.md.
void BatchSender::mark_blocking_servers() {
  bool has_busy_server = false;
  for (uint32_t index = 0; index < queues_.size(); ++index) {
    has_busy_server |= queues_[index].has_work() && !links_.get_link(ServerId(index)).is_bypassed();
  }
  for (uint32_t index = 0; index < queues_.size(); ++index) {
    ServerQueue& queue = queues_[index];
    queue.is_blocking = queue.has_work() && links_.get_link(ServerId(index)).is_bypassed() &&
                        (queue.is_blocking || !has_busy_server);
  }
}

bool BatchSender::has_impaired_server() {
  for (uint32_t index = 0; index < queues_.size(); ++index) {
    const ServerQueue& queue = queues_[index];
    if (!queue.retries.empty() ||
        (queue.has_work() && links_.get_link(ServerId(index)).is_bypassed())) {
      return true;
    }
  }
  return false;
}

void BatchSender::scan_batches(bool is_any_server_impaired) {
  const Time now = runtime_.get_time();
  for (auto position = pending_.begin(); position != pending_.end();) {
    const PendingPointer pending = *position++;
    if (pending->relay && has_relay_failed(*pending, now)) end_relay(pending);
    if (is_any_server_impaired) relay_for_quorum(pending, now);
    check_deadlines(*pending, now);
  }
  for (ServerQueue& queue : queues_) {
    std::erase_if(queue.batches, [](const PendingPointer& pending) { return pending->is_done; });
  }
}

void BatchSender::handle_tick() {
  tick_timer_.reset();
  mark_blocking_servers();
  // A scan visits every pending batch, and with healthy servers it only has to detect lag.
  const bool is_any_server_impaired = has_impaired_server();
  if (++tick_count_ % kHealthyScanTicks == 0 || is_any_server_impaired) {
    scan_batches(is_any_server_impaired);
  }
  for (uint32_t index = 0; index < queues_.size(); ++index) {
    const ServerId server(index);
    ServerQueue& queue = queues_[index];
    queue.batches.insert(queue.batches.begin(), queue.retries.begin(), queue.retries.end());
    queue.retries.clear();
    send_queued(server);
  }
  if (!pending_.empty()) start_tick_timer();
}

void BatchSender::check_deadlines(PendingBatch& pending, Time now) {
  // With a deferred member, a lagging one keeps the batch from its quorum.
  const std::optional<Time> wait_start_time =
      pending.find_deferred_target() != nullptr ? pending.submit_time : pending.quorum_time;
  if (wait_start_time && now - *wait_start_time >= settings_.lag_timeout) {
    for (const BatchTarget& target : pending.targets) {
      // A wait for credit is no lag: other writers may be ahead in the server's queue.
      ServerQueue& queue = queues_[target.server.value];
      if (target.delivery == Delivery::kAcknowledged || is_lagging(target) ||
          queue.sent_bytes == 0 || now - queue.progress_time < settings_.lag_timeout) {
        continue;
      }
      runtime_.get_metrics().increment("client_lagging_servers_total");
      queue.lagging_until = now + kLagPenaltyFactor * settings_.lag_timeout;
    }
  }
  evaluate_batch(pending);
  if (pending.is_done || now - pending.submit_time < settings_.suspect_timeout) return;

  if (!has_current_map(pending)) {
    if (now - pending.submit_time < options_.unreachable_timeout) return;
    complete_batch(pending,
                   make_error(ErrorCode::kTimeout, "no coordinator sent map version {} in {} ms",
                              pending.batch.epoch->min_map_version,
                              options_.unreachable_timeout / std::chrono::milliseconds(1)));
    return;
  }

  // The batch waits for a quorum. If too few members are usable, a new map may help.
  const auto usable_count =
      std::ranges::count_if(pending.targets, [this](const BatchTarget& target) {
        return !target.is_departing &&
               (target.delivery == Delivery::kAcknowledged || !is_unreachable(target));
      });
  if (static_cast<size_t>(usable_count) >= std::min<size_t>(kMinCopyCount, pending.targets.size()))
    return;
  if (std::ranges::count(pending.targets, Delivery::kRefused, &BatchTarget::delivery) >=
      kMinCopyCount) {
    complete_batch(pending, *pending.last_error);
    return;
  }
  monitor_.request_refresh();
  // A replica that was full may have space now, and the coordinator does not replace it.
  for (BatchTarget& target : pending.targets) {
    if (target.delivery != Delivery::kRefused) continue;
    target.delivery = Delivery::kQueued;
    queues_[target.server.value].retries.push_back(*pending.position);
  }
  if (now - pending.submit_time < options_.unreachable_timeout) return;
  complete_batch(
      pending,
      make_error(ErrorCode::kTimeout, "only {} of the {} replicas of group {} answered in {} ms{}",
                 usable_count, pending.targets.size(), pending.batch.group,
                 options_.unreachable_timeout / std::chrono::milliseconds(1),
                 pending.last_error ? "; last error: " + pending.last_error->message() : ""));
}

}  // namespace epochstore::client
