#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "epochstore/status.h"
#include "runtime/fork_guard.h"
#include "runtime/network/credentials.h"

struct ssl_st;

namespace epochstore {

// One end of a TLS 1.3 connection with a pre-shared key and without I/O. It has no certificates,
// tickets or early data, and always adds an X25519 exchange. After an error it is unusable.
class TlsSession {
 public:
  static constexpr size_t kMaxRecordBytes = size_t{16} << 10;  // Of plaintext.
  // RFC 8446, section 5.5, allows 2^24.5 records per AES-GCM key.
  static constexpr uint64_t kRecordCountPerKey = uint64_t{1} << 23;

  // Returns the pre-shared key with that identity, if there is one.
  using KeyFinder = std::function<std::optional<Secret>(std::string_view identity)>;

  static Result<std::unique_ptr<TlsSession>> create_client(std::string identity, const Secret& key);
  static Result<std::unique_ptr<TlsSession>> create_server(KeyFinder find_key);
  ~TlsSession();
  // Call last on each thread. OpenSSL's own cleanup at a thread's exit is not safe beside fork().
  static void release_thread_state();

  // Consumes no byte of `input` beyond the handshake, and appends what the peer must receive, also
  // after an error. Returns whether the handshake is complete.
  Result<bool> advance_handshake(std::string_view& input, std::string& output);

  // What encrypt_record() can add to the size of its plaintext.
  static constexpr size_t kMaxOverheadBytes = 64;
  // `plaintext` has 1 to kMaxRecordBytes. Stores the ciphertext in `output`, and removes it from
  // it.
  Status encrypt_record(std::string_view plaintext, std::span<char>& output);
  // Consumes at most one data record of `input`, and returns the bytes stored in `output`. The next
  // call returns what did not fit. 0 means that all of `input` was only part of a record.
  Result<size_t> decrypt_record(std::string_view& input, std::span<char> output);

  // For tests, which cannot send kRecordCountPerKey records.
  uint64_t record_count_per_key = kRecordCountPerKey;

 private:
  friend struct TlsCallbacks;

  TlsSession() = default;
  Status initialize();
  // False if the operation with `result` only lacks input.
  bool has_failed(int result) const;

  ssl_st* ssl_ = nullptr;
  std::string identity_;  // The client's.
  KeyFinder find_key_;
  uint64_t sent_record_count_ = 0;
  // What the current call reads and writes.
  std::string_view* input_ = nullptr;
  std::span<char>* output_ = nullptr;
  std::optional<ForkGuard>* decryption_guard_ = nullptr;
};

}  // namespace epochstore
