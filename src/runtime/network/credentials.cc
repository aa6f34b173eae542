#include "runtime/network/credentials.h"

#include <sodium.h>

#include <cstring>

#include "common/coding.h"
#include "common/error.h"

namespace epochstore {
namespace {

// At load time, because sodium_init() takes a lock that a forked child could inherit.
const int sodium_status = sodium_init();

}  // namespace

std::vector<Secret> Credentials::list_secrets() const {
  if (previous_secret) return {secret, *previous_secret};
  return {secret};
}

bool Credentials::has_same_identity(const Credentials& other) const {
  return cluster_id == other.cluster_id && principal.access == other.principal.access &&
         principal.container == other.principal.container &&
         principal.credential_id == other.principal.credential_id;
}

void generate_random_bytes(std::span<uint8_t> output) {
  EPOCHSTORE_CHECK(sodium_status >= 0);
  randombytes_buf(output.data(), output.size());
}

Secret compute_mac(const Secret& key, std::string_view message) {
  Secret mac;
  crypto_auth_hmacsha256(mac.data(), reinterpret_cast<const uint8_t*>(message.data()),
                         message.size(), key.data());
  return mac;
}

void append_principal(std::string& output, const Principal& principal) {
  append_fixed(output, principal.access);
  append_fixed(output, principal.container.value);
  append_fixed(output, principal.credential_id);
}

Credentials generate_cluster_credentials() {
  Credentials credentials;
  generate_random_bytes(credentials.cluster_id);
  generate_random_bytes(credentials.secret);
  return credentials;
}

uint64_t compute_key_id(const Secret& cluster_key) {
  uint64_t id = 0;
  std::memcpy(&id, compute_mac(cluster_key, "key id").data(), sizeof id);
  return id;
}

Secret derive_secret(const Secret& cluster_key, const Principal& principal) {
  if (principal.access == Access::kCluster) return cluster_key;
  std::string message = "credential";
  append_principal(message, principal);
  return compute_mac(cluster_key, message);
}

Credentials derive_credentials(const Credentials& cluster_credentials, const Principal& principal) {
  return {cluster_credentials.cluster_id, principal,
          derive_secret(cluster_credentials.secret, principal), std::nullopt,
          cluster_credentials.is_network_trusted};
}

}  // namespace epochstore
