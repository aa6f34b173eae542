#include "client/transport/item_reader.h"

#include "common/error.h"
#include "protocol/data/placement.h"

namespace epochstore::client {
namespace {

constexpr size_t kMaxBatchBytes = size_t{2} << 20;
constexpr size_t kOperationWindowBytes = size_t{32} << 20;
constexpr size_t kClientWindowBytes = size_t{96} << 20;
// A caller with items in flight is woken once this much is ready to be copied.
constexpr size_t kWakeBytes = size_t{4} << 20;

}  // namespace

// One call of read_items(). Its batches are cancelled once that call has dropped it.
struct ItemReader::Operation {
  const ReadTarget target;
  size_t unfinished_count = 0;
  std::vector<DoneItem> done_items;
  size_t done_bytes = 0;
  Status error;
  Notifier on_ready;

  bool is_ready() const {
    return !error.is_ok() || unfinished_count == 0 || done_bytes >= kWakeBytes;
  }
};

// Consecutive items of one operation. The handlers of `call` own it.
struct ItemReader::Batch {
  std::weak_ptr<Operation> operation;
  std::weak_ptr<ReadCall> call;
  size_t pending_bytes = 0;
};

Task<Status> ItemReader::read_items(Dispatcher& dispatcher, ReadTarget target, ItemSource source,
                                    ItemSink sink) try {
  const auto operation = std::make_shared<Operation>(std::move(target));
  CellSplitter splitter(operation->target);
  bool has_more = true;
  while (true) {
    std::vector<ReadItem> items;
    while (splitter.get_pending_bytes() < kOperationWindowBytes) {
      CO_RETURN_IF_ERROR(check_memory_reserve());
      if (splitter.add_omitted_value(items)) continue;
      ReadItem item;
      has_more = has_more && source(item);
      if (!has_more) break;
      splitter.add_item(std::move(item), items);
    }
    if (splitter.get_pending_bytes() == 0) co_return Status();
    std::vector<DoneItem> done_items;
    CO_RETURN_IF_ERROR(
        co_await dispatcher.call(exchange_items(operation, std::move(items), done_items)));
    // Here, decoding uses the caller's core rather than the loop's.
    for (DoneItem& done : done_items) {
      CO_RETURN_IF_ERROR(check_memory_reserve());
      CO_RETURN_IF_ERROR(splitter.accept_result(*done.item, std::exchange(done.data, {}), sink));
    }
  }
} catch (const std::bad_alloc&) {
  co_return make_allocation_error();
}

Task<Result<std::optional<std::string>>> ItemReader::get_value(Dispatcher& dispatcher,
                                                               ReadTarget target, std::string key) {
  const GroupId group = get_group(target.object, key, target.layout);
  target.policy = ReplicaPolicy::kSpread;
  bool is_requested = false;
  const auto source = [&](ReadItem& item) {
    item = {group, key};
    return !std::exchange(is_requested, true);
  };
  std::optional<std::string> value;
  const auto sink = [&](uint64_t, const ItemData& data) { return data.decode_value(value); };
  CO_RETURN_IF_ERROR(co_await read_items(dispatcher, std::move(target), source, sink));
  co_return value;
}

Task<Status> ItemReader::exchange_items(std::shared_ptr<Operation> operation,
                                        std::vector<ReadItem> items,
                                        std::vector<DoneItem>& done_items) {
  for (auto item = items.begin(); item != items.end();) {
    std::vector<ReadItem> batch;
    for (size_t byte_count = 0; item != items.end() && byte_count < kMaxBatchBytes; ++item) {
      byte_count += batch.emplace_back(std::move(*item)).get_cost();
    }
    queue_batch(operation, std::move(batch));
  }
  operation->done_items.reserve(operation->done_items.size() + operation->unfinished_count);
  admit_batches();
  while (!operation->is_ready()) co_await operation->on_ready.wait();
  done_items = std::exchange(operation->done_items, {});
  operation->done_bytes = 0;
  co_return operation->error;
}

void ItemReader::queue_batch(const std::shared_ptr<Operation>& operation,
                             std::vector<ReadItem> items) {
  const auto batch = std::make_shared<Batch>(operation);
  for (const ReadItem& item : items) batch->pending_bytes += item.get_cost();
  if (operation->target.object == kCatalogObject) {
    runtime_.get_metrics().increment("client_catalog_lookups_total");
  }
  operation->unfinished_count += items.size();
  auto call = std::make_shared<ReadCall>(
      ReadCall::Request{operation->target, std::move(items), options_.unreachable_timeout},
      ReadCall::Handlers{
          .is_cancelled = [batch] { return batch->operation.expired(); },
          .on_item =
              [this, batch](uint32_t index, std::optional<RegionData> data) {
                complete_item(*batch, index, std::move(data));
              },
          .on_failure = [this, batch](Status error) { fail_batch(*batch, std::move(error)); }});
  batch->call = call;
  waiting_calls_.emplace_back(std::move(call), batch->pending_bytes);
}

void ItemReader::complete_item(Batch& batch, uint32_t index, std::optional<RegionData> data) {
  const std::shared_ptr<ReadCall> call = batch.call.lock();
  const ReadItem& item = call->request.items[index];
  batch.pending_bytes -= item.get_cost();
  release_bytes(item.get_cost());
  const std::shared_ptr<Operation> operation = batch.operation.lock();
  if (!operation) return;
  --operation->unfinished_count;
  // The cost of a key omits its value.
  operation->done_bytes += std::max(item.get_cost(), data ? data->get_stored_bytes() : 0);
  operation->done_items.push_back({{call, &item}, std::move(data)});
  if (operation->is_ready()) operation->on_ready.notify_all();
}

void ItemReader::fail_batch(const Batch& batch, Status error) {
  release_bytes(batch.pending_bytes);
  const std::shared_ptr<Operation> operation = batch.operation.lock();
  if (!operation) return;
  if (operation->error.is_ok()) operation->error = std::move(error);
  operation->on_ready.notify_all();
}

// The transport is running a handler, so further calls start from the event loop.
void ItemReader::release_bytes(size_t byte_count) {
  admitted_bytes_ -= byte_count;
  if (waiting_calls_.empty() || admission_timer_) return;
  admission_timer_ = runtime_.start_timer({}, [this] { admit_batches(); });
}

void ItemReader::admit_batches() {
  admission_timer_.reset();
  while (!waiting_calls_.empty() && admitted_bytes_ < kClientWindowBytes) {
    auto [call, byte_count] = std::move(waiting_calls_.front());
    waiting_calls_.pop_front();
    admitted_bytes_ += byte_count;
    call->poll_cancellation();
    if (!call->is_ended()) transport_.start_read(std::move(call));
  }
}

}  // namespace epochstore::client
