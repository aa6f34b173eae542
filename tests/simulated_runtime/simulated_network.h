#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "runtime/network/network.h"
#include "simulated_runtime/event_queue.h"
#include "simulated_runtime/simulated_link.h"
#include "simulated_runtime/simulated_processor.h"

namespace epochstore::simulation {

struct NetworkOptions {
  Duration min_latency = std::chrono::microseconds(20);
  Duration max_latency = std::chrono::microseconds(300);
  Duration handshake_timeout = std::chrono::seconds(5);
  // Until a connection whose peer lost power is reported as closed.
  Duration keepalive_timeout = std::chrono::seconds(30);
  Duration max_stall = std::chrono::seconds(1);

  // Per frame. Packet loss appears as a stall (retransmission) or a reset, as it does over TCP.
  double stall_probability = 0;
  double reset_probability = 0;
  double duplication_probability = 0;
  double corruption_probability = 0;  // Flips one bit of the payload.
};

// What the network knows of a node.
struct Host {
  size_t index = 0;
  Principal principal;
  std::shared_ptr<Process> process = std::make_shared<Process>();
  bool has_power = true;
  bool has_wrong_key = false;
  std::shared_ptr<SimulatedLink> link;            // Null: unlimited.
  std::shared_ptr<SimulatedProcessor> processor;  // Null: events take no time.
};

// Ordered frame streams between hosts. Any string is an address.
class SimulatedNetwork {
 public:
  using FrameObserver =
      Callback<const Host& /*source*/, const Host& /*target*/, std::string_view /*header*/>;

  explicit SimulatedNetwork(EventQueue& queue) : queue_(queue) {}

  // May be changed at any time.
  NetworkOptions& get_options() { return options_; }
  uint64_t get_frame_count() const { return frame_count_; }
  // `observer` sees each frame when it is delivered.
  void set_frame_observer(FrameObserver observer) { frame_observer_ = std::move(observer); }

  // Frames from `source` to `target` wait until the link is unblocked; new connections between the
  // two time out.
  void block_link(const Host& source, const Host& target);
  void unblock_link(const Host& source, const Host& target);
  // Blocks every link from and to `host`, independently of block_link().
  void isolate_host(const Host& host) { isolated_hosts_.insert(host.index); }
  void reconnect_host(const Host& host);
  void unblock_all_links();
  // Frames of `host` above one packet then leave one after another at this rate. Smaller ones wait
  // only for their own connection, as with fair queueing.
  void limit_send_rate(const Host& host, uint64_t bytes_per_second) {
    uplinks_[host.index] = {bytes_per_second};
  }
  // A frame above one packet from or to `host` then stalls its connection, as with an MTU mismatch.
  void drop_large_packets(const Host& host) { small_packet_hosts_.insert(host.index); }
  void drop_large_inbound_packets(const Host& host) { small_packet_receivers_.insert(host.index); }
  // Flips a bit in each payload of at least `min_bytes` from `source` to `target`.
  void damage_large_frames(const Host& source, const Host& target, size_t min_bytes) {
    min_damaged_bytes_[{source.index, target.index}] = min_bytes;
  }
  // Both ends of each connection of `host` get `on_close`, and frames in transit are lost.
  void reset_connections(const Host& host);

  // For SimulatedNode.
  std::unique_ptr<Connection> connect(const Host& host, const std::string& address);
  Result<std::unique_ptr<Listener>> listen(const Host& host, const std::string& address,
                                           Callback<std::unique_ptr<Connection>> on_accept);
  void close_endpoints(const Host& host);
  void resume_deliveries();

 private:
  struct Frame;
  struct Endpoint;
  class ConnectionHandle;
  class ListenerHandle;
  using EndpointPointer = std::shared_ptr<Endpoint>;
  using AcceptCallback = Callback<std::unique_ptr<Connection>>;
  struct Binding {
    const Host* host = nullptr;
    std::shared_ptr<Process> process;
    std::weak_ptr<AcceptCallback> on_accept;
  };

  struct Uplink {
    uint64_t bytes_per_second = 0;
    Duration busy_until{0};
  };

  EndpointPointer create_endpoint(const Host& host);
  std::vector<EndpointPointer> list_open_endpoints();
  void attempt_handshake(const EndpointPointer& client, const std::string& address,
                         Duration deadline);
  void accept_connection(const EndpointPointer& client, const Host& host,
                         AcceptCallback& on_accept);
  void send_frame(const EndpointPointer& sender, std::string header, const BufferList& payload);
  void transmit_frame(const EndpointPointer& receiver, Frame frame);
  TcpFlow& get_inbound_flow(const EndpointPointer& receiver);
  // Returns the time at which the last byte has left `host`.
  Duration reserve_uplink(const Host& host, size_t byte_count);
  void schedule_delivery(const EndpointPointer& receiver);
  void read_arrived_frames(const EndpointPointer& receiver);
  bool can_deliver(const Endpoint& receiver) const;
  void deliver_frame(const EndpointPointer& receiver);
  void close_endpoint(Endpoint& endpoint);
  void fail_endpoint(const EndpointPointer& endpoint, Duration delay, std::string reason,
                     ErrorCode code = ErrorCode::kUnavailable);
  void reset_if_peer_is_closed(const EndpointPointer& endpoint);
  bool is_blocked(const Host& source, const Host& target) const;
  Duration generate_latency();

  EventQueue& queue_;
  NetworkOptions options_;
  std::map<std::string, Binding> bindings_;
  std::set<std::pair<size_t, size_t>> blocked_links_;
  std::map<std::pair<size_t, size_t>, size_t> min_damaged_bytes_;  // By link.
  std::set<size_t> isolated_hosts_;
  std::set<size_t> small_packet_hosts_;
  std::set<size_t> small_packet_receivers_;
  std::map<size_t, Uplink> uplinks_;  // By host index.
  std::vector<std::weak_ptr<Endpoint>> endpoints_;
  uint64_t frame_count_ = 0;
  FrameObserver frame_observer_;
};

}  // namespace epochstore::simulation
