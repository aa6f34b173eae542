#include "runtime/network/credentials.h"

#include <sodium.h>

#include "common/coding.h"
#include "common/error.h"

namespace epochstore {

void generate_random_bytes(std::span<uint8_t> output) {
  EPOCHSTORE_CHECK(sodium_init() >= 0);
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

Credentials derive_credentials(const Credentials& cluster_credentials, const Principal& principal) {
  if (principal.access == Access::kCluster) return cluster_credentials;
  std::string message = "credential";
  append_principal(message, principal);
  return {cluster_credentials.cluster_id, principal,
          compute_mac(cluster_credentials.secret, message)};
}

}  // namespace epochstore
