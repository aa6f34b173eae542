#include "runtime/network/tcp_socket.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/uio.h>

#include <array>
#include <cerrno>
#include <cstring>

#include "common/error.h"
#include "runtime/network/refusal.h"
#include "runtime/network/resolver.h"

namespace epochstore {
namespace {

constexpr auto kHandshakeTimeout = std::chrono::seconds(20);
// An accepted connection whose handshake takes longer counts as idle.
constexpr auto kMaxBusyHandshakeDuration = std::chrono::seconds(1);
constexpr size_t kHandshakeReadBytes = 4096;
// A ping waits behind the peer's own large frames, so their receiver shows that it is alive.
constexpr auto kLivenessInterval = std::chrono::milliseconds(50);
// While at least kMinLowWaterBytes of a payload are missing, the socket is reported readable only
// once they have arrived, or kMaxLowWaterBytes of them. That saves a wake-up per packet, and the
// payload is still in the CPU cache when it is hashed.
constexpr size_t kMinLowWaterBytes = size_t{16} << 10;
constexpr size_t kMaxLowWaterBytes = size_t{1} << 20;

void set_socket_options(int descriptor) {
  const auto set_option = [descriptor](int level, int name, int value) {
    setsockopt(descriptor, level, name, &value, sizeof value);
  };
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 60);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 15);
  set_option(IPPROTO_TCP, TCP_KEEPCNT, 4);
}

size_t count_readable_bytes(const ScopedDescriptor& descriptor) {
  int byte_count = 0;
  return ioctl(descriptor.get(), FIONREAD, &byte_count) == 0 ? static_cast<size_t>(byte_count) : 0;
}

// Has no address family after a failure.
SocketAddress get_peer_address(int descriptor) {
  SocketAddress peer{.size = sizeof peer.storage};
  getpeername(descriptor, reinterpret_cast<sockaddr*>(&peer.storage), &peer.size);
  return peer;
}

}  // namespace

class TcpSocket::Handle final : public Connection {
 public:
  explicit Handle(std::shared_ptr<TcpSocket> socket) : socket_(std::move(socket)) {}
  ~Handle() override {
    socket_->send_last_output();
    socket_->close();
  }

  void set_handlers(ConnectionHandlers handlers) override {
    socket_->handlers_ = std::move(handlers);
  }
  void send_frame(std::string header, BufferList payload) override {
    socket_->send_frame(header, std::move(payload));
  }
  size_t get_queued_bytes() const override {
    return socket_->output_.get_byte_count() + socket_->thread_output_bytes_;
  }
  uint64_t get_received_bytes() const override { return socket_->received_bytes_; }
  uint64_t get_retransmitted_bytes() const override {
    // Older headers end before tcpi_dsack_dups, which Linux 4.19 added and older ones leave at 0.
    constexpr size_t kDuplicateCountOffset = 216;
    std::array<char, sizeof(tcp_info) + kDuplicateCountOffset> bytes{};
    socklen_t size = bytes.size();
    getsockopt(socket_->descriptor_.get(), IPPROTO_TCP, TCP_INFO, bytes.data(), &size);
    tcp_info info{};
    std::memcpy(&info, bytes.data(), sizeof info);
    uint32_t duplicate_count = 0;
    std::memcpy(&duplicate_count, bytes.data() + kDuplicateCountOffset, sizeof duplicate_count);
    // A receiver that is short of CPU causes retransmissions of segments that it already has.
    const uint32_t lost_count =
        info.tcpi_total_retrans - std::min(info.tcpi_total_retrans, duplicate_count);
    return lost_count * (info.tcpi_bytes_acked / std::max(info.tcpi_data_segs_out, 1U));
  }
  uint64_t get_acknowledged_bytes() const override {
    tcp_info info{};
    socklen_t size = sizeof info;
    getsockopt(socket_->descriptor_.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
    return info.tcpi_bytes_acked;
  }
  void set_bulk(bool is_bulk) override { socket_->has_bulk_input_ = is_bulk; }
  bool has_unread_input() const override {
    return socket_->thread_turn_ != nullptr || count_readable_bytes(socket_->descriptor_) != 0;
  }
  void set_payload_decoder(PayloadDecoder decoder) override { socket_->decode_payload_ = decoder; }
  std::any take_decoded_payload() override { return std::exchange(socket_->decoded_payload_, {}); }
  Buffer allocate_payload(std::string_view header, size_t byte_count) override {
    const PayloadAllocator& allocator = socket_->context_.payload_allocator;
    return allocator ? allocator(header, byte_count) : Buffer();
  }
  void set_busy_check(absl::AnyInvocable<bool() const> is_busy) override {
    socket_->is_busy_ = std::move(is_busy);
  }
  bool is_waiting_for_descriptor() const override { return socket_->is_waiting_for_descriptor_; }
  const Principal& get_principal() const override { return socket_->principal_; }

 private:
  std::shared_ptr<TcpSocket> socket_;
};

std::unique_ptr<Connection> TcpSocket::make_connection(std::shared_ptr<TcpSocket> socket) {
  return std::make_unique<Handle>(std::move(socket));
}

TcpSocket::TcpSocket(SocketContext& context, Handshake::Role role, std::string peer_name)
    : context_(context), role_(role), peer_name_(std::move(peer_name)) {
  start_handshake_timer();
}

void TcpSocket::start_handshake_timer() {
  timer_ = context_.loop.start_timer(
      kHandshakeTimeout, [this] { fail({ErrorCode::kUnavailable, "the handshake timed out"}); });
}

void TcpSocket::wait_for_descriptor() {
  is_waiting_for_descriptor_ = true;
  timer_.reset();
}

// An initiator without data can be a session with the coordinators, whose leases would expire.
bool TcpSocket::is_idle(Time now) const {
  if (role_ == Handshake::Role::kInitiator) return carries_data() && !is_busy_();
  if (handshake_) return now - attach_time_ >= kMaxBusyHandshakeDuration;
  return !carries_data() ||
         (!is_busy_() && thread_turn_ == nullptr && count_readable_bytes(descriptor_) == 0);
}

void TcpSocket::attach(ScopedDescriptor descriptor, Callback<int> on_connect) {
  if (is_closed_) return;
  if (std::exchange(is_waiting_for_descriptor_, false)) start_handshake_timer();
  attach_time_ = std::chrono::steady_clock::now();
  on_connect_ = std::move(on_connect);
  descriptor_ = std::move(descriptor);
  if (role_ == Handshake::Role::kInitiator) uninherited_socket_.emplace(descriptor_.get());
  ++context_.socket_count;
  set_socket_options(descriptor_.get());
  if (role_ == Handshake::Role::kAcceptor) {
    activity_position_ = context_.evictable_sockets.insert(context_.evictable_sockets.end(), this);
    start_handshake();
  }
  // The initiator sends its first message once the socket is writable.
  set_events(role_ == Handshake::Role::kInitiator ? EPOLLIN | EPOLLOUT : EPOLLIN);
}

void TcpSocket::set_connect_timeout(Duration timeout) {
  if (is_closed_) return;
  connect_timer_ = context_.loop.start_timer(timeout, [this] {
    const auto self = shared_from_this();
    // After a pause of this process, the timer can precede the socket's event.
    pollfd request{.fd = descriptor_.get(), .events = POLLOUT};
    if (poll(&request, 1, /*timeout=*/0) > 0) return;
    close_descriptor();
    std::exchange(on_connect_, nullptr)(ETIME);
  });
}

void TcpSocket::close() {
  is_closed_ = true;
  connect_timer_.reset();
  timer_.reset();
  flush_timer_.reset();
  low_water_timer_.reset();
  output_ = {};
  if (activity_position_) context_.evictable_sockets.erase(*std::exchange(activity_position_, {}));
  if (secret_use_) context_.key_ring.remove_use(*std::exchange(secret_use_, {}));
  close_descriptor();
}

void TcpSocket::finish_connecting() {
  connect_timer_.reset();
  int error_number = 0;
  socklen_t size = sizeof error_number;
  getsockopt(descriptor_.get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
  if (error_number == 0) {
    start_handshake();
  } else {
    close_descriptor();
  }
  std::exchange(on_connect_, nullptr)(error_number);
}

void TcpSocket::start_handshake() {
  const SocketAddress peer = get_peer_address(descriptor_.get());
  principal_.address = peer.get_ip_address();
  const Credentials& credentials = context_.key_ring.get_credentials();
  const Protection min_protection = !context_.encrypts_loopback && peer.is_loopback()
                                        ? Protection::kNone
                                    : credentials.is_network_trusted ? Protection::kHeaders
                                                                     : Protection::kAll;
  handshake_ = std::make_unique<Handshake>(role_, credentials, min_protection,
                                           [this] { return context_.key_ring.reload_secrets(); });
}

void TcpSocket::close_descriptor() {
  if (!descriptor_.is_open()) return;
  context_.loop.remove_handler(descriptor_.get());
  epoll_events_ = 0;
  uninherited_socket_.reset();
  // The number must not be reused while a thread still calls the kernel with it.
  if (thread_turn_ != nullptr) thread_turn_->closed_descriptor = std::move(descriptor_);
  descriptor_ = ScopedDescriptor();
  --context_.socket_count;
}

void TcpSocket::fail(const Status& reason) {
  if (is_closed_) return;
  close();
  Status error = make_error(is_handshake_refusal(reason) ? reason.code() : ErrorCode::kUnavailable,
                            "connection with {}: {}", peer_name_, reason.message());
  timer_ = context_.loop.start_timer({}, [this, error = std::move(error)] {
    const auto self = shared_from_this();
    if (on_handshake_) {
      std::exchange(on_handshake_, nullptr)(false);
    } else if (handlers_.on_close) {
      handlers_.on_close(error);
    }
  });
}

void TcpSocket::handle_events(uint32_t epoll_events) {
  const auto self = shared_from_this();
  // The events are level-triggered, so they are reported again.
  if (on_connect_) return finish_connecting();
  if (thread_turn_ != nullptr) return;
  if ((epoll_events & (EPOLLIN | EPOLLERR | EPOLLHUP)) != 0) {
    if (activity_position_) {
      context_.evictable_sockets.splice(context_.evictable_sockets.end(),
                                        context_.evictable_sockets, *activity_position_);
    }
    if (handshake_) return receive_handshake();
    if (should_receive_on_thread()) return start_thread_turn();
    receive_available_bytes();
  }
  if ((epoll_events & EPOLLOUT) == 0 || is_closed_) return;
  if (!handshake_) return flush_output();
  set_events(EPOLLIN);
  advance_handshake({});
}

void TcpSocket::receive_handshake() {
  std::array<char, kHandshakeReadBytes> buffer;
  ++context_.system_calls;
  const ssize_t result = read(descriptor_.get(), buffer.data(), buffer.size());
  if (result == 0) fail({ErrorCode::kUnavailable, "closed by the peer"});
  if (result < 0 && errno != EAGAIN && errno != EINTR) fail(make_socket_error(errno));
  if (result <= 0) return;
  received_bytes_ += static_cast<size_t>(result);
  context_.received_bytes += static_cast<double>(result);
  advance_handshake({buffer.data(), static_cast<size_t>(result)});
}

void TcpSocket::advance_handshake(std::string_view input) {
  Status status = handshake_->receive_bytes(input);
  // A new socket's buffer always has room for the handshake's few bytes.
  const std::string output = handshake_->take_output();
  if (!output.empty() && send(descriptor_.get(), output.data(), output.size(), MSG_NOSIGNAL) !=
                             static_cast<ssize_t>(output.size())) {
    if (status.is_ok()) status = make_socket_error(errno);
  }
  if (!status.is_ok()) {
    context_.metrics.increment("network_failed_handshakes_total");
    fail(status);
  }
  if (is_closed_ || !handshake_->is_complete()) return;
  const IpAddress address = principal_.address;
  principal_ = handshake_->get_principal();
  principal_.address = address;
  secret_use_ = context_.key_ring.add_use({handshake_->get_secret(), [this] {
                                             fail({ErrorCode::kUnavailable, "its key was retired"});
                                           }});
  const Protection protection = handshake_->get_protection();
  std::unique_ptr<TlsSession> tls;
  if (protection != Protection::kNone) {
    tls = handshake_->take_session();
    context_.metrics.increment("network_encrypted_handshakes_total");
  }
  handshake_.reset();
  stream_ = std::make_unique<FrameStream>(
      descriptor_.get(), FrameDecoder(context_.buffer_pool, &context_.payload_allocator),
      protection, std::move(tls));
  if ((context_.can_evict_initiators || carries_data()) && !activity_position_) {
    activity_position_ = context_.evictable_sockets.insert(context_.evictable_sockets.end(), this);
  }
  timer_.reset();
  if (on_handshake_) std::exchange(on_handshake_, nullptr)(true);
  if (is_closed_) return;
  stream_->process_input(input);
  handle_progress();
  wait_for_input();
  flush_output();
}

bool TcpSocket::should_receive_on_thread() {
  const bool has_large_payload = stream_->get_payload_bytes() >= TransferThreads::kMinTransferBytes;
  if (!(has_large_payload || has_bulk_input_) || !context_.threads.are_needed()) return false;
  if (has_large_payload) return true;
  ++context_.system_calls;
  return count_readable_bytes(descriptor_) >= TransferThreads::kMinTransferBytes;
}

void TcpSocket::receive_available_bytes() {
  const uint64_t end_bytes = received_bytes_ + FrameStream::kMaxTurnBytes;
  const std::span buffer(context_.receive_buffer.data(), context_.receive_buffer.size());
  for (bool has_more = true; has_more && !is_closed_ && received_bytes_ < end_bytes;) {
    has_more = stream_->receive_bytes(buffer, /*decode_payload=*/nullptr);
    handle_progress();
    has_more = has_more && !context_.threads.are_needed();
  }
  wait_for_input();
}

void TcpSocket::ThreadTurn::transfer_bytes() {
  // First, since the peer may be waiting for a response or for credit.
  stream->send_bytes(output);
  std::array<char, FrameStream::kReceiveBufferBytes> buffer;
  const FrameStream::Progress& progress = stream->get_progress();
  while (progress.status.is_ok() && progress.received_bytes < FrameStream::kMaxTurnBytes &&
         stream->receive_bytes(buffer, decode_payload)) {
  }
}

void TcpSocket::start_thread_turn() {
  flush_timer_.reset();
  // Errors cannot be masked, but are then reported only once.
  set_events(EPOLLONESHOT);
  thread_output_bytes_ = output_.get_byte_count();
  auto turn = std::make_unique<ThreadTurn>(
      ThreadTurn{std::move(stream_), std::exchange(output_, {}), decode_payload_});
  thread_turn_ = turn.get();
  context_.threads.run_job(
      [turn = thread_turn_] { turn->transfer_bytes(); },
      [self = shared_from_this(), turn = std::move(turn)] { self->finish_thread_turn(*turn); });
}

void TcpSocket::finish_thread_turn(ThreadTurn& turn) {
  thread_turn_ = nullptr;
  thread_output_bytes_ = 0;
  if (is_closed_) {
    if (last_output_.get_byte_count() == 0) return;
    turn.output.append_queue(std::exchange(last_output_, {}));
    return turn.stream->send_bytes(turn.output);
  }
  stream_ = std::move(turn.stream);
  const FrameStream::Progress& progress = stream_->get_progress();
  context_.threaded_bytes += static_cast<double>(progress.received_bytes + progress.sent_bytes);
  const bool is_socket_full =
      turn.output.get_byte_count() != 0 && progress.sent_bytes < FrameStream::kMaxTurnBytes;
  turn.output.append_queue(std::move(output_));
  output_ = std::move(turn.output);
  set_events(is_socket_full ? EPOLLIN | EPOLLOUT : EPOLLIN);
  handle_progress();
  wait_for_input();
  schedule_flush();
}

void TcpSocket::handle_progress() {
  FrameStream::Progress progress = stream_->take_progress();
  output_.release_sent_payloads();
  const Time now = std::chrono::steady_clock::now();
  context_.threads.record_bytes(now, progress.received_bytes + progress.sent_bytes);
  if (progress.sent_bytes != 0) last_send_time_ = now;
  received_bytes_ += progress.received_bytes;
  context_.received_bytes += static_cast<double>(progress.received_bytes);
  context_.sent_bytes += static_cast<double>(progress.sent_bytes);
  context_.system_calls += static_cast<double>(progress.system_call_count);
  for (FrameStream::ReceivedFrame& frame : progress.frames) {
    if (is_closed_) return;
    ++context_.received_frames;
    has_bulk_input_ |= !frame.payload.empty();
    decoded_payload_ = std::move(frame.decoded_payload);
    handlers_.on_frame(frame.header, std::move(frame.payload));
    decoded_payload_.reset();
  }
  if (progress.has_invalid_frame) context_.metrics.increment("network_invalid_frames_total");
  if (!progress.status.is_ok()) fail(progress.status);
}

void TcpSocket::wait_for_input() {
  if (is_closed_) return;
  const size_t unread_bytes = stream_->get_unread_payload_bytes();
  set_low_water_mark(unread_bytes < kMinLowWaterBytes ? 1
                                                      : std::min(unread_bytes, kMaxLowWaterBytes));
  if (stream_->is_receiving_frame() && output_.get_byte_count() == 0 &&
      std::chrono::steady_clock::now() - last_send_time_ > kLivenessInterval) {
    send_frame({}, {});
  }
}

void TcpSocket::set_low_water_mark(size_t byte_count) {
  const auto value = static_cast<int>(byte_count);
  if (std::exchange(low_water_bytes_, value) == value) return;
  ++context_.system_calls;
  setsockopt(descriptor_.get(), SOL_SOCKET, SO_RCVLOWAT, &value, sizeof value);
  if (value == 1) {
    low_water_timer_.reset();
  } else if (!low_water_timer_) {
    // On a slow link, both ends must still see that the payload makes progress.
    low_water_timer_ =
        context_.loop.start_timer(kLivenessInterval, [this] { set_low_water_mark(1); });
  }
}

void TcpSocket::send_frame(std::string_view header, BufferList payload) {
  if (is_closed_) return;
  const size_t payload_bytes = get_total_size(payload);
  if (header.size() > kMaxFrameHeaderBytes || payload_bytes > kMaxFramePayloadBytes) {
    fail(make_error(ErrorCode::kLimitExceeded, "cannot send {} header and {} payload bytes",
                    header.size(), payload_bytes));
    return;
  }
  output_.add_frame(header, std::move(payload));
  ++context_.sent_frames;
  schedule_flush();
}

void TcpSocket::schedule_flush() {
  if (flush_timer_ || !stream_ || (epoll_events_ & EPOLLOUT) != 0 || output_.get_byte_count() == 0)
    return;
  flush_timer_ = context_.loop.start_timer({}, [this] { flush_output(); });
}

void TcpSocket::flush_output() {
  flush_timer_.reset();
  if (!stream_ || is_closed_) return;
  if (output_.get_byte_count() >= TransferThreads::kMinTransferBytes &&
      context_.threads.are_needed()) {
    return start_thread_turn();
  }
  stream_->send_bytes(output_);
  handle_progress();
  if (!is_closed_) set_events(output_.get_byte_count() != 0 ? EPOLLIN | EPOLLOUT : EPOLLIN);
}

// Lets a last response, such as the reason for closing, reach the peer if it fits.
void TcpSocket::send_last_output() {
  if (is_closed_) return;
  if (thread_turn_ != nullptr) last_output_ = std::move(output_);
  if (!stream_) return;
  stream_->send_bytes(output_);
  context_.sent_bytes += static_cast<double>(stream_->take_progress().sent_bytes);
}

void TcpSocket::set_events(uint32_t epoll_events) {
  if (std::exchange(epoll_events_, epoll_events) == epoll_events) return;
  context_.loop.set_handler(descriptor_.get(), epoll_events, *this);
}

}  // namespace epochstore
