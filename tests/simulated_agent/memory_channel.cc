#include "simulated_agent/memory_channel.h"

#include <deque>
#include <optional>

namespace epochstore::simulation {
namespace {

using namespace std::chrono_literals;

struct Delivery {
  std::string encoded;
  BufferList buffers;
  std::optional<Status> close_reason;
};

struct Endpoint {
  Simulation& simulation;
  std::shared_ptr<Process> process;
  std::shared_ptr<SimulatedProcessor> processor;
  client::LocalChannel::Handlers handlers;
  std::deque<Delivery> deliveries;
  bool is_closed = false;
};

void deliver_next(Endpoint& endpoint) {
  if (endpoint.deliveries.empty()) return;
  Delivery delivery = std::move(endpoint.deliveries.front());
  endpoint.deliveries.pop_front();
  if (delivery.close_reason) {
    endpoint.is_closed = true;
    std::exchange(endpoint.handlers.on_close, nullptr)(*delivery.close_reason);
    return;
  }
  if (endpoint.processor) {
    const ProcessorCosts& costs = endpoint.processor->get_costs();
    endpoint.processor->add_cost(costs.per_system_call + costs.per_frame +
                                 costs.per_parsed_byte * std::ssize(delivery.encoded));
  }
  wire::AgentMessage message;
  EPOCHSTORE_CHECK(message.ParseFromString(delivery.encoded));
  endpoint.handlers.on_message(message, std::move(delivery.buffers));
}

// Each event delivers the oldest entry, so random latencies keep the order.
void enqueue_delivery(const std::shared_ptr<Endpoint>& receiver, Delivery delivery,
                      Duration max_latency) {
  receiver->deliveries.push_back(std::move(delivery));
  const auto deliver = [reference = std::weak_ptr(receiver)] {
    if (const auto endpoint = reference.lock()) deliver_next(*endpoint);
  };
  Simulation& simulation = receiver->simulation;
  simulation.schedule(receiver->process,
                      simulation.get_random().generate_duration(5us, max_latency),
                      [processor = receiver->processor, deliver] {
                        if (!processor) return deliver();
                        processor->enqueue_event(SimulatedProcessor::kInput, deliver);
                      });
}

class MemoryChannel final : public client::LocalChannel {
 public:
  MemoryChannel(std::shared_ptr<Endpoint> own, std::weak_ptr<Endpoint> peer)
      : own_(std::move(own)), peer_(std::move(peer)) {}
  MemoryChannel(const MemoryChannel&) = delete;
  MemoryChannel& operator=(const MemoryChannel&) = delete;
  ~MemoryChannel() override {
    close_peer();
    own_->deliveries.clear();
  }

  void set_handlers(Handlers handlers) override { own_->handlers = std::move(handlers); }

  void send_message(wire::AgentMessage message, BufferList buffers) override {
    const std::shared_ptr<Endpoint> peer = peer_.lock();
    if (!peer || peer->is_closed || own_->is_closed || !own_->process->is_alive) return;
    if (own_->processor) own_->processor->add_cost(own_->processor->get_costs().per_system_call);
    enqueue_delivery(peer, {message.SerializeAsString(), std::move(buffers)}, 100us);
  }

  void close(Status reason) override {
    if (own_->is_closed) return;
    close_peer();
    own_->deliveries.clear();
    enqueue_delivery(own_, {.close_reason = std::move(reason)}, 5us);
  }

 private:
  void close_peer() {
    const std::shared_ptr<Endpoint> peer = peer_.lock();
    if (std::exchange(own_->is_closed, true) || !peer || std::exchange(peer->is_closed, true))
      return;
    enqueue_delivery(peer, {.close_reason = Status(ErrorCode::kUnavailable, "the peer has left")},
                     100us);
  }

  const std::shared_ptr<Endpoint> own_;
  const std::weak_ptr<Endpoint> peer_;
};

}  // namespace

std::pair<ChannelPointer, ChannelPointer> make_memory_channel(Simulation& simulation,
                                                              const SimulatedNode& first,
                                                              const SimulatedNode& second) {
  const auto make_endpoint = [&](const Host& host) {
    return std::make_shared<Endpoint>(simulation, host.process, host.processor);
  };
  const auto first_end = make_endpoint(first.get_host());
  const auto second_end = make_endpoint(second.get_host());
  return {std::make_unique<MemoryChannel>(first_end, second_end),
          std::make_unique<MemoryChannel>(second_end, first_end)};
}

}  // namespace epochstore::simulation
