#include "simulated_runtime/simulated_network.h"

#include <algorithm>
#include <deque>

#include "common/error.h"
#include "common/hash.h"
#include "common/lookup.h"
#include "common/version.h"

namespace epochstore::simulation {
namespace {

constexpr Duration kHandshakeRetryInterval = std::chrono::milliseconds(200);
constexpr size_t kPacketBytes = 1500;

// A large payload is aligned like a real one, because its address determines a segment's layout.
Buffer copy_payload(const BufferList& parts) {
  const size_t size = get_total_size(parts);
  if (size == 0) return {};
  Buffer payload = size < kDiskBlockBytes ? Buffer::allocate(size) : Buffer::allocate_aligned(size);
  char* output = payload.data();
  for (const Buffer& part : parts) output = std::copy_n(part.data(), part.size(), output);
  return payload;
}

}  // namespace

struct SimulatedNetwork::Frame {
  std::string header;
  Buffer payload;
  bool is_end_of_stream = false;
  Duration arrival_time{0};
  uint64_t end_offset = 0;  // In the receiver's `inbound_flow`, if it has one.

  size_t get_size() const { return header.size() + payload.size(); }
};

struct SimulatedNetwork::Endpoint {
  const Host* host = nullptr;
  const Host* peer_host = nullptr;  // Null until the handshake ends.
  std::shared_ptr<Process> process;
  std::weak_ptr<Endpoint> peer;
  Principal peer_principal;
  std::shared_ptr<ConnectionHandlers> handlers;
  std::deque<Frame> inbound_frames;
  std::vector<Frame> frames_before_handshake;
  size_t queued_bytes = 0;
  uint64_t received_bytes = 0;
  bool is_open = true;
  bool is_broken = false;  // Delivers and sends nothing; `on_close` is scheduled.
  bool is_delivery_scheduled = false;
  bool is_bulk = false;
  std::shared_ptr<TcpFlow> inbound_flow;  // Only if one of the hosts has a limited link.
  uint64_t counted_flow_bytes = 0;        // Its part of `received_bytes`.
  uint64_t send_iteration = 0;            // The processor's, at the last frame sent.

  bool has_complete_frame() const {
    return !inbound_frames.empty() && (!inbound_flow || inbound_frames.front().end_offset <=
                                                            inbound_flow->get_arrived_bytes());
  }

  void add_send_cost(size_t byte_count) {
    if (!host->processor) return;
    SimulatedProcessor& processor = *host->processor;
    const ProcessorCosts& costs = processor.get_costs();
    if (std::exchange(send_iteration, processor.get_iteration()) != processor.get_iteration()) {
      processor.add_cost(costs.per_system_call);
    }
    processor.add_cost(costs.per_frame + byte_count * costs.per_copied_byte);
  }
};

class SimulatedNetwork::ConnectionHandle final : public Connection {
 public:
  ConnectionHandle(SimulatedNetwork& network, EndpointPointer endpoint)
      : network_(network), endpoint_(std::move(endpoint)) {}
  ~ConnectionHandle() override {
    network_.close_endpoint(*endpoint_);
    endpoint_->handlers.reset();
  }

  void set_handlers(ConnectionHandlers handlers) override {
    endpoint_->handlers = std::make_shared<ConnectionHandlers>(std::move(handlers));
  }
  void send_frame(std::string header, BufferList payload) override {
    network_.send_frame(endpoint_, std::move(header), payload);
  }
  size_t get_queued_bytes() const override { return endpoint_->queued_bytes; }
  uint64_t get_retransmitted_bytes() const override {
    const EndpointPointer peer = endpoint_->peer.lock();
    return peer && peer->inbound_flow ? peer->inbound_flow->get_retransmitted_bytes() : 0;
  }
  uint64_t get_acknowledged_bytes() const override {
    const EndpointPointer peer = endpoint_->peer.lock();
    return peer ? peer->received_bytes : 0;
  }
  uint64_t get_received_bytes() const override { return endpoint_->received_bytes; }
  void set_bulk(bool is_bulk) override {
    const bool was_bulk = std::exchange(endpoint_->is_bulk, is_bulk);
    const auto& processor = endpoint_->host->processor;
    if (!was_bulk || is_bulk || !processor || !endpoint_->is_delivery_scheduled) return;
    // EventLoop classifies waiting input anew in each iteration.
    processor->enqueue_event(
        SimulatedProcessor::kInput,
        [&network = network_, endpoint = endpoint_] { network.read_arrived_frames(endpoint); });
  }
  bool has_unread_input() const override {
    return endpoint_->has_complete_frame() && network_.can_deliver(*endpoint_) &&
           endpoint_->inbound_frames.front().arrival_time <= network_.queue_.get_elapsed();
  }
  const Principal& get_principal() const override { return endpoint_->peer_principal; }

 private:
  SimulatedNetwork& network_;
  EndpointPointer endpoint_;
};

class SimulatedNetwork::ListenerHandle final : public Listener {
 public:
  explicit ListenerHandle(std::shared_ptr<AcceptCallback> on_accept)
      : on_accept_(std::move(on_accept)) {}

 private:
  std::shared_ptr<AcceptCallback> on_accept_;
};

void SimulatedNetwork::block_link(const Host& source, const Host& target) {
  blocked_links_.emplace(source.index, target.index);
}

void SimulatedNetwork::unblock_link(const Host& source, const Host& target) {
  if (blocked_links_.erase({source.index, target.index}) != 0) resume_deliveries();
}

void SimulatedNetwork::reconnect_host(const Host& host) {
  if (isolated_hosts_.erase(host.index) != 0) resume_deliveries();
}

void SimulatedNetwork::unblock_all_links() {
  isolated_hosts_.clear();
  blocked_links_.clear();
  resume_deliveries();
}

void SimulatedNetwork::reset_connections(const Host& host) {
  for (const EndpointPointer& endpoint : list_open_endpoints()) {
    if (endpoint->host != &host && endpoint->peer_host != &host) continue;
    fail_endpoint(endpoint, generate_latency(), "connection reset");
  }
}

std::unique_ptr<Connection> SimulatedNetwork::connect(const Host& host,
                                                      const std::string& address) {
  const EndpointPointer client = create_endpoint(host);
  const Duration deadline = queue_.get_elapsed() + options_.handshake_timeout;
  queue_.schedule(3 * generate_latency(), [this, client, address, deadline] {
    attempt_handshake(client, address, deadline);
  });
  return std::make_unique<ConnectionHandle>(*this, client);
}

Result<std::unique_ptr<Listener>> SimulatedNetwork::listen(const Host& host,
                                                           const std::string& address,
                                                           AcceptCallback on_accept) {
  Binding& binding = bindings_[address];
  if (!binding.on_accept.expired() && binding.process->is_alive) {
    return make_error(ErrorCode::kIoError, "address {} is already in use", address);
  }
  auto shared_callback = std::make_shared<AcceptCallback>(std::move(on_accept));
  binding = {&host, host.process, shared_callback};
  return std::unique_ptr<Listener>(std::make_unique<ListenerHandle>(std::move(shared_callback)));
}

void SimulatedNetwork::close_endpoints(const Host& host) {
  for (const EndpointPointer& endpoint : list_open_endpoints()) {
    if (endpoint->host == &host) close_endpoint(*endpoint);
  }
}

SimulatedNetwork::EndpointPointer SimulatedNetwork::create_endpoint(const Host& host) {
  auto endpoint = std::make_shared<Endpoint>();
  endpoint->host = &host;
  endpoint->process = host.process;
  endpoint->is_open = host.process->is_alive;
  if (endpoints_.size() == endpoints_.capacity()) list_open_endpoints();
  endpoints_.push_back(endpoint);
  return endpoint;
}

std::vector<SimulatedNetwork::EndpointPointer> SimulatedNetwork::list_open_endpoints() {
  std::vector<EndpointPointer> open_endpoints;
  for (const auto& reference : endpoints_) {
    EndpointPointer endpoint = reference.lock();
    if (endpoint && endpoint->is_open) open_endpoints.push_back(std::move(endpoint));
  }
  endpoints_.assign(open_endpoints.begin(), open_endpoints.end());
  return open_endpoints;
}

void SimulatedNetwork::attempt_handshake(const EndpointPointer& client, const std::string& address,
                                         Duration deadline) {
  if (!client->is_open || client->is_broken) return;
  const Binding& binding = bindings_[address];
  const Host* host = binding.host;
  if (host && (!host->has_power || host->process->is_paused || is_blocked(*client->host, *host) ||
               is_blocked(*host, *client->host))) {
    if (queue_.get_elapsed() >= deadline) {
      fail_endpoint(client, {}, fmt::format("handshake with {} timed out", address));
      return;
    }
    queue_.schedule(kHandshakeRetryInterval, [this, client, address, deadline] {
      attempt_handshake(client, address, deadline);
    });
    return;
  }
  const auto on_accept = binding.on_accept.lock();
  if (!host || !on_accept || !binding.process->is_alive) {
    fail_endpoint(client, {}, fmt::format("connection to {} refused", address));
    return;
  }
  if (host->has_wrong_key != client->host->has_wrong_key) {
    fail_endpoint(client, {}, "wrong key", ErrorCode::kPermissionDenied);
    return;
  }
  if (!host->processor) {
    accept_connection(client, *host, *on_accept);
    return;
  }
  // The timeout also covers a crash of the listening process before it accepts.
  queue_.schedule(options_.handshake_timeout, [this, client, address] {
    if (!client->peer_host)
      fail_endpoint(client, {}, fmt::format("handshake with {} timed out", address));
  });
  host->processor->enqueue_event(
      SimulatedProcessor::kAccept, [this, client, host, reference = binding.on_accept] {
        host->processor->add_cost(host->processor->get_costs().per_handshake);
        const auto callback = reference.lock();
        if (callback && client->is_open && !client->is_broken)
          accept_connection(client, *host, *callback);
      });
}

void SimulatedNetwork::accept_connection(const EndpointPointer& client, const Host& host,
                                         AcceptCallback& on_accept) {
  const EndpointPointer server = create_endpoint(host);
  server->peer = client;
  server->peer_host = client->host;
  server->peer_principal = client->host->principal;
  server->peer_principal.protocol_version = get_formats().protocol_version;
  client->peer = server;
  client->peer_host = &host;
  for (Frame& frame : std::exchange(client->frames_before_handshake, {})) {
    transmit_frame(server, std::move(frame));
  }
  on_accept(std::make_unique<ConnectionHandle>(*this, server));
}

void SimulatedNetwork::send_frame(const EndpointPointer& sender, std::string header,
                                  const BufferList& payload) {
  EPOCHSTORE_CHECK(header.size() <= kMaxFrameHeaderBytes);
  EPOCHSTORE_CHECK(get_total_size(payload) <= kMaxFramePayloadBytes);
  if (!sender->is_open || sender->is_broken) return;
  ++frame_count_;
  queue_.add_to_trace(compute_hash64(header));
  Frame frame{std::move(header), copy_payload(payload)};
  Random& random = queue_.get_random();
  const size_t* const min_damaged_bytes =
      sender->peer_host ? find_or_null(min_damaged_bytes_,
                                       std::pair(sender->host->index, sender->peer_host->index))
                        : nullptr;
  if (!frame.payload.empty() &&
      (random.generate_bool(options_.corruption_probability) ||
       (min_damaged_bytes && frame.payload.size() >= *min_damaged_bytes))) {
    char& byte = frame.payload.data()[random.generate_below(frame.payload.size())];
    byte = static_cast<char>(byte ^ (1 << random.generate_below(8)));
  }
  sender->add_send_cost(frame.get_size());
  sender->queued_bytes += frame.get_size();
  if (!sender->peer_host) {
    sender->frames_before_handshake.push_back(std::move(frame));
    return;
  }
  const EndpointPointer receiver = sender->peer.lock();
  if (!receiver || !receiver->is_open) {
    reset_if_peer_is_closed(sender);
    return;
  }
  if (random.generate_bool(options_.reset_probability)) {
    fail_endpoint(sender, generate_latency(), "connection reset");
    fail_endpoint(receiver, random.generate_duration({}, options_.max_stall), "connection reset");
    return;
  }
  if (random.generate_bool(options_.duplication_probability)) {
    sender->queued_bytes += frame.get_size();
    transmit_frame(receiver, frame);
  }
  transmit_frame(receiver, std::move(frame));
}

void SimulatedNetwork::transmit_frame(const EndpointPointer& receiver, Frame frame) {
  Random& random = queue_.get_random();
  const Host& source = *receiver->peer_host;
  const Duration send_delay = source.processor ? source.processor->get_backlog() : Duration();
  frame.arrival_time = reserve_uplink(source, frame.get_size()) + send_delay + generate_latency();
  if (source.link || receiver->host->link) {
    frame.end_offset = get_inbound_flow(receiver).write_bytes(frame.get_size() + 1, send_delay);
  }
  if (random.generate_bool(options_.stall_probability)) {
    frame.arrival_time += random.generate_duration({}, options_.max_stall);
  }
  if (frame.get_size() > kPacketBytes &&
      (small_packet_hosts_.contains(source.index) ||
       small_packet_hosts_.contains(receiver->host->index) ||
       small_packet_receivers_.contains(receiver->host->index))) {
    frame.arrival_time += std::chrono::days(365);
  }
  receiver->inbound_frames.push_back(std::move(frame));
  schedule_delivery(receiver);
}

TcpFlow& SimulatedNetwork::get_inbound_flow(const EndpointPointer& receiver) {
  if (receiver->inbound_flow) return *receiver->inbound_flow;
  const auto on_arrival = [this, reference = std::weak_ptr(receiver)] {
    const EndpointPointer endpoint = reference.lock();
    if (!endpoint) return;
    if (can_deliver(*endpoint)) {  // Part of a frame is progress.
      const uint64_t arrived_bytes = endpoint->inbound_flow->get_arrived_bytes();
      endpoint->received_bytes +=
          arrived_bytes - std::exchange(endpoint->counted_flow_bytes, arrived_bytes);
    }
    schedule_delivery(endpoint);
  };
  receiver->inbound_flow = std::make_shared<TcpFlow>(
      queue_, receiver->peer_host->link, receiver->host->link, generate_latency(), on_arrival);
  return *receiver->inbound_flow;
}

Duration SimulatedNetwork::reserve_uplink(const Host& host, size_t byte_count) {
  const auto entry = uplinks_.find(host.index);
  if (entry == uplinks_.end() || byte_count <= kPacketBytes) return queue_.get_elapsed();
  Uplink& uplink = entry->second;
  uplink.busy_until = std::max(uplink.busy_until, queue_.get_elapsed()) +
                      Duration(std::chrono::seconds(1)) * byte_count / uplink.bytes_per_second;
  return uplink.busy_until;
}

void SimulatedNetwork::schedule_delivery(const EndpointPointer& receiver) {
  if (receiver->is_delivery_scheduled || !receiver->has_complete_frame()) return;
  receiver->is_delivery_scheduled = true;
  const Duration delay = receiver->inbound_frames.front().arrival_time - queue_.get_elapsed();
  queue_.schedule(receiver->process, delay, [this, receiver] {
    if (const auto& processor = receiver->host->processor) {
      processor->enqueue_event(
          receiver->is_bulk ? SimulatedProcessor::kBulkInput : SimulatedProcessor::kInput,
          [this, receiver] { read_arrived_frames(receiver); });
      return;
    }
    receiver->is_delivery_scheduled = false;
    if (can_deliver(*receiver)) deliver_frame(receiver);
  });
}

// One system call reads all frames that have arrived.
void SimulatedNetwork::read_arrived_frames(const EndpointPointer& receiver) {
  SimulatedProcessor& processor = *receiver->host->processor;
  const ProcessorCosts& costs = processor.get_costs();
  processor.add_cost(costs.per_system_call);
  while (can_deliver(*receiver) && receiver->has_complete_frame() &&
         receiver->inbound_frames.front().arrival_time <= queue_.get_elapsed()) {
    const Frame& frame = receiver->inbound_frames.front();
    processor.add_cost(costs.per_frame + frame.get_size() * costs.per_copied_byte +
                       frame.header.size() * costs.per_parsed_byte);
    deliver_frame(receiver);
  }
  receiver->is_delivery_scheduled = false;
  if (can_deliver(*receiver)) schedule_delivery(receiver);
}

bool SimulatedNetwork::can_deliver(const Endpoint& receiver) const {
  return receiver.is_open && !receiver.is_broken &&
         !is_blocked(*receiver.peer_host, *receiver.host);
}

void SimulatedNetwork::deliver_frame(const EndpointPointer& receiver) {
  Frame frame = std::move(receiver->inbound_frames.front());
  receiver->inbound_frames.pop_front();
  if (frame.is_end_of_stream) {
    fail_endpoint(receiver, {}, "connection closed by the peer");
    return;
  }
  if (const auto sender = receiver->peer.lock()) sender->queued_bytes -= frame.get_size();
  receiver->received_bytes += 1 + (receiver->inbound_flow ? 0 : frame.get_size());
  schedule_delivery(receiver);
  if (frame_observer_) frame_observer_(*receiver->peer_host, *receiver->host, frame.header);
  const auto handlers = receiver->handlers;  // The callback may destroy the connection.
  EPOCHSTORE_CHECK(handlers != nullptr);
  handlers->on_frame(frame.header, std::move(frame.payload));
}

void SimulatedNetwork::close_endpoint(Endpoint& endpoint) {
  if (!std::exchange(endpoint.is_open, false)) return;
  endpoint.inbound_flow.reset();
  const EndpointPointer peer = endpoint.peer.lock();
  if (!peer || !peer->is_open) return;
  // Frames that had not left the host are lost.
  auto& frames = peer->inbound_frames;
  Random& random = queue_.get_random();
  if (!endpoint.process->is_alive && frames.size() > 1) {
    frames.resize(random.generate_between(1, frames.size()));
  }
  if (endpoint.host->has_power) {
    transmit_frame(peer, {.is_end_of_stream = true});
  } else {
    queue_.schedule(options_.keepalive_timeout,
                    [this, peer] { fail_endpoint(peer, {}, "keepalive timed out"); });
  }
}

void SimulatedNetwork::fail_endpoint(const EndpointPointer& endpoint, Duration delay,
                                     std::string reason, ErrorCode code) {
  if (std::exchange(endpoint->is_broken, true)) return;
  queue_.schedule(endpoint->process, delay, [this, endpoint, code, reason = std::move(reason)] {
    if (!endpoint->is_open) return;
    close_endpoint(*endpoint);
    const auto handlers = endpoint->handlers;
    if (handlers && handlers->on_close) handlers->on_close({code, reason});
  });
}

void SimulatedNetwork::resume_deliveries() {
  for (const EndpointPointer& endpoint : list_open_endpoints()) {
    reset_if_peer_is_closed(endpoint);
    schedule_delivery(endpoint);
  }
}

// TCP retransmits unacknowledged bytes, and a host that does not know the connection resets it.
void SimulatedNetwork::reset_if_peer_is_closed(const EndpointPointer& endpoint) {
  const EndpointPointer peer = endpoint->peer.lock();
  if (!endpoint->peer_host || endpoint->queued_bytes == 0 || (peer && peer->is_open)) return;
  if (endpoint->peer_host->has_power && !is_blocked(*endpoint->host, *endpoint->peer_host)) {
    transmit_frame(endpoint, {.is_end_of_stream = true});
  }
}

bool SimulatedNetwork::is_blocked(const Host& source, const Host& target) const {
  return blocked_links_.contains({source.index, target.index}) ||
         isolated_hosts_.contains(source.index) || isolated_hosts_.contains(target.index);
}

Duration SimulatedNetwork::generate_latency() {
  return queue_.get_random().generate_duration(options_.min_latency, options_.max_latency);
}

}  // namespace epochstore::simulation
