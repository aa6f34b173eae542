#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "server/read/read_memory.h"
#include "server/read/reply_scheduler.h"

namespace epochstore::server {

// Answers reads, listings and verifications at committed epochs. It needs no coordinator, because
// a committed epoch is immutable.
class ReadService {
 public:
  explicit ReadService(ServerContext& context)
      : context_(context),
        memory_(context, context.limits.read_bytes, "server_unsent_read_bytes") {}

  Task<Result<Reply>> handle_read(InboundConnection& connection, const wire::ReadRequest& request,
                                  uint64_t request_id);
  Task<Result<Reply>> handle_list(InboundConnection& connection, const wire::ListRequest& request);
  Task<Result<Reply>> handle_verify(InboundConnection& connection,
                                    const wire::VerifyRequest& request);

 private:
  using ViewResult = Result<std::shared_ptr<storage::View>>;
  struct ViewKey {
    uint32_t group = 0;
    storage::FetchPolicy policy;

    auto operator<=>(const ViewKey&) const = default;
  };

  // The memory and the views of an admitted request.
  struct ReadScope {
    InboundConnection& connection;
    ReadMemory::Reservation reservation;
    std::map<ViewKey, ViewResult> views;
    // The first chunk decides it for the whole request, so that a response in pieces keeps its
    // encoding when it is assembled again.
    mutable std::optional<bool> should_compress;
  };

  static ViewKey get_view_key(const wire::ReadRequest::Item& item) {
    ViewKey key{item.group()};
    if (item.has_avoided_slot()) key.policy.avoided_slot = item.avoided_slot();
    if (item.has_slow_slot()) key.policy.slow_slot = item.slow_slot();
    return key;
  }
  Task<Result<ReadScope>> admit_request(InboundConnection& connection, const wire::ReadView& view,
                                        std::vector<ViewKey> keys, ReadCost cost);
  Task<Status> wait_for_commit(const wire::ReadView& view);
  Status open_views(const wire::ReadView& view, const std::vector<ViewKey>& keys, ReadScope& scope);
  // Without items, which makes the client repeat them elsewhere or later.
  Reply make_empty_reply(bool is_declined) const;
  bool should_send_pieces(const InboundConnection& connection, const wire::ReadRequest& request,
                          size_t byte_count) const;
  Task<Reply> read_items(const wire::ReadRequest& request, const std::vector<ReadCost>& costs,
                         ReadScope& scope);
  // Reads the items from `first_index` on into `results`, with one lookup for a group's values, and
  // one for adjacent regions of a chunk.
  Task<> read_window(const wire::ReadRequest& request, int first_index, const ReadScope& scope,
                     std::vector<Result<RegionData>>& results);
  // `indexes` are values of one object and group. `results` start at item `first_index`.
  Task<> read_values(const wire::ReadRequest& request, std::span<const int> indexes,
                     const ReadScope& scope, int first_index,
                     std::vector<Result<RegionData>>& results);
  // Reads a value, or one of its cells.
  Task<> read_value(const wire::ReadRequest& request, int index, const ReadScope& scope,
                    Result<RegionData>& result);
  // The items from `first_index` on are regions of one chunk, one for each of `results`.
  Task<> read_chunk(const wire::ReadRequest& request, int first_index, const ReadScope& scope,
                    std::span<Result<RegionData>> results);
  // Returns how many items from `first_index` on, and below `end_index`, read_chunk() can take.
  static int count_chunk_items(const wire::ReadRequest& request, int first_index, int end_index);
  // Reads the values that `results`, which start at item `first_index`, found too large, or only
  // their sizes. Drops the results that do not fit the budget, but never the first.
  Task<> read_large_values(const wire::ReadRequest& request, int first_index, ReadScope& scope,
                           std::vector<Result<RegionData>>& results);

  ServerContext& context_;
  ReadMemory memory_;
  ReplyScheduler replies_{context_};
  size_t request_bytes_ = 0;  // The memory of the unanswered ReadRequests.
  size_t backlog_bytes_ = 0;  // The data that they ask for.
  Time compression_end_time_ = Time::min();
};

}  // namespace epochstore::server
