#include "runtime/network/tcp_socket.h"

#include <linux/tcp.h>
#include <netinet/in.h>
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
// A ping waits behind the peer's own large frames, so their receiver shows that it is alive.
constexpr auto kLivenessInterval = std::chrono::milliseconds(50);
constexpr size_t kMaxBytesPerIteration = size_t{4} << 20;  // Per socket, for fairness.
// While at least kMinLowWaterBytes of a payload are missing, the socket is reported readable only
// once they have arrived, or kMaxLowWaterBytes of them. That saves a wake-up per packet, and the
// payload is still in the CPU cache when it is hashed.
constexpr size_t kMinLowWaterBytes = size_t{16} << 10;
constexpr size_t kMaxLowWaterBytes = size_t{1} << 20;
constexpr size_t kMaxVectorCount = 1024;
constexpr size_t kCiphertextBufferBytes = size_t{256} << 10;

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

bool has_loopback_peer(int descriptor) {
  SocketAddress peer{.size = sizeof peer.storage};
  return getpeername(descriptor, reinterpret_cast<sockaddr*>(&peer.storage), &peer.size) == 0 &&
         peer.is_loopback();
}

Status make_socket_error(int error_number) {
  return {ErrorCode::kUnavailable, std::generic_category().message(error_number)};
}

}  // namespace

class TcpSocket::Handle final : public Connection {
 public:
  explicit Handle(std::shared_ptr<TcpSocket> socket) : socket_(std::move(socket)) {}
  ~Handle() override {
    // Lets a last response, such as the reason for closing, reach the peer if it fits.
    socket_->flush_output();
    socket_->close();
  }

  void set_handlers(ConnectionHandlers handlers) override {
    socket_->handlers_ = std::move(handlers);
  }
  void send_frame(std::string header, BufferList payload) override {
    socket_->send_frame(header, std::move(payload));
  }
  size_t get_queued_bytes() const override { return socket_->output_.get_byte_count(); }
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
  void set_bulk(bool is_bulk) override { socket_->has_bulk_input_ = is_bulk; }
  bool has_unread_input() const override {
    int byte_count = 0;
    return ioctl(socket_->descriptor_.get(), FIONREAD, &byte_count) == 0 && byte_count > 0;
  }
  const Principal& get_principal() const override { return socket_->principal_; }

 private:
  std::shared_ptr<TcpSocket> socket_;
};

std::unique_ptr<Connection> TcpSocket::make_connection(std::shared_ptr<TcpSocket> socket) {
  return std::make_unique<Handle>(std::move(socket));
}

TcpSocket::TcpSocket(SocketContext& context, Handshake::Role role, std::string peer_name)
    : context_(context),
      role_(role),
      peer_name_(std::move(peer_name)),
      timer_(context.loop.start_timer(kHandshakeTimeout, [this] {
        fail({ErrorCode::kUnavailable, "the handshake timed out"});
      })) {}

void TcpSocket::attach(ScopedDescriptor descriptor, Callback<int> on_connect) {
  if (is_closed_) return;
  on_connect_ = std::move(on_connect);
  descriptor_ = std::move(descriptor);
  ++context_.socket_count;
  set_socket_options(descriptor_.get());
  if (role_ == Handshake::Role::kAcceptor) {
    activity_position_ = context_.evictable_sockets.insert(context_.evictable_sockets.end(), this);
    start_handshake();
  }
  // The initiator sends its first message once the socket is writable.
  is_waiting_to_write_ = role_ == Handshake::Role::kInitiator;
  context_.loop.set_handler(descriptor_.get(), is_waiting_to_write_ ? EPOLLIN | EPOLLOUT : EPOLLIN,
                            *this);
}

void TcpSocket::close() {
  is_closed_ = true;
  timer_.reset();
  flush_timer_.reset();
  low_water_timer_.reset();
  output_ = {};
  if (activity_position_) context_.evictable_sockets.erase(*std::exchange(activity_position_, {}));
  if (secret_use_) context_.key_ring.remove_use(*std::exchange(secret_use_, {}));
  close_descriptor();
}

void TcpSocket::finish_connecting() {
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
  const Credentials& credentials = context_.key_ring.get_credentials();
  const Protection min_protection =
      !context_.encrypts_loopback && has_loopback_peer(descriptor_.get()) ? Protection::kNone
      : credentials.is_network_trusted                                    ? Protection::kHeaders
                                                                          : Protection::kAll;
  handshake_ = std::make_unique<Handshake>(role_, credentials, min_protection,
                                           [this] { return context_.key_ring.reload_secrets(); });
}

void TcpSocket::close_descriptor() {
  if (!descriptor_.is_open()) return;
  context_.loop.remove_handler(descriptor_.get());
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
  if ((epoll_events & (EPOLLIN | EPOLLERR | EPOLLHUP)) != 0) receive_available_bytes();
  if ((epoll_events & EPOLLOUT) == 0 || is_closed_) return;
  if (handshake_) {
    std::string_view no_input;
    set_write_interest(false);
    advance_handshake(no_input);
  } else {
    flush_output();
  }
}

void TcpSocket::receive_available_bytes() {
  if (activity_position_) {
    context_.evictable_sockets.splice(context_.evictable_sockets.end(), context_.evictable_sockets,
                                      *activity_position_);
  }
  for (size_t total_bytes = 0; total_bytes < kMaxBytesPerIteration && !is_closed_;) {
    const bool is_encrypted = tls_ && protection_ == Protection::kAll;
    const Buffer& buffer = is_encrypted ? context_.ciphertext_buffer : context_.receive_buffer;
    const std::span<char> payload =
        is_encrypted ? std::span<char>() : decoder_.get_missing_payload();
    std::array<iovec, 2> vectors{
        {{payload.data(), payload.size()}, {buffer.data(), buffer.size()}}};
    ++context_.system_calls;
    const ssize_t result = readv(descriptor_.get(), vectors.data(), vectors.size());
    if (result <= 0) {
      if (result == 0) fail({ErrorCode::kUnavailable, "closed by the peer"});
      if (result < 0 && errno != EAGAIN && errno != EINTR) fail(make_socket_error(errno));
      break;
    }
    const auto byte_count = static_cast<size_t>(result);
    total_bytes += byte_count;
    received_bytes_ += byte_count;
    context_.received_bytes += static_cast<double>(byte_count);
    const size_t payload_bytes = std::min(byte_count, payload.size());
    decoder_.add_payload_bytes(payload_bytes);
    process_input(buffer.view().substr(0, byte_count - payload_bytes));
    if (byte_count < payload.size() + buffer.size()) break;
  }
  if (is_closed_) return;
  const size_t missing_bytes = decoder_.get_missing_payload().size();
  // An incomplete TLS record holds bytes that have already left the socket.
  const size_t unread_bytes =
      protection_ == Protection::kAll
          ? missing_bytes - std::min(missing_bytes, TlsSession::kMaxRecordBytes)
          : missing_bytes;
  set_low_water_mark(unread_bytes < kMinLowWaterBytes ? 1
                                                      : std::min(unread_bytes, kMaxLowWaterBytes));
  if ((missing_bytes != 0 || has_incomplete_record_) && output_.get_byte_count() == 0 &&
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

void TcpSocket::process_input(std::string_view input) {
  if (handshake_) advance_handshake(input);
  if (!is_authenticated_) return;
  if (!tls_) return decode_frames(input);
  decode_frames({});  // The system call may have completed a payload.
  std::array<char, TlsSession::kMaxRecordBytes> record;
  has_incomplete_record_ = false;
  while (!is_closed_) {
    const std::span<char> payload = decoder_.get_missing_payload();
    if (!payload.empty() && protection_ == Protection::kHeaders) {
      if (input.empty()) return;
      const std::string_view part = input.substr(0, payload.size());
      input.remove_prefix(part.size());
      decode_frames(part);
      continue;
    }
    const bool has_input = !input.empty();
    const Result<size_t> size = tls_->decrypt_record(input, payload.empty() ? record : payload);
    if (!size.is_ok()) {
      context_.metrics.increment("network_invalid_frames_total");
      return fail(size.status());
    }
    if (*size == 0) {
      has_incomplete_record_ = has_input;
      return;
    }
    if (!payload.empty()) decoder_.add_payload_bytes(*size);
    decode_frames({record.data(), payload.empty() ? *size : 0});
  }
}

void TcpSocket::decode_frames(std::string_view plaintext) {
  while (!is_closed_) {
    Result<std::optional<Frame>> frame = decoder_.decode_frame(plaintext);
    if (!frame.is_ok()) {
      context_.metrics.increment("network_invalid_frames_total");
      fail(frame.status());
    }
    if (!frame.is_ok() || !*frame) return;
    if ((*frame)->header.empty()) continue;
    ++context_.received_frames;
    has_bulk_input_ |= !(*frame)->payload.empty();
    handlers_.on_frame((*frame)->header, std::move((*frame)->payload));
  }
}

void TcpSocket::advance_handshake(std::string_view& input) {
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
  principal_ = handshake_->get_principal();
  secret_use_ = context_.key_ring.add_use({handshake_->get_secret(), [this] {
                                             fail({ErrorCode::kUnavailable, "its key was retired"});
                                           }});
  protection_ = handshake_->get_protection();
  if (protection_ != Protection::kNone) {
    tls_ = handshake_->take_session();
    context_.metrics.increment("network_encrypted_handshakes_total");
  }
  if (protection_ == Protection::kAll && context_.ciphertext_buffer.empty()) {
    context_.ciphertext_buffer = Buffer::allocate(kCiphertextBufferBytes);
  }
  handshake_.reset();
  is_authenticated_ = true;
  if (context_.can_evict_initiators && !activity_position_) {
    activity_position_ = context_.evictable_sockets.insert(context_.evictable_sockets.end(), this);
  }
  timer_.reset();
  flush_output();
  if (on_handshake_ && !is_closed_) std::exchange(on_handshake_, nullptr)(true);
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
  if (flush_timer_ || is_waiting_to_write_) return;
  flush_timer_ = context_.loop.start_timer({}, [this] { flush_output(); });
}

void TcpSocket::flush_output() {
  flush_timer_.reset();
  if (!is_authenticated_ || is_closed_) return;
  for (size_t total_bytes = 0;
       output_.get_byte_count() != 0 && total_bytes < kMaxBytesPerIteration;) {
    std::array<iovec, kMaxVectorCount> storage;
    const Result<std::span<iovec>> vectors =
        output_.prepare_bytes(protection_, tls_.get(), storage, kMaxBytesPerIteration);
    if (!vectors.is_ok()) return fail(vectors.status());
    size_t offered_bytes = 0;
    for (const iovec& vector : *vectors) offered_bytes += vector.iov_len;
    const msghdr message{.msg_iov = vectors->data(), .msg_iovlen = vectors->size()};
    ++context_.system_calls;
    const ssize_t result = sendmsg(descriptor_.get(), &message, MSG_NOSIGNAL);
    if (result < 0) {
      if (errno == EAGAIN || errno == EINTR) break;
      fail(make_socket_error(errno));
      return;
    }
    context_.sent_bytes += static_cast<double>(result);
    output_.drop_sent_bytes(static_cast<size_t>(result));
    total_bytes += static_cast<size_t>(result);
    if (static_cast<size_t>(result) < offered_bytes) break;
  }
  last_send_time_ = std::chrono::steady_clock::now();
  set_write_interest(output_.get_byte_count() != 0);
}

void TcpSocket::set_write_interest(bool is_interested) {
  if (std::exchange(is_waiting_to_write_, is_interested) == is_interested) return;
  context_.loop.set_handler(descriptor_.get(), is_interested ? EPOLLIN | EPOLLOUT : EPOLLIN, *this);
}

}  // namespace epochstore
