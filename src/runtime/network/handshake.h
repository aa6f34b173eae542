#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "common/coding.h"
#include "common/version.h"
#include "epochstore/status.h"
#include "runtime/network/credentials.h"
#include "runtime/network/protection.h"
#include "runtime/network/tls_session.h"

namespace epochstore {

// Starts a connection, without I/O. Two plaintext greetings select a secret and a protocol version,
// and let a refused peer name the cause. A TLS handshake then proves that secret. Its pre-shared
// key covers both greetings, so it fails if either was altered.
//   initiator: preamble, principal
//   acceptor:  preamble, the ids of the secrets that it accepts
// A preamble is magic, protocol version, cluster id, build version, format fingerprint, minimum
// protection and the previous protocol version's fingerprint.
class Handshake {
 public:
  enum class Role : uint8_t { kInitiator, kAcceptor };

  // `credentials` outlive the handshake, and their secrets may change during it. An initiator calls
  // `reload_credentials` before it gives up on an acceptor that has none of them, and fails
  // with that call's error if it has one.
  Handshake(Role role, const Credentials& credentials, Protection min_protection = Protection::kAll,
            std::function<Status()> reload_credentials = nullptr, Formats formats = get_formats());
  Handshake(const Handshake&) = delete;

  // Consumes the handshake's part of `input`. After a failure, take_output() may still return a
  // message that tells the peer the cause.
  Status receive_bytes(std::string_view& input);
  std::string take_output() { return std::exchange(output_, {}); }
  bool is_complete() const { return is_complete_; }

  // These require is_complete().
  const Principal& get_principal() const { return principal_; }  // The initiator's.
  // The one of `credentials.list_secrets()` that authenticated the peer.
  const Secret& get_secret() const { return secret_; }
  Protection get_protection() const { return protection_; }
  std::unique_ptr<TlsSession> take_session() { return std::move(tls_); }

 private:
  std::string make_preamble() const;
  Status answer_initiator();
  Status answer_acceptor();
  Status read_preamble(ByteReader& reader);
  Secret derive_pre_shared_key(const Secret& secret) const;

  const Role role_;
  const Formats formats_;
  const Credentials& credentials_;
  Protection protection_;
  std::function<Status()> reload_credentials_;
  Principal principal_;
  Secret secret_{};
  std::string initiator_greeting_;
  std::string acceptor_greeting_;
  std::unique_ptr<TlsSession> tls_;  // Null during the greetings.
  bool is_complete_ = false;
  std::string output_;
};

}  // namespace epochstore
