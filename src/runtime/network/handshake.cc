#include "runtime/network/handshake.h"

#include <sodium.h>

#include <algorithm>

#include "common/coding.h"
#include "common/error.h"
#include "common/version.h"

namespace epochstore {
namespace {

constexpr std::string_view kMagic = "EPOCHSTR";
constexpr size_t kNonceBytes = 20;
constexpr size_t kBuildVersionBytes = 8;
constexpr size_t kMacBytes = sizeof(Secret);
constexpr size_t kHalfMacBytes = kMacBytes / 2;
constexpr size_t kPreambleBytes = kMagic.size() + sizeof(kWireVersion) + sizeof(ClusterId) +
                                  kBuildVersionBytes + sizeof(uint32_t);
constexpr size_t kHelloBytes = kPreambleBytes + 17 + kNonceBytes;
constexpr size_t kChallengeBytes = kPreambleBytes + kNonceBytes + kMacBytes;
// A peer of any wire version reads this many bytes before it can report a mismatch.
static_assert(kHelloBytes == 77 && kChallengeBytes == 92);

std::string make_preamble(const ClusterId& cluster_id) {
  std::string preamble(kMagic);
  append_fixed(preamble, kWireVersion);
  append_fixed(preamble, cluster_id);
  std::string build_version(get_build_version());
  build_version.resize(kBuildVersionBytes);
  preamble += build_version;
  append_fixed(preamble, get_format_fingerprint());
  return preamble;
}

void append_nonce(std::string& output) {
  std::array<uint8_t, kNonceBytes> nonce{};
  generate_random_bytes(nonce);
  append_fixed(output, nonce);
}

// Compares bytes [offset, offset + size) in constant time.
bool is_equal_mac(std::string_view received, const Secret& expected, size_t offset, size_t size) {
  return sodium_memcmp(received.data() + offset, expected.data() + offset, size) == 0;
}

}  // namespace

Handshake::Handshake(Role role, const Credentials& credentials,
                     std::function<Status()> reload_credentials)
    : credentials_(credentials),
      reload_credentials_(std::move(reload_credentials)),
      expected_bytes_(kHelloBytes) {
  if (role == Role::kAcceptor) return;
  principal_ = credentials.principal;
  output_ = make_preamble(credentials.cluster_id);
  append_principal(output_, principal_);
  append_nonce(output_);
  transcript_ = output_;
  expected_bytes_ = kChallengeBytes;
}

Status Handshake::receive_bytes(std::string_view& input) {
  while (!is_complete() && !input.empty()) {
    const std::string_view part = input.substr(0, expected_bytes_ - message_.size());
    message_.append(part);
    input.remove_prefix(part.size());
    if (message_.size() < expected_bytes_) break;
    RETURN_IF_ERROR(expected_bytes_ == kHelloBytes       ? receive_hello()
                    : expected_bytes_ == kChallengeBytes ? receive_challenge()
                                                         : receive_proof());
    message_.clear();
  }
  return {};
}

Status Handshake::check_preamble(std::string_view message) const {
  ByteReader reader(message);
  if (reader.read_bytes(kMagic.size()) != kMagic) {
    return make_error(ErrorCode::kUnavailable, "the peer is not an EpochStore node");
  }
  if (const auto version = reader.read_fixed<uint32_t>(); version != kWireVersion) {
    return make_error(
        ErrorCode::kVersionMismatch, "the peer has wire version {}; expected {}: upgrade {}",
        version, kWireVersion,
        version < kWireVersion ? fmt::format("it to version {}", get_build_version())
                               : fmt::format("this program from version {}", get_build_version()));
  }
  const std::string_view cluster_id = reader.read_bytes(sizeof(ClusterId));
  if (std::memcmp(cluster_id.data(), credentials_.cluster_id.data(), cluster_id.size()) != 0) {
    return make_error(ErrorCode::kPermissionDenied, "the peer has a different cluster id");
  }
  const std::string_view build_version = reader.read_bytes(kBuildVersionBytes);
  if (const auto formats = reader.read_fixed<uint32_t>(); formats != get_format_fingerprint()) {
    return make_error(
        ErrorCode::kVersionMismatch,
        "the peer has version {:?} with formats {:08x}, and this program {:?} with formats {:08x}: "
        "stop all nodes, and install one version on every node and client",
        build_version.substr(0, build_version.find('\0')), formats, get_build_version(),
        get_format_fingerprint());
  }
  return {};
}

Status Handshake::receive_hello() {
  output_ = make_preamble(credentials_.cluster_id);
  if (Status status = check_preamble(message_); !status.is_ok()) {
    output_.resize(kChallengeBytes);
    return status;
  }
  ByteReader reader(std::string_view(message_).substr(kPreambleBytes));
  const auto access = reader.read_fixed<uint8_t>();
  if (access > static_cast<uint8_t>(Access::kReadOnly)) {
    return make_error(ErrorCode::kPermissionDenied, "the peer claims unknown access {}", access);
  }
  principal_.access = static_cast<Access>(access);
  principal_.container = ContainerId(reader.read_fixed<uint64_t>());
  principal_.credential_id = reader.read_fixed<uint64_t>();

  append_nonce(output_);
  const std::string text = "acceptor" + message_ + output_;
  Secret mac = compute_mac(derive_secret(credentials_.secret, principal_), text);
  if (const auto& previous_key = credentials_.previous_secret) {
    const Secret previous_mac = compute_mac(derive_secret(*previous_key, principal_), text);
    std::copy_n(previous_mac.begin() + kHalfMacBytes, kHalfMacBytes, mac.begin() + kHalfMacBytes);
  }
  append_fixed(output_, mac);
  transcript_ = message_ + output_;
  expected_bytes_ = kMacBytes;
  return {};
}

std::optional<Secret> Handshake::find_challenge_secret() const {
  const size_t mac_offset = kChallengeBytes - kMacBytes;
  const std::string_view mac = std::string_view(message_).substr(mac_offset);
  for (const Secret& secret : credentials_.list_secrets()) {
    const Secret expected =
        compute_mac(secret, "acceptor" + transcript_ + message_.substr(0, mac_offset));
    if (is_equal_mac(mac, expected, 0, kHalfMacBytes) ||
        is_equal_mac(mac, expected, kHalfMacBytes, kHalfMacBytes)) {
      return secret;
    }
  }
  return std::nullopt;
}

Status Handshake::receive_challenge() {
  RETURN_IF_ERROR(check_preamble(message_));
  std::optional<Secret> secret = find_challenge_secret();
  if (!secret && reload_credentials_) {
    RETURN_IF_ERROR(reload_credentials_());
    secret = find_challenge_secret();
  }
  if (!secret) {
    return make_error(ErrorCode::kPermissionDenied, "wrong key: it does not match the peer's key");
  }
  secret_ = *secret;
  append_fixed(output_, compute_mac(secret_, "initiator" + transcript_ + message_));
  expected_bytes_ = 0;
  return {};
}

Status Handshake::receive_proof() {
  for (const Secret& key : credentials_.list_secrets()) {
    const Secret expected = compute_mac(derive_secret(key, principal_), "initiator" + transcript_);
    if (!is_equal_mac(message_, expected, 0, kMacBytes)) continue;
    secret_ = key;
    expected_bytes_ = 0;
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied, "wrong key: the peer's proof is invalid");
}

}  // namespace epochstore
