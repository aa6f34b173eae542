#include "client/write/batch_sender.h"

#include <algorithm>
#include <ranges>

#include "client/write/batch_relay.h"
#include "common/error.h"
#include "common/hash.h"
#include "common/prefetch.h"
#include "protocol/data/batch.h"
#include "protocol/deferral.h"
#include "protocol/quorum.h"

namespace epochstore::client {
namespace {

// A scan of the pending batches starts every kScanTickCount ticks, and ends within as many. An
// agent has tens of thousands, and visiting them at once would stall it for longer than credit
// lasts.
constexpr uint64_t kScanTickCount = 10;
constexpr size_t kMinScannedBatchesPerTick = 1024;  // 1 to 3 ms, mostly cache misses.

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
      outbound_link_(runtime, CreditWindow::kOutboundOptions),
      links_(runtime, settings, monitor, LinkPurpose::kWrite),
      frame_count_(runtime.get_metrics().get_series("client_write_frames_total")),
      sent_byte_count_(runtime.get_metrics().get_series("client_sent_bytes_total")) {}

void BatchSender::send_batches(std::vector<OutgoingBatch> batches) {
  const Time now = runtime_.get_time();
  const Duration active_time = clock_.get_time();
  runtime_.get_metrics().increment("client_batches_total", static_cast<double>(batches.size()));
  // Small batches would spend a sixth of the sender's CPU time in malloc. The limit bounds the
  // memory that one undelivered batch keeps allocated.
  constexpr size_t kMaxBlockLength = 64;
  std::shared_ptr<std::vector<PendingBatch>> block;
  for (size_t index = 0; OutgoingBatch & batch : batches) {
    const size_t offset = index % kMaxBlockLength;
    if (offset == 0) {
      block = std::make_shared<std::vector<PendingBatch>>(
          std::min(kMaxBlockLength, batches.size() - index));
    }
    ++index;
    const PendingPointer pending(block, &(*block)[offset]);
    pending->batch = std::move(batch);
    pending->submit_time = now;
    pending->active_submit_time = active_time;
    pending->position = pending_.insert(pending_.end(), pending);
    if (pending->batch.epoch->is_closed) {
      evaluate_batch(*pending);
    } else {
      assign_targets(pending);
    }
  }
  send_all_queued();
  if (tick_timer_) return;
  // A writer with a small buffer also has no pending batch now and then.
  if (now - tick_time_ >= settings_.heartbeat_interval) {
    for (ServerQueue& queue : queues_) queue.is_skipped = false;
  }
  start_tick_timer();
}

void BatchSender::apply_map_change() {
  domains_ = number_domains(monitor_.get_map());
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
  if (previous_targets.empty()) {
    pending->data_count = get_layout(monitor_.get_map(), pending->batch.group).data_count;
    pending->is_bundle = pending->data_count != 1 && is_bundle(pending->batch.bytes);
  }
  pending->targets.reserve(pending->data_count + kParityCount);
  for (const wire::Member& member : monitor_.get_members(pending->batch.group)) {
    const BatchTarget target{ServerId(member.server()), member.assignment()};
    const auto previous = find_previous(target);
    if (previous != previous_targets.end()) {
      pending->targets.push_back(*previous);
    } else {
      if (!previous_targets.empty()) runtime_.get_metrics().increment("client_new_targets_total");
      pending->targets.push_back(target);
    }
    pending->targets.back().domain = domains_[target.server];
    pending->targets.back().slot = member.slot();
    pending->targets.back().is_departing = member.departure_version() != 0;
  }
  if (previous_targets.empty()) defer_target(*pending);
  for (const BatchTarget& target : pending->targets) {
    if (target.delivery == Delivery::kQueued && find_previous(target) == previous_targets.end()) {
      queues_[target.server.value].batches.push_back(pending);
    }
  }
}

void BatchSender::defer_target(PendingBatch& pending) {
  const std::optional<wire::Deferral>& deferral = pending.batch.epoch->deferral;
  if (!deferral) return;
  const GroupId group = pending.batch.group;
  const std::optional<ServerId> server =
      find_deferred_member(*deferral, group, monitor_.get_members(group));
  BatchTarget* const target = server ? pending.find_target(*server, Delivery::kQueued) : nullptr;
  if (target == nullptr) return;
  target->is_deferrable = true;
  if (can_reach_quorum_without_deferred(pending)) target->delivery = Delivery::kDeferred;
}

// A member's brief silence queues all its pending batches for the deferred members. Unless those
// that are still unsent are deferred again afterwards, the rest of the epoch travels three times.
void BatchSender::update_deferral(PendingBatch& pending) {
  const auto target = std::ranges::find(pending.targets, true, &BatchTarget::is_deferrable);
  if (target == pending.targets.end() || pending.relay == target->server) return;
  if (target->delivery == Delivery::kQueued && can_reach_quorum_without_deferred(pending)) {
    target->delivery = Delivery::kDeferred;
  } else if (target->delivery == Delivery::kDeferred &&
             !can_reach_quorum_without_deferred(pending)) {
    runtime_.get_metrics().increment("client_deferral_fallbacks_total");
    target->delivery = Delivery::kQueued;
    queues_[target->server.value].retries.push_back(*pending.position);
  }
}

bool BatchSender::can_reach_quorum_without_deferred(const PendingBatch& pending) {
  return pending.count_copies([this](const BatchTarget& target) {
    return !target.is_departing && !target.is_deferrable &&
           (target.delivery == Delivery::kAcknowledged || !is_impaired(target));
  }) >= kMinCopyCount;
}

// A member that only this client cannot reach is never replaced. If the quorum needs it, the batch
// goes through another member.
void BatchSender::relay_for_quorum(const PendingPointer& pending, Time now) {
  if (pending->relay || pending->quorum_time ||
      now < pending->relay_time + settings_.suspect_timeout) {
    return;
  }
  const int direct_count = pending->count_copies([this](const BatchTarget& target) {
    return !target.is_departing &&
           (target.delivery == Delivery::kAcknowledged || !is_link_blocked(target.server));
  });
  if (direct_count >= kMinCopyCount) return;
  const auto is_unfit_relay = [this](const BatchTarget& target) { return is_impaired(target); };
  // A member that was unavailable may be ready by now, and only the relay can find out.
  const auto is_partitioned = [this](const BatchTarget& target) {
    return target.delivery != Delivery::kRefused && is_link_blocked(target.server) &&
           !monitor_.is_suspected(target.server);
  };
  if (!choose_quorum_relay(*pending, now, is_unfit_relay, is_partitioned)) return;
  runtime_.get_metrics().increment("client_quorum_relays_total");
  monitor_.request_refresh();
  queues_[pending->relay->value].batches.push_back(pending);
}

bool BatchSender::has_relay_failed(PendingBatch& pending, Time now) {
  const auto relay = std::ranges::find(pending.targets, pending.relay, &BatchTarget::server);
  if (relay == pending.targets.end() || is_impaired(*relay)) return true;
  const Time progress_time =
      std::max(pending.relay_time, queues_[relay->server.value].get_progress_time());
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
  if (queues_[server.value].batches.empty() || links_.get_link(server).is_down()) return;
  const CreditWindow& window = get_window(server);
  // Behind a frame that waits, batches accumulate until they fill another.
  while (window.has_capacity() &&
         has_queued_bytes(server, window.has_unsent_frames() ? window.get_frame_bytes() : 1)) {
    send_write(server, window.get_frame_bytes());
  }
}

CreditWindow& BatchSender::get_window(ServerId server) {
  std::unique_ptr<CreditWindow>& window = queues_[server.value].window;
  if (window) return *window;
  const auto call = [this, server](wire::Message request, BufferList payload) {
    const auto expected =
        request.has_write() ? wire::Message::kWriteResponse : wire::Message::kWriteCreditResponse;
    Completion<Response> response;
    links_.get_link(server).call(std::move(request), std::move(payload), expected,
                                 response.make_callback());
    return response;
  };
  window = std::make_unique<CreditWindow>(
      runtime_,
      CreditWindow::Options{call, [this, server] { send_queued(server); }, outbound_link_});
  return *window;
}

bool BatchSender::has_queued_bytes(ServerId server, size_t byte_count) {
  std::deque<PendingPointer>& batches = queues_[server.value].batches;
  while (!batches.empty() && batches.front()->find_target(server, Delivery::kQueued) == nullptr) {
    batches.pop_front();
  }
  size_t queued_bytes = 0;
  return std::ranges::any_of(batches, [&](const PendingPointer& pending) {
    queued_bytes += pending->estimate_encoding_bytes();
    return queued_bytes >= byte_count;
  });
}

std::vector<PendingPointer> BatchSender::fill_frame(ServerId server, size_t max_bytes,
                                                    size_t min_count, wire::WriteRequest& request,
                                                    BufferList& payload) {
  ServerQueue& queue = queues_[server.value];
  const bool should_relay = settings_.should_relay_writes || relay_policy_.should_relay();
  std::vector<PendingPointer> batches;
  std::vector<PendingPointer> large_batches;
  BufferList large_payload;
  size_t byte_count = 0;
  for (; !queue.batches.empty(); queue.batches.pop_front()) {
    prefetch_ahead(queue.batches, 0);
    PendingPointer& pending = queue.batches.front();
    BatchTarget* const target = pending->find_target(server, Delivery::kQueued);
    if (target == nullptr) continue;
    Buffer encoding = pending->get_encoding(*target);
    if (batches.size() + large_batches.size() >= min_count &&
        byte_count + encoding.size() > max_bytes)
      break;
    target->delivery = Delivery::kSent;
    if (should_relay) {
      choose_relay(*pending, *target, runtime_.get_time(),
                   [this](const BatchTarget& member) { return is_impaired(member); });
    }
    byte_count += encoding.size();
    const bool is_large = encoding.size() > kSmallBatchBytes;
    (is_large ? large_payload : payload).push_back(std::move(encoding));
    (is_large ? large_batches : batches).push_back(std::move(pending));
  }
  // A server writes a long run of large batches to disk without copying it.
  std::ranges::move(large_payload, std::back_inserter(payload));
  std::ranges::move(large_batches, std::back_inserter(batches));
  add_relays(server, batches, payload, request);
  return batches;
}

// The frames that all writers have prepared for one server can take it seconds. So the grant of a
// lagging server goes to the batches that are needed most when it arrives.
void BatchSender::refill_frame(ServerId server, std::vector<PendingPointer>& batches,
                               wire::WriteRequest& request, BufferList& payload) {
  if (!is_lagging({server}) || !request.relays().empty()) return;
  std::deque<PendingPointer>& queue = queues_[server.value].batches;
  const bool has_awaited_batch =
      has_queued_bytes(server, 1) &&
      is_awaited(*queue.front(), *queue.front()->find_target(server, Delivery::kQueued));
  for (const PendingPointer& pending : batches | std::views::reverse) {
    BatchTarget* const target = pending->find_target(server, Delivery::kSent);
    if (target == nullptr) continue;
    target->delivery = Delivery::kQueued;
    const bool can_wait = has_awaited_batch && !is_awaited(*pending, *target);
    queue.insert(can_wait ? queue.end() : queue.begin(), pending);
  }
  const size_t granted_bytes = get_total_size(std::exchange(payload, {}));
  batches = fill_frame(server, granted_bytes, /*min_count=*/0, request, payload);
}

void BatchSender::send_write(ServerId server, size_t max_bytes) {
  wire::WriteRequest request;
  BufferList payload;
  std::vector<PendingPointer> batches =
      fill_frame(server, max_bytes, /*min_count=*/1, request, payload);
  ++frame_count_;
  sent_byte_count_ += static_cast<double>(get_total_size(payload));
  const ContainerId container = batches.front()->batch.epoch->container_id;
  const auto contents = std::make_shared<std::vector<PendingPointer>>(std::move(batches));
  queues_[server.value].window->send_write(
      container, std::move(request), std::move(payload),
      [this, server, contents](const Response& response) {
        handle_write_response(server, *contents, response);
      },
      [contents] { return std::ranges::all_of(*contents, &PendingBatch::is_done); },
      [this, server, contents](wire::WriteRequest& sent_request, BufferList& sent_payload) {
        refill_frame(server, *contents, sent_request, sent_payload);
      });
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

bool BatchSender::is_unreachable(const BatchTarget& target) {
  return has_declined(target) || links_.get_link(target.server).is_bypassed();
}

bool BatchSender::is_stalled(ServerId server) const {
  return queues_[server.value].lagging_until > runtime_.get_time();
}

bool BatchSender::is_link_blocked(ServerId server) {
  const ServerLink& link = links_.get_link(server);
  return link.get_health() >=
         (queues_[server.value].is_blocking ? PeerHealth::kSilent : PeerHealth::kDown);
}

// Of two impaired members, all writers wait for the same one. Otherwise neither would hold the
// whole group, and the commit would need a repair. They skip one that makes no progress at all, or
// else the one that already lacks batches. Between equals, the choice differs between groups, so
// that they share that load.
bool BatchSender::is_preferred_to(const BatchTarget& member, const BatchTarget& lagging_member,
                                  GroupId group) const {
  // The commit cannot count what a suspected member has acknowledged.
  if (monitor_.is_suspected(member.server) && !is_stalled(lagging_member.server)) return false;
  const auto find_order = [this](ServerId server) {
    return is_stalled(server) ? 0 : monitor_.find_skip_order(server);
  };
  const auto get_priority = [&](ServerId server) {
    return std::pair(find_order(server),
                     compute_hash64({}, uint64_t{group.value} << 32 | server.value));
  };
  return !find_order(member.server) ||
         get_priority(member.server) > get_priority(lagging_member.server);
}

bool BatchSender::can_skip(const PendingBatch& pending, const BatchTarget& target) {
  if (has_declined(target) || is_link_blocked(target.server)) return true;
  const auto is_preferred_copy = [&](const BatchTarget& other) {
    return other.delivery == Delivery::kAcknowledged &&
           is_preferred_to(other, target, pending.batch.group);
  };
  return (queues_[target.server.value].is_skipped || is_stalled(target.server)) &&
         pending.count_copies(is_preferred_copy) >= kMinCopyCount;
}

bool BatchSender::is_awaited(const PendingBatch& pending, const BatchTarget& lagging_member) {
  return pending.count_copies([&](const BatchTarget& other) {
    return (other.delivery == Delivery::kAcknowledged || !is_unreachable(other)) &&
           is_preferred_to(other, lagging_member, pending.batch.group);
  }) < kMinCopyCount;
}

// A batch that waits for one lagging member stays queued for the others, and would take their links
// from the batches that wait for them. See journal/design/coded-writes.md.
void BatchSender::prioritize_awaited_batches(ServerId lagging_server) {
  const auto has_priority = [&](const PendingPointer& pending) {
    const BatchTarget* const target = pending->find_target(lagging_server, Delivery::kQueued);
    return target != nullptr && is_awaited(*pending, *target);
  };
  std::deque<PendingPointer>& batches = queues_[lagging_server.value].batches;
  std::vector<PendingPointer> other_batches;
  std::ranges::partition_copy(std::exchange(batches, {}), std::back_inserter(batches),
                              std::back_inserter(other_batches), has_priority);
  std::ranges::move(other_batches, std::back_inserter(batches));
}

bool BatchSender::has_current_map(const PendingBatch& pending) const {
  return monitor_.get_map().version() >= pending.batch.epoch->min_map_version;
}

void BatchSender::evaluate_batch(PendingBatch& pending) {
  if (pending.batch.epoch->is_closed) {
    complete_batch(pending, {ErrorCode::kEpochAborted, {}});
    return;
  }
  update_deferral(pending);
  const auto count_targets = [&](Delivery delivery) {
    return static_cast<size_t>(
        std::ranges::count(pending.targets, delivery, &BatchTarget::delivery));
  };
  const size_t quorum_count = std::min<size_t>(kMinCopyCount, pending.targets.size());
  const size_t min_member_count = quorum_count + pending.data_count - 1;
  const size_t acknowledged_count = count_targets(Delivery::kAcknowledged);
  const bool has_quorum =
      acknowledged_count >= min_member_count && has_current_map(pending) &&
      static_cast<size_t>(pending.count_copies([](const BatchTarget& target) {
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
  } else if (pending.targets.size() - count_targets(Delivery::kRefused) < min_member_count) {
    complete_batch(pending, *pending.last_error);
  }
}

void BatchSender::complete_batch(PendingBatch& pending, const Status& status) {
  const PendingPointer owner = std::move(*pending.position);
  if (scan_position_ == pending.position) ++scan_position_;
  pending_.erase(pending.position);
  pending.is_done = true;
  on_done_(std::exchange(pending.batch, {}), status);
}

void BatchSender::start_tick_timer() {
  tick_timer_ = runtime_.start_timer(timeouts_.write_tick_interval, [this] { handle_tick(); });
}

// Skipping a server that is merely behind a stalled connection costs a repair at the seal, and
// waiting for it costs nothing while other servers are busy. See
// journal/design/failure-detection.md.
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

// While most servers are busy, a slow one delays nobody. It may still recover or become necessary,
// and a skipped batch then needs a repair. Full write buffers also leave most servers idle, which
// must not recur, so the mark lasts while the slow server has work.
void BatchSender::mark_skipped_servers() {
  size_t healthy_count = 0;
  size_t busy_count = 0;
  for (uint32_t index = 0; index < queues_.size(); ++index) {
    if (!queues_[index].window || is_impaired({ServerId(index)})) continue;
    ++healthy_count;
    busy_count += queues_[index].has_work();
  }
  for (uint32_t index = 0; index < queues_.size(); ++index) {
    ServerQueue& queue = queues_[index];
    queue.is_skipped = monitor_.is_slow(ServerId(index)) && queue.has_work() &&
                       (queue.is_skipped || 2 * busy_count <= healthy_count);
  }
}

bool BatchSender::has_impaired_server() {
  for (uint32_t index = 0; index < queues_.size(); ++index) {
    const ServerQueue& queue = queues_[index];
    const ServerId server(index);
    if (!queue.retries.empty() ||
        (queue.has_work() && (links_.get_link(server).is_bypassed() || monitor_.is_slow(server)))) {
      return true;
    }
  }
  return false;
}

void BatchSender::scan_batches() {
  const Time now = runtime_.get_time();
  const bool is_any_server_impaired = has_impaired_server();
  // With healthy servers, a scan only has to detect lag.
  if (tick_count_ % kScanTickCount == 0 ||
      (is_any_server_impaired && scan_position_ == pending_.end())) {
    scan_position_ = pending_.begin();
  }
  for (size_t count = std::max(pending_.size() / kScanTickCount + 1, kMinScannedBatchesPerTick);
       count != 0 && scan_position_ != pending_.end(); --count) {
    const PendingPointer pending = *scan_position_++;
    if (pending->relay && has_relay_failed(*pending, now)) end_relay(pending);
    if (is_any_server_impaired) relay_for_quorum(pending, now);
    check_deadlines(*pending, now);
  }
  for (uint32_t index = 0; index < queues_.size(); ++index) {
    std::deque<PendingPointer>& batches = queues_[index].batches;
    if ((tick_count_ + index) % kScanTickCount == 0 ||
        (!batches.empty() && links_.get_link(ServerId(index)).is_bypassed())) {
      std::erase_if(batches, [](const PendingPointer& pending) { return pending->is_done; });
    }
    if ((tick_count_ + index) % kScanTickCount == 0 && is_lagging({ServerId(index)})) {
      prioritize_awaited_batches(ServerId(index));
    }
  }
}

void BatchSender::handle_tick() {
  tick_timer_.reset();
  ++tick_count_;
  tick_time_ = runtime_.get_time();
  clock_.handle_tick();
  mark_blocking_servers();
  mark_skipped_servers();
  scan_batches();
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
      if (target.delivery == Delivery::kAcknowledged || is_stalled(target.server) ||
          !queue.has_unacknowledged_frames() ||
          now - queue.get_progress_time() < settings_.lag_timeout) {
        continue;
      }
      runtime_.get_metrics().increment("client_lagging_servers_total");
      queue.lagging_until = now + timeouts_.lag_penalty;
    }
  }
  evaluate_batch(pending);
  if (pending.is_done || now - pending.submit_time < settings_.suspect_timeout) return;

  const bool has_timed_out =
      clock_.get_time() - pending.active_submit_time >= options_.unreachable_timeout;
  if (!has_current_map(pending)) {
    if (!has_timed_out) return;
    complete_batch(pending,
                   make_error(ErrorCode::kTimeout, "no coordinator sent map version {} in {} ms",
                              pending.batch.epoch->min_map_version,
                              options_.unreachable_timeout / std::chrono::milliseconds(1)));
    return;
  }

  // The batch waits for a quorum. If too few members are usable, a new map may help.
  const auto is_usable = [this](const BatchTarget& target) {
    return !target.is_departing &&
           (target.delivery == Delivery::kAcknowledged || !is_unreachable(target));
  };
  const int usable_count = pending.count_copies(is_usable);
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
  if (!has_timed_out) return;
  const bool is_coded = pending.data_count != 1;
  complete_batch(
      pending,
      make_error(ErrorCode::kTimeout,
                 "only {} of the {} replicas of group {} answered in {} ms, {}{}",
                 is_coded ? std::ranges::count_if(pending.targets, is_usable) : usable_count,
                 pending.targets.size(), pending.batch.group,
                 options_.unreachable_timeout / std::chrono::milliseconds(1),
                 is_coded ? fmt::format("and its code needs {} slots in distinct failure domains",
                                        pending.data_count + 1)
                          : "counting one per failure domain",
                 pending.last_error ? "; last error: " + pending.last_error->message() : ""));
}

}  // namespace epochstore::client
