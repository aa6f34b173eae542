#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "client/read/cell_splitter.h"
#include "client/session/core_options.h"
#include "client/session/dispatcher.h"
#include "client/transport/server_transport.h"

namespace epochstore::client {

// Moves the items of a process's reads between their callers and the ServerTransport, with a
// bounded number of bytes in flight.
class ItemReader {
 public:
  // Returns false after the last item. Items are numbered from 0.
  using ItemSource = absl::FunctionRef<bool(ReadItem&)>;

  ItemReader(Runtime& runtime, const CoreOptions& options, ServerTransport& transport)
      : runtime_(runtime), options_(options), transport_(transport) {}

  // Runs on the caller's side, as do `source` and `sink`. The items have no CellFilter.
  Task<Status> read_items(Dispatcher& dispatcher, ReadTarget target, ItemSource source,
                          ItemSink sink);
  // Returns the value of one key, or nothing if it is absent.
  Task<Result<std::optional<std::string>>> get_value(Dispatcher& dispatcher, ReadTarget target,
                                                     std::string key);

 private:
  struct Operation;
  struct Batch;
  struct DoneItem {
    std::shared_ptr<const ReadItem> item;
    std::optional<RegionData> data;
  };

  // Starts to read `items`, and replaces `done_items` once enough are done.
  Task<Status> exchange_items(std::shared_ptr<Operation> operation, std::vector<ReadItem> items,
                              std::vector<DoneItem>& done_items);
  void queue_batch(const std::shared_ptr<Operation>& operation, std::vector<ReadItem> items);
  void complete_item(Batch& batch, uint32_t index, std::optional<RegionData> data);
  void fail_batch(const Batch& batch, Status error);
  void release_bytes(size_t byte_count);
  void admit_batches();

  Runtime& runtime_;
  const CoreOptions& options_;
  ServerTransport& transport_;

  std::deque<std::pair<std::shared_ptr<ReadCall>, size_t /*cost*/>> waiting_calls_;
  size_t admitted_bytes_ = 0;
  std::unique_ptr<Timer> admission_timer_;
};

}  // namespace epochstore::client
