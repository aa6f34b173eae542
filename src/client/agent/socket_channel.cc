#include "client/agent/socket_channel.h"

#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <cstring>

#include "client/host/shared_memory.h"
#include "common/coding.h"
#include "common/error.h"
#include "common/mutex.h"
#include "common/system_calls.h"
#include "protocol/rpc/channel.h"

namespace epochstore::client {
namespace {

constexpr size_t kMinSharedBytes = size_t{8} << 10;
constexpr size_t kReceiveBytes = size_t{64} << 10;
constexpr size_t kMaxVectorCount = 256;
constexpr size_t kMaxDescriptorCount = 2;
// Releases wait this long for another message to carry them.
constexpr Duration kReleaseDelay = std::chrono::seconds(1);

struct alignas(cmsghdr) ControlBuffer {
  std::array<char, CMSG_SPACE(kMaxDescriptorCount * sizeof(int))> bytes{};
};

std::vector<ScopedDescriptor> take_descriptors(msghdr& header) {
  std::vector<ScopedDescriptor> descriptors;
  const cmsghdr* const entry = CMSG_FIRSTHDR(&header);
  for (size_t offset = 0; entry != nullptr && CMSG_LEN(offset) < entry->cmsg_len;
       offset += sizeof(int)) {
    int descriptor = -1;
    std::memcpy(&descriptor, CMSG_DATA(entry) + offset, sizeof descriptor);
    descriptors.emplace_back(descriptor);
  }
  return descriptors;
}

}  // namespace

struct SocketChannel::Releases {
  Mutex mutex;
  std::vector<uint64_t> offsets ABSL_GUARDED_BY(mutex);
};

SocketChannel::SocketChannel(SystemRuntime& runtime, ScopedDescriptor socket,
                             std::shared_ptr<SharedPool> pool)
    : runtime_(runtime),
      socket_(std::move(socket)),
      pool_(std::move(pool)),
      decoder_(runtime.get_buffer_pool()),
      releases_(std::make_shared<Releases>()) {
  subscribe_events();
}

SocketChannel::~SocketChannel() {
  if (on_pool_) on_pool_(nullptr);
  close({});
}

std::unique_ptr<SocketChannel> SocketChannel::accept_process(SystemRuntime& runtime,
                                                             ScopedDescriptor socket, pid_t pid,
                                                             size_t pool_bytes) {
  auto channel = std::make_unique<SocketChannel>(runtime, std::move(socket), nullptr);
  channel->agent_pool_bytes_ = pool_bytes;
  // `pid` is 0 for a process in another PID namespace.
  channel->pidfd_ = open_pidfd(pid);
  if (channel->pidfd_.is_open()) {
    runtime.get_event_loop().set_handler(channel->pidfd_.get(), EPOLLIN, channel->exit_handler_);
  }
  return channel;
}

void SocketChannel::send_refusal(int socket, const Status& reason) {
  wire::AgentMessage message;
  *message.mutable_refusal() = encode_error(reason);
  const Buffer frame = encode_frame_head(message.SerializeAsString(), 0);
  ::send(socket, frame.data(), frame.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
}

void SocketChannel::ExitHandler::handle_events(uint32_t /*epoll_events*/) {
  channel.close({ErrorCode::kUnavailable, "the process has exited"});
}

void SocketChannel::subscribe_events() {
  runtime_.get_event_loop().set_handler(socket_.get(),
                                        is_waiting_to_write_ ? EPOLLIN | EPOLLOUT : EPOLLIN, *this);
}

void SocketChannel::close(Status reason) {
  if (!socket_.is_open()) return;
  runtime_.get_event_loop().remove_handler(socket_.get());
  if (pidfd_.is_open()) runtime_.get_event_loop().remove_handler(pidfd_.get());
  ::shutdown(socket_.get(), SHUT_RDWR);  // A forked child may hold a duplicate.
  socket_ = ScopedDescriptor();
  flush_timer_.reset();
  release_timer_.reset();
  close_timer_ =
      runtime_.start_timer({}, [on_close = std::move(handlers_.on_close),
                                reason = std::move(reason)]() mutable { on_close(reason); });
}

void SocketChannel::send_message(wire::AgentMessage message, BufferList buffers) {
  if (!socket_.is_open()) return;
  BufferList payload;
  for (Buffer& buffer : buffers) {
    if (!pool_->find_offset(buffer) && buffer.size() >= kMinSharedBytes) {
      if (Buffer copy = pool_->allocate(buffer.size()); pool_->find_offset(copy)) {
        write_bytes(copy.data(), buffer.view());
        runtime_.get_metrics().increment("shared_memory_copied_bytes_total",
                                         static_cast<double>(copy.size()));
        buffer = std::move(copy);
      }
    }
    wire::AgentMessage::Extent& extent = *message.add_extents();
    extent.set_byte_count(buffer.size());
    if (const std::optional<uint64_t> offset = pool_->find_offset(buffer)) {
      pool_->record_use();
      extent.set_offset(*offset);
      const bool is_new = sent_extents_.emplace(extent.offset(), std::move(buffer)).second;
      EPOCHSTORE_CHECK(is_new);
    } else if (!buffer.empty()) {
      payload.push_back(std::move(buffer));
    }
  }
  {
    const MutexLock lock(releases_->mutex);
    message.mutable_released_offsets()->Add(releases_->offsets.begin(), releases_->offsets.end());
    releases_->offsets.clear();
  }
  output_.push_back(encode_frame_head(message.SerializeAsString(), get_total_size(payload)));
  std::ranges::move(payload, std::back_inserter(output_));
  // The agent then holds the descriptors of only one new pool at a time.
  if (!has_sent_descriptors_) return flush_output();
  if (flush_timer_ || is_waiting_to_write_) return;
  flush_timer_ = runtime_.start_timer({}, [this] { flush_output(); });
}

void SocketChannel::flush_output() {
  flush_timer_.reset();
  while (!output_.empty()) {
    std::array<iovec, kMaxVectorCount> vectors;
    msghdr header{.msg_iov = vectors.data(),
                  .msg_iovlen = std::min(output_.size(), vectors.size())};
    for (size_t index = 0; index < header.msg_iovlen; ++index) {
      vectors[index] = {output_[index].data(), output_[index].size()};
    }
    ControlBuffer control;
    if (!has_sent_descriptors_) {
      const std::array descriptors{pool_->get_descriptor(), attachment_};
      const size_t size = (attachment_ >= 0 ? 2 : 1) * sizeof(int);
      header.msg_control = control.bytes.data();
      header.msg_controllen = CMSG_SPACE(size);
      auto* const entry =
          new (control.bytes.data()) cmsghdr{CMSG_LEN(size), SOL_SOCKET, SCM_RIGHTS};
      std::memcpy(CMSG_DATA(entry), descriptors.data(), size);
    }
    const ssize_t result = ::sendmsg(socket_.get(), &header, MSG_NOSIGNAL | MSG_DONTWAIT);
    if (result < 0 && errno == EAGAIN) break;
    // The input ends too, but may first give the reason.
    if (result < 0 && errno == EPIPE) return output_.clear();
    if (result < 0) return close(make_system_error(errno, "send to the local socket"));
    if (!std::exchange(has_sent_descriptors_, true) && agent_pool_bytes_) pool_->close_descriptor();
    for (auto sent_bytes = static_cast<size_t>(result); sent_bytes != 0;) {
      Buffer& buffer = output_.front();
      const size_t size = std::min(sent_bytes, buffer.size());
      sent_bytes -= size;
      buffer = buffer.slice(size, buffer.size() - size);
      if (buffer.empty()) output_.pop_front();
    }
  }
  if (is_waiting_to_write_ != output_.empty()) return;
  is_waiting_to_write_ = !output_.empty();
  subscribe_events();
}

void SocketChannel::handle_events(uint32_t epoll_events) {
  if (agent_pool_bytes_ && (epoll_events & EPOLLHUP) != 0) {
    return close({ErrorCode::kUnavailable, "the process has left"});
  }
  if ((epoll_events & ~EPOLLOUT) != 0) {
    if (Status status = receive_frames(); !status.is_ok()) close(std::move(status));
  }
  if ((epoll_events & EPOLLOUT) != 0 && socket_.is_open()) flush_output();
}

Status SocketChannel::receive_frames() {
  std::array<char, kReceiveBytes> bytes;
  const std::span<char> payload = decoder_.get_missing_payload();
  std::array<iovec, 2> vectors{{{payload.data(), payload.size()}, {bytes.data(), bytes.size()}}};
  ControlBuffer control;
  msghdr header{.msg_iov = vectors.data(),
                .msg_iovlen = vectors.size(),
                .msg_control = control.bytes.data(),
                .msg_controllen = peer_memory_.empty() ? control.bytes.size() : 0};
  const ssize_t result = ::recvmsg(socket_.get(), &header, MSG_CMSG_CLOEXEC | MSG_DONTWAIT);
  if (result == 0) return {ErrorCode::kUnavailable, "the peer closed the local socket"};
  if (result < 0) {
    return errno == EAGAIN ? Status() : make_system_error(errno, "receive from the local socket");
  }
  if (Status status = accept_descriptors(take_descriptors(header)); !status.is_ok()) {
    if (agent_pool_bytes_)
      send_refusal(socket_.get(), make_error(status.code(), "in the agent, {}", status.message()));
    return status;
  }

  const size_t payload_bytes = std::min(static_cast<size_t>(result), payload.size());
  decoder_.add_payload_bytes(payload_bytes);
  std::string_view input(bytes.data(), static_cast<size_t>(result) - payload_bytes);
  while (socket_.is_open()) {
    const Result<std::optional<Frame>> decoded = decoder_.decode_frame(input);
    RETURN_IF_ERROR(decoded);
    const std::optional<Frame>& frame = *decoded;
    if (!frame) break;
    RETURN_IF_ERROR(handle_frame(*frame));
  }
  return {};
}

// They accompany the first message, unless that is a refusal.
Status SocketChannel::accept_descriptors(std::vector<ScopedDescriptor> descriptors) {
  if (descriptors.empty()) {
    return pool_
               ? Status()
               : Status(ErrorCode::kLimitExceeded, "no descriptor arrived with the first message");
  }
  Result<Buffer> memory = map_shared_memory(descriptors.front().get(), /*is_writable=*/false);
  RETURN_IF_ERROR(memory);
  peer_memory_ = *std::move(memory);
  if (agent_pool_bytes_) {
    auto pool = SharedPool::create(runtime_, *agent_pool_bytes_);
    RETURN_IF_ERROR(pool);
    pool_ = *std::move(pool);
    if (on_pool_) on_pool_(pool_.get());
  }
  return descriptors.size() > 1 && on_attachment_ ? on_attachment_(std::move(descriptors[1]))
                                                  : Status();
}

Status SocketChannel::handle_frame(const Frame& frame) {
  wire::AgentMessage message;
  if (!message.ParseFromString(frame.header)) {
    return make_error(ErrorCode::kCorruption, "a local message of {} bytes is malformed",
                      frame.header.size());
  }
  for (const uint64_t offset : message.released_offsets()) sent_extents_.erase(offset);
  BufferList buffers;
  for (size_t payload_offset = 0; const wire::AgentMessage::Extent& extent : message.extents()) {
    const size_t offset = extent.has_offset() ? extent.offset() : payload_offset;
    const size_t limit = extent.has_offset() ? peer_memory_.size() : frame.payload.size();
    if (offset > limit || extent.byte_count() > limit - offset) {
      return make_error(ErrorCode::kCorruption, "{} bytes at offset {} exceed the {} available",
                        extent.byte_count(), offset, limit);
    }
    if (extent.has_offset()) {
      buffers.push_back(borrow_extent(offset, extent.byte_count()));
    } else {
      buffers.push_back(frame.payload.slice(offset, extent.byte_count()));
      payload_offset += extent.byte_count();
    }
  }
  if (message.body_case() != wire::AgentMessage::BODY_NOT_SET) {
    handlers_.on_message(message, std::move(buffers));
  }
  return {};
}

Buffer SocketChannel::borrow_extent(uint64_t offset, uint64_t byte_count) {
  start_release_timer();
  auto release = [mapping = peer_memory_, releases = releases_, offset](char* /*address*/) {
    const MutexLock lock(releases->mutex);
    releases->offsets.push_back(offset);
  };
  return {std::shared_ptr<char>(peer_memory_.data() + offset, std::move(release)), byte_count};
}

// The timer runs until this end holds no extent of the peer.
void SocketChannel::start_release_timer() {
  if (release_timer_) return;
  release_timer_ = runtime_.start_timer(kReleaseDelay, [this] {
    release_timer_.reset();
    const bool holds_extent = releases_.use_count() > 1;
    MutexLock lock(releases_->mutex);
    const bool has_release = !releases_->offsets.empty();
    lock.unlock();
    if (has_release) send_message({}, {});
    if (holds_extent) start_release_timer();
  });
}

}  // namespace epochstore::client
