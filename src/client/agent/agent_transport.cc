#include "client/agent/agent_transport.h"

#include <algorithm>

namespace epochstore::client {
namespace {

// A message is remembered until its last batch is done. It is also below the frame limit if no
// batch is in shared memory.
constexpr size_t kMaxMessageBytes = size_t{2} << 20;

}  // namespace

AgentTransport::AgentTransport(Runtime& runtime, AgentConnection& agent,
                               const ClusterMonitor& monitor, ServerTransport& fallback,
                               BatchHandler on_batch_done)
    : runtime_(runtime),
      agent_(agent),
      monitor_(monitor),
      fallback_(fallback),
      on_batch_done_(std::move(on_batch_done)) {
  agent_.set_handlers(
      {.get_server_count =
           [this] { return static_cast<size_t>(monitor_.get_map().servers_size()); },
       .is_waiting = [this] { return !batches_.empty() || reads_.is_waiting(); },
       .on_message = std::bind_front(&AgentTransport::handle_message, this),
       .on_failure = [this] { handle_failure(); }});
}

// With the process's map, an agent that starts during an outage of the coordinators serves reads.
// The agent also learns of a new layout before the process's first request for its groups.
bool AgentTransport::try_use_agent() {
  if (!agent_.try_attach()) return false;
  const uint32_t group_count = monitor_.count_all_groups();
  if (std::exchange(sent_group_count_, group_count) != group_count) {
    wire::AgentMessage message;
    *message.mutable_cluster_map() = monitor_.get_map();
    agent_.send_message(std::move(message));
  }
  return true;
}

void AgentTransport::send_batches(std::vector<OutgoingBatch> batches) {
  if (!try_use_agent()) return fallback_.send_batches(std::move(batches));
  // A closed epoch's writer does not wait for space, so its batches must not wait for the agent.
  std::erase_if(batches, [this](const OutgoingBatch& batch) {
    if (!batch.epoch->is_closed) return false;
    on_batch_done_(batch, {ErrorCode::kEpochClosed, "the epoch is closed"});
    return true;
  });
  report_closed_epochs();
  runtime_.get_metrics().increment("client_agent_batches_total",
                                   static_cast<double>(batches.size()));
  for (std::span<OutgoingBatch> unsent = batches; !unsent.empty();)
    unsent = unsent.subspan(send_message(unsent));
}

size_t AgentTransport::send_message(std::span<OutgoingBatch> batches) {
  const std::shared_ptr<BatchEpoch> epoch = batches.front().epoch;
  if (std::ranges::count(epochs_, epoch) == 0) epochs_.push_back(epoch);
  wire::AgentMessage message;
  wire::AgentMessage::Batches& body = *message.mutable_batches();
  body.set_container(epoch->container_id.value);
  body.set_epoch(epoch->epoch);
  body.set_min_map_version(epoch->min_map_version);
  if (epoch->deferral) *body.mutable_deferral() = *epoch->deferral;
  body.set_first_id(next_batch_id_);
  BufferList buffers;
  size_t count = 0;
  for (size_t byte_count = 0; count < batches.size() && batches[count].epoch == epoch;) {
    const BatchAllocation* const allocation = batches[count].allocation.get();
    byte_count += allocation->memory.size();
    if (count != 0 && byte_count > kMaxMessageBytes) break;
    buffers.push_back(allocation->memory);
    const size_t first = count;
    for (; count < batches.size() && batches[count].allocation.get() == allocation; ++count) {
      body.add_groups(batches[count].group.value);
      body.add_offsets(
          static_cast<uint32_t>(batches[count].bytes.data() - allocation->memory.data()));
      body.add_byte_counts(static_cast<uint32_t>(batches[count].bytes.size()));
    }
    body.add_batch_counts(static_cast<uint32_t>(count - first));
  }
  const auto begin = std::make_move_iterator(batches.begin());
  batches_[next_batch_id_] = {{begin, begin + static_cast<ptrdiff_t>(count)}, count};
  next_batch_id_ += count;
  agent_.send_message(std::move(message), std::move(buffers));
  return count;
}

void AgentTransport::complete_batch(uint64_t id, const Status& status) {
  const auto next = batches_.upper_bound(id);
  if (next == batches_.begin()) return;
  auto& [first_id, sent] = *std::prev(next);
  if (id - first_id >= sent.batches.size()) return;
  const OutgoingBatch batch = std::exchange(sent.batches[id - first_id], {});
  if (!batch.epoch) return;
  if (--sent.pending_count == 0) batches_.erase(std::prev(next));
  on_batch_done_(batch, status);
}

void AgentTransport::start_read(std::shared_ptr<ReadCall> call) {
  if (!try_use_agent()) return fallback_.start_read(std::move(call));
  reads_.send_call(std::move(call));
}

void AgentTransport::call_server(ServerId server, wire::Message request,
                                 wire::Message::BodyCase expected, Callback<Response> on_response) {
  if (!try_use_agent()) {
    return fallback_.call_server(server, std::move(request), expected, std::move(on_response));
  }
  wire::AgentMessage::Call call;
  *call.mutable_server_request() = request;
  call.set_server(server.value);
  call.set_expected_body(expected);
  agent_.call(std::move(call),
              [this, server, request = std::move(request), expected,
               on_response = std::move(on_response)](AgentConnection::CallResult result) mutable {
                if (result) return on_response(*std::move(result));
                call_server(server, std::move(request), expected, std::move(on_response));
              });
}

Task<AgentConnection::CallResult> AgentTransport::call_agent(wire::AgentMessage::Call request) {
  Completion<AgentConnection::CallResult> completion;
  agent_.call(std::move(request), completion.make_callback());
  co_return co_await completion;
}

Task<CatalogListing> AgentTransport::list_catalog(CatalogVersion version) {
  if (!try_use_agent()) co_return co_await fallback_.list_catalog(version);
  wire::AgentMessage::Call call;
  call.mutable_list_catalog()->set_container(version.container.value);
  *call.mutable_list_catalog()->mutable_layout() = encode_layout(version.layout);
  call.mutable_list_catalog()->set_epoch(version.epoch);
  call.mutable_list_catalog()->set_open_epoch(version.open_epoch);
  call.mutable_list_catalog()->set_start_name(version.start_name);
  const AgentConnection::CallResult result = co_await call_agent(std::move(call));
  wire::CatalogPage encoded;
  if (!result || !result->is_ok() ||
      !encoded.ParseFromString(std::string((*result)->payload.view()))) {
    co_return nullptr;
  }
  auto page = std::make_shared<Page<KeyValuePair>>();
  for (const auto& entry : encoded.entries())
    page->entries.push_back({entry.name(), entry.value()});
  if (encoded.has_next_name()) page->next_start_key = encoded.next_name();
  co_return page;
}

bool AgentTransport::is_bypassed(ServerId server) {
  return fallback_.is_bypassed(server) ||
         std::ranges::binary_search(bypassed_servers_, server.value);
}

Task<Metrics::Values> AgentTransport::collect_metrics() {
  wire::AgentMessage::Call call;
  call.mutable_get_metrics();
  AgentConnection::CallResult result;
  if (agent_.try_attach()) result = co_await call_agent(std::move(call));
  Metrics::Values values = co_await fallback_.collect_metrics();
  if (!result || !result->is_ok()) co_return values;
  for (const auto& metric : (*result)->message.node_status().metrics()) {
    values["agent_" + metric.name()] = metric.value();
  }
  co_return values;
}

// The agent answers a ping with empty results, so this also runs while no batch makes progress.
void AgentTransport::handle_message(const wire::AgentMessage& message, const BufferList& buffers) {
  if (message.has_read_results()) reads_.accept_results(message.read_results(), buffers);
  reads_.report_cancelled_calls();
  if (message.has_bypassed_servers()) {
    const auto& servers = message.bypassed_servers().servers();
    bypassed_servers_.assign(servers.begin(), servers.end());
  }
  const wire::AgentMessage::BatchResults& results = message.batch_results();
  const Status status = results.has_error() ? decode_error(results.error()) : Status();
  for (const uint64_t id : results.ids()) complete_batch(id, status);
  report_closed_epochs();
}

// Lets the agent drop the batches of aborted epochs.
void AgentTransport::report_closed_epochs() {
  std::erase_if(epochs_, [this](const std::shared_ptr<BatchEpoch>& epoch) {
    if (epoch->pending_batch_count == 0) return true;
    if (!epoch->is_closed) return false;
    wire::AgentMessage message;
    message.mutable_close_epoch()->set_container(epoch->container_id.value);
    message.mutable_close_epoch()->set_epoch(epoch->epoch);
    agent_.send_message(std::move(message));
    return true;
  });
}

void AgentTransport::handle_failure() {
  sent_group_count_ = 0;
  epochs_.clear();
  bypassed_servers_.clear();
  std::vector<OutgoingBatch> batches;
  for (auto& [id, sent] : std::exchange(batches_, {})) {
    for (OutgoingBatch& batch : sent.batches) {
      if (batch.epoch) batches.push_back(std::move(batch));
    }
  }
  if (!batches.empty()) send_batches(std::move(batches));
  for (std::shared_ptr<ReadCall>& call : reads_.take_calls()) start_read(std::move(call));
}

}  // namespace epochstore::client
