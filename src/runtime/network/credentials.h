#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "runtime/network/network.h"

namespace epochstore {

using ClusterId = std::array<uint8_t, 16>;
using Secret = std::array<uint8_t, 32>;

// What a process proves on each connection. The secret never crosses the network.
struct Credentials {
  ClusterId cluster_id{};
  Principal principal;
  Secret secret{};  // The cluster key for Access::kCluster, otherwise derived from it.
};

// Cryptographically secure.
void generate_random_bytes(std::span<uint8_t> output);
// HMAC-SHA-256.
Secret compute_mac(const Secret& key, std::string_view message);
void append_principal(std::string& output, const Principal& principal);

// Returns a random cluster id and cluster key.
Credentials generate_cluster_credentials();
// A node derives the same secret from the claimed principal, so it stores none but the key.
Credentials derive_credentials(const Credentials& cluster_credentials, const Principal& principal);

}  // namespace epochstore
