#pragma once

#include <sys/socket.h>

#include <list>
#include <memory>
#include <optional>

#include "runtime/event_loop.h"
#include "runtime/network/frame_stream.h"
#include "runtime/network/handshake.h"
#include "runtime/network/key_ring.h"
#include "runtime/network/transfer_threads.h"
#include "runtime/network/uninherited_socket.h"

namespace epochstore {

class TcpSocket;

// What all sockets of one event loop share.
struct SocketContext {
  EventLoop& loop;
  KeyRing& key_ring;
  Metrics& metrics;
  BufferPool& buffer_pool;
  TransferThreads threads;
  double& sent_bytes = metrics.get_series("network_sent_bytes_total");
  double& received_bytes = metrics.get_series("network_received_bytes_total");
  double& sent_frames = metrics.get_series("network_sent_frames_total");
  double& received_frames = metrics.get_series("network_received_frames_total");
  double& system_calls = metrics.get_series("network_system_calls_total");
  double& socket_count = metrics.get_series("network_connections");
  double& threaded_bytes = metrics.get_series("network_threaded_bytes_total");
  // Only encrypted connections touch more than its first pages.
  Buffer receive_buffer = Buffer::allocate(FrameStream::kReceiveBufferBytes);
  PayloadAllocator payload_allocator;  // May be empty.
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
  // Unless the attached socket connects within `timeout`, its `on_connect` gets ETIME.
  void set_connect_timeout(Duration timeout);
  // For an accepted socket: `callback` runs once, with whether the handshake succeeded.
  void set_handshake_callback(Callback<bool> callback) { on_handshake_ = std::move(callback); }
  // Until the next attach(), the socket has no timeout.
  void wait_for_descriptor();
  bool is_closed() const { return is_closed_; }
  bool carries_data() const { return is_busy_ != nullptr; }  // See Connection::set_busy_check().
  // Whether closing the socket would discard no work in progress.
  bool is_idle(Time now) const;
  Time get_attach_time() const { return attach_time_; }
  // Closes the socket and reports `reason` from the event loop.
  void fail(const Status& reason);
  // Closes the socket; no callback follows.
  void close();

  static std::unique_ptr<Connection> make_connection(std::shared_ptr<TcpSocket> socket);

 private:
  class Handle;
  // One turn of the stream on one of the TransferThreads.
  struct ThreadTurn {
    std::unique_ptr<FrameStream> stream;
    OutputQueue output;
    PayloadDecoder decode_payload = nullptr;
    ScopedDescriptor closed_descriptor{-1};  // Set on the loop, if the socket is closed meanwhile.

    void transfer_bytes();
  };

  void handle_events(uint32_t epoll_events) override;
  // An initiator is never bulk, because its channel takes a late read for the peer's silence.
  bool is_bulk() const override { return has_bulk_input_ && role_ == Handshake::Role::kAcceptor; }
  void start_handshake_timer();
  void finish_connecting();
  void close_descriptor();
  void start_handshake();
  void receive_handshake();
  void advance_handshake(std::string_view input);
  bool should_receive_on_thread();
  void receive_available_bytes();
  void start_thread_turn();
  void finish_thread_turn(ThreadTurn& turn);
  // Counts what the stream has done, delivers its frames, and fails the socket after an error.
  void handle_progress();
  void wait_for_input();
  void set_low_water_mark(size_t byte_count);
  void send_frame(std::string_view header, BufferList payload);
  // The frames of one step of the loop share a system call.
  void schedule_flush();
  void flush_output();
  void send_last_output();
  void set_events(uint32_t epoll_events);

  SocketContext& context_;
  const Handshake::Role role_;
  const std::string peer_name_;
  ScopedDescriptor descriptor_;
  std::optional<UninheritedSocket> uninherited_socket_;  // Of an initiator.
  uint32_t epoll_events_ = 0;
  bool is_closed_ = false;
  bool is_waiting_for_descriptor_ = false;
  Time attach_time_;
  absl::AnyInvocable<bool() const> is_busy_;
  std::optional<std::list<TcpSocket*>::iterator> activity_position_;

  std::unique_ptr<Handshake> handshake_;  // From the connection until the first `stream_`.
  std::unique_ptr<FrameStream> stream_;   // Null also while `thread_turn_` has it.
  ThreadTurn* thread_turn_ = nullptr;
  Principal principal_;
  std::optional<KeyRing::UsePosition> secret_use_;
  Callback<int> on_connect_;
  std::unique_ptr<Timer> connect_timer_;
  Callback<bool> on_handshake_;
  ConnectionHandlers handlers_;
  std::unique_ptr<Timer> timer_;  // The handshake's timeout, then the report of a failure.

  PayloadDecoder decode_payload_ = nullptr;
  std::any decoded_payload_;  // Of the frame that is being delivered.
  uint64_t received_bytes_ = 0;
  bool has_bulk_input_ = false;
  Time last_send_time_;
  int low_water_bytes_ = 1;  // SO_RCVLOWAT.
  std::unique_ptr<Timer> low_water_timer_;

  OutputQueue output_;  // During a `thread_turn_`, only the frames that are newer than it.
  size_t thread_output_bytes_ = 0;  // What that turn started with.
  OutputQueue last_output_;         // Of a socket that was closed during that turn.
  std::unique_ptr<Timer> flush_timer_;
};

}  // namespace epochstore
