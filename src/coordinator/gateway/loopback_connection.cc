#include "coordinator/gateway/loopback_connection.h"

#include <vector>

#include "common/error.h"

namespace epochstore::coordinator {
namespace {

// The frames for one end. Delivery holds a reference, since a handler may destroy that end.
struct Inbox : std::enable_shared_from_this<Inbox> {
  ConnectionHandlers handlers;
  std::vector<std::string> headers;
  size_t queued_bytes = 0;
  uint64_t received_bytes = 0;
  bool is_closed = false;
  bool is_peer_closed = false;
  std::unique_ptr<Timer> timer;

  void schedule_delivery(Runtime& runtime) {
    if (!timer) timer = runtime.start_timer({}, [this] { deliver_frames(); });
  }

  void deliver_frames() {
    const auto self = shared_from_this();
    timer.reset();
    const bool is_last_delivery = is_peer_closed;
    for (const std::string& header : std::exchange(headers, {})) {
      if (is_closed) return;
      queued_bytes -= header.size();
      received_bytes += header.size();
      handlers.on_frame(header, {});
    }
    if (is_last_delivery && !is_closed) {
      handlers.on_close({ErrorCode::kUnavailable, "the loopback connection was closed"});
    }
  }
};

class LoopbackConnection final : public Connection {
 public:
  LoopbackConnection(Runtime& runtime, std::shared_ptr<Inbox> inbox,
                     std::weak_ptr<Inbox> peer_inbox)
      : runtime_(runtime), inbox_(std::move(inbox)), peer_inbox_(std::move(peer_inbox)) {}
  ~LoopbackConnection() override {
    inbox_->is_closed = true;
    if (const auto peer = peer_inbox_.lock()) {
      peer->is_peer_closed = true;
      peer->schedule_delivery(runtime_);
    }
  }

  void set_handlers(ConnectionHandlers handlers) override {
    inbox_->handlers = std::move(handlers);
  }
  void send_frame(std::string header, BufferList payload) override {
    EPOCHSTORE_CHECK(payload.empty());
    if (const auto peer = peer_inbox_.lock()) {
      peer->queued_bytes += header.size();
      peer->headers.push_back(std::move(header));
      peer->schedule_delivery(runtime_);
    }
  }
  size_t get_queued_bytes() const override {
    const auto peer = peer_inbox_.lock();
    return peer ? peer->queued_bytes : 0;
  }
  uint64_t get_received_bytes() const override { return inbox_->received_bytes; }
  const Principal& get_principal() const override { return principal_; }

 private:
  Runtime& runtime_;
  const std::shared_ptr<Inbox> inbox_;
  const std::weak_ptr<Inbox> peer_inbox_;
  const Principal principal_;
};

}  // namespace

std::array<std::unique_ptr<Connection>, 2> make_loopback_connection(Runtime& runtime) {
  const auto first = std::make_shared<Inbox>();
  const auto second = std::make_shared<Inbox>();
  return {std::make_unique<LoopbackConnection>(runtime, first, second),
          std::make_unique<LoopbackConnection>(runtime, second, first)};
}

}  // namespace epochstore::coordinator
