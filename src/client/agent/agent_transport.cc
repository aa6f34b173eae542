#include "client/agent/agent_transport.h"

#include <algorithm>
#include <map>

#include "client/agent/agent_connector.h"
#include "client/agent/local_channel.h"
#include "client/agent/shared_memory.h"
#include "client/context.h"

namespace epochstore::client {
namespace {

// Keeps a message below the frame limit even if no batch is in shared memory.
constexpr size_t kMaxMessageBytes = size_t{16} << 20;
// Covers records that exceed the write buffer, and batches that a skipped server has yet to take.
constexpr size_t kPoolMarginBytes = size_t{96} << 20;
// An agent that answers none of this many pings within lag_timeout is abandoned.
constexpr uint32_t kPingCount = 5;

class AgentTransport final : public ServerTransport {
 public:
  AgentTransport(SystemRuntime& runtime, Context& context, const Config& config,
                 const AgentOptions& options)
      : runtime_(runtime),
        context_(context),
        connector_(
            runtime, config, options,
            std::chrono::ceil<std::chrono::milliseconds>(context.options.unreachable_timeout)),
        buffer_bytes_(context.options.write_buffer_bytes) {
    if (options.host_buffer_bytes != 0) {
      budget_.emplace(options.host_buffer_bytes, buffer_bytes_);
      buffer_bytes_ = std::min(options.host_buffer_bytes, HostBudget::kMaxProcessBytes);
      context_.write_buffer.set_host_budget(&*budget_);
    }
    // Now, so that an agent starts while this client loads the cluster map.
    try_attach();
  }

  ~AgentTransport() override {
    context_.write_buffer.set_shared_pool(nullptr);
    context_.write_buffer.set_host_budget(nullptr);
  }

  bool try_attach() {
    if (channel_) return true;
    ScopedDescriptor socket =
        connector_.try_connect(static_cast<size_t>(context_.monitor.get_map().servers_size()));
    if (!socket.is_open()) return false;
    auto channel = LocalChannel::create(
        runtime_, std::move(socket),
        std::min(buffer_bytes_, HostBudget::kMaxProcessBytes) / 4 * 5 + kPoolMarginBytes,
        {.on_message = std::bind_front(&AgentTransport::handle_message, this),
         .on_close = [this](const Status& reason) {
           handle_failure(reason, /*is_silent=*/false);
         }});
    if (!channel.is_ok()) {
      connector_.record_failure(channel.status(), /*is_silent=*/false);
      return false;
    }
    channel_ = *std::move(channel);
    context_.write_buffer.set_shared_pool(&channel_->get_pool());
    if (budget_) budget_->expect_counters();
    wire::AgentMessage message;
    message.mutable_hello()->set_token(connector_.get_token());
    channel_->send_message(std::move(message));
    return true;
  }

  void send_batches(std::vector<OutgoingBatch> batches) override {
    if (!try_attach()) return context_.direct_transport.send_batches(std::move(batches));
    report_closed_epochs();
    runtime_.get_metrics().increment("client_agent_batches_total",
                                     static_cast<double>(batches.size()));
    for (auto batch = batches.begin(); batch != batches.end();) {
      const std::shared_ptr<BatchEpoch> epoch = batch->epoch;
      if (std::ranges::count(epochs_, epoch) == 0) epochs_.push_back(epoch);
      wire::AgentMessage message;
      wire::AgentMessage::Batches& body = *message.mutable_batches();
      body.set_container(epoch->container_id.value);
      body.set_epoch(epoch->epoch);
      body.set_min_map_version(epoch->min_map_version);
      body.set_first_id(next_id_);
      BufferList buffers;
      size_t byte_count = 0;
      do {
        body.add_groups(batch->group.value);
        byte_count += buffers.emplace_back(batch->bytes).size();
        batches_.emplace_hint(batches_.end(), next_id_++, std::move(*batch));
        ++batch;
      } while (batch != batches.end() && batch->epoch == epoch &&
               byte_count + batch->bytes.size() <= kMaxMessageBytes);
      channel_->send_message(std::move(message), std::move(buffers));
    }
    start_ping_timer();
  }

  void call_server(ServerId server, wire::Message request, wire::Message::BodyCase expected,
                   Callback<Response> on_response) override {
    if (!try_attach()) {
      return context_.direct_transport.call_server(server, std::move(request), expected,
                                                   std::move(on_response));
    }
    wire::AgentMessage::Call body;
    *body.mutable_server_request() = std::move(request);
    body.set_server(server.value);
    body.set_expected_body(expected);
    send_call({std::move(body), std::move(on_response)});
  }

  Task<CatalogListing> list_catalog(CatalogVersion version) override {
    if (!try_attach()) co_return co_await context_.direct_transport.list_catalog(version);
    wire::AgentMessage::Call body;
    body.mutable_list_catalog()->set_container(version.container.value);
    body.mutable_list_catalog()->set_epoch(version.epoch);
    body.mutable_list_catalog()->set_open_epoch(version.open_epoch);
    const Response response = co_await call_agent(std::move(body));
    wire::CatalogPage encoded;
    if (!response.is_ok() || !encoded.ParseFromString(std::string(response->payload.view()))) {
      co_return nullptr;
    }
    auto page = std::make_shared<Page<KeyValuePair>>();
    for (const auto& entry : encoded.entries())
      page->entries.push_back({entry.name(), entry.value()});
    if (encoded.has_next_name()) page->next_start_key = encoded.next_name();
    co_return page;
  }

  Task<Metrics::Values> collect_metrics() override {
    wire::AgentMessage::Call body;
    body.mutable_get_metrics();
    Response response = Envelope();
    if (try_attach()) response = co_await call_agent(std::move(body));
    Metrics::Values values = runtime_.get_metrics().get_values();
    if (!response.is_ok()) co_return values;
    for (const auto& metric : response->message.node_status().metrics()) {
      values["agent_" + metric.name()] = metric.value();
    }
    co_return values;
  }

  bool is_bypassed(ServerId server) override {
    return context_.direct_transport.is_bypassed(server) ||
           std::ranges::binary_search(bypassed_servers_, server.value);
  }

 private:
  struct Call {
    wire::AgentMessage::Call body;
    Callback<Response> on_response;
  };

  Task<Response> call_agent(wire::AgentMessage::Call body) {
    Completion<Response> completion;
    send_call({std::move(body), completion.make_callback()});
    co_return co_await completion;
  }

  void send_call(Call call) {
    call.body.set_id(next_id_);
    wire::AgentMessage message;
    *message.mutable_call() = call.body;
    channel_->send_message(std::move(message));
    calls_.emplace_hint(calls_.end(), next_id_++, std::move(call));
    start_ping_timer();
  }

  void handle_message(wire::AgentMessage& message, BufferList buffers) {
    silent_interval_count_ = 0;
    if (message.has_hello_response()) {
      handle_hello_response(message.hello_response());
    } else if (message.has_batch_results()) {
      handle_batch_results(message.batch_results());
    } else if (message.has_bypassed_servers()) {
      const auto& servers = message.bypassed_servers().servers();
      bypassed_servers_.assign(servers.begin(), servers.end());
    } else if (const auto call = calls_.find(message.call_result().id());
               call != calls_.end() && buffers.size() == 1) {
      wire::Message& response = *message.mutable_call_result()->mutable_response();
      calls_.extract(call).mapped().on_response(
          response.has_error() ? Response(decode_error(response.error()))
                               : Envelope{std::move(response), std::move(buffers.front())});
    } else {
      channel_->close(make_error(ErrorCode::kCorruption, "unexpected message type {}",
                                 static_cast<int>(message.body_case())));
    }
  }

  void handle_hello_response(const wire::AgentMessage::HelloResponse& response) {
    runtime_.get_metrics().set_gauge("client_agent_pid", response.pid());
    if (!budget_) return;
    Result<Buffer> mapping =
        map_shared_memory(channel_->get_peer_attachment(), /*is_writable=*/true);
    if (!mapping.is_ok()) return channel_->close(mapping.status());
    if (mapping->size() < sizeof(HostBudgetCounters) ||
        response.budget_slot() >= HostBudgetCounters::kSlotCount) {
      return channel_->close({ErrorCode::kCorruption, "the budget's counters are malformed"});
    }
    budget_->attach_counters(*std::move(mapping), response.budget_slot());
    context_.write_buffer.wake_waiters();
  }

  void handle_batch_results(const wire::AgentMessage::BatchResults& results) {
    const Status status = results.has_error() ? decode_error(results.error()) : Status();
    for (const uint64_t id : results.ids()) {
      if (const auto batch = batches_.extract(id)) context_.on_batch_done(batch.mapped(), status);
    }
    if (budget_) channel_->limit_free_memory(budget_->get_reserved_bytes());
    report_closed_epochs();
  }

  // Lets the agent drop the batches of aborted epochs.
  void report_closed_epochs() {
    std::erase_if(epochs_, [this](const std::shared_ptr<BatchEpoch>& epoch) {
      if (epoch->pending_batch_count == 0) return true;
      if (!epoch->is_closed) return false;
      wire::AgentMessage message;
      message.mutable_close_epoch()->set_container(epoch->container_id.value);
      message.mutable_close_epoch()->set_epoch(epoch->epoch);
      channel_->send_message(std::move(message));
      return true;
    });
  }

  // Silence is counted in timer expirations, so a pause of this process adds one interval at most.
  void start_ping_timer() {
    if (ping_timer_) return;
    const Duration interval = Duration(context_.cluster.settings.lag_timeout) / kPingCount;
    ping_timer_ = runtime_.start_timer(interval, [this] {
      ping_timer_.reset();
      if (batches_.empty() && calls_.empty()) return;
      if (++silent_interval_count_ > kPingCount) {
        return handle_failure({ErrorCode::kUnavailable, "the agent was silent for lag_timeout"},
                              /*is_silent=*/true);
      }
      report_closed_epochs();
      if (silent_interval_count_ > 1) {
        wire::AgentMessage message;
        message.mutable_ping();
        channel_->send_message(std::move(message));
      }
      start_ping_timer();
    });
  }

  // Batches and reads are idempotent, so it does not matter what the agent has sent or still sends.
  void handle_failure(const Status& reason, bool is_silent) {
    context_.write_buffer.set_shared_pool(nullptr);
    if (budget_) budget_->detach_counters();
    channel_.reset();
    ping_timer_.reset();
    silent_interval_count_ = 0;
    epochs_.clear();
    bypassed_servers_.clear();
    runtime_.get_metrics().set_gauge("client_agent_pid", 0);
    connector_.record_failure(reason, is_silent);

    std::vector<OutgoingBatch> batches;
    for (auto& [id, batch] : std::exchange(batches_, {})) batches.push_back(std::move(batch));
    if (!batches.empty()) send_batches(std::move(batches));
    for (auto& [id, call] : std::exchange(calls_, {})) {
      if (!call.body.has_server_request()) {
        call.on_response(reason);
        continue;
      }
      call_server(ServerId(call.body.server()), std::move(*call.body.mutable_server_request()),
                  static_cast<wire::Message::BodyCase>(call.body.expected_body()),
                  std::move(call.on_response));
    }
  }

  SystemRuntime& runtime_;
  Context& context_;
  AgentConnector connector_;
  size_t buffer_bytes_;
  std::optional<HostBudget> budget_;
  std::unique_ptr<LocalChannel> channel_;  // Null without an agent.

  uint64_t next_id_ = 1;
  std::map<uint64_t, OutgoingBatch> batches_;
  std::map<uint64_t, Call> calls_;
  std::vector<std::shared_ptr<BatchEpoch>> epochs_;  // Those of `batches_` that are open.
  std::vector<uint32_t> bypassed_servers_;
  uint32_t silent_interval_count_ = 0;
  std::unique_ptr<Timer> ping_timer_;
};

}  // namespace

std::unique_ptr<ServerTransport> make_agent_transport(SystemRuntime& runtime, Context& context,
                                                      const Config& config,
                                                      const AgentOptions& options) {
  if (options.mode == AgentOptions::Mode::kOff) return nullptr;
  return std::make_unique<AgentTransport>(runtime, context, config, options);
}

}  // namespace epochstore::client
