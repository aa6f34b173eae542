#pragma once

#include <sys/uio.h>

#include <span>
#include <string_view>
#include <vector>

#include "common/buffer.h"
#include "runtime/network/protection.h"
#include "runtime/network/tls_session.h"

namespace epochstore {

// The bytes that one socket has yet to send. It encrypts them only when the socket has taken all
// earlier ones, so the ciphertext is small, and still in the CPU cache when the kernel copies it.
class OutputQueue {
 public:
  void add_frame(std::string_view header, BufferList payload);
  size_t get_byte_count() const { return byte_count_; }

  // Describes the next bytes in `vectors`, up to about `max_bytes`, and returns the used elements.
  // `tls` may be null for Protection::kNone.
  Result<std::span<iovec>> prepare_bytes(Protection protection, TlsSession* tls,
                                         std::span<iovec> vectors, size_t max_bytes);
  void drop_sent_bytes(size_t byte_count);
  // Payloads stay allocated until this call, since their deleters may have to run on the loop.
  void release_sent_payloads() { sent_payloads_ = BufferList(); }
  // Moves all of `other`, of which nothing is encrypted or sent, to the end of this queue.
  void append_queue(OutputQueue other);

 private:
  enum class Kind : uint8_t { kHead, kPayload, kCiphertext };
  struct Part {
    Buffer bytes;
    Kind kind;

    bool needs_encryption(Protection protection) const {
      return kind == Kind::kHead ? protection != Protection::kNone
                                 : kind == Kind::kPayload && protection == Protection::kAll;
    }
  };

  // Removes up to `max_bytes` from the front of `part`.
  Buffer take_prefix(Part& part, size_t max_bytes);
  // Replaces the plaintext from `parts_[index]` on with ciphertext. It ends at a size limit, or
  // before the next part that needs no encryption.
  Status encrypt_parts(size_t index, Protection protection, TlsSession& tls);

  std::vector<Part> parts_;  // Some may be empty.
  size_t first_index_ = 0;   // The parts before it have been sent.
  size_t byte_count_ = 0;
  BufferList sent_payloads_;
};

}  // namespace epochstore
