#include "runtime/network/handshake.h"

#include <sodium.h>

#include "common/coding.h"
#include "common/error.h"
#include "common/version.h"

namespace epochstore {
namespace {

constexpr std::string_view kMagic = "EPOCHSTR";
constexpr size_t kNonceBytes = 20;
constexpr size_t kBuildVersionBytes = 8;
constexpr size_t kMacBytes = sizeof(Secret);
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

bool is_equal_mac(std::string_view received, const Secret& expected) {
  return sodium_memcmp(received.data(), expected.data(), kMacBytes) == 0;
}

}  // namespace

Handshake::Handshake(Role role, const Credentials& credentials)
    : credentials_(credentials), expected_bytes_(kHelloBytes) {
  if (role == Role::kAcceptor) return;
  principal_ = credentials.principal;
  secret_ = credentials.secret;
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
  secret_ = derive_credentials(credentials_, principal_).secret;

  append_nonce(output_);
  append_fixed(output_, compute_mac(secret_, "acceptor" + message_ + output_));
  transcript_ = message_ + output_;
  expected_bytes_ = kMacBytes;
  return {};
}

Status Handshake::receive_challenge() {
  RETURN_IF_ERROR(check_preamble(message_));
  const size_t mac_offset = kChallengeBytes - kMacBytes;
  const Secret expected =
      compute_mac(secret_, "acceptor" + transcript_ + message_.substr(0, mac_offset));
  if (!is_equal_mac(std::string_view(message_).substr(mac_offset), expected)) {
    return make_error(ErrorCode::kPermissionDenied, "wrong key: it does not match the peer's key");
  }
  append_fixed(output_, compute_mac(secret_, "initiator" + transcript_ + message_));
  expected_bytes_ = 0;
  return {};
}

Status Handshake::receive_proof() {
  if (!is_equal_mac(message_, compute_mac(secret_, "initiator" + transcript_))) {
    return make_error(ErrorCode::kPermissionDenied, "wrong key: the peer's proof is invalid");
  }
  expected_bytes_ = 0;
  return {};
}

}  // namespace epochstore
