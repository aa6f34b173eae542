#include "server/read/read_service.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>

#include "common/lookup.h"
#include "common/radix_sort.h"
#include "epochstore/limits.h"
#include "protocol/coding/erasure_code.h"
#include "protocol/data/key_page.h"
#include "protocol/data/region_slice.h"
#include "protocol/group_layout.h"
#include "server/read/piece_sender.h"
#include "server/read/region_reader.h"

namespace epochstore::server {
namespace {

constexpr size_t kMaxResponseBytes = size_t{128} << 20;
constexpr size_t kMaxReadItemCount = size_t{1} << 20;
constexpr int kMaxConcurrentItemCount = 512;
// Regions of one chunk that share a lookup are assembled in one buffer, and then copied once more.
// Above this size, that copy costs more than a lookup.
constexpr size_t kMaxSharedRegionBytes = size_t{128} << 10;
constexpr int kMaxSharedRegionCount = 32;
// A request is admitted on the assumption that no value is larger. One that is costs a second
// lookup.
constexpr size_t kSmallValueBytes = size_t{16} << 10;
// Far below what make_chunk_grid() returns. It bounds the runs into which cells divide a region.
constexpr size_t kMinChunkCellBytes = 128;
constexpr size_t kMinItemBytes = kDiskBlockBytes;
// The memory of a parsed request and of each item, beyond their encoding.
constexpr size_t kRequestOverheadBytes = 4096;
constexpr size_t kItemOverheadBytes = 192;
constexpr size_t kMaxListEntryCount = size_t{1} << 16;
// The merge discards all keys above the lowest end of a group's page, so those must not be short.
constexpr size_t kMinGroupPageEntryCount = 16;
constexpr size_t kMaxListKeyBytes = size_t{16} << 20;
// Up to this backlog, a server accepts hedges.
constexpr size_t kIdleBacklogBytes = size_t{64} << 10;
// Compression empties the queue of replies that started it, so it goes on for this long.
constexpr auto kCompressionPeriod = std::chrono::seconds(1);

Status check_key_size(std::string_view parameter, std::string_view key, size_t max_bytes) {
  if (key.size() <= max_bytes) return {};
  return make_error(ErrorCode::kLimitExceeded, "{} has {} bytes; the limit is {}", parameter,
                    key.size(), max_bytes);
}

const wire::ReadRequest::Object& get_object(const wire::ReadRequest& request,
                                            const wire::ReadRequest::Item& item) {
  return request.objects(static_cast<int>(item.object_index()));
}

ObjectId get_object_id(const wire::ReadRequest& request, const wire::ReadRequest::Item& item) {
  const wire::ReadRequest::Object& object = get_object(request, item);
  return {object.id_high(), object.id_low()};
}

bool is_whole_value(const wire::ReadRequest::Item& item) {
  return item.region().empty() && !item.has_cells();
}

// `item` has a valid region.
storage::RegionRequest make_region_request(const wire::ReadRequest::Item& item) {
  return {item.region(), item.has_cells() ? item.cells().byte_count()
                                          : get_region_bounds(item.region())->byte_count};
}

// `region_bytes` is 0 for a value.
Status validate_cells(const wire::CellFilter& cells, size_t region_bytes) {
  const uint64_t value_end = uint64_t{cells.index()} * cells.cell_bytes() + cells.byte_count();
  if (cells.data_count() >= 2 && cells.data_count() <= kMaxDataCount &&
      cells.index() < cells.data_count() && cells.byte_count() != 0 &&
      CellFilter::decode(cells).grid.has_valid_rotation() &&
      (region_bytes == 0
           ? cells.row_bytes() == 0 && cells.byte_count() <= cells.cell_bytes() &&
                 value_end <= kMaxValueBytes
           : cells.byte_count() <= region_bytes && cells.cell_bytes() >= kMinChunkCellBytes &&
                 cells.cell_bytes() <= kMaxChunkBytes)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "the cells {{{}}} are invalid for {} region bytes",
                    cells.ShortDebugString(), region_bytes);
}

// Returns each item's cost.
Result<std::vector<ReadCost>> validate_read(const wire::ReadRequest& request) {
  if (static_cast<size_t>(request.items_size()) > kMaxReadItemCount) {
    return make_error(ErrorCode::kLimitExceeded, "a read has {} items; the limit is {}",
                      request.items_size(), kMaxReadItemCount);
  }
  std::vector<ReadCost> costs;
  costs.reserve(request.items().size());
  for (const auto& item : request.items()) {
    RETURN_IF_ERROR(check_key_size("key", item.key(), kMaxKeyBytes));
    if (std::cmp_greater_equal(item.object_index(), request.objects_size())) {
      return make_error(ErrorCode::kInvalidArgument, "object_index {} is not below {}",
                        item.object_index(), request.objects_size());
    }
    if (item.has_avoided_slot() && item.avoided_slot() >= kMaxFragmentCount) {
      return make_error(ErrorCode::kInvalidArgument, "avoided_slot {} is not below {}",
                        item.avoided_slot(), kMaxFragmentCount);
    }
    if (item.region().empty()) {
      if (item.has_cells()) RETURN_IF_ERROR(validate_cells(item.cells(), 0));
      const size_t byte_count = item.has_cells() ? item.cells().byte_count() : kSmallValueBytes;
      costs.push_back({byte_count, std::max(byte_count, kSmallValueBytes)});
      continue;
    }
    Result<RegionBounds> bounds = get_region_bounds(item.region());
    if (!bounds.is_ok()) return Status(ErrorCode::kInvalidArgument, bounds.status().message());
    const size_t element_bytes = get_object(request, item).fill_value().size();
    if (element_bytes == 0 || element_bytes > kMaxElementBytes) {
      return make_error(ErrorCode::kInvalidArgument, "fill_value has {} bytes; expected 1 to {}",
                        element_bytes, kMaxElementBytes);
    }
    if (item.has_cells()) {
      RETURN_IF_ERROR(validate_cells(item.cells(), bounds->byte_count));
      bounds->byte_count = item.cells().byte_count();
    }
    costs.push_back(estimate_region_cost(item.region(), *bounds, CellFilter::decode(item.cells())));
  }
  return costs;
}

Status validate_list(const wire::ListRequest& request) {
  if (request.limit() == 0) return {ErrorCode::kInvalidArgument, "limit is 0"};
  RETURN_IF_ERROR(check_key_size("prefix", request.prefix(), kMaxKeyBytes));
  // The successor of a key of the maximum size is one byte longer.
  return check_key_size("start_key", request.start_key(), kMaxKeyBytes + 1);
}

bool is_large_value(const Result<RegionData>& result) {
  return !result.is_ok() && result.status().code() == ErrorCode::kLimitExceeded;
}

// Appends an item unless the response is full, and returns whether it did.
bool append_item(Result<RegionData> result, size_t& total_bytes, Reply& reply) {
  const size_t decoded_bytes = result.is_ok() ? result->get_decoded_bytes() : 0;
  if (total_bytes + decoded_bytes > kMaxResponseBytes) return false;
  auto& item = *reply.message.mutable_read_response()->add_items();
  if (!result.is_ok()) {
    *item.mutable_error() = encode_error(result.status());
    return true;
  }
  total_bytes += decoded_bytes;
  item.set_checksum(compute_hash64(result->bytes.view()));
  item.set_omitted_value_bytes(result->omitted_value_bytes);
  item.set_byte_count(result->move_to(*item.mutable_records(), reply.payload));
  return true;
}

// A client takes `error` as final. But the log can have lost the deletion since the server's last
// session, and other replicas then still have the data.
Status report_deletion(const ServerContext& context, const Status& error) {
  if (context.has_leader()) return error;
  return make_error(ErrorCode::kUnavailable, "server {} has no leader to confirm that {}",
                    context.id, error.message());
}

// kNotFound means absent data or an absent container to the client, so a missing file must not
// yield it.
Status convert_store_error(const Status& error) {
  if (error.code() != ErrorCode::kNotFound) return error;
  return {ErrorCode::kCorruption, error.message()};
}

Result<RegionData> convert_value(storage::View::ValueResult value) {
  if (!value.is_ok()) return convert_store_error(value.status());
  if (!value->has_value()) return Status(ErrorCode::kNotFound, "");
  return RegionData{**std::move(value)};
}

Task<Result<RegionData>> read_large_value(storage::View& view, ObjectId object, std::string key) {
  Result<RegionData> value = co_await view.get_stored_value(object, std::move(key));
  if (!value.is_ok()) co_return convert_store_error(value.status());
  co_return value;
}

// Fails if the absence of data in `view` proves nothing; see ReadView.has_unchecked_names.
Task<Status> check_absence(const wire::ReadView& request, storage::View& view) {
  if (!request.has_unchecked_names()) co_return Status();
  const Result<bool> has_loss = co_await view.has_lost_key_range();
  if (!has_loss.is_ok()) co_return convert_store_error(has_loss.status());
  if (!*has_loss) co_return Status();
  co_return Status(ErrorCode::kDataLost, "the group has lost data of unknown objects");
}

struct OmittedValue {
  uint32_t group = 0;
  size_t byte_count = 0;
};

Reply encode_page(const Page<KeyValuePair>& page,
                  const std::map<std::string, OmittedValue>& omitted_values, size_t limit) {
  Reply reply;
  wire::ListResponse& response = *reply.message.mutable_list_response();
  std::string values;
  size_t key_bytes = 0;
  size_t entry_count = 0;
  for (const auto& [key, value] : page.entries) {
    key_bytes += key.size();
    if (entry_count == limit || key_bytes > kMaxListKeyBytes ||
        values.size() + value.size() > kMaxResponseBytes) {
      break;
    }
    auto& entry = *response.add_entries();
    entry.set_key(key);
    entry.set_value_bytes(value.size());
    if (const OmittedValue* const omitted = find_or_null(omitted_values, key)) {
      entry.set_omitted_value_bytes(omitted->byte_count);
      entry.set_group(omitted->group);
    }
    values += value;
    ++entry_count;
  }
  response.set_has_more(page.next_start_key.has_value() || entry_count < page.entries.size());
  response.set_payload_checksum(compute_hash64(values));
  if (!values.empty()) reply.payload.push_back(Buffer::copy_from(values));
  return reply;
}

}  // namespace

Task<Result<Reply>> ReadService::handle_read(InboundConnection& connection,
                                             const wire::ReadRequest& request,
                                             uint64_t request_id) {
  if (request.cancelled_read_id() != 0) {
    connection.needed_read_ids.erase(request.cancelled_read_id());
    co_return make_empty_reply(/*is_declined=*/true);
  }
  const size_t request_bytes =
      request.ByteSizeLong() + kRequestOverheadBytes + request.items().size() * kItemOverheadBytes;
  // Small requests have a higher limit, so that they still pass while large ones are deferred.
  const size_t max_request_bytes =
      context_.limits.read_bytes / 4 * (request_bytes <= kSmallValueBytes ? 3 : 2);
  if (request.is_hedge() && backlog_bytes_ > kIdleBacklogBytes) {
    context_.increment_metric("declined_reads_total");
    co_return make_empty_reply(/*is_declined=*/true);
  }
  if (request_bytes_ > max_request_bytes) {
    context_.increment_metric("deferred_reads_total");
    co_return make_empty_reply(/*is_declined=*/false);
  }
  connection.needed_read_ids.insert(request.read_id());
  const absl::Cleanup release_id = [&] { connection.needed_read_ids.erase(request.read_id()); };
  request_bytes_ += request_bytes;
  const absl::Cleanup release_request = [&] { request_bytes_ -= request_bytes; };

  const Result<std::vector<ReadCost>> costs = validate_read(request);
  CO_RETURN_IF_ERROR(costs);
  std::vector<ViewKey> view_keys;
  ReadCost total_cost;
  size_t requested_bytes = 0;
  for (size_t index = 0; const auto& item : request.items()) {
    const ReadCost& cost = (*costs)[index++];
    view_keys.push_back(get_view_key(item));
    total_cost.response_bytes += cost.response_bytes;
    total_cost.work_bytes += cost.work_bytes;
    requested_bytes += is_whole_value(item) ? kItemOverheadBytes : cost.response_bytes;
  }
  backlog_bytes_ += requested_bytes;
  const absl::Cleanup release_backlog = [&] { backlog_bytes_ -= requested_bytes; };

  std::optional<PieceSender> pieces;
  std::optional<bool> should_compress;
  while (true) {
    if (pieces) co_await pieces->wait_for_window();
    Result<ReadScope> scope =
        co_await admit_request(connection, request.view(), view_keys, total_cost);
    CO_RETURN_IF_ERROR(scope);
    if (connection.is_read_cancelled(request.read_id())) break;
    scope->should_compress = should_compress;
    Reply reply = co_await read_items(request, *costs, *scope);
    should_compress = scope->should_compress;
    const size_t byte_count = get_total_size(reply.payload);
    if (pieces || should_send_pieces(connection, request, byte_count)) {
      // The rest depends on the reader, and must not make this server decline hedges.
      backlog_bytes_ -= std::exchange(requested_bytes, 0);
      scope->views.clear();
      context_.increment_metric(pieces ? "reassembled_reads_total" : "client_read_bytes_total",
                                pieces ? 1 : byte_count);
      if (!pieces)
        pieces.emplace(context_, memory_, replies_, connection, request_id, request.read_id());
      if (!co_await pieces->send_payload(reply, std::move(scope->reservation))) continue;
    } else {
      co_await replies_.wait_for_turn(connection, ContainerId(request.view().container()),
                                      byte_count, request.read_id());
    }
    if (connection.is_read_cancelled(request.read_id())) break;
    reply.message.mutable_read_response()->set_peak_bytes_per_second(
        context_.send_rate.get_bytes_per_second(context_.runtime.get_time()));
    if (!pieces) {
      context_.increment_metric("client_read_bytes_total", byte_count);
      memory_.hold_until_sent(connection, std::move(scope->reservation), reply);
    }
    co_return reply;
  }
  context_.increment_metric("cancelled_reads_total");
  co_return make_empty_reply(/*is_declined=*/true);
}

bool ReadService::should_send_pieces(const InboundConnection& connection,
                                     const wire::ReadRequest& request, size_t byte_count) const {
  const bool is_fast = context_.runtime.get_time() < connection.fast_reader_end_time &&
                       static_cast<double>(byte_count) <= connection.max_whole_response_bytes;
  return request.accepts_pieces() && memory_.is_large(byte_count) && !is_fast;
}

Reply ReadService::make_empty_reply(bool is_declined) const {
  Reply reply;
  wire::ReadResponse& response = *reply.message.mutable_read_response();
  response.set_map_version(context_.cluster.get_map().version());
  response.set_is_declined(is_declined);
  return reply;
}

Task<Reply> ReadService::read_items(const wire::ReadRequest& request,
                                    const std::vector<ReadCost>& costs, ReadScope& scope) {
  const size_t window_bytes = context_.limits.read_bytes / 4;
  Reply reply;
  size_t total_bytes = 0;
  bool has_space = true;
  for (int index = 0; has_space && index < request.items_size();) {
    const int first_index = index;
    size_t work_bytes = 0;
    for (; index < request.items_size() && work_bytes < window_bytes &&
           index - first_index < kMaxConcurrentItemCount;
         ++index) {
      work_bytes += costs[static_cast<size_t>(index)].work_bytes;
    }
    std::vector<Result<RegionData>> results(static_cast<size_t>(index - first_index), RegionData());
    auto work_permit = co_await memory_.reserve_work(scope.reservation, work_bytes);
    co_await read_window(request, first_index, scope, results);
    work_permit.reset();
    const bool has_large_values = std::ranges::any_of(results, is_large_value);
    if (has_large_values) co_await read_large_values(request, first_index, scope, results);
    for (Result<RegionData>& result : results) {
      has_space = has_space && append_item(std::move(result), total_bytes, reply);
    }
    has_space = has_space && !has_large_values && total_bytes < context_.limits.read_bytes;
  }
  reply.message.mutable_read_response()->set_map_version(context_.cluster.get_map().version());
  co_return reply;
}

Task<> ReadService::read_window(const wire::ReadRequest& request, int first_index,
                                const ReadScope& scope, std::vector<Result<RegionData>>& results) {
  const int end_index = first_index + static_cast<int>(results.size());
  std::vector<Task<>> reads;
  std::vector<int> value_indexes;
  for (int index = first_index, item_count = 1; index < end_index; index += item_count) {
    const auto& item = request.items(index);
    item_count = item.region().empty() ? 1 : count_chunk_items(request, index, end_index);
    const auto item_results = std::span(results).subspan(index - first_index, item_count);
    if (is_whole_value(item)) {
      value_indexes.push_back(index);
    } else {
      reads.push_back(item.region().empty() ? read_value(request, index, scope, item_results[0])
                                            : read_chunk(request, index, scope, item_results));
    }
  }
  const auto get_batch_id = [&](int index) {
    return uint64_t{request.items(index).object_index()} << 32 | request.items(index).group();
  };
  sort_by_integer_key(value_indexes, get_batch_id);
  for (auto begin = value_indexes.begin(); begin != value_indexes.end();) {
    const auto end = std::ranges::upper_bound(begin, value_indexes.end(), get_batch_id(*begin), {},
                                              get_batch_id);
    reads.push_back(read_values(request, {begin, end}, scope, first_index, results));
    begin = end;
  }
  co_await wait_for_all(std::move(reads));
  for (int index = first_index; Result<RegionData> & result : results) {
    const auto& item = request.items(index++);
    if (result.is_ok() || result.status().code() != ErrorCode::kNotFound) continue;
    const Status status =
        co_await check_absence(request.view(), **scope.views.at(get_view_key(item)));
    if (!status.is_ok()) result = status;
  }
}

Task<> ReadService::read_values(const wire::ReadRequest& request, std::span<const int> indexes,
                                const ReadScope& scope, int first_index,
                                std::vector<Result<RegionData>>& results) {
  const auto& first_item = request.items(indexes.front());
  const ViewResult& view = scope.views.at(get_view_key(first_item));
  if (indexes.size() > 1 && view.is_ok()) {
    std::vector<std::string_view> keys;
    keys.reserve(indexes.size());
    for (const int index : indexes) keys.push_back(request.items(index).key());
    auto values =
        co_await (*view)->get_values(get_object_id(request, first_item), keys, kSmallValueBytes);
    if (values.is_ok()) {
      for (size_t offset = 0; offset < indexes.size(); ++offset) {
        results[indexes[offset] - first_index] = convert_value(std::move((*values)[offset]));
      }
      co_return;
    }
  }
  // Also after a failure, since one damaged value must not fail the others.
  for (const int index : indexes) {
    co_await read_value(request, index, scope, results[index - first_index]);
  }
}

Task<> ReadService::read_large_values(const wire::ReadRequest& request, int first_index,
                                      ReadScope& scope, std::vector<Result<RegionData>>& results) {
  std::vector<size_t> offsets;
  std::vector<Task<Result<RegionData>>> reads;
  size_t total_bytes = 0;
  for (size_t offset = 0; offset < results.size(); ++offset) {
    if (!is_large_value(results[offset])) continue;
    const int index = first_index + static_cast<int>(offset);
    const auto& item = request.items(index);
    const Result<size_t> size = co_await (*scope.views.at(get_view_key(item)))
                                    ->get_value_size(get_object_id(request, item), item.key());
    if (!size.is_ok()) {
      results[offset] = convert_store_error(size.status());
    } else if (get_object(request, item).data_count() > 1) {
      results[offset] = RegionData{.omitted_value_bytes = static_cast<uint32_t>(*size)};
    } else if (total_bytes != 0 && total_bytes + *size > context_.limits.read_bytes / 4) {
      results.erase(results.begin() + static_cast<ptrdiff_t>(offset), results.end());
    } else {
      total_bytes += *size;
      offsets.push_back(offset);
      reads.push_back(read_large_value(**scope.views.at(get_view_key(item)),
                                       get_object_id(request, item), item.key()));
    }
  }
  co_await memory_.reserve_large_values(scope.connection, scope.reservation, total_bytes);
  if (scope.connection.is_closed()) co_return;
  std::vector<Result<RegionData>> values = co_await wait_for_all(std::move(reads));
  for (size_t index = 0; index < values.size(); ++index) {
    results[offsets[index]] = std::move(values[index]);
  }
}

Task<> ReadService::read_value(const wire::ReadRequest& request, int index, const ReadScope& scope,
                               Result<RegionData>& result) {
  const auto& item = request.items(index);
  const ViewResult& view = scope.views.at(get_view_key(item));
  const ObjectId object = get_object_id(request, item);
  if (!view.is_ok()) {
    result = view.status();
  } else if (is_whole_value(item)) {
    result = convert_value(co_await (*view)->get_value(object, item.key(), kSmallValueBytes));
  } else {
    const Run cell{item.cells().index() * item.cells().cell_bytes(), item.cells().byte_count()};
    result = co_await (*view)->read_value_range(object, item.key(), cell);
    if (!result.is_ok()) result = convert_store_error(result.status());
  }
}

int ReadService::count_chunk_items(const wire::ReadRequest& request, int first_index,
                                   int end_index) {
  if (request.view().omits_lost_bytes()) return 1;
  const auto& first_item = request.items(first_index);
  const CellFilter first_cells = CellFilter::decode(first_item.cells());
  size_t run_count = 0;
  int index = first_index;
  for (; index < std::min(end_index, first_index + kMaxSharedRegionCount); ++index) {
    const auto& item = request.items(index);
    const CellFilter cells = CellFilter::decode(item.cells());
    run_count += estimate_run_count(item.region());
    if (item.region().empty() || item.object_index() != first_item.object_index() ||
        item.key() != first_item.key() || get_view_key(item) != get_view_key(first_item) ||
        cells.grid != first_cells.grid || cells.index != first_cells.index ||
        run_count > kMaxSliceRunCount ||
        make_region_request(item).byte_count > kMaxSharedRegionBytes) {
      break;
    }
  }
  return std::max(index - first_index, 1);
}

Task<> ReadService::read_chunk(const wire::ReadRequest& request, int first_index,
                               const ReadScope& scope, std::span<Result<RegionData>> results) {
  const auto& item = request.items(first_index);
  const ViewResult& view = scope.views.at(get_view_key(item));
  if (!view.is_ok()) {
    std::ranges::fill(results, view.status());
    co_return;
  }
  absl::InlinedVector<storage::RegionRequest, 8> regions;
  for (int index = first_index; regions.size() < results.size(); ++index) {
    regions.push_back(make_region_request(request.items(index)));
  }
  const ChunkQuery query{.object = get_object_id(request, item),
                         .key = item.key(),
                         .fill_value = get_object(request, item).fill_value(),
                         .options = {.cells = CellFilter::decode(item.cells()),
                                     .should_verify_blocks = request.should_verify_blocks()},
                         .omits_lost_bytes = request.view().omits_lost_bytes()};
  Result<std::vector<RegionData>> data =
      co_await read_regions(context_.runtime, **view, query, {regions.data(), regions.size()});
  if (!data.is_ok() && results.size() == 1) {
    results.front() = convert_store_error(data.status());
    co_return;
  }
  // One damaged or lost record must not fail the regions that do not need it.
  if (!data.is_ok()) {
    std::vector<Task<>> reads;
    reads.reserve(results.size());
    for (int index = first_index; Result<RegionData> & result : results) {
      reads.push_back(read_chunk(request, index++, scope, {&result, 1}));
    }
    co_return co_await wait_for_all(std::move(reads));
  }
  // Records that the region cuts are decoded. Compressing them again pays only while the link is
  // the limit, and not the processor (journal/design/restart-reads.md).
  const Time now = context_.runtime.get_time();
  if (replies_.get_queued_bytes() != 0) compression_end_time_ = now + kCompressionPeriod;
  if (!scope.should_compress) scope.should_compress = now < compression_end_time_;
  for (size_t index = 0; index < results.size(); ++index) {
    RegionData& region_data = (*data)[index];
    if (region_data.is_empty()) {
      results[index] = Status(ErrorCode::kNotFound, "");
      continue;
    }
    if (scope.should_compress == true) {
      compress_region_data(region_data, regions[index].region, query.fill_value.size(),
                           context_.runtime.get_buffer_pool());
    }
    results[index] = std::move(region_data);
  }
}

Task<Result<Reply>> ReadService::handle_list(InboundConnection& connection,
                                             const wire::ListRequest& request) {
  CO_RETURN_IF_ERROR(validate_list(request));
  const size_t limit = std::min<size_t>(request.limit(), kMaxListEntryCount);
  size_t page_bytes = context_.limits.read_bytes / 16;
  const bool may_omit_values = request.max_page_bytes() != 0;
  if (may_omit_values) page_bytes = std::min<size_t>(page_bytes, request.max_page_bytes());
  std::vector<ViewKey> view_keys;
  for (const uint32_t group : request.groups()) view_keys.push_back({group});
  // The entries are in index blocks, in the groups' pages and in the merged one.
  const ReadCost cost{page_bytes, 2 * page_bytes + limit * kItemOverheadBytes};
  Result<ReadScope> scope =
      co_await admit_request(connection, request.view(), std::move(view_keys), cost);
  CO_RETURN_IF_ERROR(scope);

  // Keys are hashed over groups, so twice a group's share of the page rarely truncates it.
  const size_t group_count = std::max<size_t>(scope->views.size(), 1);
  const size_t group_bytes = std::max(page_bytes / group_count, kMinItemBytes);
  const storage::ListQuery query{
      .object = {request.object_high(), request.object_low()},
      .prefix = request.prefix(),
      .start_key = request.start_key(),
      .limit =
          static_cast<uint32_t>(std::min(limit, 2 * limit / group_count + kMinGroupPageEntryCount)),
      .include_values = request.include_values(),
      .max_bytes = group_bytes,
      .max_value_bytes = may_omit_values ? group_bytes / kMinGroupPageEntryCount : kMaxValueBytes,
      .may_omit_lost_keys = request.may_omit_lost_keys(),
      .min_lost_name_epoch = request.min_lost_name_epoch(),
      .lists_stored_objects = request.lists_stored_objects(),
      .lists_stored_chunks = request.lists_stored_chunks()};
  std::vector<Task<Result<storage::KeyPage>>> listings;
  for (const auto& [key, view] : scope->views) {
    CO_RETURN_IF_ERROR(view);
    CO_RETURN_IF_ERROR(co_await check_absence(request.view(), **view));
    listings.push_back((*view)->list_keys(query));
  }
  const auto work_permit = co_await memory_.reserve_work(scope->reservation, cost.work_bytes);
  std::vector<Result<Page<KeyValuePair>>> pages;
  std::map<std::string, OmittedValue> omitted_values;
  auto next_view = scope->views.begin();
  for (Result<storage::KeyPage>& page : co_await wait_for_all(std::move(listings))) {
    if (!page.is_ok()) co_return convert_store_error(page.status());
    const uint32_t group = (next_view++)->first.group;
    for (const auto& [key, size] : page->omitted_value_bytes) omitted_values[key] = {group, size};
    pages.emplace_back(
        Page<KeyValuePair>{std::move(page->entries), std::move(page->next_start_key)});
  }
  Reply reply = encode_page(merge_key_pages(std::move(pages)), omitted_values, limit);
  co_await replies_.wait_for_turn(connection, ContainerId(request.view().container()),
                                  get_total_size(reply.payload));
  memory_.hold_until_sent(connection, std::move(scope->reservation), reply);
  co_return reply;
}

Task<Result<Reply>> ReadService::handle_verify(InboundConnection& connection,
                                               const wire::VerifyRequest& request) {
  const ViewKey view_key{request.group(),
                         {.traffic_class = TrafficClass::kBackground,
                          .is_local_only = request.is_local_only(),
                          .verifies_parity = !request.is_local_only()}};
  const Result<ReadScope> scope = co_await admit_request(
      connection, request.view(), std::vector{view_key}, {context_.limits.read_bytes / 8});
  CO_RETURN_IF_ERROR(scope);
  const ViewResult& view = scope->views.at(view_key);
  CO_RETURN_IF_ERROR(view);
  context_.store.prepare_verification(
      {ContainerId(request.view().container()), GroupId(request.group())});
  const Result<storage::ViewSummary> summary =
      co_await (*view)->compute_summary([&connection] { return connection.is_closed(); });
  if (!summary.is_ok()) co_return convert_store_error(summary.status());
  Reply reply;
  wire::VerifyResponse& response = *reply.message.mutable_verify_response();
  response.set_has_lost_key_range(summary->has_lost_keys);
  response.set_has_descriptors(summary->has_descriptors);
  *response.mutable_view_digest() = encode_digest(summary->digest);
  response.set_byte_count(summary->byte_count);
  response.set_lost_extent_count(summary->lost_extent_count);
  co_return reply;
}

Task<Result<ReadService::ReadScope>> ReadService::admit_request(InboundConnection& connection,
                                                                const wire::ReadView& view,
                                                                std::vector<ViewKey> keys,
                                                                ReadCost cost) {
  CO_RETURN_IF_ERROR(
      context_.cluster.check_container_access(connection.principal, ContainerId(view.container())));
  // The map has the container's layout once the server knows the container.
  CO_RETURN_IF_ERROR(co_await wait_for_commit(view));
  const uint32_t group_count = count_groups(context_.cluster.get_map());
  if (!keys.empty() && std::ranges::max(keys).group >= group_count) {
    co_return make_error(ErrorCode::kInvalidArgument, "group {} is not below group_count {}",
                         std::ranges::max(keys).group, group_count);
  }

  Result<ReadMemory::Reservation> reservation =
      co_await memory_.reserve_response(connection, ContainerId(view.container()), cost);
  CO_RETURN_IF_ERROR(reservation);
  ReadScope scope{connection, *std::move(reservation)};
  CO_RETURN_IF_ERROR(open_views(view, keys, scope));
  co_return scope;
}

Task<Status> ReadService::wait_for_commit(const wire::ReadView& view) {
  const ContainerId id(view.container());
  const auto is_published = [&] {
    const ContainerState* container = context_.cluster.find_container(id);
    return container != nullptr ? container->get_published_epoch() >= view.epoch()
                                : context_.cluster.is_deleted(id);
  };
  if (is_published()) co_return Status();
  context_.increment_metric("reads_waiting_for_commit_total");
  context_.request_directive();
  if (co_await context_.wait_until(is_published, context_.timeouts.commit_notice)) {
    co_return Status();
  }
  co_return make_error(ErrorCode::kUnavailable,
                       "server {} has not seen the commit of epoch {} of container {}", context_.id,
                       view.epoch(), id);
}

// Not a coroutine: a directive between the check of the retained set and open_view() would let
// aggregation merge the view away.
Status ReadService::open_views(const wire::ReadView& view, const std::vector<ViewKey>& keys,
                               ReadScope& scope) {
  const ContainerId id(view.container());
  const ContainerState* container = context_.cluster.find_container(id);
  if (container == nullptr) {
    return report_deletion(context_,
                           make_error(ErrorCode::kNotFound, "container {} does not exist", id));
  }
  const EpochNumber epoch = view.is_lower_bound()
                                ? std::max(view.epoch(), container->get_published_epoch())
                                : view.epoch();
  if (epoch != 0 && !container->is_retained(epoch)) {
    context_.increment_metric("reads_of_released_epochs_total");
    return report_deletion(context_,
                           make_error(ErrorCode::kSnapshotReleased,
                                      "epoch {} of container {} is not retained", epoch, id));
  }
  for (const ViewKey& key : keys) {
    if (scope.views.contains(key)) continue;
    const ReplicaId replica{id, GroupId(key.group)};
    if (context_.is_replica_complete(*container, replica, epoch)) {
      scope.views.emplace(key, context_.store.open_view(replica, epoch, key.policy));
      continue;
    }
    context_.increment_metric("reads_of_incomplete_replicas_total");
    scope.views.emplace(key, make_error(ErrorCode::kUnavailable,
                                        "server {} is not complete through epoch {} in group {}",
                                        context_.id, epoch, key.group));
  }
  return {};
}

}  // namespace epochstore::server
