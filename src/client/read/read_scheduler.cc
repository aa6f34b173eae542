#include "client/read/read_scheduler.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <limits>
#include <map>

#include "common/error.h"
#include "common/hash.h"
#include "protocol/compression/region_data.h"
#include "protocol/data/placement.h"

namespace epochstore::client {
namespace {

constexpr size_t kRequestBytes = size_t{2} << 20;
// Up to this size, saving a request is worth more than an even load.
constexpr size_t kSharedRequestBytes = size_t{64} << 10;
constexpr size_t kOperationWindowBytes = size_t{32} << 20;
constexpr size_t kClientWindowBytes = size_t{96} << 20;
// A caller with items in flight is woken once this much is ready to be copied.
constexpr size_t kWakeBytes = size_t{4} << 20;
// Bounds the item count of windows and requests, and estimates the size of a value.
constexpr size_t kItemOverheadBytes = 1024;

// A request is hedged after this many times the average latency.
constexpr int kHedgeLatencyFactor = 4;
// A server with this backlog counts as idle.
constexpr size_t kIdleBacklogBytes = size_t{64} << 10;
// A busy event loop admits requests in bursts of about this size, which are no lasting backlog.
constexpr size_t kBacklogMarginBytes = size_t{512} << 10;
constexpr size_t kUnlimitedBacklog = std::numeric_limits<size_t>::max();
// While servers defer requests, retries back off to this many heartbeat intervals.
constexpr int kMaxRetryDelayFactor = 32;

template <typename Servers>
void erase_server(Servers& servers, ServerId server) {
  servers.erase(std::remove(servers.begin(), servers.end(), server), servers.end());
}

}  // namespace

struct ReadScheduler::Operation {
  const ReadTarget target;
  std::atomic<bool> is_cancelled = false;
  size_t unfinished_count = 0;
  Items done_items;
  size_t done_bytes = 0;
  Status error;
  Notifier on_ready;

  bool is_ready() const {
    return !error.is_ok() || unfinished_count == 0 || done_bytes >= kWakeBytes;
  }
};

struct ReadScheduler::Item {
  // Read by the caller once the item is done; the loop no longer changes them then.
  const uint64_t number;
  const ReadItem request;
  std::optional<RegionData> data;

  std::shared_ptr<Operation> operation;  // Null once the item is done.
  absl::InlinedVector<ServerId, 4> tried_servers;
  absl::InlinedVector<ServerId, 4> outstanding_servers;
  Time admission_time;
  Status last_error;
  bool is_awaiting_retry = false;
  // Of the tried servers that declined the item, the one with the smallest backlog.
  std::optional<ServerId> fallback_server;
  size_t fallback_backlog_bytes = 0;
  bool may_be_declined = true;

  size_t get_cost() const {
    return request.byte_count + request.key.size() + request.region.size() + kItemOverheadBytes;
  }
};

struct ReadScheduler::Request {
  ServerId server;
  std::shared_ptr<Operation> operation;
  Items items;
  Time send_time;
  std::unique_ptr<Timer> hedge_timer;
  bool is_hedge = false;
};

Task<Status> ReadScheduler::read_items(Dispatcher& dispatcher, ReadTarget target, ItemSource source,
                                       ItemSink sink) {
  const auto operation = std::make_shared<Operation>(std::move(target));
  const absl::Cleanup cancel = [&] { operation->is_cancelled = true; };
  uint64_t item_count = 0;
  size_t window_bytes = 0;
  bool has_more = true;
  Items items;
  while (true) {
    while (has_more && window_bytes < kOperationWindowBytes) {
      ReadItem request;
      has_more = source(request);
      if (!has_more) break;
      items.push_back(std::make_shared<Item>(item_count++, std::move(request)));
      window_bytes += items.back()->get_cost();
    }
    if (window_bytes == 0) co_return Status();
    CO_RETURN_IF_ERROR(co_await dispatcher.call(exchange_items(operation, items)));
    for (const ItemPointer& item : std::exchange(items, {})) {
      window_bytes -= item->get_cost();
      const std::optional<RegionData> data = std::exchange(item->data, std::nullopt);
      if (!data) {
        sink(item->number, std::nullopt);
        continue;
      }
      // Here, decoding uses the caller's core rather than the loop's.
      const Result<Buffer> bytes = decode_region_data(
          *data, item->request.region, operation->target.fill_value, runtime_.get_buffer_pool());
      CO_RETURN_IF_ERROR(bytes);
      sink(item->number, bytes->view());
    }
  }
}

Task<Result<std::optional<std::string>>> ReadScheduler::get_value(Dispatcher& dispatcher,
                                                                  ReadTarget target,
                                                                  std::string key) {
  const GroupId group = get_group(target.object, key, monitor_.get_group_count());
  target.policy = ReplicaPolicy::kSpread;
  bool is_requested = false;
  const auto source = [&](ReadItem& item) {
    item = {group, key};
    return !std::exchange(is_requested, true);
  };
  std::optional<std::string> value;
  const auto sink = [&](uint64_t, std::optional<std::string_view> bytes) { value = bytes; };
  CO_RETURN_IF_ERROR(co_await read_items(dispatcher, std::move(target), source, sink));
  co_return value;
}

Task<Status> ReadScheduler::exchange_items(std::shared_ptr<Operation> operation, Items& items) {
  operation->unfinished_count += items.size();
  for (ItemPointer& item : std::exchange(items, {})) {
    item->operation = operation;
    waiting_items_.push_back(std::move(item));
  }
  admit_items();
  while (!operation->is_ready()) co_await operation->on_ready.wait();
  items = std::exchange(operation->done_items, {});
  operation->done_bytes = 0;
  co_return operation->error;
}

void ReadScheduler::admit_items() {
  const Time now = runtime_.get_time();
  while (!waiting_items_.empty() && admitted_bytes_ < kClientWindowBytes) {
    Items items;
    do {
      items.push_back(std::move(waiting_items_.front()));
      waiting_items_.pop_front();
      items.back()->admission_time = now;
      admitted_bytes_ += items.back()->get_cost();
    } while (!waiting_items_.empty() && admitted_bytes_ < kClientWindowBytes &&
             waiting_items_.front()->operation == items.front()->operation);
    dispatch_items(items);
  }
}

void ReadScheduler::dispatch_items(const Items& items, bool is_hedge) {
  if (items.empty()) return;
  selector_.update_map(monitor_.get_map());
  const Time now = runtime_.get_time();
  UnsentRequests requests;
  for (const ItemPointer& item : items) {
    if (!item->operation) continue;
    if (item->operation->is_cancelled) {
      complete_item(item);
      continue;
    }
    std::optional<ServerId> server = choose_replica(*item, requests, now);
    const bool is_usable = server && !transport_.is_bypassed(*server);
    if (is_hedge && !is_usable) continue;
    if (!is_usable && item->fallback_server) {
      server = std::exchange(item->fallback_server, std::nullopt);
      erase_server(item->tried_servers, *server);
      item->may_be_declined = false;
    }
    if (!server) {
      handle_exhausted_item(item);
      continue;
    }
    UnsentRequest& request = requests[*server];
    if (request.byte_count != 0 && request.byte_count + item->get_cost() > kRequestBytes) {
      send_request(*server, std::exchange(request, {}), is_hedge);
    }
    item->tried_servers.push_back(*server);
    item->outstanding_servers.push_back(*server);
    selector_.add_outstanding_bytes(*server, item->get_cost());
    request.items.push_back(item);
    request.byte_count += item->get_cost();
    request.max_backlog_bytes =
        is_hedge ? kIdleBacklogBytes
                 : std::max(request.max_backlog_bytes, get_max_backlog_bytes(*item, *server));
  }
  for (auto& [server, request] : requests) send_request(server, std::move(request), is_hedge);
}

// The margin keeps most reads on the preferred replica, whose cache their neighbours share.
size_t ReadScheduler::get_max_backlog_bytes(const Item& item, ServerId server) const {
  if (!item.may_be_declined || !average_backlog_bytes_) return kUnlimitedBacklog;
  if (item.fallback_server) return item.fallback_backlog_bytes + kBacklogMarginBytes;
  return std::max(*average_backlog_bytes_ / 8 * 9 + item.get_cost(),
                  selector_.get_outstanding_bytes(server)) +
         kBacklogMarginBytes;
}

std::optional<ServerId> ReadScheduler::choose_replica(const Item& item,
                                                      const UnsentRequests& requests, Time now) {
  const ReadTarget& target = item.operation->target;
  ReplicaSelector::Query query{item.request.group, target.policy, item.tried_servers, now};
  if (!item.request.region.empty() &&
      selector_.count_access(compute_hash64(item.request.key, target.object.low + target.epoch))) {
    query.policy = ReplicaPolicy::kSpread;
  }
  if (query.policy == ReplicaPolicy::kSpread) query.random = runtime_.generate_random();
  const auto is_bypassed = [this](ServerId server) { return transport_.is_bypassed(server); };
  const auto can_share_request = [&](ServerId server) {
    const auto request = requests.find(server);
    return request != requests.end() &&
           request->second.byte_count + item.get_cost() <= kSharedRequestBytes;
  };
  return selector_.choose_server(query, is_bypassed, can_share_request);
}

void ReadScheduler::send_request(ServerId server, UnsentRequest unsent, bool is_hedge) {
  auto request = std::make_unique<Request>(server, unsent.items.front()->operation,
                                           std::move(unsent.items), runtime_.get_time());
  request->is_hedge = is_hedge;
  hedge_count_ += is_hedge ? 1 : 0;
  wire::Message message;
  wire::ReadRequest& body = *message.mutable_read();
  request->operation->target.fill_request(body);
  body.set_fill_value(request->operation->target.fill_value);
  for (const ItemPointer& item : request->items) {
    wire::ReadRequest::Item& entry = *body.add_items();
    entry.set_group(item->request.group.value);
    entry.set_key(item->request.key);
    entry.set_region(item->request.region);
  }
  if (unsent.max_backlog_bytes != kUnlimitedBacklog) {
    body.set_max_backlog_bytes(unsent.max_backlog_bytes);
  }
  start_hedge_timer(*request, get_hedge_delay());
  runtime_.get_metrics().increment("client_read_requests_total");
  transport_.call_server(server, std::move(message), wire::Message::kReadResponse,
                         [this, request = std::move(request)](const Response& response) {
                           handle_response(*request, response);
                         });
}

Duration ReadScheduler::get_hedge_delay() const {
  return std::max(timeouts_.min_hedge_delay, kHedgeLatencyFactor * average_latency_);
}

void ReadScheduler::start_hedge_timer(Request& request, Duration delay) {
  delay = std::min(delay, timeouts_.max_hedge_delay);
  request.hedge_timer = runtime_.start_timer(delay, [this, &request, delay] {
    const Time now = runtime_.get_time();
    // A server that answers earlier requests is not stuck, however long its queue is.
    const Time progress_time = std::max(request.send_time, response_times_[request.server]);
    const bool is_stuck =
        transport_.is_bypassed(request.server) || now - progress_time >= settings_.lag_timeout;
    // While all servers are busy, a hedge would only be declined. In a small cluster, one slow
    // server raises the average by itself.
    const bool should_hedge =
        now - request.send_time >= get_hedge_delay() && hedge_count_ == 0 &&
        std::min(average_backlog_bytes_.value_or(0), last_backlog_bytes_) <= kIdleBacklogBytes;
    Items items;
    for (const ItemPointer& item : request.items) {
      if (is_stuck || (should_hedge && item->outstanding_servers.size() == 1))
        items.push_back(item);
    }
    if (!is_stuck) start_hedge_timer(request, 2 * delay);
    if (items.empty()) return;
    runtime_.get_metrics().increment("client_read_hedges_total");
    dispatch_items(items, /*is_hedge=*/!is_stuck);
    wake_caller(request.operation);
  });
}

void ReadScheduler::handle_response(Request& request, const Response& response) {
  request.hedge_timer.reset();
  hedge_count_ -= request.is_hedge ? 1 : 0;
  for (const ItemPointer& item : request.items) {
    selector_.remove_outstanding_bytes(request.server, item->get_cost());
    erase_server(item->outstanding_servers, request.server);
  }
  if (response.is_ok()) {
    const size_t backlog_bytes = response->message.read_response().backlog_bytes();
    last_backlog_bytes_ = backlog_bytes;
    average_backlog_bytes_ =
        average_backlog_bytes_.value_or(backlog_bytes) / 8 * 7 + backlog_bytes / 8;
  }
  if (response.is_ok() && response->message.read_response().is_declined()) {
    handle_decline(request, response->message.read_response().backlog_bytes());
  } else if (response.is_ok()) {
    const Time now = runtime_.get_time();
    if (now - request.send_time < get_hedge_delay()) {
      selector_.record_timely_response(request.server, request.send_time);
    }
    // One slow server must not raise the delay after which its requests are hedged.
    const Duration latency = std::min(
        {now - request.send_time, 2 * get_hedge_delay(), Duration(settings_.suspect_timeout)});
    average_latency_ += (latency - average_latency_) / 16;
    response_times_[request.server] = now;
    monitor_.observe_map_version(response->message.read_response().map_version());
    const Items unfinished_items = accept_results(request, *response);
    dispatch_items(unfinished_items);
    // The served items have made room for as many deferred ones.
    if (has_deferred_items_ || retry_delay_factor_ > 1) {
      retry_items(request.items.size() - unfinished_items.size());
    }
  } else {
    const Status error = response.status();
    runtime_.get_metrics().increment("client_read_failovers_total");
    for (const ItemPointer& item : request.items) {
      item->last_error = error;
      if (item->operation && is_final_read_error(error.code())) {
        fail_operation(*request.operation, error);
      }
    }
    dispatch_items(request.items);
  }
  wake_caller(request.operation);
}

void ReadScheduler::handle_decline(const Request& request, size_t backlog_bytes) {
  Items items;
  for (const ItemPointer& item : request.items) {
    if (request.is_hedge) {
      erase_server(item->tried_servers, request.server);
      if (!item->outstanding_servers.empty()) continue;
    } else if (!item->fallback_server || backlog_bytes < item->fallback_backlog_bytes) {
      item->fallback_server = request.server;
      item->fallback_backlog_bytes = backlog_bytes;
    }
    items.push_back(item);
  }
  dispatch_items(items);
}

ReadScheduler::Items ReadScheduler::accept_results(Request& request, const Envelope& response) {
  const auto& results = response.message.read_response().items();
  Items unfinished_items;
  size_t offset = 0;
  for (int index = 0; const ItemPointer& item : request.items) {
    if (index == results.size()) {
      if (index != 0) {
        // The values exceeded the server's response limit.
        erase_server(item->tried_servers, request.server);
      } else {
        // The server is overloaded, which must not count as being unreachable.
        item->admission_time = runtime_.get_time();
        has_deferred_items_ = true;
      }
      unfinished_items.push_back(item);
      continue;
    }
    const wire::ReadResponse::Item& result = results[index++];
    const size_t size = std::min<uint64_t>(result.byte_count(), response.payload.size() - offset);
    const size_t item_offset = std::exchange(offset, offset + size);
    if (!item->operation) continue;

    const bool has_known_size =
        !item->request.region.empty() && result.compressed_records().empty();
    if (result.has_error()) {
      item->last_error = decode_error(result.error());
      if (item->last_error.code() == ErrorCode::kNotFound) {
        complete_item(item);
        continue;
      }
      if (is_final_read_error(item->last_error.code())) {
        fail_operation(*request.operation, item->last_error);
      }
    } else if (Buffer bytes = response.payload.slice(item_offset, size);
               size == (has_known_size ? item->request.byte_count : result.byte_count()) &&
               compute_hash64(bytes.view()) == result.checksum()) {
      item->data = {std::move(bytes),
                    {result.compressed_records().begin(), result.compressed_records().end()}};
      if (!item->outstanding_servers.empty() && item->tried_servers.back() == request.server) {
        selector_.record_lost_hedge(item->outstanding_servers.front(), item->admission_time,
                                    runtime_.get_time());
      }
      complete_item(item);
      continue;
    } else {
      runtime_.get_metrics().increment("client_read_checksum_failures_total");
      item->last_error =
          make_error(ErrorCode::kCorruption, "{} bytes from server {} fail their checksum", size,
                     request.server);
    }
    runtime_.get_metrics().increment("client_read_failovers_total");
    unfinished_items.push_back(item);
  }
  return unfinished_items;
}

void ReadScheduler::handle_exhausted_item(const ItemPointer& item) {
  const Status& error = item->last_error;
  const bool has_failed_everywhere = item->outstanding_servers.empty();
  const bool is_unreachable =
      std::ranges::all_of(item->outstanding_servers,
                          [this](ServerId server) { return transport_.is_bypassed(server); });
  if (has_failed_everywhere && is_refusal(error.code())) {
    fail_operation(*item->operation, error);
    complete_item(item);
  } else if (is_unreachable &&
             runtime_.get_time() - item->admission_time >= options_.unreachable_timeout) {
    fail_operation(*item->operation,
                   make_unreadable_error(item->request.group, options_.unreachable_timeout, error));
    complete_item(item);
  } else if (!std::exchange(item->is_awaiting_retry, true)) {
    if (!has_deferred_items_ && retry_delay_factor_ == 1) monitor_.request_refresh();
    retry_items_.push_back(item);
    if (retry_timer_) return;
    Duration delay = settings_.heartbeat_interval;
    retry_delay_factor_ = std::exchange(has_deferred_items_, false)
                              ? std::min(2 * retry_delay_factor_, kMaxRetryDelayFactor)
                              : 1;
    if (retry_delay_factor_ > 1)
      delay *= 1 + static_cast<int>(runtime_.generate_random() % retry_delay_factor_);
    retry_timer_ = runtime_.start_timer(delay, [this] {
      retry_timer_.reset();
      runtime_.get_metrics().increment("client_read_retries_total");
      retry_items(retry_items_.size());
    });
  }
}

void ReadScheduler::retry_items(size_t max_count) {
  const auto end = retry_items_.begin() + std::min<ptrdiff_t>(max_count, std::ssize(retry_items_));
  const Items items(retry_items_.begin(), end);
  retry_items_.erase(retry_items_.begin(), end);
  for (auto begin = items.begin(); begin != items.end();) {
    const std::shared_ptr<Operation> operation = (*begin)->operation;
    Items operation_items;
    for (; begin != items.end() && (*begin)->operation == operation; ++begin) {
      (*begin)->is_awaiting_retry = false;
      (*begin)->tried_servers = (*begin)->outstanding_servers;
      operation_items.push_back(*begin);
    }
    dispatch_items(operation_items);
    if (operation) wake_caller(operation);
  }
}

void ReadScheduler::complete_item(const ItemPointer& item) {
  const std::shared_ptr<Operation> operation = std::exchange(item->operation, nullptr);
  admitted_bytes_ -= item->get_cost();
  --operation->unfinished_count;
  if (operation->is_cancelled) return;
  operation->done_bytes += item->get_cost();
  operation->done_items.push_back(item);
}

void ReadScheduler::fail_operation(Operation& operation, Status error) {
  if (operation.error.is_ok()) operation.error = std::move(error);
  operation.is_cancelled = true;
}

void ReadScheduler::wake_caller(const std::shared_ptr<Operation>& operation) {
  admit_items();
  if (operation->is_ready()) operation->on_ready.notify_all();
}

}  // namespace epochstore::client
