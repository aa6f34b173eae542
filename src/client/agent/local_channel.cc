#include "client/agent/local_channel.h"

#include <sys/socket.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <mutex>

#include "client/agent/shared_memory.h"
#include "common/coding.h"
#include "common/error.h"

namespace epochstore::client {
namespace {

constexpr size_t kMinSharedBytes = size_t{8} << 10;
constexpr size_t kReceiveBytes = size_t{64} << 10;
constexpr size_t kMaxVectorCount = 256;
constexpr size_t kMaxDescriptorCount = 2;
// Releases wait this long for another message to carry them.
constexpr Duration kReleaseDelay = std::chrono::seconds(1);
constexpr Duration kMemoryRetention = std::chrono::seconds(20);

struct alignas(cmsghdr) ControlBuffer {
  std::array<char, CMSG_SPACE(kMaxDescriptorCount * sizeof(int))> bytes{};
};

}  // namespace

struct LocalChannel::Releases {
  std::mutex mutex;
  std::vector<uint64_t> offsets;
};

Result<std::unique_ptr<LocalChannel>> LocalChannel::create(SystemRuntime& runtime,
                                                           ScopedDescriptor socket,
                                                           size_t pool_bytes, Handlers handlers,
                                                           int attachment) {
  Result<ScopedDescriptor> descriptor = create_shared_memory(round_up(pool_bytes, kDiskBlockBytes));
  RETURN_IF_ERROR(descriptor);
  const Result<Buffer> memory = map_shared_memory(descriptor->get(), /*is_writable=*/true);
  RETURN_IF_ERROR(memory);
  std::unique_ptr<LocalChannel> channel(new LocalChannel(
      runtime, std::move(socket), *std::move(descriptor), *memory, std::move(handlers)));
  if (attachment >= 0) channel->unsent_descriptors_.push_back(attachment);
  return channel;
}

LocalChannel::LocalChannel(SystemRuntime& runtime, ScopedDescriptor socket,
                           ScopedDescriptor memory_descriptor, const Buffer& memory,
                           Handlers handlers)
    : runtime_(runtime),
      socket_(std::move(socket)),
      handlers_(std::move(handlers)),
      memory_descriptor_(std::move(memory_descriptor)),
      memory_(memory),
      pool_(memory),
      unsent_descriptors_{memory_descriptor_.get()},
      decoder_(runtime.get_buffer_pool()),
      releases_(std::make_shared<Releases>()) {
  runtime_.get_event_loop().set_handler(socket_.get(), EPOLLIN, *this);
}

LocalChannel::~LocalChannel() { close({}); }

int LocalChannel::get_peer_attachment() const {
  return peer_descriptors_.size() > 1 ? peer_descriptors_[1].get() : -1;
}

void LocalChannel::close(Status reason) {
  if (!socket_.is_open()) return;
  runtime_.get_event_loop().remove_handler(socket_.get());
  ::shutdown(socket_.get(), SHUT_RDWR);  // A forked child may hold a duplicate.
  socket_ = ScopedDescriptor();
  flush_timer_.reset();
  release_timer_.reset();
  close_timer_ =
      runtime_.start_timer({}, [on_close = std::move(handlers_.on_close),
                                reason = std::move(reason)]() mutable { on_close(reason); });
}

bool LocalChannel::is_in_pool(const Buffer& buffer) const {
  return std::greater_equal()(buffer.data(), memory_.data()) &&
         std::less()(buffer.data(), memory_.data() + memory_.size());
}

void LocalChannel::send_message(wire::AgentMessage message, BufferList buffers) {
  if (!socket_.is_open()) return;
  BufferList payload;
  for (Buffer& buffer : buffers) {
    if (!is_in_pool(buffer) && buffer.size() >= kMinSharedBytes) {
      // An exhausted pool returns heap memory.
      if (Buffer copy = pool_.allocate(buffer.size()); is_in_pool(copy)) {
        write_bytes(copy.data(), buffer.view());
        buffer = std::move(copy);
      }
    }
    wire::AgentMessage::Extent& extent = *message.add_extents();
    extent.set_byte_count(buffer.size());
    if (is_in_pool(buffer)) {
      extent.set_offset(static_cast<uint64_t>(buffer.data() - memory_.data()));
      const bool is_new = sent_extents_.emplace(extent.offset(), std::move(buffer)).second;
      EPOCHSTORE_CHECK(is_new);
    } else if (!buffer.empty()) {
      payload.push_back(std::move(buffer));
    }
  }
  if (!sent_extents_.empty()) {
    last_extent_time_ = runtime_.get_time();
    start_release_timer();
  }
  {
    const std::scoped_lock lock(releases_->mutex);
    message.mutable_released_offsets()->Add(releases_->offsets.begin(), releases_->offsets.end());
    releases_->offsets.clear();
  }
  output_.push_back(encode_frame_head(message.SerializeAsString(), get_total_size(payload)));
  std::ranges::move(payload, std::back_inserter(output_));
  if (flush_timer_ || is_waiting_to_write_) return;
  flush_timer_ = runtime_.start_timer({}, [this] { flush_output(); });
}

void LocalChannel::flush_output() {
  flush_timer_.reset();
  while (!output_.empty()) {
    std::array<iovec, kMaxVectorCount> vectors;
    msghdr header{.msg_iov = vectors.data(),
                  .msg_iovlen = std::min(output_.size(), vectors.size())};
    for (size_t index = 0; index < header.msg_iovlen; ++index) {
      vectors[index] = {output_[index].data(), output_[index].size()};
    }
    ControlBuffer control;
    if (const size_t size = unsent_descriptors_.size() * sizeof(int); size != 0) {
      header.msg_control = control.bytes.data();
      header.msg_controllen = CMSG_SPACE(size);
      auto* const entry =
          new (control.bytes.data()) cmsghdr{CMSG_LEN(size), SOL_SOCKET, SCM_RIGHTS};
      std::memcpy(CMSG_DATA(entry), unsent_descriptors_.data(), size);
    }
    const ssize_t result = ::sendmsg(socket_.get(), &header, MSG_NOSIGNAL | MSG_DONTWAIT);
    if (result < 0 && errno == EAGAIN) break;
    if (result < 0) return close(make_system_error(errno, "send to the local socket"));
    unsent_descriptors_.clear();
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
  runtime_.get_event_loop().set_handler(socket_.get(),
                                        is_waiting_to_write_ ? EPOLLIN | EPOLLOUT : EPOLLIN, *this);
}

void LocalChannel::handle_events(uint32_t epoll_events) {
  if ((epoll_events & ~EPOLLOUT) != 0) {
    if (Status status = receive_frames(); !status.is_ok()) close(std::move(status));
  }
  if ((epoll_events & EPOLLOUT) != 0 && socket_.is_open()) flush_output();
}

Status LocalChannel::receive_frames() {
  std::array<char, kReceiveBytes> bytes;
  const std::span<char> payload = decoder_.get_missing_payload();
  std::array<iovec, 2> vectors{{{payload.data(), payload.size()}, {bytes.data(), bytes.size()}}};
  ControlBuffer control;
  msghdr header{.msg_iov = vectors.data(),
                .msg_iovlen = vectors.size(),
                .msg_control = control.bytes.data(),
                .msg_controllen = peer_descriptors_.empty() ? control.bytes.size() : 0};
  const ssize_t result = ::recvmsg(socket_.get(), &header, MSG_CMSG_CLOEXEC | MSG_DONTWAIT);
  if (result == 0) return {ErrorCode::kUnavailable, "the peer closed the local socket"};
  if (result < 0) {
    return errno == EAGAIN ? Status() : make_system_error(errno, "receive from the local socket");
  }
  if (const cmsghdr* entry = CMSG_FIRSTHDR(&header); entry != nullptr) {
    for (size_t offset = 0; CMSG_LEN(offset) < entry->cmsg_len; offset += sizeof(int)) {
      int descriptor = -1;
      std::memcpy(&descriptor, CMSG_DATA(entry) + offset, sizeof descriptor);
      peer_descriptors_.emplace_back(descriptor);
    }
  }
  if (peer_memory_.empty()) {
    if (peer_descriptors_.empty()) {
      return {ErrorCode::kUnavailable, "no descriptor arrived with the first message"};
    }
    const ScopedDescriptor descriptor = std::move(peer_descriptors_.front());
    Result<Buffer> memory = map_shared_memory(descriptor.get(), /*is_writable=*/false);
    RETURN_IF_ERROR(memory);
    peer_memory_ = *std::move(memory);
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

Status LocalChannel::handle_frame(const Frame& frame) {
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

Buffer LocalChannel::borrow_extent(uint64_t offset, uint64_t byte_count) {
  start_release_timer();
  auto release = [mapping = peer_memory_, releases = releases_, offset](char* /*address*/) {
    const std::scoped_lock lock(releases->mutex);
    releases->offsets.push_back(offset);
  };
  return {std::shared_ptr<char>(peer_memory_.data() + offset, std::move(release)), byte_count};
}

// The timer runs until neither end holds an extent and the pool's pages are released.
void LocalChannel::start_release_timer() {
  if (release_timer_) return;
  release_timer_ = runtime_.start_timer(kReleaseDelay, [this] {
    release_timer_.reset();
    const bool holds_extent = releases_.use_count() > 1;
    std::unique_lock lock(releases_->mutex);
    const bool has_release = !releases_->offsets.empty();
    lock.unlock();
    if (has_release) send_message({});
    const bool is_pool_idle = runtime_.get_time() - last_extent_time_ >= kMemoryRetention;
    if (is_pool_idle) limit_free_memory(0);
    if (holds_extent || !sent_extents_.empty() || !is_pool_idle) start_release_timer();
  });
}

void LocalChannel::limit_free_memory(size_t max_free_bytes) {
  struct stat file_status{};
  if (::fstat(memory_descriptor_.get(), &file_status) == 0 &&
      static_cast<size_t>(file_status.st_blocks) * S_BLKSIZE >
          pool_.get_allocated_bytes() + max_free_bytes) {
    pool_.release_shared_memory();
  }
}

}  // namespace epochstore::client
