#include "runtime/network/frame_stream.h"

#include <sys/socket.h>
#include <sys/uio.h>

#include <array>
#include <cerrno>
#include <system_error>

namespace epochstore {
namespace {

constexpr size_t kMaxVectorCount = 1024;
// Without encryption, a payload is copied again only as far as it arrives with its header.
constexpr size_t kMaxPlaintextReadBytes = size_t{32} << 10;

}  // namespace

Status make_socket_error(int error_number) {
  return {ErrorCode::kUnavailable, std::generic_category().message(error_number)};
}

bool FrameStream::receive_bytes(std::span<char> buffer, PayloadDecoder decode_payload) {
  std::span<char> payload;
  if (protection_ != Protection::kAll) {
    payload = decoder_.get_missing_payload();
    buffer = buffer.first(kMaxPlaintextReadBytes);
  }
  std::array<iovec, 2> vectors{{{payload.data(), payload.size()}, {buffer.data(), buffer.size()}}};
  ++progress_.system_call_count;
  const ssize_t result = readv(descriptor_, vectors.data(), vectors.size());
  if (result <= 0) {
    if (result == 0) progress_.status = {ErrorCode::kUnavailable, "closed by the peer"};
    if (result < 0 && errno != EAGAIN && errno != EINTR)
      progress_.status = make_socket_error(errno);
    return false;
  }
  const auto byte_count = static_cast<size_t>(result);
  progress_.received_bytes += byte_count;
  const size_t payload_bytes = std::min(byte_count, payload.size());
  decoder_.add_payload_bytes(payload_bytes);
  const size_t old_frame_count = progress_.frames.size();
  process_input({buffer.data(), byte_count - payload_bytes});
  for (ReceivedFrame& frame : std::span(progress_.frames).subspan(old_frame_count)) {
    if (decode_payload != nullptr && !frame.payload.empty()) {
      frame.decoded_payload = decode_payload(frame.payload);
    }
  }
  return progress_.status.is_ok() && byte_count == payload.size() + buffer.size();
}

void FrameStream::process_input(std::string_view input) {
  if (!tls_) return decode_frames(input);
  decode_frames({});  // The system call may have completed a payload.
  std::array<char, TlsSession::kMaxRecordBytes> record;
  has_incomplete_record_ = false;
  while (progress_.status.is_ok()) {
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
    if (!size.is_ok()) return record_invalid_frame(size.status());
    if (*size == 0) {
      has_incomplete_record_ = has_input;
      return;
    }
    if (!payload.empty()) decoder_.add_payload_bytes(*size);
    decode_frames({record.data(), payload.empty() ? *size : 0});
  }
}

void FrameStream::decode_frames(std::string_view plaintext) {
  while (true) {
    Result<std::optional<Frame>> frame = decoder_.decode_frame(plaintext);
    if (!frame.is_ok()) return record_invalid_frame(frame.status());
    if (!*frame) return;
    if (!(*frame)->header.empty()) progress_.frames.push_back({std::move(**frame)});
  }
}

void FrameStream::record_invalid_frame(Status status) {
  progress_.status = std::move(status);
  progress_.has_invalid_frame = true;
}

size_t FrameStream::get_unread_payload_bytes() const {
  const size_t missing_bytes = decoder_.get_missing_payload().size();
  // An incomplete TLS record holds bytes that have already left the socket.
  const size_t held_bytes = protection_ == Protection::kAll ? TlsSession::kMaxRecordBytes : 0;
  return missing_bytes - std::min(missing_bytes, held_bytes);
}

void FrameStream::send_bytes(OutputQueue& output) {
  for (size_t turn_bytes = 0;
       progress_.status.is_ok() && output.get_byte_count() != 0 && turn_bytes < kMaxTurnBytes;) {
    std::array<iovec, kMaxVectorCount> storage;
    const Result<std::span<iovec>> vectors =
        output.prepare_bytes(protection_, tls_.get(), storage, kMaxTurnBytes);
    progress_.status = vectors.status();
    if (!vectors.is_ok()) return;
    size_t offered_bytes = 0;
    for (const iovec& vector : *vectors) offered_bytes += vector.iov_len;
    const msghdr message{.msg_iov = vectors->data(), .msg_iovlen = vectors->size()};
    ++progress_.system_call_count;
    const ssize_t result = sendmsg(descriptor_, &message, MSG_NOSIGNAL);
    if (result < 0) {
      if (errno != EAGAIN && errno != EINTR) progress_.status = make_socket_error(errno);
      return;
    }
    const auto byte_count = static_cast<size_t>(result);
    output.drop_sent_bytes(byte_count);
    progress_.sent_bytes += byte_count;
    turn_bytes += byte_count;
    if (byte_count < offered_bytes) return;
  }
}

}  // namespace epochstore
