#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "epochstore/status.h"
#include "runtime/network/credentials.h"

namespace epochstore {

inline constexpr uint32_t kWireVersion = 8;

// Mutual proof of a secret in three fixed-size messages, without I/O:
//   initiator: preamble, principal, nonce
//   acceptor:  preamble, nonce, MAC("acceptor", all that precedes it)
//   initiator: MAC("initiator", both messages)
// A preamble is magic, wire version, cluster id, build version and format fingerprint.
//
// During a key rotation the acceptor has two keys, and each half of its MAC proves one of them. The
// initiator answers with its newest secret that matches either half.
class Handshake {
 public:
  enum class Role : uint8_t { kInitiator, kAcceptor };

  // `credentials` outlive the handshake, and their secrets may change during it. An initiator calls
  // `reload_credentials` before it gives up on an acceptor that proves none of them, and fails
  // with that call's error if it has one.
  Handshake(Role role, const Credentials& credentials,
            std::function<Status()> reload_credentials = nullptr);

  // Consumes the handshake's part of `input`. After a failure, take_output() may still return a
  // message that tells the peer the cause.
  Status receive_bytes(std::string_view& input);
  std::string take_output() { return std::exchange(output_, {}); }
  bool is_complete() const { return expected_bytes_ == 0; }
  // The initiator's; proved once is_complete().
  const Principal& get_principal() const { return principal_; }
  // Once is_complete(): the one of `credentials.list_secrets()` that authenticated the peer.
  const Secret& get_secret() const { return secret_; }

 private:
  Status receive_hello();
  Status receive_challenge();
  Status receive_proof();
  Status check_preamble(std::string_view message) const;
  std::optional<Secret> find_challenge_secret() const;

  const Credentials& credentials_;
  std::function<Status()> reload_credentials_;
  Principal principal_;
  Secret secret_{};
  size_t expected_bytes_ = 0;
  std::string message_;  // The part of the expected message that has arrived.
  std::string transcript_;
  std::string output_;
};

}  // namespace epochstore
