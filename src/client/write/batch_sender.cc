#include "client/write/batch_sender.h"

#include <algorithm>
#include <functional>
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

// A healthy member can fail a batch twice: a connection closes, and the server takes back the
// memory of a slow write.
constexpr uint8_t kMaxFailureCount = 3;

// Whether the same server can accept the batch later.
bool is_retryable(ErrorCode code) {
  return code == ErrorCode::kUnavailable || code == ErrorCode::kCorruption ||
         code == ErrorCode::kTimeout || code == ErrorCode::kIoError;
}

bool has_declined(const BatchTarget& target) {
  return target.delivery == Delivery::kRefused || target.was_unavailable;
}

// Its link or memory keeps damaging or interrupting this batch, although it may answer other calls.
bool is_failing(const BatchTarget& target) { return target.failure_count > kMaxFailureCount; }

void increment_count(uint8_t& count) { count += count != UINT8_MAX; }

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
    pending->reachable_time = active_time;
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
  // The layout may be lost, and another one may have its groups.
  if (pending->batch.group.value >= monitor_.count_all_groups()) return;
  const uint32_t data_count = get_layout(monitor_.get_map(), pending->batch.group).data_count;
  if (previous_targets.empty()) {
    pending->data_count = data_count;
    pending->is_bundle = pending->data_count != 1 && is_bundle(pending->batch.bytes);
  } else if (pending->data_count != data_count) {
    return;
  }
  pending->targets.reserve(pending->data_count + kParityCount);
  for (const wire::Member& member : monitor_.get_members(pending->batch.group)) {
    const BatchTarget target{.server = ServerId(member.server()),
                             .assignment = member.assignment()};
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
    pending->targets.back().is_learner = member.is_learner();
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
  return pending.count_copies([&](const BatchTarget& target) {
    return !target.is_departing && !target.is_deferrable &&
           (target.delivery == Delivery::kAcknowledged ||
            (!is_unreachable(target) && !may_give_up(pending, target)));
  }) >= kMinCopyCount;
}

// A member that only this client cannot reach is never replaced. If the quorum needs it, the batch
// goes through another member.
void BatchSender::relay_for_quorum(const PendingPointer& pending, Time now) {
  const Duration delay =
      std::max<Duration>(settings_.suspect_timeout, get_backoff(pending->relay_failure_count));
  if (pending->relay || pending->quorum_time || now < pending->relay_time + delay) return;
  const int direct_count = pending->count_copies([this](const BatchTarget& target) {
    return !target.is_departing &&
           (target.delivery == Delivery::kAcknowledged || !has_failed(target));
  });
  if (direct_count >= kMinCopyCount) return;
  // A member that was unavailable may be ready by now, and only the relay can find out.
  const auto is_partitioned = [this](const BatchTarget& target) {
    const bool has_faulty_link =
        target.delivery == Delivery::kQueued && is_failing(target) && !has_declined(target);
    return target.delivery != Delivery::kRefused && !monitor_.is_suspected(target.server) &&
           (has_faulty_link || is_link_blocked(target.server));
  };
  // A slow relay is better than none.
  if (!choose_quorum_relay(*pending, now, std::bind_front(&BatchSender::is_impaired, this),
                           is_partitioned) &&
      !choose_quorum_relay(*pending, now, std::bind_front(&BatchSender::is_unreachable, this),
                           is_partitioned)) {
    return;
  }
  runtime_.get_metrics().increment("client_quorum_relays_total");
  monitor_.request_refresh();
  queues_[pending->relay->value].retries.push_back(pending);
}

bool BatchSender::is_relay_only_route(const PendingBatch& pending) {
  return std::ranges::all_of(pending.targets, [this](const BatchTarget& target) {
    return target.delivery != Delivery::kRelayed || is_unreachable(target);
  });
}

// A relay answers only once its peers have the whole batch, and limits its own waits. Without
// another route, it may therefore take any time.
bool BatchSender::has_relay_failed(PendingBatch& pending, Time now) {
  const auto relay = std::ranges::find(pending.targets, pending.relay, &BatchTarget::server);
  if (relay == pending.targets.end() || is_unreachable(*relay)) return true;
  if (is_relay_only_route(pending)) return false;
  const Time progress_time =
      std::max(pending.relay_time, queues_[relay->server.value].get_progress_time());
  return is_lagging(*relay) || now - progress_time >= settings_.lag_timeout;
}

bool BatchSender::end_relay(const PendingPointer& pending) {
  const bool was_needed = is_relay_only_route(*pending);
  const auto servers = clear_relay(*pending);
  if (was_needed && !servers.empty()) increment_count(pending->relay_failure_count);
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
      target->failure_count = 0;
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
  increment_count(target.failure_count);
  target.retry_tick = tick_count_ + static_cast<uint32_t>(get_backoff(target.failure_count) /
                                                          timeouts_.write_tick_interval);
  if (is_retryable(error.code())) {
    runtime_.get_metrics().increment("client_batch_retries_total");
    target.delivery = Delivery::kQueued;
    // A failed connection gets one more attempt; a server that answered is not ready.
    target.was_unavailable |=
        error.code() == ErrorCode::kUnavailable && links_.get_link(server).is_responding();
    queues_[server.value].retries.push_back(pending);
    // Otherwise, each of its other batches would have to fail as often.
    if (is_failing(target) && !has_declined(target)) mark_stalled(server);
  } else {
    runtime_.get_metrics().increment("client_batch_refusals_total");
    target.delivery = Delivery::kRefused;
    target.was_unavailable = true;
  }
  if (!pending->last_error || is_retryable(pending->last_error->code())) {
    pending->last_error = std::make_unique<Status>(error);
  }
  evaluate_batch(*pending);
}

Duration BatchSender::get_backoff(int failure_count) const {
  return std::min<Duration>(failure_count * timeouts_.write_tick_interval, settings_.lag_timeout);
}

void BatchSender::queue_due_retries(ServerId server) {
  ServerQueue& queue = queues_[server.value];
  std::vector<PendingPointer> due_batches;
  std::erase_if(queue.retries, [&](const PendingPointer& pending) {
    const BatchTarget* const target = pending->find_target(server, Delivery::kQueued);
    if (target == nullptr) return true;
    if (target->retry_tick > tick_count_) return false;
    due_batches.push_back(pending);
    return true;
  });
  queue.batches.insert(queue.batches.begin(), due_batches.begin(), due_batches.end());
}

bool BatchSender::is_unreachable(const BatchTarget& target) {
  return has_declined(target) || is_failing(target) || links_.get_link(target.server).is_bypassed();
}

bool BatchSender::has_failed(const BatchTarget& target) {
  return has_declined(target) || is_failing(target) || is_link_blocked(target.server);
}

bool BatchSender::is_stalled(ServerId server) const {
  return queues_[server.value].lagging_until > runtime_.get_time();
}

void BatchSender::mark_stalled(ServerId server) {
  if (is_stalled(server)) return;
  runtime_.get_metrics().increment("client_lagging_servers_total");
  queues_[server.value].lagging_until = runtime_.get_time() + timeouts_.lag_penalty;
}

bool BatchSender::is_link_blocked(ServerId server) {
  const ServerLink& link = links_.get_link(server);
  return link.get_health() >=
         (queues_[server.value].is_blocking ? PeerHealth::kSilent : PeerHealth::kDown);
}

bool BatchSender::may_give_up(const PendingBatch& pending, const BatchTarget& target) const {
  return is_stalled(target.server) || monitor_.may_skip(target.server, pending.batch.group);
}

// A learner cannot certify. Of two stalled members, all writers wait for the same one, since
// otherwise neither would hold the whole group.
bool BatchSender::can_replace(const BatchTarget& member, const BatchTarget& skipped_member,
                              GroupId group) const {
  if (member.is_learner || member.server == skipped_member.server) return false;
  const auto hash_server = [group](ServerId server) {
    return compute_hash64({}, uint64_t{group.value} << 32 | server.value);
  };
  return !is_stalled(member.server) ||
         (is_stalled(skipped_member.server) &&
          hash_server(member.server) > hash_server(skipped_member.server));
}

bool BatchSender::can_skip(const PendingBatch& pending, const BatchTarget& target) {
  // The leader easily suspects a slow server, which would then lose its whole queue at once.
  const bool is_only_suspected = monitor_.is_slow(target.server) && !has_declined(target) &&
                                 !is_failing(target) &&
                                 links_.get_link(target.server).is_responding();
  if (has_failed(target) && !is_only_suspected) return true;
  const auto is_copy = [&](const BatchTarget& other) {
    return other.delivery == Delivery::kAcknowledged &&
           can_replace(other, target, pending.batch.group);
  };
  return (queues_[target.server.value].is_skipped || is_stalled(target.server)) &&
         may_give_up(pending, target) && pending.count_copies(is_copy) >= kMinCopyCount;
}

void BatchSender::report_skipped_members(const PendingBatch& pending) {
  runtime_.get_metrics().increment("client_skipped_replicas_total");
  for (const BatchTarget& target : pending.targets) {
    if (target.delivery == Delivery::kAcknowledged || target.delivery == Delivery::kDeferred ||
        target.is_learner) {
      continue;
    }
    monitor_.report_skipped_server(target.server, has_failed(target) || is_stalled(target.server));
  }
}

bool BatchSender::is_awaited(const PendingBatch& pending, const BatchTarget& lagging_member) {
  const auto may_be_copy = [&](const BatchTarget& other) {
    return (other.delivery == Delivery::kAcknowledged || !is_unreachable(other)) &&
           can_replace(other, lagging_member, pending.batch.group);
  };
  return !may_give_up(pending, lagging_member) || pending.count_copies(may_be_copy) < kMinCopyCount;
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
  if (pending.targets.empty()) {
    complete_batch(
        pending, make_error(ErrorCode::kNotFound,
                            "the coordinators have lost the layout of group {}, and its containers",
                            pending.batch.group));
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
      report_skipped_members(pending);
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
    if (!queue.retries.empty() || (queue.has_work() && is_impaired({server}))) {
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
    detect_stalled_members(*pending, now);
    evaluate_batch(*pending);
    if (!pending->is_done && now - pending->submit_time >= settings_.suspect_timeout) {
      check_quorum_timeout(*pending);
    }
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
    queue_due_retries(ServerId(index));
    send_queued(ServerId(index));
  }
  if (!pending_.empty()) start_tick_timer();
}

void BatchSender::detect_stalled_members(PendingBatch& pending, Time now) {
  // With a deferred member, a lagging one keeps the batch from its quorum.
  const std::optional<Time> wait_start_time =
      pending.find_deferred_target() != nullptr ? pending.submit_time : pending.quorum_time;
  if (!wait_start_time || now - *wait_start_time < settings_.lag_timeout) return;
  for (const BatchTarget& target : pending.targets) {
    // A wait for credit is no lag: other writers may be ahead in the server's queue.
    const ServerQueue& queue = queues_[target.server.value];
    if (target.delivery != Delivery::kAcknowledged && queue.has_unacknowledged_frames() &&
        now - queue.get_progress_time() >= settings_.lag_timeout) {
      mark_stalled(target.server);
    }
  }
}

// The timeout runs only while too few members are usable. A wait in their queues does not count.
void BatchSender::check_quorum_timeout(PendingBatch& pending) {
  const auto has_timed_out = [&] {
    return clock_.get_time() - pending.reachable_time >= options_.unreachable_timeout;
  };
  if (!has_current_map(pending)) {
    if (!has_timed_out()) return;
    complete_batch(pending,
                   make_error(ErrorCode::kTimeout, "no coordinator sent map version {} in {} ms",
                              pending.batch.epoch->min_map_version,
                              options_.unreachable_timeout / std::chrono::milliseconds(1)));
    return;
  }

  const auto is_usable = [this](const BatchTarget& target) {
    return !target.is_departing &&
           (target.delivery == Delivery::kAcknowledged || !is_unreachable(target));
  };
  const int quorum_count = std::min<int>(kMinCopyCount, static_cast<int>(pending.targets.size()));
  const int usable_count = pending.count_copies(is_usable);
  if (usable_count >= quorum_count) {
    pending.reachable_time = clock_.get_time();
    return;
  }
  if (std::ranges::count(pending.targets, Delivery::kRefused, &BatchTarget::delivery) >=
      kMinCopyCount) {
    complete_batch(pending, *pending.last_error);
    return;
  }
  monitor_.request_refresh();  // A new map may help.
  // A replica that was full may have space now, and the coordinator does not replace it.
  for (BatchTarget& target : pending.targets) {
    if (target.delivery != Delivery::kRefused || target.retry_tick > tick_count_) continue;
    target.delivery = Delivery::kQueued;
    queues_[target.server.value].retries.push_back(*pending.position);
  }
  const auto is_reachable_by_relay = [&](const BatchTarget& target) {
    return is_usable(target) ||
           (!target.is_departing && !has_declined(target) && !monitor_.is_suspected(target.server));
  };
  const auto can_relay = [this](const BatchTarget& target) { return !is_unreachable(target); };
  if (pending.relay_failure_count == 0 && std::ranges::any_of(pending.targets, can_relay) &&
      pending.count_copies(is_reachable_by_relay) >= quorum_count) {
    pending.reachable_time = clock_.get_time();
    return;
  }
  if (!has_timed_out()) return;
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
