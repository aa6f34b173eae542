#include "runtime/network/handshake.h"

#include <algorithm>
#include <cstring>

#include "common/error.h"
#include "runtime/network/frame_codec.h"

// Later versions must keep the sizes of the greetings and the layout of the preamble. An acceptor
// that refuses a preamble still sends its own, so that the initiator can name the cause.
//
// initiator: preamble, principal, zeros
// acceptor:  preamble, the ids of the one or two secrets that it accepts (8 bytes each), zeros
// preamble:  kMagic (8), protocol version (4), cluster id (16), build version (8, padded with NUL),
//            format fingerprint (4), minimum protection (1), the previous version's fingerprint (4)
// principal: access (1), container id (8), credential id (8). The container id is 0 unless the
//            credential has one container and no expiry; a node then needs the log's record of it.
namespace epochstore {
namespace {

constexpr std::string_view kMagic = "EPOCHSTR";
constexpr size_t kBuildVersionBytes = 8;
// A peer of any protocol version reads this many bytes before it can report a mismatch.
constexpr size_t kInitiatorGreetingBytes = 77;
constexpr size_t kAcceptorGreetingBytes = 92;

std::string encode_secret_id(const Secret& secret) {
  std::string id;
  append_fixed(id, compute_key_id(secret));
  return id;
}

bool is_successor(const Formats& newer, const Formats& older) {
  return newer.protocol_version == older.protocol_version + 1 && newer.previous_fingerprint != 0 &&
         newer.previous_fingerprint == older.fingerprint;
}

Status check_formats(const Formats& own, const Formats& peer, std::string_view peer_build_version) {
  if (is_successor(own, peer) || is_successor(peer, own)) return {};
  if (peer.protocol_version != own.protocol_version) {
    return make_error(ErrorCode::kVersionMismatch,
                      "the peer has protocol version {}; expected {}: upgrade {}",
                      peer.protocol_version, own.protocol_version,
                      peer.protocol_version < own.protocol_version
                          ? fmt::format("it to version {}", get_build_version())
                          : fmt::format("this program from version {}", get_build_version()));
  }
  if (peer.fingerprint == own.fingerprint) return {};
  return make_error(
      ErrorCode::kVersionMismatch,
      "the peer has version {:?} with formats {:08x}, and this program {:?} with formats {:08x}: "
      "stop all nodes, and install one version on every node and client",
      peer_build_version, peer.fingerprint, get_build_version(), own.fingerprint);
}

}  // namespace

Handshake::Handshake(Role role, const Credentials& credentials, Protection min_protection,
                     std::function<Status()> reload_credentials, Formats formats)
    : role_(role),
      formats_(formats),
      credentials_(credentials),
      protection_(min_protection),
      reload_credentials_(std::move(reload_credentials)) {
  if (role == Role::kAcceptor) return;
  principal_ = credentials.principal;
  output_ = make_preamble();
  append_principal(output_, principal_);
  output_.resize(kInitiatorGreetingBytes);
  initiator_greeting_ = output_;
}

std::string Handshake::make_preamble() const {
  std::string preamble(kMagic);
  append_fixed(preamble, formats_.protocol_version);
  append_fixed(preamble, credentials_.cluster_id);
  std::string build_version(get_build_version());
  build_version.resize(kBuildVersionBytes);
  preamble += build_version;
  append_fixed(preamble, formats_.fingerprint);
  append_fixed(preamble, protection_);
  append_fixed(preamble, formats_.previous_fingerprint);
  return preamble;
}

Status Handshake::receive_bytes(std::string_view& input) {
  if (is_complete_) return {};
  if (!tls_) {
    const bool is_acceptor = role_ == Role::kAcceptor;
    if (!(is_acceptor ? fill_string(initiator_greeting_, kInitiatorGreetingBytes, input)
                      : fill_string(acceptor_greeting_, kAcceptorGreetingBytes, input))) {
      return {};
    }
    RETURN_IF_ERROR(is_acceptor ? answer_initiator() : answer_acceptor());
  }
  const Result<bool> is_complete = tls_->advance_handshake(input, output_);
  RETURN_IF_ERROR(is_complete);
  // The secret may have been retired since it was selected.
  if (*is_complete && std::ranges::count(credentials_.list_secrets(), secret_) == 0) {
    return {ErrorCode::kUnavailable, "its key was retired"};
  }
  is_complete_ = *is_complete;
  return {};
}

Status Handshake::read_preamble(ByteReader& reader) {
  if (reader.read_bytes(kMagic.size()) != kMagic) {
    return make_error(ErrorCode::kUnavailable, "the peer is not an EpochStore node");
  }
  Formats peer{.protocol_version = reader.read_fixed<uint32_t>()};
  const std::string_view cluster_id = reader.read_bytes(sizeof(ClusterId));
  const std::string_view build_version = reader.read_bytes(kBuildVersionBytes);
  peer.fingerprint = reader.read_fixed<uint32_t>();
  const Protection min_protection{reader.read_fixed<uint8_t>()};
  peer.previous_fingerprint = reader.read_fixed<uint32_t>();
  if (std::memcmp(cluster_id.data(), credentials_.cluster_id.data(), cluster_id.size()) != 0) {
    return make_error(ErrorCode::kPermissionDenied, "the peer has a different cluster id");
  }
  RETURN_IF_ERROR(check_formats(formats_, peer, build_version.substr(0, build_version.find('\0'))));
  principal_.protocol_version = std::min(formats_.protocol_version, peer.protocol_version);
  protection_ = std::clamp(min_protection, protection_, Protection::kAll);
  return {};
}

Status Handshake::answer_initiator() {
  std::string greeting = output_ = make_preamble();
  output_.resize(kAcceptorGreetingBytes);  // A refused peer gets this.
  ByteReader reader(initiator_greeting_);
  RETURN_IF_ERROR(read_preamble(reader));
  const auto access = reader.read_fixed<uint8_t>();
  if (access > static_cast<uint8_t>(Access::kMonitor)) {
    return make_error(ErrorCode::kPermissionDenied, "the peer claims unknown access {}", access);
  }
  principal_.access = static_cast<Access>(access);
  principal_.container = ContainerId(reader.read_fixed<uint64_t>());
  principal_.credential_id = reader.read_fixed<uint64_t>();
  for (const Secret& key : credentials_.list_secrets()) {
    greeting += encode_secret_id(derive_secret(key, principal_));
  }
  greeting.resize(kAcceptorGreetingBytes);
  output_ = acceptor_greeting_ = greeting;
  auto session = TlsSession::create_server([this](std::string_view id) -> std::optional<Secret> {
    for (const Secret& key : credentials_.list_secrets()) {
      const Secret secret = derive_secret(key, principal_);
      if (encode_secret_id(secret) != id) continue;
      secret_ = key;
      return derive_pre_shared_key(secret);
    }
    return std::nullopt;
  });
  RETURN_IF_ERROR(session);
  tls_ = *std::move(session);
  return {};
}

Status Handshake::answer_acceptor() {
  ByteReader reader(acceptor_greeting_);
  RETURN_IF_ERROR(read_preamble(reader));
  // The second id is 0 except during a key rotation.
  const std::array ids = {reader.read_fixed<uint64_t>(), reader.read_fixed<uint64_t>()};
  const auto select_secret = [&] {
    const std::vector<Secret> secrets = credentials_.list_secrets();
    const auto newest = std::ranges::find_first_of(secrets, ids, {}, compute_key_id);
    if (newest != secrets.end()) secret_ = *newest;
    return newest != secrets.end();
  };
  if (!select_secret()) {
    if (reload_credentials_) RETURN_IF_ERROR(reload_credentials_());
    if (!select_secret()) {
      return {ErrorCode::kPermissionDenied, "wrong key: it does not match the peer's key"};
    }
  }
  auto session =
      TlsSession::create_client(encode_secret_id(secret_), derive_pre_shared_key(secret_));
  RETURN_IF_ERROR(session);
  tls_ = *std::move(session);
  return {};
}

Secret Handshake::derive_pre_shared_key(const Secret& secret) const {
  return compute_mac(secret, "tls" + initiator_greeting_ + acceptor_greeting_);
}

}  // namespace epochstore
