#include "agent/process_reads.h"

#include "common/error.h"

namespace epochstore::agent {
namespace {

// Each message wakes the process, so a read's results wait until it has ended or has this much.
constexpr size_t kMaxUnsentBytes = size_t{2} << 20;
// Items that are smaller on average are cheaper to copy than to pass one by one.
constexpr size_t kMinSeparateItemBytes = size_t{8} << 10;
// A process's only read up to this cost does not wait for the turns of the other processes.
constexpr size_t kMaxUrgentReadBytes = size_t{16} << 10;

Result<client::ReadCall::Request> decode_read(wire::AgentMessage::Read& read,
                                              const wire::ClusterMap& map) {
  const uint32_t group_count = count_groups(map);
  wire::ReadRequest& encoded = *read.mutable_request();
  if (encoded.objects_size() != 1 || encoded.items().empty() ||
      read.byte_counts_size() != encoded.items_size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the read of {} items in {} objects is malformed", encoded.items_size(),
                      encoded.objects_size());
  }
  const wire::ReadRequest::Object& object = encoded.objects(0);
  client::ReadCall::Request request{
      .target = {.container = ContainerId(encoded.view().container()),
                 .layout = get_layout(map, GroupId(encoded.items(0).group())),
                 .epoch = encoded.view().epoch(),
                 .is_lower_bound = encoded.view().is_lower_bound(),
                 .object = {object.id_high(), object.id_low()},
                 .fill_value = object.fill_value(),
                 .policy = read.should_spread() ? client::ReplicaPolicy::kSpread
                                                : client::ReplicaPolicy::kAffinity,
                 .has_unchecked_names = encoded.view().has_unchecked_names(),
                 .omits_lost_bytes = encoded.view().omits_lost_bytes(),
                 .grid = {.data_count = std::max(object.data_count(), 1U)}},
      .unreachable_timeout = Duration(read.unreachable_timeout_ns())};
  request.items.reserve(encoded.items().size());
  for (int index = 0; wire::ReadRequest::Item & item : *encoded.mutable_items()) {
    if (item.group() >= group_count) {
      return make_error(ErrorCode::kInvalidArgument, "group {} is not below group_count {}",
                        item.group(), group_count);
    }
    request.items.push_back({GroupId(item.group()), std::move(*item.mutable_key()), item.region(),
                             read.byte_counts(index++), CellFilter::decode(item.cells())});
  }
  return request;
}

}  // namespace

ProcessReads::~ProcessReads() {
  for (const auto& [id, read] : reads_) read.call->abandon_items();
}

Status ProcessReads::start_read(wire::AgentMessage::Read& read) {
  Result<client::ReadCall::Request> request = decode_read(read, context_.monitor.get_map());
  RETURN_IF_ERROR(request);
  const uint64_t id = read.id();
  cancel_read(id);  // No handler may outlive this object, even if an id repeats.
  size_t total_cost = 0;
  for (const client::ReadItem& item : request->items) total_cost += item.get_cost();
  request->process_id = process_id_;
  request->is_urgent = reads_.empty() && total_cost <= kMaxUrgentReadBytes;
  const auto call = std::make_shared<client::ReadCall>(
      *std::move(request),
      client::ReadCall::Handlers{
          .is_cancelled = [] { return false; },
          .on_item = std::bind_front(&ProcessReads::add_result, this, id),
          .on_failure = std::bind_front(&ProcessReads::send_results, this, id)});
  reads_[id].call = call;
  context_.transport.start_read(call);
  return {};
}

void ProcessReads::cancel_read(uint64_t id) {
  if (const auto read = reads_.extract(id)) read.mapped().call->abandon_items();
}

void ProcessReads::add_result(uint64_t id, uint32_t index, std::optional<RegionData> data) {
  Read& read = reads_.at(id);
  read.results.add_indexes(index);
  read.results.add_byte_counts(data ? static_cast<int64_t>(data->get_stored_bytes()) : -1);
  if (data) {
    if (data->omitted_value_bytes != 0) {
      (*read.results.mutable_omitted_value_bytes())[index] = data->omitted_value_bytes;
    }
    // The scheduler has cut the item from one buffer, so it adds at most one.
    google::protobuf::RepeatedPtrField<wire::StoredRecord> headers;
    read.byte_count += data->move_to(headers, read.buffers);
    if (!headers.empty()) {
      *(*read.results.mutable_records())[index].mutable_records() = std::move(headers);
    }
  }
  if (read.call->is_ended() || read.byte_count >= kMaxUnsentBytes) send_results(id, {});
}

void ProcessReads::send_results(uint64_t id, const Status& status) {
  Read& read = reads_.at(id);
  wire::AgentMessage message;
  wire::AgentMessage::ReadResults& results = *message.mutable_read_results();
  results = std::exchange(read.results, {});
  results.set_id(id);
  if (!status.is_ok()) *results.mutable_error() = encode_error(status);
  BufferList buffers = std::exchange(read.buffers, {});
  if (std::exchange(read.byte_count, 0) < kMinSeparateItemBytes * buffers.size()) {
    buffers = {concatenate_buffers(buffers)};
  }
  if (read.call->is_ended()) reads_.erase(id);
  channel_.send_message(std::move(message), std::move(buffers));
}

}  // namespace epochstore::agent
