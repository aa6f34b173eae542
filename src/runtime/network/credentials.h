#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/network/network.h"

namespace epochstore {

using ClusterId = std::array<uint8_t, 16>;
using Secret = std::array<uint8_t, 32>;

// What a process proves on each connection. The secret never crosses the network.
struct Credentials {
  ClusterId cluster_id{};
  Principal principal;
  Secret secret{};  // The cluster key for Access::kCluster, otherwise derived from it.
  // During a key rotation: the cluster key that `secret` replaces.
  std::optional<Secret> previous_secret;
  bool is_network_trusted = false;  // See Protection::kHeaders.

  // Returns the secrets that a peer may prove, newest first.
  std::vector<Secret> list_secrets() const;
  // Whether only the secrets may differ.
  bool has_same_identity(const Credentials& other) const;
};

// Reads a process's credentials from their file again. Thread-safe.
using CredentialLoader = std::function<Result<Credentials>()>;

// Cryptographically secure.
void generate_random_bytes(std::span<uint8_t> output);
// HMAC-SHA-256.
Secret compute_mac(const Secret& key, std::string_view message);
void append_principal(std::string& output, const Principal& principal);

// Returns a random cluster id and cluster key.
Credentials generate_cluster_credentials();
// Names a cluster key or a derived secret without revealing it.
uint64_t compute_key_id(const Secret& cluster_key);
// A node derives the same secret from the claimed principal, so it stores none but the key.
Secret derive_secret(const Secret& cluster_key, const Principal& principal);
// Derives from the newest cluster key.
Credentials derive_credentials(const Credentials& cluster_credentials, const Principal& principal);

}  // namespace epochstore
