#pragma once

#include <sys/socket.h>

#include <list>
#include <memory>
#include <optional>

#include "runtime/event_loop.h"
#include "runtime/network/frame_codec.h"
#include "runtime/network/handshake.h"
#include "runtime/network/key_ring.h"
#include "runtime/network/output_queue.h"

namespace epochstore {

class TcpSocket;

// What all sockets of one event loop share.
struct SocketContext {
  EventLoop& loop;
  KeyRing& key_ring;
  Metrics& metrics;
  BufferPool& buffer_pool;
  double& sent_bytes = metrics.get_series("network_sent_bytes_total");
  double& received_bytes = metrics.get_series("network_received_bytes_total");
  double& sent_frames = metrics.get_series("network_sent_frames_total");
  double& received_frames = metrics.get_series("network_received_frames_total");
  double& system_calls = metrics.get_series("network_system_calls_total");
  double& socket_count = metrics.get_series("network_connections");
  Buffer receive_buffer = Buffer::allocate(size_t{32} << 10);
  // Allocated for the first encrypted connection. It fits in the CPU cache.
  Buffer ciphertext_buffer;
  bool encrypts_loopback = false;
  bool can_evict_initiators = false;
  std::list<TcpSocket*> evictable_sockets;  // Least recently active first.
};

// One TCP stream: the handshake, then frames. It is shared so that it survives a callback that
// destroys its Connection.
class TcpSocket final : public EventHandler, public std::enable_shared_from_this<TcpSocket> {
 public:
  TcpSocket(SocketContext& context, Handshake::Role role, std::string peer_name);
  ~TcpSocket() override { close(); }

  // Takes an accepted socket, or a connecting one. `on_connect` gets the latter's error number,
  // and must answer an error by attaching another socket or by calling fail().
  void attach(ScopedDescriptor descriptor, Callback<int> on_connect = nullptr);
  // For an accepted socket: `callback` runs once, with whether the handshake succeeded.
  void set_handshake_callback(Callback<bool> callback) { on_handshake_ = std::move(callback); }
  // Closes the socket and reports `reason` from the event loop.
  void fail(const Status& reason);
  // Closes the socket; no callback follows.
  void close();

  static std::unique_ptr<Connection> make_connection(std::shared_ptr<TcpSocket> socket);

 private:
  class Handle;

  void handle_events(uint32_t epoll_events) override;
  // An initiator is never bulk, because its channel takes a late read for the peer's silence.
  bool is_bulk() const override { return has_bulk_input_ && role_ == Handshake::Role::kAcceptor; }
  void finish_connecting();
  void close_descriptor();
  void start_handshake();
  void receive_available_bytes();
  void set_low_water_mark(size_t byte_count);
  void process_input(std::string_view input);
  // Delivers the frames that `plaintext` completes.
  void decode_frames(std::string_view plaintext);
  void advance_handshake(std::string_view& input);
  void send_frame(std::string_view header, BufferList payload);
  void flush_output();
  void set_write_interest(bool is_interested);

  SocketContext& context_;
  const Handshake::Role role_;
  const std::string peer_name_;
  ScopedDescriptor descriptor_;
  bool is_closed_ = false;
  std::optional<std::list<TcpSocket*>::iterator> activity_position_;

  std::unique_ptr<Handshake> handshake_;  // From the connection until is_authenticated_.
  bool is_authenticated_ = false;
  Protection protection_ = Protection::kAll;
  std::unique_ptr<TlsSession> tls_;  // Null for Protection::kNone.
  Principal principal_;
  std::optional<KeyRing::UsePosition> secret_use_;
  Callback<int> on_connect_;
  Callback<bool> on_handshake_;
  ConnectionHandlers handlers_;
  std::unique_ptr<Timer> timer_;  // The handshake's timeout, then the report of a failure.

  FrameDecoder decoder_{context_.buffer_pool};
  bool has_incomplete_record_ = false;
  uint64_t received_bytes_ = 0;
  bool has_bulk_input_ = false;
  Time last_send_time_;
  int low_water_bytes_ = 1;  // SO_RCVLOWAT.
  std::unique_ptr<Timer> low_water_timer_;

  OutputQueue output_;
  bool is_waiting_to_write_ = false;
  std::unique_ptr<Timer> flush_timer_;
};

}  // namespace epochstore
