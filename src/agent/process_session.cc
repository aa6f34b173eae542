#include "agent/process_session.h"

#include <sodium.h>

#include <algorithm>
#include <numeric>

#include "common/error.h"

namespace epochstore::agent {
namespace {

constexpr size_t kMaxUnreportedBytes = size_t{2} << 20;

// Returns the bytes of each batch; at least one.
Result<BufferList> slice_batches(const wire::AgentMessage::Batches& batches,
                                 const BufferList& buffers) {
  const int count = batches.groups_size();
  const auto& batch_counts = batches.batch_counts();
  if (count == 0 || batches.offsets_size() != count || batches.byte_counts_size() != count ||
      std::cmp_not_equal(batch_counts.size(), buffers.size()) ||
      std::accumulate(batch_counts.begin(), batch_counts.end(), int64_t{0}) != count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the list of {} batches in {} buffers is malformed", count, buffers.size());
  }
  BufferList slices;
  slices.reserve(static_cast<size_t>(count));
  for (int buffer_index = 0, index = 0; const Buffer& buffer : buffers) {
    for (const int end = index + static_cast<int>(batch_counts[buffer_index++]); index < end;
         ++index) {
      const size_t offset = batches.offsets(index);
      if (offset + batches.byte_counts(index) > buffer.size()) {
        return make_error(ErrorCode::kInvalidArgument, "batch {} exceeds its buffer of {} bytes",
                          index, buffer.size());
      }
      slices.push_back(buffer.slice(offset, batches.byte_counts(index)));
    }
  }
  return slices;
}

}  // namespace

ProcessSession::ProcessSession(SessionContext& shared, uint64_t id,
                               std::unique_ptr<client::LocalChannel> channel,
                               Callback<Status> on_close)
    : shared_(shared),
      runtime_(shared.cluster.runtime),
      context_(shared.cluster),
      id_(id),
      channel_(std::move(channel)),
      coordinator_addresses_(context_.cluster.coordinator_addresses) {
  shared_.relay.add_processes(1);
  const auto on_message = [this](wire::AgentMessage& message, const BufferList& buffers) {
    Status status = handle_message(message, buffers);
    if (!status.is_ok()) channel_->close(std::move(status));
  };
  channel_->set_handlers({on_message, std::move(on_close)});
}

ProcessSession::~ProcessSession() {
  for (const auto& [key, epoch] : epochs_) epoch->is_closed = true;
  for (const auto& [id, relay_id] : relayed_calls_) shared_.relay.cancel_call(relay_id);
  if (client_id_ != 0) report_disconnection();
  shared_.relay.add_processes(-1);
}

void ProcessSession::report_disconnection() {
  wire::Message request;
  request.mutable_heartbeat()->set_disconnected_client(client_id_);
  shared_.relay.call(std::move(request), std::nullopt, [](const Response& /*response*/) {});
}

Status ProcessSession::handle_message(wire::AgentMessage& message, const BufferList& buffers) {
  if (!is_authenticated_) return handle_hello(message);
  if (message.has_batches()) return accept_batches(message.batches(), buffers);
  if (message.has_read()) return reads_.start_read(*message.mutable_read());
  if (message.has_cluster_map()) {
    return context_.monitor.adopt_map(std::move(*message.mutable_cluster_map()));
  }
  if (message.call().has_coordinator_request()) {
    relay_call(*message.mutable_call());
  } else if (message.has_cancel_call()) {
    cancel_relayed_call(message.cancel_call());
  } else if (message.has_cancel_read()) {
    reads_.cancel_read(message.cancel_read());
  } else if (message.has_call()) {
    tasks_.spawn(serve_call(std::move(*message.mutable_call())));
  } else if (message.has_close_epoch()) {
    const auto epoch =
        epochs_.find({message.close_epoch().container(), message.close_epoch().epoch()});
    if (epoch != epochs_.end()) epoch->second->is_closed = true;
  } else if (message.has_ping()) {
    send_batch_results();
  } else {
    return make_error(ErrorCode::kInvalidArgument, "unexpected message type {}",
                      static_cast<int>(message.body_case()));
  }
  return {};
}

Status ProcessSession::handle_hello(const wire::AgentMessage& message) {
  const std::string& token = message.hello().token();
  if (token.size() != shared_.token.size() ||
      ::sodium_memcmp(token.data(), shared_.token.data(), token.size()) != 0) {
    return {ErrorCode::kPermissionDenied, "the process does not hold the agent's credential"};
  }
  is_authenticated_ = true;
  wire::AgentMessage response;
  response.mutable_hello_response()->set_pid(shared_.pid);
  channel_->send_message(std::move(response), {});
  return {};
}

Status ProcessSession::accept_batches(const wire::AgentMessage::Batches& batches,
                                      const BufferList& buffers) {
  Result<BufferList> slices = slice_batches(batches, buffers);
  RETURN_IF_ERROR(slices);
  const uint32_t group_count = context_.monitor.count_all_groups();
  if (std::ranges::max(batches.groups()) >= group_count) {
    return make_error(ErrorCode::kInvalidArgument, "a batch's group is not below {}", group_count);
  }
  std::shared_ptr<client::BatchEpoch>& epoch = epochs_[{batches.container(), batches.epoch()}];
  if (!epoch) {
    epoch = std::make_shared<client::BatchEpoch>(ContainerId(batches.container()), batches.epoch());
    epoch->process_id = id_;
    epoch->min_map_version = batches.min_map_version();
    if (batches.has_deferral()) epoch->deferral = batches.deferral();
  }
  epoch->pending_batch_count += slices->size();
  for (size_t index = 0; const uint32_t group : batches.groups()) {
    shared_.on_batch({.epoch = epoch,
                      .group = GroupId(group),
                      .bytes = std::move((*slices)[index]),
                      .id = batches.first_id() + index});
    ++index;
  }
  return {};
}

// Each report wakes the process, so it waits until half of the epoch's batches are delivered. The
// process must also hear of slow progress, since only that extends its epoch_timeout.
void ProcessSession::handle_batch_done(const client::OutgoingBatch& batch, const Status& status) {
  client::BatchEpoch& epoch = *batch.epoch;
  const size_t pending_count = --epoch.pending_batch_count;
  if (pending_count == 0) epochs_.erase({epoch.container_id.value, epoch.epoch});
  if (status.is_ok()) {
    delivered_ids_.push_back(batch.id);
    delivered_bytes_ += batch.bytes.size();
  } else {
    wire::AgentMessage message;
    message.mutable_batch_results()->add_ids(batch.id);
    *message.mutable_batch_results()->mutable_error() = encode_error(status);
    channel_->send_message(std::move(message), {});
  }
  const bool is_overdue =
      runtime_.get_time() - result_time_ >= context_.cluster.settings.suspect_timeout;
  if (!result_timer_ && (delivered_ids_.size() >= pending_count ||
                         delivered_bytes_ >= kMaxUnreportedBytes || is_overdue)) {
    result_timer_ = runtime_.start_timer({}, [this] { send_batch_results(); });
  }
}

void ProcessSession::send_batch_results() {
  result_timer_.reset();
  result_time_ = runtime_.get_time();
  wire::AgentMessage message;
  message.mutable_batch_results()->mutable_ids()->Add(delivered_ids_.begin(), delivered_ids_.end());
  delivered_ids_.clear();
  delivered_bytes_ = 0;
  channel_->send_message(std::move(message), {});
}

void ProcessSession::set_bypassed_servers(const std::vector<uint32_t>& servers) {
  if (!has_called_server_ || servers == bypassed_servers_) return;
  bypassed_servers_ = servers;
  wire::AgentMessage message;
  message.mutable_bypassed_servers()->mutable_servers()->Add(servers.begin(), servers.end());
  channel_->send_message(std::move(message), {});
}

void ProcessSession::relay_call(wire::AgentMessage::Call& call) {
  if (call.coordinator_request().has_route())
    client_id_ = call.coordinator_request().route().client_id();
  CoordinatorRelay::Call relayed{.request = std::move(*call.mutable_coordinator_request()),
                                 .writer_timeout = Duration(call.writer_timeout_ns()),
                                 .on_response = [this, id = call.id()](Response response) {
                                   relayed_calls_.erase(id);
                                   send_call_result(id, std::move(response));
                                 }};
  if (call.has_unreachable_timeout_ns())
    relayed.unreachable_timeout = Duration(call.unreachable_timeout_ns());
  cancel_relayed_call(call.id());  // No callback may outlive this session, even if an id repeats.
  relayed_calls_[call.id()] = shared_.relay.add_call(std::move(relayed));
}

void ProcessSession::cancel_relayed_call(uint64_t id) {
  if (const auto call = relayed_calls_.extract(id)) shared_.relay.cancel_call(call.mapped());
}

Task<> ProcessSession::serve_call(wire::AgentMessage::Call call) {
  Response response = Envelope();
  if (call.has_server_request()) {
    response = co_await call_server(call);
  } else if (call.has_list_catalog()) {
    response = co_await list_catalog(call.list_catalog());
  } else {
    response = co_await collect_metrics();
  }
  send_call_result(call.id(), std::move(response));
}

void ProcessSession::send_call_result(uint64_t id, Response response) {
  wire::AgentMessage message;
  wire::AgentMessage::CallResult& result = *message.mutable_call_result();
  result.set_id(id);
  if (const auto& addresses = shared_.relay.get_addresses();
      !addresses.empty() && addresses != coordinator_addresses_) {
    coordinator_addresses_ = addresses;
    result.mutable_coordinator_addresses()->Add(addresses.begin(), addresses.end());
  }
  Buffer payload;
  if (response.is_ok()) {
    *result.mutable_response() = std::move(response->message);
    payload = std::move(response->payload);
  } else {
    *result.mutable_response()->mutable_error() = encode_error(response.status());
  }
  channel_->send_message(std::move(message), {std::move(payload)});
}

Task<Response> ProcessSession::call_server(wire::AgentMessage::Call& call) {
  if (std::cmp_greater_equal(call.server(), context_.monitor.get_map().servers_size())) {
    context_.monitor.request_refresh();
    co_return make_error(ErrorCode::kUnavailable, "server {} is not yet in the agent's cluster map",
                         call.server());
  }
  has_called_server_ = true;
  Completion<Response> completion;
  context_.transport.call_server(ServerId(call.server()), std::move(*call.mutable_server_request()),
                                 static_cast<wire::Message::BodyCase>(call.expected_body()),
                                 completion.make_callback());
  co_return co_await completion;
}

Task<Response> ProcessSession::list_catalog(const wire::AgentMessage::ListCatalog& request) {
  const GroupLayout layout = decode_layout(request.layout());
  if (!covers_layout(context_.monitor.get_map(), layout)) {
    co_return Status(ErrorCode::kInvalidArgument, "the cluster map lacks the container's layout");
  }
  // Reads follow, and the listing waits for handshakes anyway. Beside a checkpoint, a read that
  // needs a new connection takes four times as long (journal/design/read-connections.md).
  if (request.open_epoch() == 0) context_.direct_transport.connect_for_reads(layout);
  const client::CatalogListing listing = co_await context_.catalogs.wait_for_listing(
      {ContainerId(request.container()), layout, request.epoch(), request.open_epoch(),
       request.start_name()});
  if (!listing) co_return Status(ErrorCode::kUnavailable, "the catalog could not be listed");
  wire::CatalogPage page;
  for (const auto& [name, value] : listing->entries) {
    wire::CatalogPage::Entry& entry = *page.add_entries();
    entry.set_name(name);
    entry.set_value(value);
  }
  if (const auto& next_name = listing->next_start_key) page.set_next_name(*next_name);
  co_return Envelope{.payload = Buffer::copy_from(page.SerializeAsString())};
}

Task<Response> ProcessSession::collect_metrics() const {
  Envelope response;
  for (const auto& [name, value] : co_await shared_.collect_metrics()) {
    wire::NodeStatus::Metric& metric = *response.message.mutable_node_status()->add_metrics();
    metric.set_name(name);
    metric.set_value(value);
  }
  co_return response;
}

}  // namespace epochstore::agent
