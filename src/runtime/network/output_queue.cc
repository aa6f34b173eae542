#include "runtime/network/output_queue.h"

#include <algorithm>
#include <array>

#include "common/error.h"
#include "runtime/network/frame_codec.h"

namespace epochstore {
namespace {

// Per system call; see journal/design/encryption.md.
constexpr size_t kMaxEncryptedBytes = size_t{256} << 10;

}  // namespace

Buffer OutputQueue::take_prefix(Part& part, size_t max_bytes) {
  Buffer& buffer = part.bytes;
  if (buffer.size() > max_bytes) {
    return std::exchange(buffer, buffer.slice(max_bytes, buffer.size() - max_bytes))
        .slice(0, max_bytes);
  }
  if (part.kind == Kind::kPayload) sent_payloads_.push_back(buffer);
  return std::exchange(buffer, {});
}

void OutputQueue::append_queue(OutputQueue other) {
  std::ranges::move(other.parts_, std::back_inserter(parts_));
  byte_count_ += other.byte_count_;
}

void OutputQueue::add_frame(std::string_view header, BufferList payload) {
  const size_t payload_bytes = get_total_size(payload);
  parts_.push_back({encode_frame_head(header, payload_bytes), Kind::kHead});
  byte_count_ += parts_.back().bytes.size() + payload_bytes;
  for (Buffer& buffer : payload) {
    if (!buffer.empty()) parts_.push_back({std::move(buffer), Kind::kPayload});
  }
}

Result<std::span<iovec>> OutputQueue::prepare_bytes(Protection protection, TlsSession* tls,
                                                    std::span<iovec> vectors, size_t max_bytes) {
  size_t vector_count = 0;
  size_t offered_bytes = 0;
  size_t ciphertext_bytes = 0;
  for (size_t index = first_index_;
       index < parts_.size() && vector_count < vectors.size() && offered_bytes < max_bytes;
       ++index) {
    if (parts_[index].bytes.empty()) continue;
    if (parts_[index].needs_encryption(protection)) {
      if (2 * ciphertext_bytes >= kMaxEncryptedBytes) break;
      RETURN_IF_ERROR(encrypt_parts(index, protection, *tls));
    }
    const Part& part = parts_[index];
    vectors[vector_count++] = {part.bytes.data(), part.bytes.size()};
    offered_bytes += part.bytes.size();
    if (part.kind == Kind::kCiphertext) ciphertext_bytes += part.bytes.size();
  }
  return vectors.first(vector_count);
}

Status OutputQueue::encrypt_parts(size_t index, Protection protection, TlsSession& tls) {
  constexpr size_t kRecordBytes = TlsSession::kMaxRecordBytes;
  size_t plaintext_bytes = 0;
  for (size_t next = index; next < parts_.size() && plaintext_bytes < kMaxEncryptedBytes &&
                            parts_[next].needs_encryption(protection);
       ++next) {
    plaintext_bytes = std::min(kMaxEncryptedBytes, plaintext_bytes + parts_[next].bytes.size());
  }
  const Buffer ciphertext = Buffer::allocate(
      plaintext_bytes + (plaintext_bytes / kRecordBytes + 1) * TlsSession::kMaxOverheadBytes);
  std::span<char> free_space(ciphertext.data(), ciphertext.size());
  size_t next = index;
  const auto take_bytes = [&](size_t byte_count) {
    while (parts_[next].bytes.empty()) ++next;
    return take_prefix(parts_[next], byte_count);
  };
  for (size_t offset = 0; offset < plaintext_bytes; offset += kRecordBytes) {
    const size_t record_bytes = std::min(kRecordBytes, plaintext_bytes - offset);
    Buffer piece = take_bytes(record_bytes);
    if (piece.size() == record_bytes) {
      RETURN_IF_ERROR(tls.encrypt_record(piece.view(), free_space));
      continue;
    }
    // Small parts share a record, whose fixed cost is that of several KiB.
    std::array<char, kRecordBytes> record;
    size_t size = piece.view().copy(record.data(), record_bytes);
    while (size < record_bytes) {
      size += take_bytes(record_bytes - size).view().copy(record.data() + size, record_bytes);
    }
    RETURN_IF_ERROR(tls.encrypt_record({record.data(), size}, free_space));
  }
  Part encrypted{ciphertext.slice(0, ciphertext.size() - free_space.size()), Kind::kCiphertext};
  byte_count_ += encrypted.bytes.size() - plaintext_bytes;
  if (parts_[index].bytes.empty()) {
    parts_[index] = std::move(encrypted);
  } else {
    parts_.insert(parts_.begin() + static_cast<ptrdiff_t>(index), std::move(encrypted));
  }
  return {};
}

void OutputQueue::drop_sent_bytes(size_t byte_count) {
  byte_count_ -= byte_count;
  while (first_index_ < parts_.size()) {
    Part& part = parts_[first_index_];
    byte_count -= take_prefix(part, byte_count).size();
    if (!part.bytes.empty()) break;
    ++first_index_;
  }
  if (2 * first_index_ >= parts_.size()) {
    const auto unsent = parts_.begin() + static_cast<ptrdiff_t>(std::exchange(first_index_, 0));
    parts_ = std::vector(std::make_move_iterator(unsent), std::make_move_iterator(parts_.end()));
  }
}

}  // namespace epochstore
